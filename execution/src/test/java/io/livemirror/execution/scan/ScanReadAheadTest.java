package io.livemirror.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFile;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanReadAheadTest {
    private static final int BLOCK_COUNT = 8;
    private static final int ROW_COUNT = BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT;
    private static final int PRUNED_INDEX = 3;
    private static final double WINDOW_SHARE = 0.3;

    private final BufferPool pool = new BufferPool(0, () -> 0);
    private final List<String> requests = new ArrayList<>();
    private final List<RowGroupView> views =
            IntStream.range(0, 10).mapToObj(this::createView).toList();
    private final ScanReadAhead readAhead =
            new ScanReadAhead(List.of(1, 2), views, (index, _, _) -> index == PRUNED_INDEX);
    private boolean isCold;

    @Test
    void scanThatNeverWaitsRequestsNothing() {
        scanFirstRowGroup();
        readAhead.startMorsel(1, null);
        assertThat(requests).isEmpty();
    }

    @Test
    void coldScanKeepsAWindowOfTheDenseColumnsOfUnprunedRowGroups() {
        isCold = true;
        scanFirstRowGroup();
        readAhead.startMorsel(1, null);
        readAhead.startMorsel(1, null);
        assertThat(requests).containsExactly("2 from 0", "4 from 0", "5 from 0", "6 from 0");

        requests.clear();
        readAhead.startMorsel(4, null);
        assertThat(requests).containsExactly("7 from 0", "8 from 0");
    }

    /** Reads every block of the first column, which starts at offset 0, and one block of the second. */
    private void scanFirstRowGroup() {
        try (RowGroupReader reader = views.getFirst().openReader()) {
            IntStream.range(0, BLOCK_COUNT).forEach(reader.findColumn(1)::getBlock);
            reader.findColumn(2).getBlock(5);
            readAhead.finishMorsel(reader, BLOCK_COUNT);
        }
    }

    private RowGroupView createView(int index) {
        ReadableFile content = ReadableFile.wrapSegment(MemorySegment.ofArray(writeFile()));
        DataFile file = DataFile.open(new CheckedFile(
                new ReadableFile() {
                    @Override
                    public long getByteSize() {
                        return content.getByteSize();
                    }

                    @Override
                    public void readBytes(long position, MemorySegment target) throws IOException {
                        content.readBytes(position, target);
                    }

                    @Override
                    public boolean loadRange(long start, long end) {
                        return isCold;
                    }

                    @Override
                    public double startReadAhead(long start, long end) {
                        requests.add(index + " from " + start);
                        return WINDOW_SHARE;
                    }
                },
                "file"));
        // Only openReader is called.
        return (RowGroupView) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RowGroupView.class}, (_, _, _) -> openReader(file));
    }

    private RowGroupReader openReader(DataFile file) {
        Map<Integer, EncodedColumn> columns = new HashMap<>();
        return new RowGroupReader() {
            @Override
            public EncodedColumn findColumn(int columnId) {
                return columns.computeIfAbsent(columnId, _ -> file.openColumn(columnId, pool));
            }

            @Override
            public int getSchemaVersion() {
                return 1;
            }

            @Override
            public void close() {
                columns.values().forEach(EncodedColumn::releaseBlocks);
            }
        };
    }

    private static byte[] writeFile() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        List<ColumnSlice> values = List.of(new ColumnSlice(
                ConstantColumn.ofLong(DataType.BIGINT, 7, ROW_COUNT), Vectors.createRange(0, ROW_COUNT), ROW_COUNT));
        try {
            DataFileWriter writer = new DataFileWriter(output, ROW_COUNT);
            writer.writeColumn(1, DataType.BIGINT, values);
            writer.writeColumn(2, DataType.BIGINT, values);
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
