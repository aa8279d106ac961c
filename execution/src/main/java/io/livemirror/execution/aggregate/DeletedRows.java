package io.livemirror.execution.aggregate;

import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.scan.ColumnRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partial that were deleted between two snapshots.
 *
 * @param pruned are below the first row that the partial has counted, so that usually only their number matters
 */
record DeletedRows(Part pruned, Part unpruned) {
    /** Most deleted rows are recent, and a bitmap of this many bits per row orders those faster than a sort. */
    private static final int RECENT_IDS_PER_ROW = 256;

    private static final int MAX_LISTED_ROW_COUNT = 1 << 20;

    /** The deletions in ({@code afterTimestamp}, {@code throughTimestamp}] of a range of ids, divided at {@code boundary}. */
    record Request(long afterTimestamp, long throughTimestamp, long firstRowId, long boundary, long endRowId) {}

    /** {@code scanner} outputs the rows that pass the filter with the given ranges, or returns false if one is not kept. */
    record Part(long rowCount, BiPredicate<List<ColumnRange>, BatchSink> scanner) {}

    /** Uses the values that all queries share, from {@code minRowId}. Returns null if the deletions are no longer kept. */
    static @Nullable DeletedRows findShared(
            ListedRowScanner rows, Request request, DeletedRowCache cache, long minRowId) {
        List<DeletedRowCache.Chunk> chunks =
                cache.findChunks(rows.history(), request.afterTimestamp, request.throughTimestamp);
        return chunks == null
                ? null
                : new DeletedRows(
                        selectPart(rows, request, chunks, request.firstRowId, request.boundary, minRowId),
                        selectPart(rows, request, chunks, request.boundary, request.endRowId, minRowId));
    }

    private static Part selectPart(
            ListedRowScanner rows,
            Request request,
            List<DeletedRowCache.Chunk> chunks,
            long firstRowId,
            long endRowId,
            long minRowId) {
        var selections = ListedRowScanner.selectDeletedRows(
                chunks, request.afterTimestamp, request.throughTimestamp, firstRowId, endRowId);
        return new Part(
                selections.stream()
                        .mapToLong(selection -> selection.indexes().length)
                        .sum(),
                (ranges, sink) -> rows.tryScanDeletedRows(selections, Math.min(minRowId, firstRowId), ranges, sink));
    }

    /** Reads the rows from their row groups, unless they exceed {@code maxRowCount}. Returns null like {@link #findShared}. */
    static @Nullable DeletedRows findUnshared(ListedRowScanner rows, Request request, long maxRowCount) {
        RowIdCollector pruned = new RowIdCollector(maxRowCount);
        RowIdCollector unpruned = new RowIdCollector(maxRowCount);
        boolean isKept = request.afterTimestamp == request.throughTimestamp
                || rows.history().tryVisitDeletions(request.afterTimestamp, request.throughTimestamp, (_, rowId) -> {
                    if (rowId >= request.boundary) {
                        unpruned.addIfBelow(rowId, request.endRowId);
                    } else if (rowId >= request.firstRowId) {
                        pruned.addIfBelow(rowId, request.boundary);
                    }
                });
        return isKept
                ? new DeletedRows(
                        pruned.createPart(rows, request.boundary), unpruned.createPart(rows, request.endRowId))
                : null;
    }

    /** Keeps row ids up to a limit, and counts the rest. */
    private static final class RowIdCollector {
        private final int maxCount;
        private long[] rowIds = new long[64];
        private long count;

        RowIdCollector(long maxRowCount) {
            maxCount = Math.clamp(maxRowCount, 0, MAX_LISTED_ROW_COUNT);
        }

        /** Has no branch on the comparison, which would often be mispredicted. */
        void addIfBelow(long rowId, long endRowId) {
            int index = (int) Math.min(count, maxCount);
            if (index == rowIds.length) {
                rowIds = Arrays.copyOf(rowIds, 4 * index);
            }
            rowIds[index] = rowId;
            count += (rowId - endRowId) >>> 63;
        }

        Part createPart(ListedRowScanner rows, long endRowId) {
            return new Part(
                    count, (ranges, sink) -> count <= maxCount && rows.tryScanRows(sortRowIds(endRowId), ranges, sink));
        }

        private long[] sortRowIds(long endRowId) {
            long[] sorted = new long[(int) count];
            long firstRecentRowId = Math.max(0, endRowId - RECENT_IDS_PER_ROW * count);
            long[] words = new long[(int) Math.ceilDiv(endRowId - firstRecentRowId, Long.SIZE)];
            int sortedCount = 0;
            for (int index = 0; index < sorted.length; index++) {
                long offset = rowIds[index] - firstRecentRowId;
                if (offset < 0) {
                    sorted[sortedCount++] = rowIds[index];
                } else {
                    words[(int) (offset >>> 6)] |= 1L << offset;
                }
            }
            Arrays.sort(sorted, 0, sortedCount);
            for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
                for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                    sorted[sortedCount++] =
                            firstRecentRowId + (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                }
            }
            return sorted;
        }
    }
}
