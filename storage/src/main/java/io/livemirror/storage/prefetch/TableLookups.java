package io.livemirror.storage.prefetch;

import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.KeyProbes;
import io.livemirror.storage.table.PrefetchedRows;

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

    TableLookups(TableVersion table, TableChanges changes, int firstCodeIndex) {
        this.table = table;
        this.changes = changes;
        this.firstCodeIndex = firstCodeIndex;
        results = new PrefetchedRows(changes, table);
        probes = KeyProbes.createForAllChanges(table.keyCoder(), changes);
        newRowIndexes = new int[changes.omitted() == null ? 0 : probes.getProbeCount()];
    }

    /** Stores the code indexes of the keys that runs can have in {@code codeIndexes}, and returns their number. */
    int selectKeys(RecentCodeFilter recentCodes, int[] codeIndexes, boolean[] expectsRow) {
        long nextRowId = table.timeline().getNextRowId();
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
    private int recordChange(RecentCodeFilter recentCodes, int position, long nextRowId) {
        return recentCodes.addCode(
                        changes.schema().id(), probes.getCodes()[position], nextRowId, table.coveredEndRowId())
                ? 1
                : 0;
    }

    /** Adds the values that replay reads from a row that was found: its key unless {@code hasKey}, and what an update omits. */
    void collectValues(int position, RowGroup group, int rowIndex, boolean hasKey, ValueLoader values) {
        if (!hasKey) {
            changes.schema().keyColumnIds().forEach(columnId -> values.addValue(group, columnId, rowIndex));
        }
        var omitted = changes.omitted();
        if (omitted == null || newRowIndexes[position] == NO_NEW_ROW) {
            return;
        }
        for (int columnIndex = 0; columnIndex < omitted.length; columnIndex++) {
            boolean[] flags = omitted[columnIndex];
            if (flags != null && flags[newRowIndexes[position]]) {
                values.addValue(
                        group, changes.schema().columns().get(columnIndex).id(), rowIndex);
            }
        }
    }
}
