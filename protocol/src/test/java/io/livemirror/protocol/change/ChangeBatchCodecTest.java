package io.livemirror.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.ColumnVector;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class ChangeBatchCodecTest {
    private static final ColumnSchema ID = new ColumnSchema(1, "id", DataType.BIGINT, false, null);
    private static final TableSchema TABLE = createTable(
            1,
            ID,
            new ColumnSchema(2, "note", DataType.TEXT, true, null),
            new ColumnSchema(3, "price", DataType.ofNumeric(7, 2), false, "1.50"));

    private final List<byte[]> batches = new ArrayList<>();
    private final ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> batches.add(batch));

    @Test
    void everyOperationSurvivesEncoding() {
        builder.beginTransaction(1, 100);
        builder.insert(createRow("7", "a", "2"));
        builder.insert(createRow("8", null, null));
        builder.commit();
        builder.beginTransaction(2, 90);
        builder.update(createRow("7", null, null), createRow(null, "b", null));
        builder.update(createRow("7", null, null), createRow("9", null, "3"));
        builder.delete(createRow("8", null, null));
        builder.truncate(TABLE);
        builder.commit();
        builder.heartbeat(200);

        assertThat(describeAll(TABLE))
                .containsExactly(
                        "1 op0 7|a|2.00",
                        "1 op0 8|null|1.50",
                        "2 op1 7|b|omitted",
                        "2 op2 key=7 9|omitted|3.00",
                        "2 op3 key=8",
                        "2 op4");
        ChangeBatch batch = decode(batches.getFirst(), TABLE);
        assertThat(batch.header().heartbeatTimestamp()).isEqualTo(200);
        assertThat(batch.raiseTimestamps(95).header().commitTimestamps()).containsExactly(100, 100);
        assertThat(describe(batch.slice(1, 2))).isEqualTo(describeAll(TABLE).subList(2, 6));
        assertThat(describe(batch.slice(0, 1))).isEqualTo(describeAll(TABLE).subList(0, 2));
        assertThat(batch.slice(0, 1).header().hasHeartbeat()).isFalse();
    }

    @Test
    void emptyTransactionPrecedesAnOpenOneUntilThatIsEmitted() {
        builder.beginTransaction(1, 100);
        builder.insert(createRow("1", "a", null));
        builder.commit();
        builder.beginTransaction(2, 200);
        builder.insert(createRow("2", "b", null));
        assertThat(builder.insertEmptyTransaction()).isTrue();
        builder.flush();
        assertThat(builder.insertEmptyTransaction()).isFalse();
        builder.insert(createRow("3", "c", null));
        builder.commit();
        builder.flush();

        assertThat(describeAll(TABLE)).containsExactly("1 op0 1|a|1.50", "3 op0 2|b|1.50", "3 op0 3|c|1.50");
        assertThat(decode(batches.getFirst(), TABLE).header().commitTimestamps())
                .containsExactly(100, 200, 200);
    }

    @Test
    void randomTransactionsSurviveSplitsAndRollbacks() {
        Random random = new Random(1);
        List<String> expected = new ArrayList<>();
        for (int sequence = 1; sequence <= 300; sequence++) {
            builder.beginTransaction(sequence, sequence);
            builder.insert(createRow("0", "discarded", "0"));
            builder.rollback();
            builder.beginTransaction(sequence, sequence);
            int shift = random.nextInt(Long.SIZE);
            for (int count = sequence % 100 == 0 ? 40_000 : random.nextInt(20); count > 0; count--) {
                long id = random.nextLong() >> shift;
                String note = random.nextBoolean() ? null : "note".repeat(random.nextInt(9));
                builder.insert(createRow(Long.toString(id), note, null));
                expected.add("%d op0 %d|%s|1.50".formatted(sequence, id, note));
            }
            builder.commit();
            if (random.nextBoolean()) {
                builder.flush();
            }
        }
        builder.flush();

        assertThat(describeAll(TABLE)).isEqualTo(expected);
        List<BatchHeader> headers = batches.stream()
                .map(batch -> ChangeBatchCodec.decodeHeader(ByteBuffer.wrap(batch)))
                .toList();
        assertThat(headers).anyMatch(BatchHeader::endsInsideTransaction);
        for (int index = 1; index < headers.size(); index++) {
            assertThat(headers.get(index).fragmentIndex() > 0)
                    .isEqualTo(headers.get(index - 1).endsInsideTransaction());
        }
    }

    @Test
    void changesOfAnOlderDefinitionAreConverted() {
        builder.beginTransaction(1, 1);
        builder.insert(createRow("1", "a", "2.25"));
        builder.update(createRow("1", "b", "3"));
        builder.commit();
        builder.flush();
        TableSchema altered = createTable(
                4,
                ID,
                new ColumnSchema(3, "cost", DataType.ofNumeric(30, 3), false, null),
                new ColumnSchema(4, "priority", DataType.INTEGER, true, "5"));
        assertThat(describeAll(altered)).containsExactly("1 op0 1|2.250|5", "1 op1 1|3.000|omitted");
    }

    @Test
    void invalidValuesAreRefused() {
        builder.beginTransaction(1, 1);
        assertThatThrownBy(() -> builder.insert(createRow(null, "a", "1")))
                .hasMessageContaining("column \"id\": the value is missing");
        ChangeRow row = createRow("1", "a", null);
        row.setLong(2, 10_000_000);
        builder.insert(row);
        builder.commit();
        builder.flush();
        assertThatThrownBy(() -> describeAll(TABLE))
                .hasMessageContaining("column \"price\": value 10000000 is not a valid numeric(7,2)");
    }

    @Test
    void corruptBatchesGiveOnlyClearErrors() {
        builder.beginTransaction(1, 1);
        for (int id = 0; id < 20; id++) {
            builder.update(
                    createRow("" + id / 2, null, null), createRow("" + id, id % 3 == 0 ? null : "repeated text", "1"));
        }
        builder.commit();
        builder.flush();
        Random random = new Random(2);
        int refusedCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] corrupt = batches.getFirst().clone();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
            }
            try {
                describe(decode(corrupt, TABLE));
            } catch (LivemirrorException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(10_000);
    }

    private static TableSchema createTable(int version, ColumnSchema... columns) {
        return new TableSchema(5, version, "public", "item", List.of(columns), List.of(1));
    }

    /** Creates a row in which a null text is an omitted column. */
    private static ChangeRow createRow(String... texts) {
        ChangeRow row = new ChangeRow(TABLE);
        for (int columnIndex = 0; columnIndex < texts.length; columnIndex++) {
            if (texts[columnIndex] != null) {
                row.setText(columnIndex, texts[columnIndex]);
            }
        }
        return row;
    }

    private static ChangeBatch decode(byte[] batch, TableSchema schema) {
        return ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(batch), (_, _) -> schema);
    }

    private List<String> describeAll(TableSchema schema) {
        return batches.stream()
                .flatMap(batch -> describe(decode(batch, schema)).stream())
                .toList();
    }

    private static List<String> describe(ChangeBatch batch) {
        List<String> lines = new ArrayList<>();
        for (TableChanges table : batch.tables()) {
            int rowIndex = 0;
            int keyIndex = 0;
            for (int index = 0; index < table.getChangeCount(); index++) {
                byte operation = table.operations()[index];
                lines.add((batch.header().firstSequence() + table.transactionIndexes()[index]) + " op" + operation
                        + (Operation.hasKey(operation)
                                ? " key=" + format(DataType.BIGINT, table.keys().columns()[0], keyIndex++)
                                : "")
                        + (Operation.hasRow(operation) ? " " + describeRow(table, rowIndex++) : ""));
            }
        }
        return lines;
    }

    private static String describeRow(TableChanges table, int rowIndex) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 0; column < table.rows().columns().length; column++) {
            boolean isOmitted =
                    table.omitted() != null && table.omitted()[column] != null && table.omitted()[column][rowIndex];
            row.add(
                    isOmitted
                            ? "omitted"
                            : format(
                                    table.schema().columns().get(column).type(),
                                    table.rows().columns()[column],
                                    rowIndex));
        }
        return row.toString();
    }

    private static String format(DataType type, ColumnVector vector, int rowIndex) {
        return vector.isNull(rowIndex)
                ? "null"
                : new String(TextFormat.format(type, vector, rowIndex, ZoneOffset.UTC), UTF_8);
    }
}
