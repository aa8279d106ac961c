package io.livemirror.protocol.change;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** Each column of each batch draws its own distribution, so that every encoding meets nulls, omissions and extreme values. */
class BatchFuzzTest {
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.TEXT,
            DataType.BIGINT,
            DataType.TIMESTAMPTZ,
            DataType.TEXT,
            DataType.TEXT,
            DataType.BYTEA,
            DataType.UUID,
            DataType.ofNumeric(30, 4));
    private static final int UNUSED_PADDING_BYTES = 3;
    private static final int KEY_COLUMN_COUNT = 2;
    private static final TableSchema TABLE = new TableSchema(
            5,
            1,
            "public",
            "item",
            IntStream.range(0, TYPES.size())
                    .mapToObj(index ->
                            new ColumnSchema(index + 1, "c" + index, TYPES.get(index), index >= KEY_COLUMN_COUNT, null))
                    .toList(),
            List.of(1, 2));

    private final Random random = new Random(1);
    private final DecodeArrays arrays = new DecodeArrays();

    @Test
    void everyValueSurvives() {
        List<String> actual = new ArrayList<>();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> {
            assertThat(batch[0]).isEqualTo((byte) 4);
            actual.addAll(describeBatch(batch, arrays));
        });
        for (int iteration = 0; iteration < 2_000; iteration++) {
            actual.clear();
            List<String> expected = writeRandomChanges(
                    builder, 1 + random.nextInt(iteration % 200 == 0 ? 5_000 : 1 << random.nextInt(9)));
            assertThat(actual).isEqualTo(expected);
        }
    }

    /** Each line is a batch in Base64, which release 0.6.0 wrote at feature level 2 for the same random changes. */
    @Test
    void everyValueOfVersion2Survives() throws IOException {
        List<String> lines;
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("batches-version-2.txt.gz"))) {
            lines = new String(input.readAllBytes(), US_ASCII).lines().toList();
        }
        assertThat(lines).hasSize(150);
        for (String line : lines) {
            byte[] batch = Base64.getDecoder().decode(line);
            assertThat(batch[0]).isEqualTo((byte) 2);
            assertThat(describeBatch(batch, arrays))
                    .isEqualTo(writeRandomChanges(
                            new ChangeBatchBuilder(0, (_, _) -> {}), 1 + random.nextInt(1 << random.nextInt(7))));
        }
    }

    @Test
    void damagedBatchIsRefused() {
        for (int iteration = 0; iteration < 100; iteration++) {
            byte[] batch = createRandomBatch();
            for (int attempt = 0; attempt < 50; attempt++) {
                byte[] damaged = damageBatch(batch);
                assertThatThrownBy(() -> describeBatch(damaged, arrays))
                        .isInstanceOf(LivemirrorException.class)
                        .hasMessageStartingWith("malformed change batch: ");
            }
        }
    }

    /** Replicas decode into arrays with different old contents, and must still get the same rows. */
    @Test
    void malformedBatchWithValidChecksumIsRefusedOrHasOneMeaning() {
        int refusedCount = 0;
        for (int iteration = 0; iteration < 300; iteration++) {
            byte[] batch = createRandomBatch();
            for (int attempt = 0; attempt < 100; attempt++) {
                byte[] malformed = damageBatch(damageBatch(batch));
                ChangeBatchCodec.writeChecksum(malformed);
                List<String> expected;
                try {
                    expected = describeBatch(malformed, null);
                } catch (LivemirrorException e) {
                    refusedCount++;
                    continue;
                }
                assertThat(describeBatch(malformed, arrays)).isEqualTo(expected);
            }
        }
        assertThat(refusedCount).isBetween(5_000, 29_000);
    }

    @Test
    void typicalColumnsTakeFewBitsPerRow() {
        ChangeRow row = new ChangeRow(TABLE);
        double baseBits = measureRowBits(row, _ -> {});
        List<String> statuses = List.of("created", "in_transit", "at_hub", "delivered_to_neighbor");
        assertThat(measureRowBits(row, _ -> row.setText(4, statuses.get(random.nextInt(4)))))
                .isLessThan(baseBits + 3);
        assertThat(measureRowBits(row, _ -> row.setText(4, "SAVE" + random.nextInt(1000, 10_000))))
                .isLessThan(baseBits + 17);
        assertThat(measureRowBits(row, _ -> row.setText(4, createText("aaaabbcd", random.nextInt(41)))))
                .isLessThan(baseBits + 100);
        assertThat(measureRowBits(row, _ -> row.setLong(2, 7 + 48L * random.nextInt(1024))))
                .isLessThan(baseBits + 11);
        assertThat(measureRowBits(row, index -> row.setLong(3, EPOCH_MICROS + (long) index * index)))
                .isLessThan(baseBits + 1);
        assertThat(measureRowBits(row, _ -> row.setText(8, "0." + random.nextInt(1000, 2000))))
                .isLessThan(baseBits + 11);
    }

    @Test
    void noncanonicalNumericIsRefusedInsteadOfRepaired() {
        ChangeRow row = new ChangeRow(TABLE);
        byte[] padded = Arrays.copyOf(Numeric.encodeUnscaled(0, 4), 5);
        assertThatThrownBy(() -> measureRowBits(row, _ -> row.setBytes(8, padded)))
                .hasMessageContaining("is not a valid numeric(30,4)");
    }

    private double measureRowBits(ChangeRow row, IntConsumer valueSetter) {
        List<byte[]> batches = new ArrayList<>();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, batch) -> batches.add(batch));
        int rowCount = 1_000;
        for (int index = 0; index < rowCount; index++) {
            builder.beginTransaction(index + 1, EPOCH_MICROS + (long) index * index);
            row.clear();
            row.setLong(0, index);
            row.setText(1, "");
            valueSetter.accept(index);
            builder.insert(row);
            builder.commit();
        }
        builder.flush();
        assertThat(describeBatch(batches.getFirst(), arrays)).hasSize(rowCount);
        return 8.0 * batches.getFirst().length / rowCount;
    }

    /** Truncates the batch or changes one byte, more often near its start. */
    private byte[] damageBatch(byte[] batch) {
        if (random.nextInt(20) == 0 && batch.length > BatchOutput.PADDING_BYTES) {
            return Arrays.copyOf(batch, random.nextInt(BatchOutput.PADDING_BYTES, batch.length));
        }
        byte[] damaged = batch.clone();
        int index = random.nextInt(random.nextInt(10) == 0 ? 4 : batch.length - UNUSED_PADDING_BYTES);
        damaged[index] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt(1, 256));
        return damaged;
    }

    private byte[] createRandomBatch() {
        List<byte[]> batches = new ArrayList<>();
        writeRandomChanges(new ChangeBatchBuilder(0, (_, batch) -> batches.add(batch)), 1 + random.nextInt(30));
        return batches.getFirst();
    }

    private List<String> writeRandomChanges(ChangeBatchBuilder builder, int changeCount) {
        List<LongFunction<Object>> distributions =
                TYPES.stream().map(this::chooseDistribution).toList();
        int[] nullPercents = random.ints(TYPES.size(), -100, 120).toArray();
        int[] omittedPercents = random.ints(TYPES.size(), -100, 120).toArray();
        int insertPercent = random.nextInt(-20, 120);
        List<String> lines = new ArrayList<>();
        long sequence = 1;
        long commitMicros = EPOCH_MICROS;
        builder.beginTransaction(sequence, commitMicros);
        for (int changeIndex = 0; changeIndex < changeCount; changeIndex++) {
            if (random.nextInt(3) == 0) {
                builder.commit();
                commitMicros += random.nextInt(100_000);
                builder.beginTransaction(++sequence, commitMicros);
            }
            byte operation = random.nextInt(100) < insertPercent ? Operation.INSERT : (byte) random.nextInt(1, 4);
            ChangeRow row = new ChangeRow(TABLE);
            List<String> values = new ArrayList<>();
            for (int column = 0; column < TYPES.size(); column++) {
                boolean isKey = column < KEY_COLUMN_COUNT;
                boolean isOmitted =
                        !isKey && operation != Operation.INSERT && random.nextInt(100) < omittedPercents[column];
                boolean isNull = !isKey && random.nextInt(100) < nullPercents[column];
                values.add(
                        isOmitted
                                ? "omitted"
                                : setValue(
                                        row,
                                        column,
                                        isNull
                                                ? null
                                                : distributions.get(column).apply(commitMicros)));
            }
            ChangeRow key = new ChangeRow(TABLE);
            List<String> keyValues = List.of(
                    setValue(key, 0, ~row.values[0]),
                    setValue(key, 1, distributions.get(1).apply(commitMicros)));
            switch (operation) {
                case Operation.INSERT -> builder.insert(row);
                case Operation.UPDATE -> builder.update(row);
                case Operation.UPDATE_KEY -> builder.update(key, row);
                default -> builder.delete(key);
            }
            lines.add(describeChange(sequence, operation, keyValues, values));
        }
        builder.commit();
        builder.flush();
        return lines;
    }

    private static String setValue(ChangeRow row, int column, Object value) {
        if (value instanceof byte[] bytes) {
            row.setBytes(column, bytes);
            return HexFormat.of().formatHex(bytes);
        }
        if (value instanceof Long number) {
            row.setLong(column, number);
        } else {
            row.setNull(column);
        }
        return String.valueOf(value);
    }

    /** Returns a function from the commit timestamp to a value. */
    private LongFunction<Object> chooseDistribution(DataType type) {
        if (type.getPhysicalType() == PhysicalType.LONG) {
            boolean isTimestamp = type.kind() == TypeKind.TIMESTAMPTZ;
            int shift = random.nextInt(isTimestamp ? 24 : 0, Long.SIZE);
            long factor = random.nextBoolean() ? 1 : random.nextInt(1_001);
            long base = List.of(0L, Long.MAX_VALUE, random.nextLong()).get(random.nextInt(3));
            boolean isRelative = random.nextBoolean();
            return commitMicros -> (isTimestamp ? (isRelative ? commitMicros : EPOCH_MICROS) : base)
                    + factor * (random.nextLong() >> shift);
        }
        Supplier<byte[]> values = chooseStrings(type);
        if (random.nextInt(3) > 0) {
            return _ -> values.get();
        }
        List<byte[]> entries = Stream.generate(values)
                .limit(1 + random.nextInt(random.nextBoolean() ? 5 : 300))
                .toList();
        return _ -> entries.get(random.nextInt(entries.size()));
    }

    private Supplier<byte[]> chooseStrings(DataType type) {
        int minLength = random.nextInt(1 << random.nextInt(8));
        int endLength = minLength + 1 + (random.nextBoolean() ? 0 : random.nextInt(40));
        int bitCount = random.nextInt(80);
        String prefix = "a common prefix of many bytes".substring(0, random.nextBoolean() ? 0 : random.nextInt(20));
        String alphabet = List.of(
                        "x",
                        "01",
                        "0123456789",
                        "aé€ ",
                        "etaoin shrdlucmfwypvbgkjqxzETAOINSHRDLUCMFWYPVBGKJQXZ0123456789.,;:!?")
                .get(random.nextInt(5));
        return () -> switch (type.kind()) {
            case UUID -> createBytes(16);
            case BYTEA -> createBytes(random.nextInt(minLength, endLength));
            case NUMERIC -> {
                BigInteger digits = new BigInteger(bitCount, random);
                yield (random.nextInt(200) == 0
                                ? Numeric.NAN
                                : Numeric.of(new BigDecimal(random.nextBoolean() ? digits : digits.negate(), 4)))
                        .toBytes();
            }
            default -> (prefix + createText(alphabet, random.nextInt(minLength, endLength))).getBytes(UTF_8);
        };
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** The last letters of a long alphabet are rare enough to exceed the longest Huffman code. */
    private String createText(String alphabet, int length) {
        char[] text = new char[length];
        for (int index = 0; index < length; index++) {
            text[index] = alphabet.charAt(random.nextInt(1 + random.nextInt(alphabet.length())));
        }
        return new String(text);
    }

    private static List<String> describeBatch(byte[] encoded, DecodeArrays reusedArrays) {
        ChangeBatch batch = ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(encoded), (_, _) -> TABLE, reusedArrays);
        List<String> lines = new ArrayList<>();
        for (TableChanges table : batch.tables()) {
            for (int index = 0, rowIndex = 0, keyIndex = 0; index < table.getChangeCount(); index++) {
                byte operation = table.operations()[index];
                List<String> keyValues = new ArrayList<>();
                for (int column = 0; column < KEY_COLUMN_COUNT && Operation.hasKey(operation); column++) {
                    keyValues.add(describeValue(table.keys().columns()[column], keyIndex));
                }
                List<String> values = new ArrayList<>();
                for (int column = 0; column < TYPES.size() && Operation.hasRow(operation); column++) {
                    boolean[] omitted = table.omitted() == null ? null : table.omitted()[column];
                    values.add(
                            omitted != null && omitted[rowIndex]
                                    ? "omitted"
                                    : describeValue(table.rows().columns()[column], rowIndex));
                }
                lines.add(describeChange(
                        batch.header().firstSequence() + table.transactionIndexes()[index],
                        operation,
                        keyValues,
                        values));
                rowIndex += Operation.countRows(operation);
                keyIndex += Operation.countKeys(operation);
            }
        }
        return lines;
    }

    private static String describeChange(long sequence, byte operation, List<String> keyValues, List<String> values) {
        return sequence + " op" + operation + (Operation.hasKey(operation) ? keyValues : "")
                + (Operation.hasRow(operation) ? values : "");
    }

    private static String describeValue(ColumnVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            return "null";
        }
        return vector instanceof BytesVector bytes
                ? HexFormat.of()
                        .formatHex(
                                bytes.data(),
                                bytes.starts()[rowIndex],
                                bytes.starts()[rowIndex] + bytes.lengths()[rowIndex])
                : Long.toString(((LongVector) vector).values()[rowIndex]);
    }
}
