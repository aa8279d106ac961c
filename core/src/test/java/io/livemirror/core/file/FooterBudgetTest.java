package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FooterBudgetTest {
    private static final int COLUMN_COUNT = 100;
    private static final int LIMIT_BYTES = 100_000;

    private final FooterBudget budget = new FooterBudget(LIMIT_BYTES);
    private final BufferPool pool = new BufferPool(1 << 20, () -> 1 << 20);

    @Test
    void filesBeyondTheBudgetReadTheirFootersAgain() throws IOException {
        byte[] content = writeFile();
        List<DataFile> files = Stream.generate(() -> DataFile.open(
                        new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(content)), "wide")))
                .limit(30)
                .toList();
        files.forEach(file -> file.limitFooter(budget));
        assertThat(budget.getUsedBytes()).isBetween(LIMIT_BYTES / 2L, (long) LIMIT_BYTES);
        // No garbage collection is needed: a footer that only awaits one still fills the heap.
        assertThat(files.stream().filter(file -> file.peekColumn(1, pool) != null))
                .hasSizeBetween(1, LIMIT_BYTES / (COLUMN_COUNT * FileFormat.COLUMN_ENTRY_SIZE));
        WeakReference<FileColumn> column = new WeakReference<>(files.getFirst().findColumn(1));

        for (DataFile file : files) {
            IntStream.rangeClosed(1, COLUMN_COUNT)
                    .forEach(id -> assertThat(
                                    file.openColumn(id, pool).getStatistics().maximum())
                            .isEqualTo(id));
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
        }
        assertThat(files.getFirst().peekColumn(1, pool)).isNull();
        assertThat(files.getLast().peekColumn(1, pool)).isNotNull();
        System.gc();
        assertThat(column.refersTo(null)).isTrue();
        assertThat(budget.shrinkLimit()).isTrue();
        assertThat(budget.getUsedBytes()).isLessThan(LIMIT_BYTES / 2);
        files.forEach(DataFile::releaseBuffers);
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void dictionariesBeyondTheirBudgetAreFreedAndReadAgain() throws IOException {
        int rowCount = 200;
        byte[] value = "x".repeat(4000).getBytes(StandardCharsets.UTF_8);
        List<ColumnSlice> slices = IntStream.range(0, rowCount / 2)
                .mapToObj(index -> new ColumnSlice(
                        ConstantColumn.ofBytes(DataType.TEXT, Arrays.copyOf(value, value.length - index), 2),
                        new int[] {0, 1},
                        2))
                .toList();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, rowCount);
        writer.writeColumn(1, DataType.TEXT, slices);
        writer.finish();
        MemorySegment content = MemorySegment.ofArray(output.toByteArray());
        List<DataFile> files = Stream.generate(
                        () -> DataFile.open(new CheckedFile(ReadableFile.wrapSegment(content), "text")))
                .limit(2 * FooterBudget.SYSTEM.getLimitBytes() / content.byteSize())
                .toList();

        List<WeakReference<Dictionary>> dictionaries = files.stream()
                .map(file -> new WeakReference<>(file.findColumn(1).getDictionary()))
                .toList();
        System.gc();

        assertThat(dictionaries.stream()
                        .filter(dictionary -> !dictionary.refersTo(null))
                        .count())
                .isBetween(1L, files.size() * 6L / 10);
        assertThat(files.getFirst().findColumn(1).getDictionary().values().copyValue(0))
                .isEqualTo(value);
        files.forEach(DataFile::releaseBuffers);
    }

    private static byte[] writeFile() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, 1);
        for (int id = 1; id <= COLUMN_COUNT; id++) {
            writer.writeColumn(
                    id,
                    DataType.BIGINT,
                    List.of(new ColumnSlice(ConstantColumn.ofLong(DataType.BIGINT, id, 1), new int[1], 1)));
        }
        writer.finish();
        return output.toByteArray();
    }
}
