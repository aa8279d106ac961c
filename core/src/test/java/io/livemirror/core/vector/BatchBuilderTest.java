package io.livemirror.core.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Passes random values through every way of appending, and through the codec. */
final class BatchBuilderTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT, DataType.NUMERIC);

    private final Random random = new Random(3);

    @Test
    void preservesValuesAndNumericScales() {
        BatchBuilder builder = new BatchBuilder(TYPES);
        for (int iteration = 0; iteration < 500; iteration++) {
            builder.clear();
            List<String> expected = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                Batch batch = createBatch(1 + random.nextInt(30));
                int[] rows = random.ints(batch.rowCount(), 0, batch.rowCount()).toArray();
                Batch selected = batch.select(rows, rows.length);
                expected.addAll(formatRows(selected));
                switch (random.nextInt(3)) {
                    case 0 -> builder.appendAll(selected);
                    case 1 -> builder.appendSelected(batch, rows, 0, rows.length);
                    default -> Arrays.stream(rows).forEach(row -> builder.appendRow(batch, row));
                }
            }
            byte[] encoded = BatchCodec.encodeBatch(builder.build(), 3);
            assertThat(formatRows(
                            BatchCodec.decodeBatch(ByteBuffer.wrap(encoded).position(3))))
                    .isEqualTo(expected);
        }
    }

    @Test
    void hashesEqualBytesEquallyAtAnyPosition() {
        byte[] data = new byte[64];
        random.nextBytes(data);
        for (int length = 0; length < 30; length++) {
            assertThat(KeyHashes.hashBytes(Arrays.copyOfRange(data, 5, 5 + length), 0, length))
                    .isEqualTo(KeyHashes.hashBytes(data, 5, length))
                    .isNotEqualTo(KeyHashes.hashBytes(data, 5, length + 1));
        }
    }

    private Batch createBatch(int rowCount) {
        boolean[] nulls = random.nextBoolean() ? null : new boolean[rowCount];
        for (int row = 0; nulls != null && row < rowCount; row++) {
            nulls[row] = random.nextBoolean();
        }
        long[] longs = random.longs(rowCount, -1000, 1000).toArray();
        ColumnVector texts = Values.createVector(
                DataType.TEXT,
                Arrays.stream(longs)
                        .mapToObj(value -> value < 0 ? "" : "v" + value)
                        .toArray(),
                rowCount);
        ColumnVector numerics = random.nextInt(4) > 0
                ? new LongVector(longs, nulls, random.nextInt(2))
                : Values.createVector(
                        DataType.NUMERIC,
                        Arrays.stream(longs)
                                .mapToObj(value -> Numeric.ofUnscaled(value, random.nextInt(4)))
                                .toArray(),
                        rowCount);
        DictionaryVector codes = new DictionaryVector(
                random.ints(rowCount, 0, rowCount).toArray(), nulls, Vectors.toBytes(texts, rowCount), rowCount);
        return new Batch(
                new ColumnVector[] {new LongVector(longs, nulls), random.nextBoolean() ? texts : codes, numerics},
                rowCount);
    }

    private static List<String> formatRows(Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> IntStream.range(0, TYPES.size())
                        .mapToObj(column -> Values.readNullable(TYPES.get(column), batch.columns()[column], row))
                        .toList()
                        .toString())
                .toList();
    }

    @Test
    void compressedIntegersKeepTheirValuesAtEveryWidth() {
        for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
            for (long base : List.of(Long.MIN_VALUE, -5L, Long.MAX_VALUE - 300)) {
                long[] values = {base + (1L << bitCount) - 1, base, base + (1L << bitCount) / 2};
                ColumnVector column = new LongVector(values, null);
                byte[] content =
                        BatchCodec.compressBatch(new Batch(new ColumnVector[] {column, column}, values.length));
                assertThat(((LongVector) BatchCodec.decodeBatch(ByteBuffer.wrap(content))
                                        .columns()[1])
                                .values())
                        .isEqualTo(values);
            }
        }
    }
}
