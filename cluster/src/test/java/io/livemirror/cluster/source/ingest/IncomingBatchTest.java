package io.livemirror.cluster.source.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncomingBatchTest {
    private static final Catalog CATALOG = Catalog.createInitial("cluster");
    /** The catalog takes an id below its next one for that of a dropped table, whose changes are valid. */
    private static final TableSchema SCHEMA = new TableSchema(
            0,
            1,
            "public",
            "document",
            List.of(
                    new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                    new ColumnSchema(2, "body", DataType.JSONB, true, null)),
            List.of(1));

    @Test
    void networkThreadSkipsABatchThatDecodesToALongValue() {
        assertThat(receiveDocument(1000).valid).isNotNull();

        IncomingBatch batch = receiveDocument(24 << 20);
        assertThat(batch.part).as("the batch compresses to one message").isNull();
        assertThat(batch.valid).isNull();
        assertThat(batch.error).isNull();
        batch.validateBytes(batch.encoded, CATALOG, false);
        assertThat(batch.valid).isNotNull();
    }

    private static IncomingBatch receiveDocument(int length) {
        List<byte[]> batches = new ArrayList<>();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, encoded) -> batches.add(encoded));
        ChangeRow row = new ChangeRow(SCHEMA);
        row.setLong(0, 1);
        row.setText(1, '"' + "a".repeat(length) + '"');
        builder.beginTransaction(1, 1);
        builder.insert(row);
        builder.commit();
        builder.flush();
        IncomingBatch batch = new IncomingBatch(batches.getFirst(), SenderPosition.NONE, 0);
        batch.validateIfSmall(CATALOG, false);
        return batch;
    }
}
