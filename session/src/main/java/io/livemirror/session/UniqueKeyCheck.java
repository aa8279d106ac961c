package io.livemirror.session;

import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.RowChange;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Enforces the primary key and the unique indexes of {@code table} with a query on the transaction's version of it. */
record UniqueKeyCheck(SessionState state, WritableTable table) {
    /** Fails if a row of {@code files} has the key of another row. */
    void checkFiles(List<TableFile> files) {
        if (!files.isEmpty()) {
            table.listUniqueKeys().forEach(key -> checkKey(key, files));
        }
    }

    private void checkKey(WritableTable.Index key, List<TableFile> files) {
        TableSchema schema = table.getSchema();
        List<String> names = new ArrayList<>();
        StringJoiner condition = new StringJoiner(" AND ");
        List<Literal> bounds = new ArrayList<>();
        for (int columnId : key.columnIds()) {
            ColumnSchema column = schema.columns().get(schema.findColumnIndex(columnId));
            names.add(PostgresNames.quoteIdentifier(column.name()));
            if (column.type().kind().isInteger()) {
                // The bounds let the scan skip most blocks of a large table.
                ColumnStatistics statistics =
                        state.service.environment.tableFiles().computeStatistics(files, column);
                bounds.add(Literal.ofLong(DataType.BIGINT, statistics.minimum()));
                bounds.add(Literal.ofLong(DataType.BIGINT, statistics.maximum()));
                condition.add("%s BETWEEN $%d AND $%d".formatted(names.getLast(), bounds.size() - 1, bounds.size()));
            } else {
                condition.add(names.getLast() + " IS NOT NULL");
            }
        }
        String sql = "SELECT 1 FROM %s.%s WHERE %s GROUP BY %s HAVING count(*) > 1 LIMIT 1"
                .formatted(
                        PostgresNames.quoteIdentifier(schema.schemaName()),
                        PostgresNames.quoteIdentifier(schema.name()),
                        condition,
                        String.join(", ", names));
        List<DataType> types = bounds.stream().map(Literal::type).toList();
        QueryRunner.Execution execution = new QueryRunner(state, false)
                .startExecution(
                        new PreparedStatement(new ParsedStatement(SqlParser.parseSelect(sql), sql), types, types, null),
                        bounds,
                        null);
        try (RowSource rows = execution.rows()) {
            RowChange.reloadNamedTable(execution.plan().catalog(), table);
            if (rows.readBatch(1) != null) {
                throw new LivemirrorException(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \"%s\"".formatted(key.name()));
            }
        }
    }
}
