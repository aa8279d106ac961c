package io.livemirror.storage.checkpoint;

import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.maintenance.HistorySpillTask;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the objects of a {@link DeletionObjectWriter} to restored tables, oldest first. Consecutive objects can repeat
 * entries, and can name rows that later files have dropped and tables that have been dropped; those are skipped.
 */
final class DeletionObjectReader {
    /** History spills whenever it reaches the storage budget divided by this, at 16 bytes per entry. */
    private static final int SPILL_ENTRY_COUNT_DIVISOR = 1024;

    private final SourceContext context;
    private final SourceTables tables;
    private final IntPredicate tableIdFilter;
    private final long horizon;
    /** The (timestamp, row id) entries of a section. Its groups each have their own order, so they are sorted together. */
    private final PairArray pendingDeletions = new PairArray(64);

    private final long[] rowIds = new long[1024];

    private @Nullable VarintReader payload;
    private long unspilledEntryCount;

    DeletionObjectReader(SourceContext context, SourceTables tables, IntPredicate tableIdFilter, long horizon) {
        this.tableIdFilter = tableIdFilter;
        this.context = context;
        this.tables = tables;
        this.horizon = horizon;
    }

    void applyObject(VarintReader objectPayload) throws IOException {
        payload = objectPayload;
        for (long tableId = readVarint() - 1; tableId >= 0; tableId = readVarint() - 1) {
            TableStore table = tableIdFilter.test((int) tableId) ? tables.findTable((int) tableId) : null;
            applyInsertions(table == null ? new InsertionTimeline() : table.getTimeline());
            for (long firstRowId = readVarint() - 1; firstRowId >= 0; firstRowId = readVarint() - 1) {
                readGroup(table, firstRowId);
            }
            pendingDeletions.sortByKey();
            for (int index = 0; index < pendingDeletions.getSize(); index++) {
                applyDeletion(table, pendingDeletions.getValue(index), pendingDeletions.getKey(index));
            }
            pendingDeletions.clear();
        }
    }

    private void applyInsertions(InsertionTimeline timeline) throws IOException {
        long timestamp = 0;
        for (long remainingCount = readVarint(); remainingCount > 0; remainingCount--) {
            timestamp += readVarint();
            long rowId = readVarint();
            if (timestamp > Math.max(horizon, timeline.getLastTimestamp())) {
                timeline.recordInsertion(timestamp, rowId);
                countEntry();
            }
        }
    }

    private void readGroup(@Nullable TableStore table, long firstRowId) throws IOException {
        long rowId = firstRowId;
        for (long remainingCount = readVarint(); remainingCount > 0; remainingCount -= rowIds.length) {
            int count = (int) Math.min(remainingCount, rowIds.length);
            for (int index = 0; index < count; index++) {
                rowId += readVarint();
                rowIds[index] = rowId;
            }
            if (table != null) {
                clearRows(table, count);
            }
        }
        long timestamp = 0;
        for (long remainingCount = readVarint(); remainingCount > 0; remainingCount--) {
            timestamp += readVarint();
            pendingDeletions.addPair(timestamp, firstRowId + readVarint());
        }
    }

    /** Deletes the first {@code count} of {@code rowIds}, which ascend, from every snapshot. */
    private void clearRows(TableStore table, int count) {
        RowGroupList groups = table.getVersion().groups();
        for (int index = 0; index < count; ) {
            RowGroup group = groups.findGroup(rowIds[index]);
            if (group == null) {
                index++;
                continue;
            }
            long endRowId = group.getEndRowId();
            do {
                int rowIndex = group.getRowIds().findRowIndex(rowIds[index++]);
                if (rowIndex >= 0 && group.isLive(rowIndex)) {
                    table.getTracker().clearRow(group, rowIndex);
                }
            } while (index < count && rowIds[index] < endRowId);
        }
    }

    private void applyDeletion(@Nullable TableStore table, long rowId, long timestamp) throws IOException {
        if (table == null) {
            return;
        }
        RowGroup group = table.getVersion().groups().findGroup(rowId);
        int rowIndex = group == null ? -1 : group.getRowIds().findRowIndex(rowId);
        if (group == null || rowIndex < 0 || !group.isLive(rowIndex)) {
            return;
        }
        if (timestamp <= horizon) {
            table.getTracker().clearRow(group, rowIndex);
        } else {
            table.getTracker().deleteRow(group, rowIndex, rowId, timestamp);
            countEntry();
        }
    }

    private void countEntry() throws IOException {
        unspilledEntryCount++;
        if (unspilledEntryCount > context.configuration().memoryLimitBytes() / SPILL_ENTRY_COUNT_DIVISOR) {
            unspilledEntryCount = 0;
            new HistorySpillTask(context, tables.getTables(), Long.MAX_VALUE).runInline();
        }
    }

    private long readVarint() {
        return Objects.requireNonNull(payload).readVarint();
    }
}
