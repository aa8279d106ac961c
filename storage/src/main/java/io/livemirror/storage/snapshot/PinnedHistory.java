package io.livemirror.storage.snapshot;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.ValueCollector;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.RecordBatch;
import io.livemirror.core.file.RowRecord;
import io.livemirror.core.file.RowRecords;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's version at a pin. {@code currentVersion} supplies the rows that are newer than it. */
final class PinnedHistory implements TableHistory {
    /** The reads of records that are collected, from any number of row groups, before they run together. */
    private static final int MAX_BATCHED_READ_COUNT = 2048;

    private final Pin pin;
    private final TableVersion table;
    private final Supplier<@Nullable TableVersion> currentVersion;
    private final long endRowId;
    private final long horizon;

    PinnedHistory(Pin pin, long horizon, TableVersion table, Supplier<@Nullable TableVersion> currentVersion) {
        this.pin = pin;
        this.horizon = horizon;
        this.table = table;
        this.currentVersion = currentVersion;
        endRowId = pin.readFiles(() -> table.timeline().findEndRowId(pin.getTimestamp()));
    }

    @Override
    public long getId() {
        return table.changes().getId();
    }

    @Override
    public long getHorizon() {
        return horizon;
    }

    @Override
    public long getFloorRowId() {
        return table.findEpoch(pin.getTimestamp()).floorRowId();
    }

    @Override
    public long getEndRowId() {
        return endRowId;
    }

    @Override
    public List<Span> listSpans(long fromRowId, long toRowId) {
        return pin.readFiles(() -> {
            List<Span> spans = new ArrayList<>();
            for (RowGroup group : table.groups().findOverlapping(fromRowId, toRowId)) {
                long first = Math.max(fromRowId, group.getFirstRowId());
                long end = Math.min(toRowId, group.getEndRowId());
                int fromRow = group.countRowsBefore(first);
                int toRow = group.countRowsBefore(end);
                if (fromRow < toRow) {
                    RowGroupView view = new PinnedRowGroup(pin, group, toRow);
                    spans.add(new Span(view, fromRow, toRow, first, end, group.getRowIds()::getRowId));
                }
            }
            return spans;
        });
    }

    @Override
    public int countRowGroups(long fromRowId, long toRowId) {
        return table.groups().findFloorIndex(toRowId - 1) - table.groups().findFloorIndex(fromRowId) + 1;
    }

    @Override
    public long estimateStoredRowCount() {
        return Math.min(endRowId - getFloorRowId(), table.changes().getStoredRowCount());
    }

    @Override
    public boolean isScanExpensive() {
        return table.changes().isScanExpensive();
    }

    @Override
    public LongPredicate createVisibilityTest() {
        UndeletedRowFilter undeletedRows = new UndeletedRowFilter(table.groups(), pin.getTimestamp());
        return rowId -> {
            ThreadBudget.checkCancellation();
            boolean isVisible = rowId < endRowId && pin.readFiles(() -> undeletedRows.test(rowId));
            pin.checkOpen();
            return isVisible;
        };
    }

    @Override
    public boolean tryVisitDeletions(
            long afterTimestamp, long throughTimestamp, HistorySnapshot.EntryConsumer consumer) {
        return table.changes().getDeletions().tryVisitEntries(afterTimestamp, throughTimestamp, consumer);
    }

    @Override
    public boolean tryVisitRows(long[] ascendingRowIds, RowVisitor visitor) {
        List<GroupRows> pending = new ArrayList<>();
        RecordBatch reads = new RecordBatch();
        try {
            int position = 0;
            while (position < ascendingRowIds.length) {
                GroupRows rows = tryOpenRows(ascendingRowIds, position, reads);
                if (rows == null) {
                    break;
                }
                pending.add(rows);
                position += rows.rowIndexes.length;
                if ((reads.getReadCount() == 0 || reads.getReadCount() >= MAX_BATCHED_READ_COUNT)
                        && !visitPendingRows(pending, reads, visitor)) {
                    return false;
                }
            }
            return visitPendingRows(pending, reads, visitor) && position == ascendingRowIds.length;
        } finally {
            pending.forEach(rows -> rows.reader.close());
        }
    }

    /** Some rows of one row group, and the records that have been found or requested for them. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record GroupRows(
            RowGroupReader reader,
            int[] rowIndexes,
            @Nullable RowRecords records,
            @Nullable RowRecord[] values) implements RowGroupReader {
        @Override
        public @Nullable EncodedColumn findColumn(int columnId) {
            EncodedColumn column = reader.findColumn(columnId);
            return records != null && column instanceof FileColumnReader stored
                    ? records.overlayColumn(stored, rowIndexes, values)
                    : column;
        }

        @Override
        public int getSchemaVersion() {
            return reader.getSchemaVersion();
        }

        @Override
        public void close() {}
    }

    private static boolean visitPendingRows(List<GroupRows> pending, RecordBatch reads, RowVisitor visitor) {
        if (reads.getReadCount() > 0) {
            ThreadBudget.checkCancellation();
            // A query keeps its slot, because others wait for these rows and getting one again can take seconds.
            reads.runReads();
        }
        while (!pending.isEmpty()) {
            GroupRows rows = pending.removeFirst();
            try (RowGroupReader reader = rows.reader) {
                if (!visitor.visitRows(rows.records == null ? reader : rows, rows.rowIndexes)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public boolean tryCopyRows(
            long[] ascendingRowIds, int maxSchemaVersion, List<ColumnSchema> columns, ValueCollector[] targets) {
        Lock lock = table.changes().getAddressLock();
        if (table.changes().getRowCopyDemand().isCold() || !lock.tryLock()) {
            return false;
        }
        try (ScatteredRows rows = new ScatteredRows(ascendingRowIds, maxSchemaVersion, columns)) {
            while (rows.getLocatedCount() < ascendingRowIds.length) {
                if (searchGroups(ascendingRowIds[rows.getLocatedCount()], rows::tryLocateRows) == null) {
                    return false;
                }
            }
            return rows.tryCopyValues(targets);
        } finally {
            lock.unlock();
        }
    }

    /** Opens the rows from {@code position} that one row group has, or returns null if none has the first. */
    private @Nullable GroupRows tryOpenRows(long[] rowIds, int position, RecordBatch reads) {
        return searchGroups(rowIds[position], group -> tryOpenRows(group, rowIds, position, reads));
    }

    /** Returns the first non-null result of {@code opener} among the row groups that can store {@code rowId}. */
    private <T> @Nullable T searchGroups(long rowId, Function<RowGroup, @Nullable T> opener) {
        RowGroup pinned = table.groups().findGroup(rowId);
        T result = pinned == null ? null : opener.apply(pinned);
        if (result != null) {
            return result;
        }
        for (RowGroup replaced : table.changes().findReplacedGroups(rowId)) {
            result = opener.apply(replaced);
            if (result != null) {
                return result;
            }
        }
        TableVersion current = currentVersion.get();
        RowGroup newest = current == null ? null : current.groups().findGroup(rowId);
        return newest == null ? null : opener.apply(newest);
    }

    private @Nullable GroupRows tryOpenRows(RowGroup group, long[] rowIds, int position, RecordBatch reads) {
        // The open reader also keeps the row ids readable.
        RowGroupReader reader = group.tryOpenData();
        if (reader == null) {
            return null;
        }
        GroupRows rows = null;
        try {
            int[] rowIndexes = findRowIndexes(group, rowIds, position);
            if (rowIndexes.length > 0) {
                RowRecords records = table.changes().getRowCopyDemand().findRecords(group, endRowId);
                rows = new GroupRows(
                        reader,
                        rowIndexes,
                        records,
                        records == null ? new RowRecord[0] : requestRecords(records, rowIndexes, reads));
            }
            return rows;
        } finally {
            if (rows == null) {
                reader.close();
            }
        }
    }

    /** Returns the records that the prefetch or another query has cached. {@code reads} adds the others. */
    private @Nullable RowRecord[] requestRecords(RowRecords records, int[] rowIndexes, RecordBatch reads) {
        @Nullable RowRecord[] values = new RowRecord[rowIndexes.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = records.findCachedRecord(rowIndexes[index]);
            if (values[index] == null) {
                int valueIndex = index;
                reads.addRow(records, rowIndexes[index], record -> {
                    values[valueIndex] = record;
                    if (table.changes().hasLaggingReader()) {
                        record.cacheValues(table.changes().getRowCopyDemand().getColumnIds());
                    }
                });
            }
        }
        return values;
    }

    /** Returns the indexes of the rows from {@code position}, until {@code group} lacks one. */
    static int[] findRowIndexes(RowGroup group, long[] rowIds, int position) {
        int[] rowIndexes = new int[findGroupEnd(group, rowIds, position) - position];
        int count = group.getRowIds().findRowIndexes(rowIds, position, rowIndexes);
        return count == rowIndexes.length ? rowIndexes : Arrays.copyOf(rowIndexes, count);
    }

    private static int findGroupEnd(RowGroup group, long[] rowIds, int position) {
        int index = Arrays.binarySearch(rowIds, position, rowIds.length, group.getEndRowId());
        return index < 0 ? -index - 1 : index;
    }

    @Override
    public void requestRowCopies(List<Integer> columnIds) {
        table.changes().getRowCopyDemand().requestColumns(columnIds);
    }

    @Override
    public void requestRetention(Object owner, long timestamp) {
        table.changes().requestRetention(owner, timestamp);
    }
}
