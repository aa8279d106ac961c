package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.file.SequentialReader;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.maintenance.HistorySpillTask;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Applies the objects of a {@link DeletionObjectWriter} to restored tables, oldest first. Consecutive objects can repeat
 * entries, and can name rows that later files have dropped and tables that have been dropped; those are skipped.
 *
 * <p>The rows that are deleted at the horizon are most of a chain, and can be cleared in any order. So a first pass clears
 * those of several objects in parallel, and a second one applies the histories.
 */
final class DeletionObjectReader {
    /** History spills whenever it reaches the storage budget divided by this, at 16 bytes per entry. */
    private static final int SPILL_ENTRY_COUNT_DIVISOR = 1024;

    private static final int CLEARED_CHUNK_ROW_COUNT = 1024;

    private final SourceContext context;
    private final SourceTables tables;
    private final IntPredicate tableIdFilter;
    private final long horizon;
    /** The (timestamp, row id) entries of a section. Its groups each have their own order, so they are sorted together. */
    private final PairArray pendingDeletions = new PairArray(64);

    private @Nullable VarintReader payload;
    private long unspilledEntryCount;

    /** An open object after the first pass, and the position after each of its lists of deleted rows. */
    private record ClearedObject(CheckedFile file, PagedRange payload, LongArrayQueue listEnds) {}

    DeletionObjectReader(SourceContext context, SourceTables tables, IntPredicate tableIdFilter, long horizon) {
        this.tableIdFilter = tableIdFilter;
        this.context = context;
        this.tables = tables;
        this.horizon = horizon;
    }

    /** See {@link SourceObjects#openObjects} for {@code isBulk}. */
    void applyObjects(List<ObjectName> names, boolean isBulk) throws IOException {
        List<ClearedObject> opened = new ArrayList<>();
        try {
            context.objects().openObjects(names, isBulk, this::openAndClear, opened::add);
            for (ClearedObject object : opened) {
                try (SequentialReader content = new SequentialReader(object.payload)) {
                    applyHistories(new VarintReader(content), object.listEnds);
                }
            }
        } finally {
            opened.forEach(object -> object.file.close());
        }
    }

    private ClearedObject openAndClear(ObjectName name) throws IOException {
        ClearedObject object = context.objects()
                .openObject(
                        name,
                        ObjectStore.Caching.IMMEDIATE,
                        (file, pool) ->
                                new ClearedObject(file, ObjectEnvelope.openPayload(file, pool), new LongArrayQueue()));
        try (SequentialReader content = new SequentialReader(object.payload)) {
            clearDeletedRows(new VarintReader(content), object.listEnds);
            return object;
        } catch (RuntimeException e) {
            object.file.close();
            throw e;
        }
    }

    private @Nullable TableStore findTable(long tableId) {
        return tableIdFilter.test((int) tableId) ? tables.findTable((int) tableId) : null;
    }

    private void clearDeletedRows(VarintReader input, LongArrayQueue listEnds) {
        long[] rowIds = new long[CLEARED_CHUNK_ROW_COUNT];
        for (long tableId = input.readVarint() - 1; tableId >= 0; tableId = input.readVarint() - 1) {
            TableStore table = findTable(tableId);
            skipHistory(input);
            for (long rowId = input.readVarint() - 1; rowId >= 0; rowId = input.readVarint() - 1) {
                for (long remainingCount = input.readVarint(); remainingCount > 0; remainingCount -= rowIds.length) {
                    int count = (int) Math.min(remainingCount, rowIds.length);
                    for (int index = 0; index < count; index++) {
                        rowId += input.readVarint();
                        rowIds[index] = rowId;
                    }
                    if (table != null) {
                        clearRows(table, rowIds, count);
                    }
                }
                listEnds.addLong(input.getPosition());
                skipHistory(input);
            }
        }
    }

    private static void skipHistory(VarintReader input) {
        for (long remainingCount = 2 * input.readVarint(); remainingCount > 0; remainingCount--) {
            input.readVarint();
        }
    }

    private void applyHistories(VarintReader objectPayload, LongArrayQueue listEnds) throws IOException {
        payload = objectPayload;
        for (long tableId = readVarint() - 1; tableId >= 0; tableId = readVarint() - 1) {
            TableStore table = findTable(tableId);
            applyInsertions(table == null ? new InsertionTimeline() : table.getTimeline());
            for (long firstRowId = readVarint() - 1; firstRowId >= 0; firstRowId = readVarint() - 1) {
                objectPayload.setPosition(listEnds.removeLong());
                readDeletions(firstRowId);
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

    private void readDeletions(long firstRowId) {
        long timestamp = 0;
        for (long remainingCount = readVarint(); remainingCount > 0; remainingCount--) {
            timestamp += readVarint();
            pendingDeletions.addPair(timestamp, firstRowId + readVarint());
        }
    }

    /** Deletes the first {@code count} of {@code rowIds}, which ascend, from every snapshot. */
    private static void clearRows(TableStore table, long[] rowIds, int count) {
        RowGroupList groups = table.getVersion().groups();
        for (int index = 0; index < count; ) {
            RowGroup group = groups.findGroup(rowIds[index]);
            if (group == null) {
                index++;
                continue;
            }
            long endRowId = group.getEndRowId();
            int clearedCount = 0;
            synchronized (group) {
                do {
                    int rowIndex = group.getRowIds().findRowIndex(rowIds[index++]);
                    if (rowIndex >= 0 && group.isLive(rowIndex)) {
                        group.clearRow(rowIndex);
                        clearedCount++;
                    }
                } while (index < count && rowIds[index] < endRowId);
            }
            table.getTracker().countClearedRows(group, clearedCount);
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
