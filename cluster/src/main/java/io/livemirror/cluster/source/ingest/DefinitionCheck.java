package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NameReuse;
import io.livemirror.catalog.ReusedNames;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.protocol.change.WrittenTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether changes that were written with an older definition of their table can be stored under the current one. */
final class DefinitionCheck {
    private DefinitionCheck() {}

    /** Returns the error for the first table in which a row, a value or a digit would be lost, or null. */
    static @Nullable LivemirrorException findError(List<WrittenTable> tables, Catalog catalog) {
        for (WrittenTable written : tables) {
            TableDefinition table = catalog.tables().get(written.tableId());
            if (table == null) {
                return createError("the table with tableId=%d has been dropped".formatted(written.tableId()));
            }
            String change =
                    written.version() < table.schema().version() ? findLossyChange(written, table, catalog) : null;
            if (change != null) {
                return createError("table \"%s\": %s".formatted(table.schema().formatName(), change));
            }
        }
        return null;
    }

    private static @Nullable String findLossyChange(WrittenTable written, TableDefinition table, Catalog catalog) {
        for (ReusedNames.Entry entry : ReusedNames.listEntries(catalog, written.tableId())) {
            NameReuse reuse = entry.reuse();
            if (written.version() < reuse.tableVersion()) {
                return "the name \"%s\" now belongs to another %s"
                        .formatted(reuse.name(), reuse.namesTable() ? "table" : "column");
            }
        }
        for (ColumnSchema column : table.schema().columns()) {
            DataType roundedType = written.roundedTypes().getOrDefault(column.id(), column.type());
            if (!roundedType.equals(column.type())) {
                // A batch has only the stored type of an array, which does not show its elements' precision.
                if (column.type().kind() == TypeKind.ARRAY) {
                    return "an element of column \"%s\" was rounded under an earlier definition"
                            .formatted(column.name());
                }
                return "a value of column \"%s\" was rounded to %s, but the column is now %s"
                        .formatted(
                                column.name(),
                                roundedType.formatName(),
                                column.type().formatName());
            }
            int formerId = table.formerColumnIds().getOrDefault(column.name(), column.id());
            boolean writesDroppedColumn =
                    hasColumn(written, formerId) && table.schema().findColumnIndex(formerId) < 0;
            if (formerId != column.id() && (writesDroppedColumn || !hasColumn(written, column.id()))) {
                return "the name \"%s\" now belongs to another column".formatted(column.name());
            }
        }
        return written.requiresCurrentVersion() ? "its definition has changed" : null;
    }

    private static boolean hasColumn(WrittenTable written, int columnId) {
        return Arrays.stream(written.columnIds()).anyMatch(id -> id == columnId);
    }

    private static LivemirrorException createError(String cause) {
        return new LivemirrorException(
                SqlState.SERIALIZATION_FAILURE,
                cause + "; fetch the current definitions, and send the unsaved transactions again");
    }
}
