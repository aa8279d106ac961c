package io.livemirror.workload.driver;

import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.generator.ChangeType;
import io.livemirror.workload.model.Table;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a source's changes to a cluster through the Java client. */
final class ClusterDestination implements ChangeDestination {
    private final SourceWriter writer;
    private final RowBinder[] binders = new RowBinder[Table.values().length];
    private final @Nullable ChangeRow[] pendingDeletes = new ChangeRow[binders.length];
    private final boolean sendsKeyChanges;

    /**
     * @param sendsKeyChanges whether a delete and the next insert of a table in the same transaction are sent as one
     *     update that changes the key, which has the same effect
     */
    ClusterDestination(SourceWriter writer, Map<Table, TableSchema> schemas, boolean sendsKeyChanges) {
        this.writer = writer;
        this.sendsKeyChanges = sendsKeyChanges;
        schemas.forEach((table, schema) -> binders[table.ordinal()] = new RowBinder(table, schema));
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        writer.beginTransaction(sequence, commitMicros);
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        int tableIndex = table.ordinal();
        RowBinder binder = binders[tableIndex];
        ChangeRow deletedKey = pendingDeletes[tableIndex];
        if (deletedKey != null && type == ChangeType.INSERT) {
            pendingDeletes[tableIndex] = null;
            writer.update(deletedKey, binder.bindValues(row));
            return;
        }
        sendPendingDelete(tableIndex);
        switch (type) {
            case INSERT -> writer.insert(binder.bindValues(row));
            case UPDATE -> writer.update(binder.bindValues(row));
            case DELETE -> {
                pendingDeletes[tableIndex] = binder.bindKey(row);
                if (!sendsKeyChanges) {
                    sendPendingDelete(tableIndex);
                }
            }
        }
    }

    @Override
    public void commitTransaction() {
        for (int tableIndex = 0; sendsKeyChanges && tableIndex < binders.length; tableIndex++) {
            sendPendingDelete(tableIndex);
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
    public boolean isHeartbeatDue() {
        return writer.isHeartbeatDue();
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

    private void sendPendingDelete(int tableIndex) {
        ChangeRow key = pendingDeletes[tableIndex];
        if (key != null) {
            pendingDeletes[tableIndex] = null;
            writer.delete(key);
        }
    }
}
