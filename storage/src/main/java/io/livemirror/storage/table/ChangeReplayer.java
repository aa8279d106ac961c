package io.livemirror.storage.table;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.ValueGatherer;
import io.livemirror.storage.rowgroup.WriteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of one table in slices. For each slice it locates all keys in one batch, then deletes and indexes
 * in log order, and then appends the new rows a column at a time. Every row of a change takes the next row id, so row
 * ids are the same on every replica. It holds only scratch space, and serves all sources of one thread.
 */
final class ChangeReplayer {
    /** The cache lines that this many changes load early are still in the L2 cache when they are used. */
    private static final int SLICE_CHANGE_COUNT = 256;

    /** Partial updates have longer slices, so that more of them share the cost of opening a block. */
    private static final int MAX_SLICE_CHANGE_COUNT = 2048;

    /** A slice ends with the row that takes it above this size. A larger row is a slice of its own. */
    private static final long SLICE_BYTES = 2 << 20;
    /** Measuring a stored row takes a cache miss per column, so up to this size the bound of its row group is used. */
    private static final long MAX_UNMEASURED_ROW_BYTES = 8 << 10;

    private final long[] codes = new long[2 * MAX_SLICE_CHANGE_COUNT];
    private final ValueGatherer gatherer = new ValueGatherer();
    private final RowLocator locator = new RowLocator(codes.length, gatherer);
    /** For each row of the slice, the probe that locates the row that it replaces. */
    private final int[] replacedProbeIndexes = new int[MAX_SLICE_CHANGE_COUNT];

    /** For each row of a slice that is measured row by row, its supplied bytes, and once applied an upper bound of its size. */
    private final long[] rowSizes = new long[MAX_SLICE_CHANGE_COUNT];

    /** The progress through one {@link TableChanges}, which outlives a step. */
    static final class Progress {
        final TableStore table;
        final TableChanges changes;
        final KeyProbes probes;
        int changeIndex;

        Progress(TableStore table, TableChanges changes) {
            this.table = table;
            this.changes = changes;
            probes = new KeyProbes(table.getVersion().keyCoder(), changes);
        }

        boolean isComplete() {
            return changeIndex == changes.getChangeCount();
        }
    }

    /** Applies slices until they have added {@code maxBytes} or the changes end, and returns the added bytes. */
    long applyChanges(
            SourceContext context, Progress progress, long[] timestamps, long maxBytes, AtomicLong anomalyCount) {
        TableReplay replay = new TableReplay(context, progress, timestamps);
        while (!progress.isComplete() && replay.getUsedBytes() < maxBytes) {
            if (progress.changes.operations()[progress.changeIndex] > Operation.DELETE) {
                replay.applyTableOperation(progress.changeIndex++);
            } else {
                progress.changeIndex = replay.applyOrSkipSlice(progress.changeIndex);
            }
        }
        if (progress.isComplete()) {
            progress.table.setPrefetchedRows(null);
        }
        if (replay.anomalyCount > 0) {
            anomalyCount.addAndGet(replay.anomalyCount);
        }
        return replay.getUsedBytes();
    }

    /** One step through one {@link TableChanges}. */
    private final class TableReplay {
        private final SourceContext context;
        private final TableStore table;
        private final TableChanges changes;
        private final long[] timestamps;
        private final RecentKeyTable recentKeys;
        private final InsertionTimeline timeline;
        private final KeyProbes probes;
        private @Nullable RowGroup activeGroup;
        private long sliceFirstRowId;
        private int sliceEndIndex;
        private int anomalyCount;
        private long addedBytes;
        /** The growth of the write buffers' arrays, which a first row makes far larger than its values. */
        private long allocatedBytes;

        TableReplay(SourceContext context, Progress progress, long[] timestamps) {
            this.context = context;
            this.timestamps = timestamps;
            table = progress.table;
            changes = progress.changes;
            recentKeys = table.getRecentKeys();
            timeline = table.getTimeline();
            probes = progress.probes;
            probes.setCodes(codes);
        }

        long getUsedBytes() {
            return Math.max(addedBytes, allocatedBytes);
        }

        void applyTableOperation(int changeIndex) {
            long timestamp = timestamps[changes.transactionIndexes()[changeIndex]];
            switch (changes.operations()[changeIndex]) {
                case Operation.TRUNCATE ->
                    table.truncateRows(timestamp, table.getCurrentEpoch().loading());
                case Operation.LOAD_BEGIN -> table.truncateRows(timestamp, true);
                case Operation.LOAD_END -> {
                    if (table.getCurrentEpoch().isUnreadable()) {
                        table.skipRows(0, false);
                    }
                    table.changeState(timestamp, false, table.getCurrentEpoch().missingData());
                }
                default -> throw new IllegalStateException("unknown operation=" + changes.operations()[changeIndex]);
            }
        }

        /** Applies the row changes from {@code startIndex} whose rows fit the write buffer, and returns their end. */
        int applyOrSkipSlice(int startIndex) {
            boolean isUnreadable = table.getCurrentEpoch().isUnreadable();
            sliceEndIndex = prepareSlice(startIndex, isUnreadable);
            if (!isUnreadable) {
                try {
                    applySlice(startIndex);
                    return sliceEndIndex;
                } catch (UnreadableFileException e) {
                    table.markUnreadableOrThrow(e);
                }
            }
            table.skipRows(probes.getRowCount(), table.getCurrentEpoch().loading());
            return sliceEndIndex;
        }

        /** Applies the prepared slice, or as much of it as {@link #SLICE_BYTES} allows. */
        private void applySlice(int startIndex) {
            locator.locateRows(table, probes);
            byte[] operations = changes.operations();
            int rowCount = probes.getRowCount();
            long suppliedBytes =
                    RowSizes.sumSuppliedBytes(changes, probes.getRowStart(), probes.getRowStart() + rowCount);
            boolean measuresRows = changes.omitted() != null || suppliedBytes > SLICE_BYTES;
            long sliceBytes = measuresRows ? 0 : suppliedBytes;
            if (measuresRows) {
                RowSizes.computeSuppliedBytes(changes, probes.getRowStart(), rowCount, rowSizes);
            }
            int rowOffset = 0;
            int oldKeyProbeIndex = rowCount;
            int changeIndex = startIndex;
            for (; changeIndex < sliceEndIndex && sliceBytes <= SLICE_BYTES; changeIndex++) {
                byte operation = operations[changeIndex];
                if (measuresRows && operation != Operation.DELETE) {
                    long rowBytes =
                            measureRow(rowOffset, operation == Operation.UPDATE_KEY ? oldKeyProbeIndex : rowOffset);
                    if (rowBytes > SLICE_BYTES) {
                        if (changeIndex > startIndex) {
                            break;
                        }
                        applyLargeRow(changeIndex, rowBytes);
                        return;
                    }
                    rowSizes[rowOffset] = rowBytes;
                    sliceBytes += rowBytes;
                }
                applyChange(changeIndex, rowOffset, oldKeyProbeIndex);
                rowOffset += Operation.countRows(operation);
                oldKeyProbeIndex += Operation.countKeys(operation);
            }
            endSlice(changeIndex, rowOffset, oldKeyProbeIndex - rowCount, sliceBytes);
            if (rowOffset > 0) {
                appendRows();
            }
        }

        private void endSlice(int endIndex, int rowCount, int keyCount, long byteCount) {
            sliceEndIndex = endIndex;
            probes.shortenSlice(rowCount, keyCount);
            addedBytes += byteCount;
        }

        private void applyChange(int changeIndex, int rowOffset, int oldKeyProbeIndex) {
            long timestamp = timestamps[changes.transactionIndexes()[changeIndex]];
            byte operation = changes.operations()[changeIndex];
            int previousAnomalyCount = anomalyCount;
            if (operation == Operation.DELETE) {

                boolean isExpected = deleteKey(oldKeyProbeIndex, timestamp)
                        || (context.repeatsChangesInLoads()
                                && table.getCurrentEpoch().loading());
                anomalyCount += isExpected ? 0 : 1;
            } else if (operation == Operation.UPDATE_KEY) {
                applyKeyUpdate(oldKeyProbeIndex, rowOffset, timestamp);
            } else {
                applyUpsert(operation == Operation.UPDATE, rowOffset, timestamp);
            }
            if (anomalyCount > previousAnomalyCount
                    && context.failsOnAnomalies()
                    && !table.getCurrentEpoch().loading()) {
                table.changeState(timestamp, false, true);
            }
        }

        /** Returns an upper bound of the size of a row that replaces the current row of {@code probeIndex}. */
        private long measureRow(int rowOffset, int probeIndex) {
            int rowIndex = probes.getRowStart() + rowOffset;
            long suppliedBytes = rowSizes[rowOffset];
            RowGroup group = isComplete(rowOffset) ? null : locateCurrentRow(probeIndex);
            if (group == null) {
                return suppliedBytes;
            }
            long replacedOffset = locator.getRowId(probeIndex) - sliceFirstRowId;
            if (replacedOffset >= 0) {
                return suppliedBytes + rowSizes[(int) replacedOffset];
            }
            long maxStoredBytes = group.getData().getMaxRowBytes(changes.schema());
            if (maxStoredBytes <= MAX_UNMEASURED_ROW_BYTES) {
                return suppliedBytes + maxStoredBytes;
            }
            return suppliedBytes
                    + RowSizes.sumOmittedBytes(changes, rowIndex, group.getData(), locator.getRowIndex(probeIndex));
        }

        /** Applies only the first change of the prepared slice. */
        private void applyLargeRow(int changeIndex, long rowBytes) {
            LargeRowWriter writer = new LargeRowWriter(context, table, rowBytes);
            try {
                RowGroup group = table.getActiveGroup();
                activeGroup = group;
                applyChange(changeIndex, 0, probes.getRowCount());
                endSlice(changeIndex + 1, 1, Operation.countKeys(changes.operations()[changeIndex]), rowBytes);
                createMerger().locateValuesOfOnlyRow(values -> writer.writeRow(group, values));
                timeline.setNextRowId(sliceFirstRowId + 1);
            } finally {
                writer.releaseReservation();
            }
        }

        private PartialRowMerger createMerger() {
            return new PartialRowMerger(
                    changes,
                    probes,
                    locator,
                    replacedProbeIndexes,
                    sliceFirstRowId,
                    probes.selectOwnRows(table.getPrefetchedRows()));
        }

        private int prepareSlice(int startIndex, boolean isUnreadable) {
            byte[] operations = changes.operations();
            int maxChangeCount = changes.omitted() == null ? SLICE_CHANGE_COUNT : MAX_SLICE_CHANGE_COUNT;
            int limitIndex = Math.min(operations.length, startIndex + maxChangeCount);
            sliceFirstRowId = timeline.getNextRowId();
            activeGroup = null;
            long capacity = isUnreadable ? MAX_SLICE_CHANGE_COUNT : 1;
            int rowCount = 0;
            int keyCount = 0;
            int endIndex = startIndex;
            while (endIndex < limitIndex && operations[endIndex] <= Operation.DELETE && rowCount < capacity) {
                byte operation = operations[endIndex++];
                rowCount += Operation.countRows(operation);
                keyCount += Operation.countKeys(operation);
                if (activeGroup == null && rowCount > 0 && !isUnreadable) {
                    activeGroup = table.getActiveGroup();
                    capacity = activeGroup.getEndRowId() - sliceFirstRowId;
                }
            }
            if (activeGroup != null) {
                activeGroup.reserveRows(sliceFirstRowId + rowCount);
            }
            probes.advanceSlice(rowCount, keyCount);
            return endIndex;
        }

        private void applyUpsert(boolean isUpdate, int rowOffset, long timestamp) {
            long replacedRowId = deleteCurrentRow(rowOffset, timestamp);
            boolean isFound = replacedRowId != RecentKeyTable.NO_ROW;
            anomalyCount += isFound == isUpdate ? 0 : 1;
            replacedProbeIndexes[rowOffset] = rowOffset;
            if (isFound || isComplete(rowOffset)) {
                insertRow(rowOffset, replacedRowId, timestamp);
            } else {
                discardIncompleteRow(rowOffset, timestamp);
            }
        }

        private void applyKeyUpdate(int oldKeyProbeIndex, int rowOffset, long timestamp) {
            boolean isFound = deleteKey(oldKeyProbeIndex, timestamp);
            replacedProbeIndexes[rowOffset] = oldKeyProbeIndex;
            if (isFound || !changes.needsReplacedRow(probes.getRowStart() + rowOffset)) {
                long overwrittenRowId = deleteCurrentRow(rowOffset, timestamp);
                anomalyCount += isFound && overwrittenRowId == RecentKeyTable.NO_ROW ? 0 : 1;
                insertRow(rowOffset, overwrittenRowId, timestamp);
            } else {
                anomalyCount++;
                discardIncompleteRow(rowOffset, timestamp);
            }
        }

        private boolean deleteKey(int probeIndex, long timestamp) {
            long rowId = deleteCurrentRow(probeIndex, timestamp);
            if (rowId == RecentKeyTable.NO_ROW) {
                return false;
            }
            recentKeys.removeEntry(codes[probeIndex], rowId);
            return true;
        }

        /** Deletes the row that now has the probe's key, leaves its location in the locator, and returns its id. */
        private long deleteCurrentRow(int probeIndex, long timestamp) {
            RowGroup group = locateCurrentRow(probeIndex);
            if (group == null) {
                return RecentKeyTable.NO_ROW;
            }
            table.getTracker()
                    .deleteRow(group, locator.getRowIndex(probeIndex), locator.getRowId(probeIndex), timestamp);
            if (locator.getDuplicates().getSize() > 0) {
                deleteDuplicates(probeIndex, timestamp);
            }
            return locator.getRowId(probeIndex);
        }

        private void deleteDuplicates(int probeIndex, long timestamp) {
            PairArray duplicates = locator.getDuplicates();
            for (int index = 0; index < duplicates.getSize(); index++) {
                long rowId = duplicates.getValue(index);
                if (duplicates.getKey(index) == probeIndex && table.deleteIfLive(rowId, timestamp)) {
                    recentKeys.removeEntry(codes[probeIndex], rowId);
                }
            }
        }

        private @Nullable RowGroup locateCurrentRow(int probeIndex) {
            RowGroup group = locator.getGroup(probeIndex);
            return group != null && group.isLive(locator.getRowIndex(probeIndex)) ? group : locateSliceRow(probeIndex);
        }

        /** Looks for a row that an earlier change of this slice inserted. */
        private @Nullable RowGroup locateSliceRow(int probeIndex) {
            RowGroup group = activeGroup;
            for (int skipCount = 0; group != null; skipCount++) {
                long rowId = recentKeys.findRowId(codes[probeIndex], skipCount);
                if (rowId == RecentKeyTable.NO_ROW) {
                    break;
                }
                if (rowId >= sliceFirstRowId
                        && (probes.isExact(probeIndex)
                                || probes.matchesProbe(probeIndex, (int) (rowId - sliceFirstRowId)))) {
                    locator.setLocation(probeIndex, group, group.getRowIds().findRowIndex(rowId), rowId);
                    return group;
                }
            }
            locator.setLocation(probeIndex, null, 0, RecentKeyTable.NO_ROW);
            return null;
        }

        private void insertRow(int rowOffset, long replacedRowId, long timestamp) {
            long rowId = sliceFirstRowId + rowOffset;
            timeline.recordInsertion(timestamp, rowId);
            recentKeys.putEntry(codes[rowOffset], rowId, replacedRowId);
        }

        /** The row takes its id, so that the slice is appended contiguously, but no snapshot sees it. */
        private void discardIncompleteRow(int rowOffset, long timestamp) {
            long rowId = sliceFirstRowId + rowOffset;
            RowGroup group = Objects.requireNonNull(activeGroup);
            timeline.recordInsertion(timestamp, rowId);
            table.getTracker().deleteRow(group, group.getRowIds().findRowIndex(rowId), rowId, timestamp);
            table.changeState(timestamp, table.getCurrentEpoch().loading(), true);
        }

        private boolean isComplete(int rowOffset) {
            return changes.isRowComplete(probes.getRowStart() + rowOffset);
        }

        private void appendRows() {
            ColumnVector[] vectors = changes.rows().columns();
            int[] offsets = new int[vectors.length];
            Arrays.fill(offsets, probes.getRowStart());
            if (changes.omitted() != null) {
                vectors = createMerger().completeColumns(offsets, gatherer);
                table.recordReplayedColumns(changes.schema().columns());
            }
            WriteBuffer buffer =
                    (WriteBuffer) Objects.requireNonNull(activeGroup).getData();
            long previousHeapBytes = buffer.getRowCount() == 0 ? 0 : buffer.getHeapBytes();
            buffer.appendRows(vectors, offsets, probes.getRowCount());
            allocatedBytes += Math.max(0, buffer.getHeapBytes() - previousHeapBytes);
            timeline.setNextRowId(sliceFirstRowId + probes.getRowCount());
        }
    }
}
