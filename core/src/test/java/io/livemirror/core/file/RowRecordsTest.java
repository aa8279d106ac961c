package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.RandomColumn;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Vectors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowRecordsTest {
    private final BufferPool pool = new BufferPool(64 << 20, () -> 64 << 20);
    private final Map<Integer, SymbolTable> symbols = new HashMap<>();
    private final Random random = new Random(1);
    private final List<Long> readSizes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 2047, 2048, 2049, 4096, 5000, 9001})
    void columnsAndRecordsHaveEveryValueAfterAFlushAndARewrite(int rowCount) throws IOException {
        random.setSeed(rowCount);
        List<EncodedColumn> columns = createColumns(rowCount);
        List<List<Object>> expected =
                columns.stream().map(RandomColumn::decodeAll).toList();
        DataFile file = openFile(writeFile(columns, Vectors.createRange(0, rowCount), true));
        assertFile(file, expected);

        int[] kept = IntStream.range(0, rowCount).filter(row -> row % 7 != 3).toArray();
        List<EncodedColumn> stored = IntStream.range(0, columns.size())
                .<EncodedColumn>mapToObj(id -> file.openColumn(id, pool))
                .toList();
        assertFile(
                openFile(writeFile(stored, kept, true)),
                expected.stream().map(values -> select(values, kept)).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2048, 5000})
    void copyHasEveryValueOfItsOwnFileOnly(int rowCount) throws IOException {
        List<EncodedColumn> columns = createColumns(rowCount);
        DataFile file = openFile(writeFile(columns, Vectors.createRange(0, rowCount), false));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        RecordCopy.writeCopy(file, pool, IntStream.range(0, 99).boxed().toList(), output);
        ReadableFile copy = ReadableFile.wrapSegment(MemorySegment.ofArray(output.toByteArray()));

        assertThat(file.hasRecords()).isFalse();
        assertRecords(
                file,
                RecordCopy.openCopy(file, pool, copy),
                columns.stream().map(RandomColumn::decodeAll).toList());
        DataFile other = openFile(writeFile(createColumns(rowCount), Vectors.createRange(0, rowCount), false));
        assertThatThrownBy(() -> RecordCopy.openCopy(other, pool, copy)).hasMessageContaining("another data file");
    }

    @Test
    void narrowRowsAndRepeatedTextGetNoRecords() throws IOException {
        List<EncodedColumn> columns = List.of(
                RandomColumn.generate(5, 5000, random).column(),
                createColumn(DataType.TEXT, 5000, _ -> createText(20)),
                createColumn(DataType.TEXT, 5000, _ -> "agent ".repeat(20) + random.nextInt(1000)));
        int[] rowIndexes = Vectors.createRange(0, 5000);
        byte[] columnar = writeFile(columns, rowIndexes, false);
        symbols.clear();

        assertThat(writeFile(columns, rowIndexes, true)).isEqualTo(columnar);
    }

    @Test
    void wideValueIsStoredOnceAndARowTakesOneRead() throws IOException {
        byte[] content = writeWideFile(10_000);
        DataFile file = openFile(content);
        RowRecords records = file.getRecords(pool);
        readSizes.clear();
        int[] rowIndexes = IntStream.range(0, 100).map(index -> 97 * index).toArray();

        assertThat(readRecords(records, rowIndexes)).doesNotContainNull();

        assertThat(readSizes).hasSize(100).isSubsetOf(4096L, 8192L);
        assertThat(content.length).isLessThan(10_000 * 310);
    }

    @Test
    void cachedRecordLacksOnlyTheStringsOfOtherColumns() throws IOException {
        RowRecords records = openFile(writeWideFile(3000)).getRecords(pool);
        readRecords(records, new int[] {2500})[0].cacheValues(Set.of(0));

        VectorBuffer ids = new VectorBuffer(DataType.BIGINT);
        assertThat(records.findCachedRecord(2500).tryAppendValue(records.layout.findField(0), ids))
                .isTrue();
        assertThat(RandomColumn.listValues(DataType.BIGINT, ids)).containsExactly(2500L);
        assertThat(records.findCachedRecord(2500).tryPrepareValue(records.layout.findField(1)))
                .isFalse();
        assertThat(records.findCachedRecord(2501)).isNull();
    }

    @Test
    void damagedPageIsNeverUsed() throws IOException {
        byte[] content = writeWideFile(3000);
        int[] rowIndexes = Vectors.createRange(0, 3000);
        RowRecords intact = openFile(content).getRecords(pool);
        for (int round = 0; round < 20; round++) {
            int rowIndex = random.nextInt(2000);
            int position = (int) intact.locateRecord(rowIndex).start();
            byte[] damaged = content.clone();
            if (round % 2 == 0) {
                damaged[position + random.nextInt(4096)] ^= (byte) (1 << random.nextInt(8));
            } else {
                System.arraycopy(content, position + 4096, damaged, position, 4096);
            }
            DataFile file = openFile(damaged);

            assertThat(readRecords(file.getRecords(pool), rowIndexes)[rowIndex]).isNull();
            assertThatThrownBy(() -> RandomColumn.decodeAll(file.openColumn(1, pool)))
                    .isInstanceOf(UnreadableFileException.class);
            assertThatThrownBy(file::verifyChecksums).isInstanceOf(UnreadableFileException.class);
        }
    }

    private byte[] writeWideFile(int rowCount) throws IOException {
        return writeFile(
                List.of(
                        createColumn(DataType.BIGINT, rowCount, row -> (long) row),
                        createColumn(DataType.TEXT, rowCount, _ -> createText(280))),
                Vectors.createRange(0, rowCount),
                true);
    }

    private List<EncodedColumn> createColumns(int rowCount) {
        List<EncodedColumn> columns = new ArrayList<>();
        List<IntFunction<Object>> texts = List.of(
                _ -> createText(100),
                row -> row % 5 == 2 ? null : createText(64),
                row -> row < 2048 ? createText(64) : row % 3 == 1 ? null : row < 4096 ? "" : "constant",
                row -> row % 9 == 4 ? null : "shared prefix " + createText(random.nextInt(300)),
                _ -> random.ints(30, 0, 12)
                        .mapToObj(word -> "word" + word * word)
                        .collect(Collectors.joining(" ")),
                row -> createText(row % 500 == 1 ? 20_000 : 40),
                row -> row >= 2048 && row < 4096 ? null : createText(50),
                row -> row >= 2048 && row < 2060 ? "large".repeat(40_000) + row : createText(50),
                _ -> "a long entry of the dictionary ".repeat(random.nextInt(3)) + random.nextInt(50));
        texts.forEach(generator -> columns.add(createColumn(DataType.TEXT, rowCount, generator)));
        for (int shape = 0; shape < RandomColumn.SHAPE_COUNT; shape++) {
            columns.add(
                    shape % 5, RandomColumn.generate(shape, rowCount, random).column());
        }
        AppendableColumn numerics = new AppendableColumn(DataType.ofNumeric(20, 4), Arena.ofAuto());
        for (int row = 0; row < rowCount; row++) {
            numerics.appendBytes(
                    row % 5 == 4 ? null : MemorySegment.ofArray(Numeric.encodeUnscaled(random.nextInt(), 4)));
        }
        columns.add(numerics);
        return columns;
    }

    private String createText(int length) {
        return new String(random.ints(length, '!', '~').toArray(), 0, length);
    }

    private static EncodedColumn createColumn(DataType type, int rowCount, IntFunction<Object> generator) {
        Object[] values = new Object[rowCount];
        Arrays.setAll(values, generator);
        AppendableColumn column = new AppendableColumn(type, Arena.ofAuto());
        column.append(Values.createVector(type, values, rowCount), 0, rowCount);
        return column;
    }

    private byte[] writeFile(List<EncodedColumn> columns, int[] rowIndexes, boolean allowsRecords) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, rowIndexes.length, symbols);
        if (allowsRecords) {
            writer.enableRecords();
        }
        for (int id = 0; id < columns.size(); id++) {
            writer.writeColumn(
                    id,
                    columns.get(id).getType(),
                    List.of(new ColumnSlice(columns.get(id), rowIndexes, rowIndexes.length)));
        }
        writer.finish();
        return output.toByteArray();
    }

    private DataFile openFile(byte[] content) {
        ReadableFile bytes = ReadableFile.wrapSegment(MemorySegment.ofArray(content));
        return DataFile.open(new CheckedFile(
                new ReadableFile() {
                    @Override
                    public long getByteSize() {
                        return content.length;
                    }

                    @Override
                    public void readBytes(long position, MemorySegment target) throws IOException {
                        readSizes.add(target.byteSize());
                        bytes.readBytes(position, target);
                    }
                },
                "data"));
    }

    private void assertFile(DataFile file, List<List<Object>> expected) {
        file.verifyChecksums();
        assertThat(file.listColumnIds()).isSorted().hasSameSizeAs(expected);
        assertRecords(file, file.getRecords(pool), expected);
        for (int id = 0; id < expected.size(); id++) {
            FileColumnReader column = file.openColumn(id, pool);
            assertThat(RandomColumn.decodeAll(column)).isEqualTo(expected.get(id));
            assertThat(IntStream.range(0, file.getRowCount()))
                    .allMatch(row -> column.isNull(row) || column.getByteLength(row) <= column.getMaxByteLength());
            column.releaseBlocks();
        }
    }

    private void assertRecords(DataFile file, RowRecords records, List<List<Object>> expected) {
        int[] someIndexes =
                random.ints(40, 0, file.getRowCount()).sorted().distinct().toArray();
        for (int[] rowIndexes : List.of(someIndexes, Vectors.createRange(0, file.getRowCount()))) {
            RowRecord[] found = readRecords(records, rowIndexes);
            assertThat(found).doesNotContainNull();
            int blockReaderCount = 0;
            for (int id = 0; id < expected.size(); id++) {
                FileColumnReader stored = file.openColumn(id, pool);
                VectorBuffer values = new VectorBuffer(stored.getType());
                EncodedColumn overlaid = records.overlayColumn(stored, rowIndexes, found);
                overlaid.gather(rowIndexes, 0, rowIndexes.length, values);
                List<Object> expectedValues = expected.get(id);
                assertThat(IntStream.of(rowIndexes))
                        .allMatch(row -> overlaid.isNull(row) == (expectedValues.get(row) == null));
                assertThat(RandomColumn.listValues(stored.getType(), values))
                        .isEqualTo(select(expected.get(id), rowIndexes));
                blockReaderCount += stored.getReadBlockCount() > 0 ? 1 : 0;
                stored.releaseBlocks();
            }
            assertThat(blockReaderCount).as("only the column with large values").isLessThanOrEqualTo(1);
        }
    }

    private static RowRecord[] readRecords(RowRecords records, int[] rowIndexes) {
        RowRecord[] found = new RowRecord[rowIndexes.length];
        RecordBatch batch = new RecordBatch();
        IntStream.range(0, found.length)
                .forEach(index -> batch.addRow(records, rowIndexes[index], record -> found[index] = record));
        batch.runReads();
        return found;
    }

    private static List<Object> select(List<Object> values, int[] rowIndexes) {
        return Arrays.stream(rowIndexes).mapToObj(values::get).toList();
    }
}
