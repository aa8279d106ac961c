package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.RandomColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.vector.Vectors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLayoutTest {
    private final BufferPool pool = new BufferPool(16 << 20, () -> 16 << 20);

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 2047, 2048, 2049, 4096, 5000, 7000, 9001})
    void recordsHaveTheValuesOfEveryFixedSizeColumn(int rowCount) throws IOException {
        Random random = new Random(rowCount);
        int[] rowIndexes = Vectors.createRange(0, rowCount);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, rowCount);
        List<RandomColumn> columns = new ArrayList<>();
        for (int shape = 0; shape <= RandomColumn.SHAPE_COUNT; shape++) {
            RandomColumn data = shape == RandomColumn.SHAPE_COUNT
                    ? createWideNumerics(rowCount, random)
                    : RandomColumn.generate(shape, rowCount, random);
            writer.writeColumn(shape, data.type(), List.of(new ColumnSlice(data.column(), rowIndexes, rowCount)));
            columns.add(data);
        }
        writer.finish();
        DataFile file = DataFile.open(
                new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(output.toByteArray())), "data"));
        RecordLayout layout = RecordLayout.tryCreate(
                file, pool, IntStream.range(0, 99).boxed().toList());
        byte[] records = readRecords(layout, rowCount);
        int overlaidCount = 0;
        for (int columnId = 0; columnId < columns.size(); columnId++) {
            EncodedColumn overlaid = layout.overlayColumn(file.openColumn(columnId, pool), rowIndexes, records);
            overlaidCount += overlaid instanceof FileColumnReader ? 0 : 1;
            VectorBuffer values = new VectorBuffer(overlaid.getType());
            overlaid.gather(rowIndexes, 0, rowCount, values);
            List<Object> expected = RandomColumn.decodeAll(columns.get(columnId).column());
            assertThat(RandomColumn.listValues(overlaid.getType(), values)).isEqualTo(expected);
            int[] someIndexes = random.ints(1 + random.nextInt(40), 0, rowCount)
                    .sorted()
                    .distinct()
                    .toArray();
            values.reset();
            overlaid.gather(someIndexes, 0, someIndexes.length, values);
            assertThat(RandomColumn.listValues(overlaid.getType(), values))
                    .isEqualTo(IntStream.of(someIndexes).mapToObj(expected::get).toList());
            assertThat(IntStream.range(0, rowCount))
                    .allMatch(row -> overlaid.isNull(row) == (expected.get(row) == null));
            overlaid.releaseBlocks();
        }
        assertThat(overlaidCount).isGreaterThanOrEqualTo(rowCount > 2000 ? 11 : 8);
    }

    private static RandomColumn createWideNumerics(int rowCount, Random random) {
        DataType type = DataType.ofNumeric(20, 4);
        AppendableColumn column = new AppendableColumn(type, Arena.ofAuto());
        for (int row = 0; row < rowCount; row++) {
            column.appendBytes(
                    row % 5 == 4 ? null : MemorySegment.ofArray(Numeric.encodeUnscaled(random.nextInt(), 4)));
        }
        return new RandomColumn(type, List.of(), column);
    }

    private static byte[] readRecords(RecordLayout layout, int rowCount) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        layout.writePages(output);
        MemorySegment pages = MemorySegment.ofArray(output.toByteArray());
        int recordBytes = layout.getRecordBytes();
        byte[] records = new byte[rowCount * recordBytes + Long.BYTES];
        for (int row = 0; row < rowCount; row++) {
            long position = layout.getPagePosition(row);
            MemorySegment page = pages.asSlice(position, RecordLayout.PAGE_BYTES);
            assertThat(layout.isPageValid(position, page)).isTrue();
            assertThat(layout.isPageValid(position + RecordLayout.PAGE_BYTES, page))
                    .isFalse();
            MemorySegment.copy(
                    page, Layouts.BYTE, layout.getRecordOffset(row), records, row * recordBytes, recordBytes);
        }
        return records;
    }
}
