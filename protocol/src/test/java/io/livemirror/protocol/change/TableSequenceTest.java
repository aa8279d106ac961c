package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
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

    @Test
    void decodesAddedAndWidenedColumnsInPartsWithTheSameChanges() {
        List<ColumnSchema> columns = new ArrayList<>(createSchema(1, 2).columns());
        columns.add(new ColumnSchema(3, "note", DataType.TEXT, true, null));
        TableSchema sent = new TableSchema(1, 1, "public", "table_1", List.copyOf(columns), List.of(1));
        columns.set(1, new ColumnSchema(2, "column_2", DataType.ofNumeric(60, 30), true, null));
        IntStream.range(4, 200)
                .forEach(id -> columns.add(new ColumnSchema(
                        id,
                        "added_" + id,
                        id % 2 == 0 ? DataType.BIGINT : DataType.TEXT,
                        true,
                        id % 3 == 0 ? null : Integer.toString(id))));
        TableSchema current = new TableSchema(1, 2, "public", "table_1", columns, List.of(1));
        Random random = new Random(1);
        for (int sequence = 1; sequence <= 20; sequence++) {
            builder.beginTransaction(sequence, sequence);
            insertRow(createSchema(0, 2), sequence);
            IntStream.range(0, 100).forEach(_ -> addRandomChange(sent, random));
            insertRow(createSchema(2, 2), sequence);
            builder.commit();
        }
        builder.flush();
        ByteBuffer encoded = ByteBuffer.wrap(batches.getFirst());
        SchemaResolver schemas = (tableId, _) -> tableId == 1 ? current : createSchema(tableId, 2);

        TableSequence sequence = ChangeBatchCodec.openTables(encoded, schemas, true, new DecodeArrays());

        List<String> changes = new ArrayList<>();
        while (sequence.hasMoreTables()) {
            ChangeBatch part = sequence.readTables();
            assertThat(part.getChangeCount() * columns.size() * Long.BYTES).isLessThan(1 << 20);
            assertThat(part.tables()).map(table -> table.schema().id()).doesNotHaveDuplicates();
            changes.addAll(formatChanges(part));
        }
        assertThat(changes).hasSize(20 * 102).isEqualTo(formatChanges(ChangeBatchCodec.decode(encoded, schemas)));
    }

    private void addRandomChange(TableSchema schema, Random random) {
        ChangeRow key = new ChangeRow(schema);
        key.setLong(0, random.nextInt());
        ChangeRow row = new ChangeRow(schema);
        row.setLong(0, random.nextInt());
        for (int columnIndex = 1; columnIndex < schema.columns().size(); columnIndex++) {
            if (random.nextBoolean()) {
                row.setText(columnIndex, Integer.toString(random.nextInt()));
            } else if (random.nextBoolean()) {
                row.setNull(columnIndex);
            }
        }
        switch (random.nextInt(5)) {
            case 0 -> builder.insert(row);
            case 1 -> builder.update(row);
            case 2 -> builder.update(key, row);
            case 3 -> builder.delete(key);
            default -> builder.truncate(schema);
        }
    }

    private static List<String> formatChanges(ChangeBatch batch) {
        List<String> changes = new ArrayList<>();
        for (TableChanges table : batch.tables()) {
            int rowIndex = 0;
            int keyIndex = 0;
            for (int index = 0; index < table.getChangeCount(); index++) {
                byte operation = table.operations()[index];
                changes.add("%d %d %d %s %s"
                        .formatted(
                                table.schema().id(),
                                table.transactionIndexes()[index],
                                operation,
                                Operation.hasRow(operation) ? formatRow(table.rows(), table.omitted(), rowIndex++) : "",
                                Operation.hasKey(operation) ? formatRow(table.keys(), null, keyIndex++) : ""));
            }
        }
        return changes;
    }

    private static List<String> formatRow(Batch rows, boolean[][] omitted, int rowIndex) {
        List<String> values = new ArrayList<>();
        for (ColumnVector column : rows.columns()) {
            if (omitted != null && omitted[values.size()] != null && omitted[values.size()][rowIndex]) {
                values.add("omitted");
            } else if (column.isNull(rowIndex)) {
                values.add("null");
            } else {
                values.add(
                        column instanceof LongVector longs
                                ? Long.toString(longs.values()[rowIndex])
                                : HexFormat.of().formatHex(((BytesVector) column).copyValue(rowIndex)));
            }
        }
        return values;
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
