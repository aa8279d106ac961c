package io.livemirror.workload.storage;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TextEncoder;
import java.util.Arrays;
import java.util.List;

/** Encodes generated changes as batches, without a cluster. */
final class EncodingSink implements ChangeSink {
    static final List<TableSchema> SCHEMAS =
            Arrays.stream(Table.values()).map(EncodingSink::createSchema).toList();

    private final ChangeBatchBuilder builder;
    private final List<ChangeRow> rows = SCHEMAS.stream().map(ChangeRow::new).toList();
    private final byte[][] texts = new byte[Table.MAX_COLUMN_COUNT][TextEncoder.MAX_LENGTH];

    EncodingSink(ChangeBatchBuilder.BatchConsumer consumer) {
        builder = new ChangeBatchBuilder(0, consumer);
    }

    private static TableSchema createSchema(Table table) {
        List<ColumnSchema> columns = table.getColumns().stream()
                .map(column -> new ColumnSchema(column.index(), column.name(), column.type(), column.nullable(), null))
                .toList();
        List<Integer> keyColumnIds =
                table.getKeyColumns().stream().map(Column::index).toList();
        return new TableSchema(table.ordinal(), 1, "public", table.getName(), columns, keyColumnIds);
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        builder.beginTransaction(sequence, commitMicros);
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] values) {
        ChangeRow row = rows.get(table.ordinal());
        for (Column column : type == ChangeType.DELETE ? table.getKeyColumns() : table.getColumns()) {
            int index = column.index();
            if (values[index] == Column.NULL) {
                row.setNull(index);
            } else if (column.textEncoder() == null) {
                row.setLong(index, values[index]);
            } else {
                row.setBytes(index, texts[index], 0, column.textEncoder().encodeText(values[index], texts[index]));
            }
        }
        switch (type) {
            case INSERT -> builder.insert(row);
            case UPDATE -> builder.update(row);
            case DELETE -> builder.delete(row);
        }
    }

    @Override
    public void commitTransaction() {
        builder.commit();
    }

    @Override
    public void sendHeartbeat(long timestampMicros) {
        builder.heartbeat(timestampMicros);
    }
}
