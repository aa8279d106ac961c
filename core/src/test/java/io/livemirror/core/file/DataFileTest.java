package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.RandomColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFileTest {
    private static final int SECTION_ID = 7;
    private static final byte[] SECTION = {1, 2, 3, 4, 5};
    private static final BufferPool POOL = new BufferPool(4 << 20, () -> 4 << 20);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 63, 2048, 2049, 7000})
    void fileHoldsSelectedRowsOfAllSlices(int sliceRowCount, @TempDir Path directory) throws IOException {
        Random random = new Random(sliceRowCount);
        int[] selected = IntStream.range(0, sliceRowCount)
                .filter(row -> sliceRowCount < 3000 || row % 3 != 0)
                .toArray();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, 2 * selected.length);
        List<List<Object>> expected = new ArrayList<>();
        for (int shape = 0; shape < RandomColumn.SHAPE_COUNT; shape++) {
            List<ColumnSlice> slices = new ArrayList<>();
            List<Object> values = new ArrayList<>();
            for (int sliceIndex = 0; sliceIndex < 2; sliceIndex++) {
                RandomColumn data = RandomColumn.generate(shape, sliceRowCount, random);
                slices.add(new ColumnSlice(data.column(), selected, selected.length));
                Arrays.stream(selected).forEach(row -> values.add(data.values().get(row)));
            }
            writer.writeColumn(shape, slices.getFirst().column().getType(), slices);
            expected.add(values);
        }
        writer.writeSection(SECTION_ID, SECTION);
        assertThat(writer.finish()).isEqualTo(output.size());

        Path path = Files.write(directory.resolve("data"), output.toByteArray());
        try (CheckedFile content = new CheckedFile(Disk.LOCAL.openTemporaryFile(path), "data")) {
            DataFile file = DataFile.open(content);
            assertThat(readColumns(file)).isEqualTo(expected);
            assertThat(file.openColumn(99, POOL)).isNull();
            file.verifyChecksums();
        }
    }

    /** A damaged byte is either reported or, if it is padding, without effect. */
    @Test
    void damagedFileNeverReturnsWrongValues() throws IOException {
        byte[] content = createSmallFile();
        List<List<Object>> expected = readColumns(openFile(content));
        Random random = new Random(1);
        int reportedCount = 0;
        for (int round = 0; round < 3000; round++) {
            byte[] damaged = round % 10 == 0 ? Arrays.copyOf(content, random.nextInt(content.length)) : content.clone();
            if (round % 10 != 0) {
                int position = damaged.length - 1 - random.nextInt(random.nextBoolean() ? 600 : damaged.length);
                damaged[position] ^= (byte) (1 + random.nextInt(255));
            }
            try {
                assertThat(readColumns(openFile(damaged))).isEqualTo(expected);
            } catch (LivemirrorException e) {
                assertThat(e.getSqlState()).isIn(SqlState.DATA_CORRUPTED, SqlState.FEATURE_NOT_SUPPORTED);
                assertThat(e).hasMessageStartingWith("small ");
                reportedCount++;
            }
        }
        assertThat(reportedCount).isGreaterThan(2800);
    }

    @Test
    void damageAfterAReadIsFoundByTheNextLoad() throws IOException {
        byte[] content = createSmallFile();
        POOL.evictAllBuffers();
        DataFile file = openFile(content);
        List<List<Object>> expected = readColumns(file);
        content[10] ^= 1;
        assertThat(readColumns(file)).isEqualTo(expected);
        POOL.evictAllBuffers();
        assertThatThrownBy(() -> readColumns(file))
                .isInstanceOf(UnreadableFileException.class)
                .hasMessageContaining("block 0 of column 2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12, 150})
    void singleValuesOfAColumnLargerThanThePoolAreExactAndVerified(int lengthRange) throws IOException {
        Random random = new Random(lengthRange);
        Object[] values = new Object[25_000];
        Arrays.setAll(values, _ -> {
            byte[] value = new byte[16 + random.nextInt(lengthRange + 1)];
            random.nextBytes(value);
            Arrays.fill(value, 0, lengthRange % 7, (byte) 1);
            return lengthRange > 0 && random.nextInt(10) == 0 ? null : value;
        });
        AppendableColumn source = new AppendableColumn(DataType.BYTEA, Arena.ofAuto());
        Arrays.stream(values)
                .forEach(value -> source.appendBytes(value == null ? null : MemorySegment.ofArray((byte[]) value)));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, values.length);
        writer.writeColumn(
                1,
                DataType.BYTEA,
                List.of(new ColumnSlice(
                        source, IntStream.range(0, values.length).toArray(), values.length)));
        writer.finish();
        byte[] content = output.toByteArray();
        BufferPool pool = new BufferPool(0, () -> 0);
        EncodedColumn column = openFile(content).openColumn(1, pool);
        IntConsumer check = rowIndex -> {
            VectorBuffer buffer = new VectorBuffer(DataType.BYTEA);
            column.gather(new int[] {rowIndex}, 0, 1, buffer);
            column.releaseBlocks();
            assertThat(buffer.toVector().isNull(0) ? null : ((BytesVector) buffer.toVector()).copyValue(0))
                    .isEqualTo(values[rowIndex]);
        };

        random.ints(500, 0, values.length).forEach(check);
        long loadedBytes = pool.getLoadedBytes();
        IntStream.range(0, values.length).forEach(check);
        assertThat(pool.getLoadedBytes() - loadedBytes).isLessThan(content.length / 10);

        Arrays.fill(content, 0, content.length - 2_000, (byte) 0);
        assertThatThrownBy(() -> IntStream.range(0, values.length).forEach(check))
                .isInstanceOf(UnreadableFileException.class);
    }

    @Test
    void newerFormatVersionIsRefused() throws IOException {
        byte[] content = createSmallFile();
        content[content.length - 2 * Integer.BYTES] = FileFormat.VERSION + 1;
        assertThatThrownBy(() -> openFile(content)).hasMessageContaining("format version " + (FileFormat.VERSION + 1));
    }

    private static byte[] createSmallFile() throws IOException {
        int rowCount = 300;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, rowCount);
        for (int shape : new int[] {2, 4, 9, 11, 12}) {
            RandomColumn data = RandomColumn.generate(shape, rowCount, new Random(shape));
            int[] rowIndexes = IntStream.range(0, rowCount).toArray();
            writer.writeColumn(shape, data.type(), List.of(new ColumnSlice(data.column(), rowIndexes, rowCount)));
        }
        writer.writeSection(SECTION_ID, SECTION);
        writer.finish();
        return output.toByteArray();
    }

    private static DataFile openFile(byte[] content) {
        return DataFile.open(new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(content)), "small"));
    }

    private static List<List<Object>> readColumns(DataFile file) {
        assertThat(file.readSection(SECTION_ID)).isEqualTo(ByteBuffer.wrap(SECTION));
        List<List<Object>> columns = new ArrayList<>();
        for (int columnId = 0; columnId < RandomColumn.SHAPE_COUNT; columnId++) {
            EncodedColumn column = file.openColumn(columnId, POOL);
            columns.add(column == null ? null : RandomColumn.decodeAll(column));
            if (column != null) {
                column.releaseBlocks();
            }
        }
        return columns;
    }
}
