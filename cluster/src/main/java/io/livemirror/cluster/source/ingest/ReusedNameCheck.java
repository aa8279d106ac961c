package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NameReuse;
import io.livemirror.catalog.ReusedNames;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses a reused name in the transactions that precede their source's declared migration. */
final class ReusedNameCheck {
    private ReusedNameCheck() {}

    /** Adds the indexes of the transactions that may use each reused name of a table. A batch has only ids. */
    static void collectUses(TableChanges changes, Catalog catalog, Map<NameReuse, BitSet> transactionsByReuse) {
        for (ReusedNames.Entry entry :
                ReusedNames.listEntries(catalog, changes.schema().id())) {
            BitSet transactions = transactionsByReuse.computeIfAbsent(entry.reuse(), _ -> new BitSet());
            int rowIndex = 0;
            for (int changeIndex = 0; changeIndex < changes.getChangeCount(); changeIndex++) {
                byte operation = changes.operations()[changeIndex];
                if (mayUseName(entry.reuse(), changes, operation, rowIndex)) {
                    transactions.set(changes.transactionIndexes()[changeIndex]);
                }
                rowIndex += Operation.countRows(operation);
            }
        }
    }

    private static boolean mayUseName(NameReuse reuse, TableChanges changes, byte operation, int rowIndex) {
        TableSchema schema = changes.schema();
        if (reuse.namesTable()
                || (Operation.hasKey(operation) && schema.keyColumnIds().contains(reuse.columnId()))) {
            return true;
        }
        int columnIndex = schema.findColumnIndex(reuse.columnId());
        // If the new column has been dropped, the sender has discarded the name's values.
        if (columnIndex < 0 || !Operation.hasRow(operation)) {
            return Operation.hasRow(operation);
        }
        if (operation == Operation.INSERT) {
            // The sender has applied the defaults. Without any, a null gives the same row under both meanings.
            return !changes.rows().columns()[columnIndex].isNull(rowIndex)
                    || hasDefault(schema, reuse.columnId())
                    || hasDefault(schema, reuse.formerColumnId());
        }
        boolean[] omitted = changes.omitted() == null ? null : changes.omitted()[columnIndex];
        return omitted == null || !omitted[rowIndex];
    }

    private static boolean hasDefault(TableSchema schema, int columnId) {
        int columnIndex = schema.findColumnIndex(columnId);
        return columnIndex >= 0 && schema.columns().get(columnIndex).defaultText() != null;
    }

    /** Returns the error for a transaction after {@code loggedSequence}, or null. Earlier ones are redeliveries. */
    static @Nullable LivemirrorException findError(
            ValidBatch batch, Catalog catalog, int sourceId, long loggedSequence) {
        SourceDefinition source =
                batch.transactionsByReuse().isEmpty() ? null : catalog.sources().get(sourceId);
        if (source == null || source.origin() != null) {
            return null;
        }
        long firstSequence = batch.header().firstSequence();
        int startIndex = Math.clamp(loggedSequence + 1 - firstSequence, 0, Integer.MAX_VALUE);
        for (int tableId : batch.changedTableIds()) {
            TableDefinition table = catalog.tables().get(tableId);
            for (ReusedNames.Entry entry : ReusedNames.listEntries(catalog, tableId)) {
                BitSet transactions = batch.transactionsByReuse().get(entry.reuse());
                int index = transactions == null ? -1 : transactions.nextSetBit(startIndex);
                if (table != null && index >= 0 && firstSequence + index < entry.findMigrationSequence(sourceId)) {
                    return createError(table.schema(), entry, source, firstSequence + index);
                }
            }
        }
        return null;
    }

    private static LivemirrorException createError(
            TableSchema table, ReusedNames.Entry entry, SourceDefinition source, long sequence) {
        long migrationSequence = entry.findMigrationSequence(source.id());
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                ("table \"%s\": sequence %d may use the name \"%s\", which another %s had before, and source \"%s\" %s."
                                + " Rewrite the unsaved transactions that precede its migration with the current names, and run"
                                + " ALTER TABLE %s SET SOURCE \"%s\" MIGRATED AT SEQUENCE n, where n is the first sequence with the current names")
                        .formatted(
                                table.formatName(),
                                sequence,
                                entry.reuse().name(),
                                entry.reuse().namesTable() ? "table" : "column",
                                source.name(),
                                migrationSequence == ReusedNames.UNDECLARED
                                        ? "has no declared migration"
                                        : "migrates at sequence " + migrationSequence,
                                BindingRegistry.formatName(table),
                                source.name().replace("\"", "\"\"")));
    }
}
