package io.livemirror.connector.runtime.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeRow;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A source discards its log up to the saved position, so that must be one which the cluster's log has stored. */
class LogWriterTest implements IngestStream {
    private static final TableSchema TABLE = new TableSchema(
            1,
            1,
            "public",
            "item",
            List.of(
                    new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                    new ColumnSchema(2, "body", DataType.BYTEA, true, null)),
            List.of(1));
    private static final SenderPosition POSITION = new SenderPosition(100, 1);

    private final LogWriter log = new LogWriter((_, _) -> this, 1, _ -> {}, () -> false);
    private long batchCount;

    @Test
    void fragmentSavesNoPosition() {
        log.commit(POSITION);
        insertRow(1);
        log.getTransaction().flush();
        log.onSaved(0, 0, batchCount);
        assertThat(log.getSavedPosition()).isEqualTo(SenderPosition.NONE);

        SenderPosition next = new SenderPosition(200, 1);
        log.commit(next);
        log.sendHeartbeat(1);
        log.onSaved(1, 1, batchCount);
        assertThat(log.getSavedPosition()).isEqualTo(next);
    }

    @Test
    void partsOfALargeRowSaveNoPosition() {
        log.commit(POSITION);
        insertRow(2 << 20);
        assertThat(batchCount).isGreaterThan(1);
        log.onSaved(0, 0, batchCount);
        assertThat(log.getSavedPosition()).isEqualTo(SenderPosition.NONE);
    }

    @Test
    void fragmentAfterACompleteTransactionSavesItsPosition() {
        insertRow(1);
        log.commit(POSITION);
        insertRow(1);
        log.getTransaction().flush();
        log.onSaved(1, 0, batchCount);
        assertThat(log.getSavedPosition()).isEqualTo(POSITION);
    }

    private void insertRow(int byteCount) {
        byte[] body = new byte[byteCount];
        new Random(1).nextBytes(body);
        ChangeRow row = new ChangeRow(TABLE);
        row.setLong(0, 1);
        row.setBytes(1, body, 0, byteCount);
        log.getTransaction().insert(row);
    }

    @Override
    public void appendBatch(byte[] encodedBatch, SenderPosition position, long ageMicros) {
        batchCount++;
    }

    @Override
    public void close() {}
}
