package io.livemirror.catalog;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.List;

/** Columns that connectors fill but queries do not see, such as one that only some shards have dropped. */
public final class HiddenColumns {
    private static final String NAME_PREFIX = "........hidden.";

    /** The key column with the OID of the child table that has the row, where keys are unique only within a child. */
    public static final String MEMBER_COLUMN_NAME = NAME_PREFIX + "tableoid";

    private HiddenColumns() {}

    public static String formatName(int columnId) {
        return NAME_PREFIX + columnId;
    }

    public static boolean isHidden(ColumnSchema column) {
        return isHiddenName(column.name());
    }

    static boolean isHiddenName(String name) {
        return name.startsWith(NAME_PREFIX);
    }

    /** Returns the table as queries see it. It has no key if a key column is hidden. */
    public static TableSchema removeFrom(TableSchema table) {
        if (table.columns().stream().noneMatch(HiddenColumns::isHidden)) {
            return table;
        }
        List<ColumnSchema> columns =
                table.columns().stream().filter(column -> !isHidden(column)).toList();
        boolean hasKey = columns.stream().map(ColumnSchema::id).toList().containsAll(table.keyColumnIds());
        return new TableSchema(
                table.id(),
                table.version(),
                table.schemaName(),
                table.name(),
                columns,
                hasKey ? table.keyColumnIds() : List.of());
    }
}
