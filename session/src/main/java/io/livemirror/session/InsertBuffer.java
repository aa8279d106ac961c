package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant.Privilege;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.workspace.TableFileWriter;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.Batch;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The rows of consecutive INSERT ... VALUES statements on one table, as a driver's batch sends them. Encoding a file for each would take
 * most of their time. The transaction writes them before any other statement, and before it commits.
 */
final class InsertBuffer {
    private static final long MAX_BYTES = 256 << 10;

    private final SessionState state;
    private final WritableTable table;
    private final List<ColumnSchema> columns;
    private final BatchBuilder rows;
    private long byteCount;

    InsertBuffer(SessionState state, WritableTable table, List<ColumnSchema> columns) {
        this.state = state;
        this.table = table;
        this.columns = columns;
        rows = new BatchBuilder(columns.stream().map(ColumnSchema::type).toList(), 16);
    }

    /** Returns false if each statement must check a key or evaluate a default by itself. */
    static boolean canDefer(WritableTable table, List<ColumnSchema> columns) {
        return table.listUniqueKeys().isEmpty()
                && table.defaultExpressions().keySet().stream()
                        .allMatch(columnId -> columns.stream().anyMatch(column -> column.id() == columnId));
    }

    boolean canAppend(WritableTable target, List<ColumnSchema> targetColumns) {
        return byteCount < MAX_BYTES
                && target.storageId().equals(table.storageId())
                && target.getSchema().equals(table.getSchema())
                && targetColumns.equals(columns);
    }

    /** Adds all rows of {@code batch}, or none if one violates NOT NULL. */
    void appendRows(Batch batch) {
        TableFileWriter.checkNotNull(table.getSchema(), columns, batch);
        byteCount += batch.measureBytes();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            rows.appendRow(batch, rowIndex);
        }
    }

    long getByteCount() {
        return byteCount;
    }

    void writeRows(Catalog catalog) {
        try (TableWrite write = new TableWrite(state, catalog, table, Set.of(Privilege.INSERT));
                RowSource source = RowSource.ofBatch(rows.build(), OptionalLong.empty())) {
            write.insertRows(source, columns);
            write.finishWrite();
        }
    }
}
