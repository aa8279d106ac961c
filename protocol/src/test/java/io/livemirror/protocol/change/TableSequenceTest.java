package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decoding takes memory in proportion to a batch's declared size. */
class TableSequenceTest {
    private final List<byte[]> batches = new ArrayList<>();
    private final ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> batches.add(batch));

    @Test
    void decodesAFewWideTablesAtATime() {
        builder.beginTransaction(1, 1);
        IntStream.range(0, 50).forEach(tableId -> insertRow(createSchema(tableId, 500), tableId));
        builder.commit();
        builder.flush();

        TableSequence sequence = ChangeBatchCodec.openTables(
                ByteBuffer.wrap(batches.getFirst()),
                (tableId, _) -> createSchema(tableId, 500),
                true,
                new DecodeArrays());

        List<TableChanges> tables = new ArrayList<>();
        while (sequence.hasMoreTables()) {
            List<TableChanges> next = sequence.readTables().tables();
            assertThat(next).hasSizeBetween(1, 5);
            tables.addAll(next);
        }
        assertThat(tables.stream().map(table -> (int) ((LongVector) table.rows().columns()[0]).values()[0]))
                .containsExactlyElementsOf(IntStream.range(0, 50).boxed().toList());
    }

    @Test
    void rowsShareTheDefaultOfAColumnThatTheSenderLacks() {
        TableSchema sent = createSchema(1, 1);
        builder.beginTransaction(1, 1);
        IntStream.range(0, 100).forEach(key -> insertRow(sent, key));
        builder.commit();
        builder.flush();
        ColumnSchema added = new ColumnSchema(2, "added", DataType.TEXT, true, "x".repeat(16_000));
        TableSchema current = new TableSchema(
                1, 2, "public", "table_1", List.of(sent.columns().getFirst(), added), List.of(1));

        ChangeBatch batch = ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(batches.getFirst()), (_, _) -> current);

        BytesVector values = (BytesVector) batch.tables().getFirst().rows().columns()[1];
        assertThat(values.sumLengths(0, 100)).isEqualTo(100 * 16_000);
        assertThat(values.data()).hasSize(16_000);
    }

    private void insertRow(TableSchema schema, int key) {
        ChangeRow row = new ChangeRow(schema);
        IntStream.range(0, schema.columns().size()).forEach(columnIndex -> row.setLong(columnIndex, key));
        builder.insert(row);
    }

    private static TableSchema createSchema(int tableId, int columnCount) {
        List<ColumnSchema> columns = IntStream.rangeClosed(1, columnCount)
                .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, id > 1, null))
                .toList();
        return new TableSchema(tableId, 1, "public", "table_" + tableId, columns, List.of(1));
    }
}
