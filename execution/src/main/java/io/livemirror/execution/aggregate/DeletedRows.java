package io.livemirror.execution.aggregate;

import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.scan.ColumnRange;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partial that were deleted between two snapshots.
 *
 * @param pruned are below the first row that the partial has counted, so that usually only their number matters
 */
record DeletedRows(Part pruned, Part unpruned) {
    /** In a range with more row groups, visiting each costs more than sorting the deleted rows' ids. */
    private static final int MAX_VISITED_GROUP_COUNT = 128;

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

    /** Reads the rows from their row groups. Returns null like {@link #findShared}. */
    static @Nullable DeletedRows findUnshared(ListedRowScanner rows, Request request, DeletedRowIds deletedRowIds) {
        DeletedRowIds.Interval interval = deletedRowIds.findInterval(
                rows.history(), request.afterTimestamp, request.throughTimestamp, request.endRowId);
        return interval == null
                ? null
                : new DeletedRows(
                        slicePart(rows, request, interval, request.firstRowId, request.boundary),
                        slicePart(rows, request, interval, request.boundary, request.endRowId));
    }

    private static Part slicePart(
            ListedRowScanner rows, Request request, DeletedRowIds.Interval interval, long firstRowId, long endRowId) {
        int from = interval.countRowsBefore(firstRowId);
        int to = interval.countRowsBefore(endRowId);
        if (rows.history().hasRowCopies()) {
            return new Part(to - from, (ranges, sink) -> {
                if (from == to) {
                    return true;
                }
                rows.history().prefetchRows(interval.claimPrefetchedRowIds(from, to));
                return rows.tryScanRows(interval.copySortedRowIds(from, to), ranges, sink);
            });
        }
        boolean visitsGroups = request.throughTimestamp == rows.source().pin().getTimestamp()
                && from < to
                && rows.history().countRowGroups(firstRowId, endRowId) <= Math.min(MAX_VISITED_GROUP_COUNT, to - from);
        return new Part(
                to - from,
                (ranges, sink) -> from == to
                        || (visitsGroups
                                && rows.tryScanRecentlyDeletedRows(
                                        request.afterTimestamp, firstRowId, endRowId, to - from, ranges, sink))
                        || rows.tryScanRows(interval.copySortedRowIds(from, to), ranges, sink));
    }
}
