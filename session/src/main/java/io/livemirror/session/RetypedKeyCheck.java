package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.CatalogChange;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.parser.SqlParser;
import java.util.List;
import java.util.StringJoiner;

/** Refuses to make a mirrored table's key case-insensitive while one source has keys that would then be equal. */
record RetypedKeyCheck(SessionState state) {
    void checkChange(CatalogChange change) {
        Catalog before = state.transaction.getNewestCatalog();
        CatalogEditor trial = new CatalogEditor(before);
        change.edit().apply(trial, _ -> {});
        trial.getCatalog().tables().forEach((tableId, table) -> {
            TableSchema previous = before.findTableSchema(tableId);
            if (previous != null && previous.version() != table.schema().version()) {
                checkTable(previous, table.schema());
            }
        });
    }

    private void checkTable(TableSchema previous, TableSchema next) {
        StringJoiner keys = new StringJoiner(", ");
        boolean ignoresCase = false;
        for (int columnId : previous.keyColumnIds()) {
            ColumnSchema column = previous.columns().get(previous.findColumnIndex(columnId));
            DataType type = next.columns().get(next.findColumnIndex(columnId)).type();
            boolean becomesCitext =
                    type.getScalarKind() == TypeKind.CITEXT && column.type().getScalarKind() != TypeKind.CITEXT;
            keys.add(PostgresNames.quoteIdentifier(column.name()) + (becomesCitext ? "::" + type.formatName() : ""));
            ignoresCase |= becomesCitext;
        }
        if (!ignoresCase) {
            return;
        }
        String sql = "SELECT _source, %3$s FROM %1$s.%2$s GROUP BY _source, %3$s HAVING count(*) > 1"
                .formatted(
                        PostgresNames.quoteIdentifier(previous.schemaName()),
                        PostgresNames.quoteIdentifier(previous.name()),
                        keys);
        PreparedStatement query =
                new PreparedStatement(new ParsedStatement(SqlParser.parseSelect(sql), sql), List.of(), List.of(), null);
        try (RowSource rows = new QueryRunner(state, false).startQuery(query, List.of(), null)) {
            if (rows.readBatch(1) != null) {
                throw new LivemirrorException(
                        SqlState.UNIQUE_VIOLATION,
                        "the primary key would have duplicates, which this query lists: " + sql);
            }
        }
    }
}
