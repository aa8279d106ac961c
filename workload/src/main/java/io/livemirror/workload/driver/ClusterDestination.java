package io.livemirror.workload.driver;

import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TextEncoder;
import io.livemirror.workload.model.Vocabulary;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a source's changes to a cluster through the Java client. */
final class ClusterDestination implements ChangeDestination {
    /** A table's reusable rows, and a buffer for each text column that is not a vocabulary. */
    private static final class TableBinding {
        private final ChangeRow values;
        private final ChangeRow key;
        private final int keyColumnCount;
        private final @Nullable TextEncoder[] encoders;
        private final byte[][] texts;
        private boolean hasPendingDelete;

        TableBinding(Table table, TableSchema schema) {
            values = new ChangeRow(schema);
            key = new ChangeRow(schema);
            keyColumnCount = table.getKeyColumnCount();
            encoders = new TextEncoder[table.getColumns().size()];
            table.getColumns().forEach(column -> encoders[column.index()] = column.textEncoder());
            texts = new byte[encoders.length][TextEncoder.MAX_LENGTH];
        }

        void bindKey(long[] row) {
            for (int index = 0; index < keyColumnCount; index++) {
                key.setLong(index, row[index]);
            }
        }

        ChangeRow bindValues(long[] row) {
            for (int index = 0; index < encoders.length; index++) {
                long value = row[index];
                TextEncoder encoder = encoders[index];
                if (value == Column.NULL) {
                    values.setNull(index);
                } else if (encoder == null) {
                    values.setLong(index, value);
                } else if (encoder instanceof Vocabulary vocabulary) {
                    values.setBytes(index, vocabulary.getBytes(value));
                } else {
                    values.setBytes(index, texts[index], 0, encoder.encodeText(value, texts[index]));
                }
            }
            return values;
        }
    }

    private final SourceWriter writer;
    private final TableBinding[] bindings;
    private final boolean sendsKeyChanges;

    /**
     * @param sendsKeyChanges whether a delete and the next insert of a table in the same transaction are sent as one
     *     update that changes the key, which has the same effect
     */
    ClusterDestination(SourceWriter writer, List<TableSchema> schemas, boolean sendsKeyChanges) {
        this.writer = writer;
        this.sendsKeyChanges = sendsKeyChanges;
        this.bindings = Arrays.stream(Table.values())
                .map(table -> new TableBinding(table, schemas.get(table.ordinal())))
                .toArray(TableBinding[]::new);
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        writer.beginTransaction(sequence, commitMicros);
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        TableBinding binding = bindings[table.ordinal()];
        if (binding.hasPendingDelete && type == ChangeType.INSERT) {
            binding.hasPendingDelete = false;
            writer.update(binding.key, binding.bindValues(row));
            return;
        }
        sendPendingDelete(binding);
        switch (type) {
            case INSERT -> writer.insert(binding.bindValues(row));
            case UPDATE -> writer.update(binding.bindValues(row));
            case DELETE -> {
                binding.bindKey(row);
                binding.hasPendingDelete = true;
                if (!sendsKeyChanges) {
                    sendPendingDelete(binding);
                }
            }
        }
    }

    @Override
    public void commitTransaction() {
        for (TableBinding binding : bindings) {
            sendPendingDelete(binding);
        }
        writer.commit();
    }

    @Override
    public void sendHeartbeat(long timestampMicros) {
        writer.heartbeat(timestampMicros);
    }

    @Override
    public boolean isWritable() {
        return writer.isWritable();
    }

    @Override
    public long getSavedSequence() {
        return writer.getSavedSequence();
    }

    @Override
    public long getWatermark() {
        return writer.getWatermark();
    }

    @Override
    public void close() {
        writer.close();
    }

    private void sendPendingDelete(TableBinding binding) {
        if (binding.hasPendingDelete) {
            binding.hasPendingDelete = false;
            writer.delete(binding.key);
        }
    }
}
