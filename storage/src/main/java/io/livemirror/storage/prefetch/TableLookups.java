package io.livemirror.storage.prefetch;

import io.livemirror.core.file.RowRecords;
import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowCopyDemand;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.KeyProbes;
import io.livemirror.storage.table.PrefetchedRows;
import java.util.Objects;
import java.util.function.IntPredicate;

/** The keys of one batch's changes to one table, by their positions in {@link PrefetchedRows}. */
final class TableLookups {
    private static final int NO_NEW_ROW = -1;

    final TableVersion table;
    final TableChanges changes;
    final KeyProbes probes;
    final PrefetchedRows results;
    /** The index in its {@link KeySearch} of the key at position 0. */
    final int firstCodeIndex;

    /** By position, the row of the batch that takes its omitted values from the row that is found. Empty if no row omits one. */
    private final int[] newRowIndexes;

    private final RowCopyDemand demand;
    private final boolean capturesOldValues;
    private final long nextRowId;

    TableLookups(TableVersion table, TableChanges changes, int firstCodeIndex) {
        demand = table.changes().getRowCopyDemand();
        capturesOldValues = demand.isCold() && table.changes().hasReaders();
        nextRowId = table.timeline().getNextRowId();
        this.table = table;
        this.changes = changes;
        this.firstCodeIndex = firstCodeIndex;
        results = new PrefetchedRows(changes, table);
        probes = KeyProbes.createForAllChanges(table.keyCoder(), changes);
        newRowIndexes = new int[changes.omitted() == null ? 0 : probes.getProbeCount()];
    }

    /** Stores the code indexes of the keys that runs can have in {@code codeIndexes}, and returns their number. */
    int selectKeys(RecentCodeFilter recentCodes, int[] codeIndexes, boolean[] expectsRow) {
        int count = 0;
        int rowIndex = 0;
        int keyPosition = changes.rows().rowCount();
        for (byte operation : changes.operations()) {
            if (Operation.hasKey(operation)) {
                describeKey(keyPosition, true, Operation.hasRow(operation) ? rowIndex : NO_NEW_ROW, expectsRow);
                codeIndexes[count] = firstCodeIndex + keyPosition;
                // The hash table will not have this key, so its next insertion needs a lookup.
                count += recordChange(
                        recentCodes, keyPosition++, table.coveredEndRowId() - (1 << RecentCodeFilter.STAMP_SHIFT));
            }
            if (Operation.hasRow(operation)) {
                boolean isUpdate = operation == Operation.UPDATE;
                describeKey(rowIndex, isUpdate, isUpdate ? rowIndex : NO_NEW_ROW, expectsRow);
                codeIndexes[count] = firstCodeIndex + rowIndex;
                count += recordChange(recentCodes, rowIndex++, nextRowId);
            }
        }
        return count;
    }

    private void describeKey(int position, boolean isExpected, int newRowIndex, boolean[] expectsRow) {
        expectsRow[firstCodeIndex + position] = isExpected;
        if (newRowIndexes.length > 0) {
            newRowIndexes[position] = newRowIndex;
        }
    }

    /** Returns 1 if the key needs a lookup, and otherwise 0. */
    private int recordChange(RecentCodeFilter recentCodes, int position, long stampRowId) {
        return recentCodes.addCode(
                        changes.schema().id(), probes.getCodes()[position], stampRowId, table.coveredEndRowId())
                ? 1
                : 0;
    }

    /** Adds what is read from a row that was found: its key unless {@code hasKey}, what an update omits, and what cached aggregates subtract. */
    void collectValues(int position, RowGroup group, int rowIndex, boolean hasKey, ValueLoader values) {
        if (!hasKey) {
            changes.schema().keyColumnIds().forEach(columnId -> values.addValue(group, columnId, rowIndex));
        }
        int newRowIndex = newRowIndexes.length == 0 ? NO_NEW_ROW : newRowIndexes[position];
        boolean isPartial = newRowIndex != NO_NEW_ROW && !changes.isRowComplete(newRowIndex);
        if (!(group.getData() instanceof FileData file)) {
            return;
        }
        // A row copy has short records, of which a query reads many at once.
        RowRecords captured = capturesOldValues && file.hasOwnRecords() ? demand.findRecords(group, nextRowId) : null;
        RowRecords merged = isPartial ? file.findRecordsOfColdRow(rowIndex) : null;
        RowRecords records = captured != null ? captured : merged;
        if (records != null) {
            values.addRecord(records, rowIndex, record -> {
                if (captured != null) {
                    record.cacheValues(demand.getColumnIds());
                }
                if (merged != null) {
                    results.setRecord(newRowIndex, record);
                    int[] fieldIndexes = merged.mapColumns(changes.schema().columns());
                    addOmittedValues(
                            newRowIndex,
                            group,
                            rowIndex,
                            values,
                            index -> fieldIndexes[index] < 0 || !record.tryPrepareValue(fieldIndexes[index]));
                }
            });
        }
        if (isPartial && merged == null) {
            addOmittedValues(newRowIndex, group, rowIndex, values, _ -> true);
        }
    }

    /** Adds the values that a row of the batch omits, of the columns whose indexes {@code readsColumn} accepts. */
    private void addOmittedValues(
            int newRowIndex, RowGroup group, int rowIndex, ValueLoader values, IntPredicate readsColumn) {
        var omitted = Objects.requireNonNull(changes.omitted());
        for (int columnIndex = 0; columnIndex < omitted.length; columnIndex++) {
            boolean[] flags = omitted[columnIndex];
            if (flags != null && flags[newRowIndex] && readsColumn.test(columnIndex)) {
                values.addValue(
                        group, changes.schema().columns().get(columnIndex).id(), rowIndex);
            }
        }
    }
}
