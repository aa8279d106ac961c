package io.livemirror.storage.prefetch;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.PrefetchedRows;
import java.util.ArrayList;
import java.util.List;

/** The lookups of one batch's keys in one table. */
final class TableLookups {
    final TableChanges changes;
    final List<KeyLookup> lookups = new ArrayList<>();
    private final KeyCoder coder;

    TableLookups(TableVersion table, TableChanges changes, RecentCodeFilter recentCodes) {
        this.changes = changes;
        coder = table.keyCoder();
        long[] rowCodes = computeCodes(
                coder.selectKeyColumns(changes.rows().columns()), changes.rows().rowCount());
        long[] keyCodes = computeCodes(changes.keys().columns(), changes.keys().rowCount());
        int rowIndex = 0;
        int keyIndex = 0;
        for (byte operation : changes.operations()) {
            if (Operation.hasKey(operation)) {
                int newRowIndex = Operation.hasRow(operation) ? rowIndex : KeyLookup.NO_NEW_ROW;
                if (recentCodes.addCode(changes.schema().id(), keyCodes[keyIndex])) {
                    lookups.add(new KeyLookup(table, keyCodes[keyIndex], true, newRowIndex));
                }
                keyIndex++;
            }
            if (Operation.hasRow(operation)) {
                boolean isUpdate = operation == Operation.UPDATE;
                if (recentCodes.addCode(changes.schema().id(), rowCodes[rowIndex])) {
                    lookups.add(new KeyLookup(
                            table, rowCodes[rowIndex], isUpdate, isUpdate ? rowIndex : KeyLookup.NO_NEW_ROW));
                }
                rowIndex++;
            }
        }
    }

    private long[] computeCodes(ColumnVector[] keyColumns, int count) {
        long[] codes = new long[count];
        if (count > 0) {
            coder.computeCodes(coder.normalizeKeys(keyColumns, count), 0, count, codes, 0);
        }
        return codes;
    }

    /** Adds the values that replay reads from the rows that were found: hashed keys, and what updates omit. */
    void collectValues(ValueLoader values) {
        for (KeyLookup lookup : lookups) {
            RowGroup group = lookup.getGroup();
            if (group != null && (changes.omitted() != null || !coder.isExact(lookup.code))) {
                List<ColumnSchema> columns = changes.schema().columns();
                for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
                    int columnId = columns.get(columnIndex).id();
                    if (isOmitted(lookup, columnIndex)
                            || (!coder.isExact(lookup.code)
                                    && changes.schema().keyColumnIds().contains(columnId))) {
                        values.addValue(group, columnId, lookup.getRowIndex());
                    }
                }
            }
        }
    }

    private boolean isOmitted(KeyLookup lookup, int columnIndex) {
        boolean[] flags = changes.omitted() == null ? null : changes.omitted()[columnIndex];
        return flags != null && lookup.newRowIndex != KeyLookup.NO_NEW_ROW && flags[lookup.newRowIndex];
    }

    PrefetchedRows collectRows() {
        PrefetchedRows rows = new PrefetchedRows();
        for (KeyLookup lookup : lookups) {
            if (lookup.getGroup() != null) {
                rows.addRow(lookup.code, lookup.getRowId());
            }
        }
        return rows;
    }
}
