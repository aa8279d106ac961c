package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.RandomColumn;
import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.Vectors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompressionTest {
    private static final int ROW_COUNT = 9_000;
    private static final List<String> WORDS =
            List.of("the ", "parcel ", "was ", "délivré ", "late. ", "refund ", "a", "ab", "\u0001\u0001\u0001");

    private final Random random = new Random(1);
    private final Map<Integer, SymbolTable> symbols = new HashMap<>();
    private final Map<DataFile, BlockAddressTable> addressesByFile = new HashMap<>();
    private final BufferPool pool = new BufferPool(256 << 20, () -> 256 << 20);

    @Test
    void textShrinksAndEveryAccessPathDecodesIt() throws IOException {
        List<Object> values = generateValues(_ -> random.nextInt(9) == 0 ? null : createSentence());
        DataFile file = writeValues(DataType.TEXT, values);

        assertThat(file.getByteSize())
                .isLessThan(values.stream()
                                .mapToLong(value -> String.valueOf(value).length())
                                .sum()
                        / 2);
        checkValues(file, values);
    }

    @Test
    void blocksAboveOneMebibyteShrinkToo() throws IOException {
        List<Object> values =
                generateValues(row -> row % 50 == 0 ? null : createSentence().repeat(8));

        DataFile file = writeValues(DataType.TEXT, values);

        long byteCount = values.stream()
                .mapToLong(value -> String.valueOf(value).length())
                .sum();
        assertThat(byteCount).isGreaterThan(600L * ROW_COUNT);
        assertThat(file.getByteSize()).isLessThan(byteCount / 2);
        checkValues(file, values);
        checkRewrite(List.of(file), List.of(values));
    }

    @Test
    void rewriteMergesFilesWithEqualOrDifferentSymbols() throws IOException {
        List<Object> sentences = generateValues(row -> row % 7 == 0 ? null : createSentence());
        List<Object> links =
                generateValues(_ -> random.nextInt(99) + "HTTPS://EXAMPLE.COM/ITEMS?ID=" + random.nextInt());
        DataFile sentenceFile = writeValues(DataType.TEXT, sentences);
        SymbolTable sentenceSymbols = symbols.get(1);
        checkRewrite(List.of(sentenceFile, sentenceFile), List.of(sentences, sentences));
        assertThat(symbols.get(1)).isEqualTo(sentenceSymbols);

        DataFile linkFile = writeValues(DataType.TEXT, links);
        assertThat(symbols.get(1)).isNotEqualTo(sentenceSymbols);
        checkRewrite(List.of(linkFile, sentenceFile, linkFile), List.of(links, sentences, links));
        checkRewrite(List.of(sentenceFile, linkFile), List.of(sentences, links));
    }

    @Test
    void bytesThatTheSymbolsLackAreKept() throws IOException {
        List<Object> values = generateValues(row -> {
            byte[] value = new byte[random.nextInt(90)];
            for (int index = 0; index < value.length; index++) {
                value[index] = (byte) (random.nextInt(2 * ROW_COUNT) < row ? random.nextInt() : random.nextInt(3) - 1);
            }
            return value;
        });
        checkValues(writeValues(DataType.BYTEA, values), values);
    }

    @Test
    void wideNumericsArePackedWhereTheyFit() throws IOException {
        List<Object> values = generateValues(row -> switch (row) {
            case 2_100 -> Numeric.NAN;
            case 8_500 -> Numeric.of(new BigDecimal("9999999999999999.9999"));
            default -> row % 11 == 0 ? null : Numeric.ofUnscaled(random.nextInt(), row / 2_048 == 3 ? 2 : 4);
        });
        DataFile file = writeValues(DataType.NUMERIC, values);

        assertThat(file.getByteSize()).isLessThan(7L * ROW_COUNT);
        checkValues(file, values);
        checkRewrite(List.of(file, file), List.of(values, values));
    }

    @Test
    void scatteredReadsAreExactWhileThePoolEvicts() throws IOException {
        for (int shape = 0; shape < RandomColumn.SHAPE_COUNT; shape++) {
            RandomColumn data = RandomColumn.generate(shape, ROW_COUNT, random);
            DataFile file = writeValues(data.type(), data.values());
            checkScatteredReads(file, data.type(), data.values());
            CompletableFuture<Void> evictions = CompletableFuture.runAsync(() -> {
                for (int round = 0; round < 20; round++) {
                    pool.evictAllBuffers();
                    EncodedColumn column = file.openColumn(1, pool);
                    column.getBlock(round % 5);
                    column.releaseBlocks();
                }
            });
            checkScatteredReads(file, data.type(), data.values());
            evictions.join();
        }
    }

    @Test
    void scatteredReadsOfAWriteBufferAreExact() {
        for (int shape = 0; shape < RandomColumn.SHAPE_COUNT; shape++) {
            RandomColumn data = RandomColumn.generate(shape, ROW_COUNT, random);
            checkScatteredReads(
                    createAddresses(data.type(), Integer.MAX_VALUE, data::column), data.type(), data.values());
        }
    }

    @Test
    void scatteredReadIsExactIfThePoolReusesItsBlockDuringTheRound() throws IOException {
        List<Object> values = generateValues(_ -> createSentence());
        List<Object> otherValues = generateValues(_ -> createSentence());
        DataFile file = writeValues(DataType.TEXT, values);
        DataFile otherFile = writeValues(DataType.TEXT, otherValues);
        checkScatteredReads(file, DataType.TEXT, values);
        ScatteredReader reader = new ScatteredReader();
        reader.startRound(new int[1]);
        IntStream.range(0, 200).forEach(row -> reader.addRow(addressesByFile.get(file), row));
        reader.loadValues();

        pool.evictAllBuffers();
        checkScatteredReads(otherFile, DataType.TEXT, otherValues);

        VectorBuffer buffer = new VectorBuffer(DataType.TEXT);
        IntStream.range(0, 200).forEach(row -> reader.appendValue(0, row, buffer));
        assertThat(RandomColumn.listValues(DataType.TEXT, buffer)).isEqualTo(values.subList(0, 200));
        checkScatteredReads(file, DataType.TEXT, values);
    }

    private String createSentence() {
        return random.ints(random.nextInt(40), 0, WORDS.size())
                        .mapToObj(WORDS::get)
                        .collect(Collectors.joining())
                + (random.nextInt(99) == 0 ? "" : random.nextInt(9_999));
    }

    private static List<Object> generateValues(IntFunction<Object> generator) {
        return IntStream.range(0, ROW_COUNT).mapToObj(generator).toList();
    }

    private DataFile writeValues(DataType type, List<Object> values) throws IOException {
        AppendableColumn column = new AppendableColumn(type, Arena.ofAuto());
        if (type.equals(DataType.NUMERIC)) {
            values.forEach(value ->
                    column.appendBytes(value == null ? null : MemorySegment.ofArray(((Numeric) value).toBytes())));
        } else {
            column.append(Values.createVector(type, values.toArray(), values.size()), 0, values.size());
        }
        return writeSlices(List.of(column), IntStream.range(0, values.size()).toArray());
    }

    private DataFile writeSlices(List<? extends EncodedColumn> columns, int[] rowIndexes) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, columns.size() * rowIndexes.length, symbols);
        writer.writeColumn(
                1,
                columns.getFirst().getType(),
                columns.stream()
                        .map(column -> new ColumnSlice(column, rowIndexes, rowIndexes.length))
                        .toList());
        writer.finish();
        AtomicReference<BlockAddressTable> addresses = new AtomicReference<>();
        DataFile file = DataFile.open(
                new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(output.toByteArray())), "data"),
                (columnId, blockIndex) -> addresses.get().removeBlock(columnId, blockIndex));
        addresses.set(
                createAddresses(columns.getFirst().getType(), file.getRowCount(), () -> file.openColumn(1, pool)));
        addressesByFile.put(file, addresses.get());
        return file;
    }

    private void checkRewrite(List<DataFile> files, List<List<Object>> contents) throws IOException {
        int[] keptRows =
                IntStream.range(0, ROW_COUNT).filter(_ -> random.nextInt(3) > 0).toArray();
        checkValues(
                writeSlices(files.stream().map(file -> file.openColumn(1, pool)).toList(), keptRows),
                contents.stream()
                        .flatMap(values -> Arrays.stream(keptRows).mapToObj(values::get))
                        .toList());
    }

    private void checkValues(DataFile file, List<Object> values) {
        EncodedColumn column = file.openColumn(1, pool);
        assertThat(RandomColumn.decodeAll(column).toArray()).isEqualTo(values.toArray());
        VectorBuffer buffer = new VectorBuffer(column.getType());
        column.decodeRange(0, values.size(), buffer);
        BytesVector expected = Vectors.toBytes(buffer.toVector(), values.size());
        random.ints(300, 0, values.size())
                .filter(row -> values.get(row) != null)
                .forEach(row -> {
                    assertThat(column.readBytes(row).toArray(Layouts.BYTE)).isEqualTo(expected.copyValue(row));
                    assertThat(column.getByteLength(row))
                            .isEqualTo(expected.lengths()[row])
                            .isLessThanOrEqualTo(column.getMaxByteLength());
                    assertThat(column.equalsValue(row, expected, row)).isTrue();
                });
        column.releaseBlocks();
        checkScatteredReads(file, column.getType(), values);
    }

    private static BlockAddressTable createAddresses(DataType type, int maxRowCount, Supplier<EncodedColumn> opener) {
        return new BlockAddressTable(
                List.of(new ColumnSchema(1, "value", type, true, null)), maxRowCount, _ -> opener.get());
    }

    private void checkScatteredReads(DataFile file, DataType type, List<Object> values) {
        checkScatteredReads(addressesByFile.get(file), type, values);
        for (int round = 0; round < 20; round++) {
            checkSparseGathers(file, type, values, round % 4 != 0);
        }
    }

    /** Two gathers fill one buffer, so that the second can meet another encoding there. */
    private void checkSparseGathers(DataFile file, DataType type, List<Object> values, boolean isSorted) {
        VectorBuffer buffer = new VectorBuffer(type);
        List<Object> expected = new ArrayList<>();
        EncodedColumn column = file.openColumn(1, pool);
        for (int gatherIndex = 0; gatherIndex < 2; gatherIndex++) {
            int start = random.nextInt(values.size());
            IntStream rows = random.ints(40, start, Math.min(values.size(), start + 4_000));
            int[] rowIndexes = (isSorted ? rows.sorted() : rows).toArray();
            column.gather(rowIndexes, 3, rowIndexes.length, buffer);
            Arrays.stream(rowIndexes, 3, rowIndexes.length).forEach(row -> expected.add(values.get(row)));
        }
        column.releaseBlocks();
        assertThat(RandomColumn.listValues(type, buffer).toArray()).isEqualTo(expected.toArray());
    }

    private void checkScatteredReads(BlockAddressTable addresses, DataType type, List<Object> values) {
        int[] rowIndexes = random.ints(5_000, 0, values.size()).toArray();
        ScatteredReader reader = new ScatteredReader();
        VectorBuffer buffer = new VectorBuffer(type);
        for (int start = 0; start < rowIndexes.length; start += 50) {
            reader.startRound(new int[1]);
            Arrays.stream(rowIndexes, start, start + 50).forEach(rowIndex -> reader.addRow(addresses, rowIndex));
            reader.loadValues();
            IntStream.range(0, 50).forEach(row -> reader.appendValue(0, row, buffer));
        }
        assertThat(RandomColumn.listValues(type, buffer).toArray())
                .isEqualTo(Arrays.stream(rowIndexes).mapToObj(values::get).toArray());
    }
}
