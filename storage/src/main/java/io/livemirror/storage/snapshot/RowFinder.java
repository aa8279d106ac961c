package io.livemirror.storage.snapshot;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.secondary.ColumnCoder;
import io.livemirror.storage.secondary.EntryRun;
import io.livemirror.storage.secondary.LocalIndex;
import io.livemirror.storage.secondary.PrimaryKeyCoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One search of a pinned table's indexes. Its views have the rows that an index names, and all that it does not cover. */
final class RowFinder {
    /** An index is used if it matches at most one row in this many. A scan of more rows is as fast. */
    private static final int MIN_ROWS_PER_MATCH = 64;

    private static final int MIN_MATCH_LIMIT = 64;
    private static final int MAX_MATCH_LIMIT = 1 << 16;

    private final Pin pin;
    private final TableVersion table;
    private final List<LocalIndex> indexes;
    private final long floorRowId;
    private final long endRowId;

    RowFinder(Pin pin, TableVersion table, List<LocalIndex> indexes) {
        this.pin = pin;
        this.table = table;
        this.indexes = indexes;
        floorRowId = table.findEpoch(pin.getTimestamp()).floorRowId();
        endRowId = table.timeline().findEndRowId(pin.getTimestamp());
    }

    List<RowGroupView> listAllRows() {
        return createViews(new long[0], 0);
    }

    List<RowGroupView> findKeys(Batch keys) {
        PrimaryKeyCoder coder = new PrimaryKeyCoder(table.keyCoder());
        long[] codes = coder.computeCodes(keys.columns(), keys.rowCount());
        LongArrayList rowIds = new LongArrayList();
        long coveredEndRowId;
        try {
            coveredEndRowId = searchPrimaryRuns(codes, rowIds);
        } catch (UnreadableFileException _) {
            // The read has reported the run, which is then rebuilt from the rows.
            return listAllRows();
        }
        for (LocalIndex index : indexes) {
            if (index.getCoder().equals(coder)) {
                PairArray ranges = new PairArray(codes.length);
                for (long code : codes) {
                    ranges.addPair(code, code);
                }
                coveredEndRowId = Math.max(
                        coveredEndRowId,
                        index.collectRowIds(
                                ranges,
                                coveredEndRowId,
                                pin.getTimestamp(),
                                rowIds,
                                rowIds.size() + computeMatchLimit(index, ranges)));
            }
        }
        return createViews(rowIds.toLongArray(), coveredEndRowId);
    }

    /** Returns the end of the rows that it has covered. While the horizon stands still, a key can have millions of versions. */
    private long searchPrimaryRuns(long[] codes, LongArrayList rowIds) {
        PairArray matches = new PairArray(codes.length);
        BitSet hotCodeIndexes = new RunProber()
                .findBoundedEntries(table.runs(), codes, Vectors.createRange(0, codes.length), codes.length, matches);
        for (int index = 0; index < matches.getSize(); index++) {
            rowIds.addLong(matches.getValue(index));
        }
        for (int index = 0; index < table.runs().length && !hotCodeIndexes.isEmpty(); index++) {
            IndexRun run = table.runs()[index];
            if (run.getFirstRowId() < endRowId) {
                hotCodeIndexes.stream()
                        .forEach(codeIndex -> run.forEachRowId(codes[codeIndex], rowId -> {
                            if (rowIds.size() < MAX_MATCH_LIMIT) {
                                rowIds.addLong(rowId);
                            }
                        }));
            }
            if (rowIds.size() >= MAX_MATCH_LIMIT) {
                return Math.min(run.getFirstRowId(), table.coveredEndRowId());
            }
        }
        return table.coveredEndRowId();
    }

    /** Uses the index that leaves the least to read. */
    @Nullable
    List<RowGroupView> findRows(TableSchema schema, Map<Integer, ColumnCondition> conditions) {
        LongArrayList bestRowIds = null;
        long bestEndRowId = 0;
        for (LocalIndex index : indexes) {
            PairArray ranges =
                    index.getCoder() instanceof ColumnCoder coder ? coder.findCodeRanges(schema, conditions) : null;
            if (ranges != null) {
                LongArrayList rowIds = new LongArrayList();
                long coveredEndRowId =
                        index.collectRowIds(ranges, 0, pin.getTimestamp(), rowIds, computeMatchLimit(index, ranges));
                if (coveredEndRowId > 0
                        && (bestRowIds == null
                                || (long) MIN_ROWS_PER_MATCH * (rowIds.size() - bestRowIds.size())
                                        < coveredEndRowId - bestEndRowId)) {
                    bestRowIds = rowIds;
                    bestEndRowId = coveredEndRowId;
                }
            }
        }
        return bestRowIds == null ? null : createViews(bestRowIds.toLongArray(), bestEndRowId);
    }

    private static int computeMatchLimit(LocalIndex index, PairArray ranges) {
        long entryCount = 0;
        for (EntryRun run : index.getRuns()) {
            entryCount += run.getEntryCount();
        }
        return ranges.getSize() + Math.clamp(entryCount / MIN_ROWS_PER_MATCH, MIN_MATCH_LIMIT, MAX_MATCH_LIMIT);
    }

    private List<RowGroupView> createViews(long[] rowIds, long coveredEndRowId) {
        Arrays.sort(rowIds);
        long scannedRowId = Math.min(coveredEndRowId, endRowId);
        List<RowGroupView> views = new ArrayList<>();
        int position = 0;
        while (position < rowIds.length && rowIds[position] < scannedRowId) {
            RowGroup group = table.groups().findGroup(rowIds[position]);
            if (group != null && scannedRowId < endRowId && group.getEndRowId() > scannedRowId) {
                break;
            }
            position = group == null
                    ? position + 1
                    : Math.max(position + 1, addView(group, rowIds, position, scannedRowId, views));
        }
        if (scannedRowId < endRowId) {
            for (RowGroup group : table.groups().findOverlapping(scannedRowId, endRowId)) {
                position = addView(group, rowIds, position, scannedRowId, views);
            }
        }
        return views;
    }

    /** Adds the view of {@code group}, whose matches start at {@code start}, and returns their end. */
    private int addView(RowGroup group, long[] rowIds, int start, long scannedRowId, List<RowGroupView> views) {
        long groupEndRowId = Math.min(endRowId, group.getEndRowId());
        long indexedEndRowId = Math.clamp(scannedRowId, group.getFirstRowId(), groupEndRowId);
        int end = start;
        while (end < rowIds.length && rowIds[end] < indexedEndRowId) {
            end++;
        }
        int rowCount = groupEndRowId <= floorRowId ? 0 : group.countRowsBefore(groupEndRowId);
        if (rowCount == 0) {
            return end;
        }
        PinnedRowGroup view = new PinnedRowGroup(pin, group, rowCount);
        if (indexedEndRowId == group.getFirstRowId()) {
            views.add(view);
            return end;
        }
        int[] matchedRows = new int[end - start];
        int count = 0;
        for (int index = start; index < end; index++) {
            matchedRows[count] = group.getRowIds().findRowIndex(rowIds[index]);
            count += matchedRows[count] > (count == 0 ? -1 : matchedRows[count - 1]) ? 1 : 0;
        }
        if (count > 0 || indexedEndRowId < groupEndRowId) {
            views.add(new IndexedRowGroup(
                    view, Arrays.copyOf(matchedRows, count), group.countRowsBefore(indexedEndRowId)));
        }
        return end;
    }
}
