package io.livemirror.workload.storage;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.workload.driver.RowBinder;
import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.List;

/** Encodes generated changes as batches, without a cluster. */
final class EncodingSink implements ChangeSink {
    static final List<TableSchema> SCHEMAS =
            Arrays.stream(Table.values()).map(EncodingSink::createSchema).toList();

    private final ChangeBatchBuilder builder;

    private final List<RowBinder> binders = Arrays.stream(Table.values())
            .map(table -> new RowBinder(table, SCHEMAS.get(table.ordinal())))
            .toList();

    EncodingSink(ChangeBatchBuilder.BatchConsumer consumer) {
        builder = new ChangeBatchBuilder(0, consumer);
    }

    private static TableSchema createSchema(Table table) {
        List<ColumnSchema> columns = table.getColumns().stream()
                .map(column ->
                        new ColumnSchema(column.index() + 1, column.name(), column.type(), column.nullable(), null))
                .toList();
        List<Integer> keyColumnIds =
                table.getKeyColumns().stream().map(column -> column.index() + 1).toList();
        return new TableSchema(table.ordinal(), 1, "public", table.getName(), columns, keyColumnIds);
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        builder.beginTransaction(sequence, commitMicros);
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] values) {
        RowBinder binder = binders.get(table.ordinal());
        switch (type) {
            case INSERT -> builder.insert(binder.bindValues(values));
            case UPDATE -> builder.update(binder.bindValues(values));
            case DELETE -> builder.delete(binder.bindKey(values));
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
