package io.livemirror.storage.snapshot;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.index.RunEntries;
import io.livemirror.storage.index.RunMerger;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * Finds rows of one table whose keys were stored under another comparison, and are equal under that of one {@link KeyCoder}. Replay with
 * that coder adds no duplicate, so the snapshots after one without duplicates need no search. Thread-safe.
 */
final class DuplicateKeyCheck {
    /** Bounds the heap for the rows that no index run covers, at 32 bytes each. */
    private static final int MAX_PASS_ROW_COUNT = 1 << 20;

    private final KeyCoder coder;
    /** The rows from this id on were replayed with {@code coder}. */
    private final long firstComparedRowId;

    private volatile Result lastResult = new Result(Long.MAX_VALUE, 0, false);

    private record Result(long timestamp, long endRowId, boolean hasDuplicate) {}

    DuplicateKeyCheck(TableVersion table) {
        coder = table.keyCoder();
        firstComparedRowId = table.timeline().getNextRowId();
    }

    boolean appliesTo(TableVersion table) {
        return coder.equals(table.keyCoder());
    }

    /** The caller keeps the files of {@code table} open. */
    boolean hasDuplicate(TableVersion table, long timestamp) {
        long endRowId = table.timeline().findEndRowId(timestamp);
        if (isKnownUnique(timestamp, endRowId)) {
            return false;
        }
        synchronized (this) {
            if (lastResult.timestamp == timestamp || isKnownUnique(timestamp, endRowId)) {
                return lastResult.hasDuplicate;
            }
            boolean hasDuplicate =
                    new Search(table, timestamp, table.findEpoch(timestamp).floorRowId(), endRowId).findsDuplicate();
            if (!hasDuplicate || !isKnownUnique(Long.MAX_VALUE - 1, Long.MAX_VALUE)) {
                lastResult = new Result(timestamp, endRowId, hasDuplicate);
            }
            return hasDuplicate;
        }
    }

    private boolean isKnownUnique(long timestamp, long endRowId) {
        Result result = lastResult;
        return !result.hasDuplicate
                && timestamp >= result.timestamp
                && result.endRowId >= Math.min(endRowId, firstComparedRowId);
    }

    /** Merges the index runs with the codes of the other rows, and reads only the keys of rows that share a code. */
    private record Search(TableVersion table, long timestamp, long floorRowId, long endRowId) {
        boolean findsDuplicate() {
            try {
                return findsDuplicate(List.of(table.runs()), Math.max(floorRowId, table.coveredEndRowId()));
            } catch (UnreadableFileException _) {
                // The read has reported the run, which is then rebuilt from the rows.
                return findsDuplicate(List.of(), floorRowId);
            }
        }

        private boolean findsDuplicate(List<IndexRun> runs, long firstUncoveredRowId) {
            List<RowGroup> groups = firstUncoveredRowId < endRowId
                    ? table.groups().findOverlapping(firstUncoveredRowId, endRowId)
                    : List.of();
            long rowCount = groups.stream()
                    .mapToLong(group -> group.countRowsBefore(Math.min(endRowId, group.getEndRowId())))
                    .sum();
            long passCount = 1 + rowCount / MAX_PASS_ROW_COUNT;
            for (int passIndex = 0; passIndex < passCount; passIndex++) {
                PairArray pairs = new PairArray(1);
                for (RowGroup group : groups) {
                    try (RowSelection rows = selectRows(
                            group,
                            Math.max(firstUncoveredRowId, group.getFirstRowId()),
                            Math.min(endRowId, group.getEndRowId()))) {
                        RunEntries entries = new RunEntries(rows.getRowCount());
                        table.keyCoder().collectEntries(rows, false, entries);
                        for (int index = 0; index < entries.getSize(); index++) {
                            if (Math.floorMod(entries.getCode(index), passCount) == passIndex) {
                                pairs.addPair(entries.getCode(index), entries.getRowId(index));
                            }
                        }
                    }
                }
                pairs.sortByKey();
                if (RunMerger.matchesSharedCode(runs, pairs, this::hasEqualKeys)) {
                    return true;
                }
            }
            return false;
        }

        private boolean hasEqualKeys(LongArrayList rowIds) {
            long[] visibleRowIds =
                    rowIds.longStream().filter(this::isVisible).distinct().toArray();
            List<ColumnVector[]> keys = new ArrayList<>();
            for (int index = 0; visibleRowIds.length > 1 && index < visibleRowIds.length; index++) {
                long rowId = visibleRowIds[index];
                try (RowSelection row =
                        selectRows(Objects.requireNonNull(table.groups().findGroup(rowId)), rowId, rowId + 1)) {
                    ColumnVector[] key = table.keyCoder().readKeys(row);
                    if (keys.stream().anyMatch(other -> KeyCoder.hasEqualKeys(key, 0, other, 0))) {
                        return true;
                    }
                    keys.add(key);
                }
            }
            return false;
        }

        private boolean isVisible(long rowId) {
            RowGroup group =
                    rowId >= floorRowId && rowId < endRowId ? table.groups().findGroup(rowId) : null;
            return group != null && listVisibleRows(group, rowId, rowId + 1).length > 0;
        }

        private RowSelection selectRows(RowGroup group, long fromRowId, long toRowId) {
            return new RowSelection(
                    Objects.requireNonNull(group.tryOpenData()),
                    group.getRowIds(),
                    listVisibleRows(group, fromRowId, toRowId));
        }

        private int[] listVisibleRows(RowGroup group, long fromRowId, long toRowId) {
            int fromRow = group.countRowsBefore(fromRowId);
            int toRow = group.countRowsBefore(toRowId);
            int firstWordIndex = fromRow / Long.SIZE;
            long[] words = new long[Math.ceilDiv(toRow, Long.SIZE) - firstWordIndex];
            if (fromRow < toRow) {
                group.copyUndeletedBits(timestamp, firstWordIndex, words.length, words);
            }
            return IntStream.range(fromRow, toRow)
                    .filter(row -> (words[row / Long.SIZE - firstWordIndex] >>> row & 1) != 0)
                    .toArray();
        }
    }
}
