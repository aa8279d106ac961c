package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every way of reading an encoded column with the list of values that was appended. */
class EncodedColumnTest {
    static IntStream listSeeds() {
        return IntStream.range(0, RandomColumn.SHAPE_COUNT * 5);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsReturnAppendedValues(int seed) {
        Random random = new Random(seed);
        RandomColumn data = RandomColumn.generate(seed % RandomColumn.SHAPE_COUNT, 4096 + random.nextInt(4000), random);
        EncodedColumn column = data.column();
        assertThat(RandomColumn.decodeAll(column)).isEqualTo(data.values());

        int[] rowIndexes = random.ints(300, 0, column.getRowCount()).toArray();
        VectorBuffer buffer = new VectorBuffer(data.type());
        column.gather(rowIndexes, 0, rowIndexes.length, buffer);
        assertThat(RandomColumn.listValues(data.type(), buffer))
                .isEqualTo(
                        Arrays.stream(rowIndexes).mapToObj(data.values()::get).toList());
        ColumnVector gathered = buffer.toVector();
        for (int index = 0; index < rowIndexes.length; index++) {
            Object expected = data.values().get(rowIndexes[index]);
            assertThat(RandomColumn.readValue(column, rowIndexes[index])).isEqualTo(expected);
            for (int probeIndex : new int[] {0, index}) {
                if (expected != null && !gathered.isNull(probeIndex)) {
                    assertThat(column.equalsValue(rowIndexes[index], gathered, probeIndex))
                            .isEqualTo(expected.equals(data.values().get(rowIndexes[probeIndex])));
                }
            }
        }

        buffer.reset();
        List<Object> expected = new ArrayList<>();
        for (int blockIndex = 0; blockIndex < EncodedColumn.countBlocks(column.getRowCount()); blockIndex++) {
            BlockSelection selection = selectRandomRows(column, blockIndex, random);
            int firstRow = blockIndex * BLOCK_ROW_COUNT;
            BitSet.valueOf(selection.getWords()).stream()
                    .forEach(row -> expected.add(data.values().get(firstRow + row)));
            column.getBlock(blockIndex).decodeSelected(selection, buffer);
        }
        assertThat(RandomColumn.listValues(data.type(), buffer)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void filterKernelsMatchScalarPredicates(int seed) {
        Random random = new Random(seed);
        RandomColumn data = RandomColumn.generate(seed % 8, BLOCK_ROW_COUNT, random);
        PackedBlock block = (PackedBlock) data.column().getBlock(0);
        for (int round = 0; round < 20; round++) {
            long lower = chooseBound(data, random);
            long upper = chooseBound(data, random);
            boolean isNegated = random.nextBoolean();
            checkFilter(
                    data,
                    random,
                    selection -> block.filterRange(lower, upper, isNegated, selection),
                    value -> value instanceof Long number && (number >= lower && number <= upper) != isNegated);
        }
        checkFilter(data, random, selection -> block.filterNulls(true, selection), Objects::isNull);
        if (block.width() <= 2) {
            long origin = block.statistics().minimum();
            byte[] matches = new byte[65_536 + 64];
            IntStream.range(0, matches.length).forEach(index -> matches[index] = (byte) random.nextInt(2));
            checkFilter(
                    data,
                    random,
                    selection -> block.filterByTable(matches, origin, selection),
                    value -> value instanceof Long number && matches[(int) (number - origin)] == 1);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalityKernelMatchesStringComparison(int seed) {
        Random random = new Random(seed);
        RandomColumn data = RandomColumn.generate(11 + seed % 3, BLOCK_ROW_COUNT, random);
        BytesBlock block = (BytesBlock) data.column().getBlock(0);
        for (int round = 0; round < 10; round++) {
            String stored = String.valueOf(data.values().get(random.nextInt(BLOCK_ROW_COUNT)));
            String text = round % 3 == 0 ? stored.substring(0, random.nextInt(stored.length())) : stored;
            checkFilter(data, random, selection -> block.filterEqual(text.getBytes(UTF_8), selection), text::equals);
        }
    }

    @Test
    void readerSeesPublishedRowsDuringAppends() {
        AppendableColumn column = new AppendableColumn(DataType.TEXT, Arena.ofAuto());
        Object[] values =
                IntStream.range(0, 100_000).mapToObj(row -> "v" + row / 4).toArray();
        ColumnVector vector = Values.createVector(DataType.TEXT, values, values.length);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int offset = 0; offset < values.length; offset += 10) {
                column.append(vector, offset, 10);
            }
        });
        do {
            int rowCount = column.getRowCount();
            if (rowCount > 0) {
                assertThat(RandomColumn.readValue(column, rowCount - 1)).isEqualTo(values[rowCount - 1]);
                assertThat(RandomColumn.readValue(column, rowCount / 2)).isEqualTo(values[rowCount / 2]);
            }
        } while (!writer.isDone());
        writer.join();
        assertThat(RandomColumn.decodeAll(column)).containsExactly(values);
    }

    @Test
    void dictionaryHoldsOnlyValuesOfColumn() {
        AppendableColumn column = new AppendableColumn(DataType.TEXT, Arena.ofAuto());
        Object[] values = new Object[2 * BLOCK_ROW_COUNT];
        values[BLOCK_ROW_COUNT + 1] = "value";
        column.append(Values.createVector(DataType.TEXT, values, values.length), 0, values.length);
        assertThat(((DictionaryBlock) column.getBlock(1)).dictionary().size()).isEqualTo(1);
        assertThat(RandomColumn.decodeAll(column)).containsExactly(values);
    }

    @Test
    void adapterSuppliesDefaultsAndWidensTypes() {
        assertThat(RandomColumn.decodeAll(adaptColumn(null, DataType.INTEGER, "5")))
                .containsExactly(5L, 5L, 5L);
        assertThat(RandomColumn.decodeAll(adaptColumn(null, DataType.TEXT, "a")))
                .containsExactly("a", "a", "a");
        assertThat(RandomColumn.decodeAll(adaptColumn(null, DataType.TEXT, null)))
                .containsExactly(null, null, null);

        AppendableColumn stored = new AppendableColumn(DataType.ofNumeric(5, 2), Arena.ofAuto());
        stored.append(new LongVector(new long[] {125, 0, -3}, new boolean[] {false, true, false}, 2), 0, 3);
        assertThat(adaptColumn(stored, DataType.ofNumeric(9, 2), null)).isSameAs(stored);
        assertThat(adaptColumn(stored, DataType.ofNumeric(9, 4), null).getLong(2))
                .isEqualTo(-300);
        assertThat(RandomColumn.decodeAll(adaptColumn(stored, DataType.ofNumeric(30, 3), null)))
                .map(String::valueOf)
                .containsExactly("1.250", "null", "-0.030");
        ColumnSchema unconstrained = new ColumnSchema(1, "c", DataType.NUMERIC, true, null, 4);
        assertThat(RandomColumn.decodeAll(ColumnAdapter.adaptColumn(stored, unconstrained, 3)))
                .map(String::valueOf)
                .containsExactly("1.2500", "null", "-0.0300");
    }

    private static EncodedColumn adaptColumn(EncodedColumn stored, DataType type, String defaultText) {
        return ColumnAdapter.adaptColumn(stored, new ColumnSchema(1, "c", type, true, defaultText), 3);
    }

    private static long chooseBound(RandomColumn data, Random random) {
        return data.values().get(random.nextInt(BLOCK_ROW_COUNT)) instanceof Long value && random.nextInt(4) > 0
                ? value + random.nextInt(3) - 1
                : random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    private static void checkFilter(
            RandomColumn data, Random random, Consumer<BlockSelection> filter, Predicate<Object> predicate) {
        BlockSelection selection = selectRandomRows(data.column(), 0, random);
        int[] expected = BitSet.valueOf(selection.getWords()).stream()
                .filter(row -> predicate.test(data.values().get(row)))
                .toArray();
        filter.accept(selection);
        assertThat(Arrays.copyOf(selection.getRowIndexes(), selection.getCount()))
                .isEqualTo(expected);
    }

    private static BlockSelection selectRandomRows(EncodedColumn column, int blockIndex, Random random) {
        double density = List.of(0.004, 0.05, 0.5, 1.0).get(random.nextInt(4));
        BitSet rows = new BitSet();
        IntStream.range(0, BLOCK_ROW_COUNT).forEach(row -> rows.set(row, random.nextDouble() < density));
        BlockSelection selection = new BlockSelection();
        selection.load(
                Arrays.copyOf(rows.toLongArray(), BlockSelection.WORD_COUNT),
                0,
                0,
                Math.min(BLOCK_ROW_COUNT, column.getRowCount() - blockIndex * BLOCK_ROW_COUNT));
        return selection;
    }
}
