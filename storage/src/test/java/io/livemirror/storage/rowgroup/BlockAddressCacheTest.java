package io.livemirror.storage.rowgroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFile;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockAddressCacheTest {
    private static final List<ColumnSchema> COLUMNS = List.of(new ColumnSchema(1, "body", DataType.BYTEA, true, null));

    @Test
    void tablesCountTheirDictionariesAndAreFreedUnlessInUse() throws IOException {
        DataFile file = writeFileWithDictionary();
        FileColumnReader column = file.openColumn(1, new BufferPool(1 << 24, () -> 1 << 24));
        column.getBlock(0);
        List<BlockAddressCache> caches = new ArrayList<>();
        BlockAddressTable usedTable = null;

        while (caches.size() * file.getByteSize() < 2 * FooterBudget.SYSTEM.getLimitBytes()) {
            BlockAddressTable table = new BlockAddressTable(COLUMNS, file.getRowCount(), _ -> column);
            caches.add(new BlockAddressCache());
            caches.getLast().replaceTable(BlockAddressCache.Use.REPLAYED_ROWS, table);
            table.recordAllBlocks();
            usedTable = usedTable == null ? table : usedTable;
        }
        System.gc();

        assertThat(caches.stream()
                        .filter(cache -> cache.findTable(BlockAddressCache.Use.REPLAYED_ROWS) != null)
                        .count())
                .isBetween(2L, caches.size() * 6L / 10);
        assertThat(caches.getFirst().findTable(BlockAddressCache.Use.REPLAYED_ROWS))
                .isSameAs(usedTable);
        caches.forEach(BlockAddressCache::clearTables);
        file.releaseBuffers();
    }

    private static DataFile writeFileWithDictionary() throws IOException {
        List<ColumnSlice> slices = IntStream.range(0, 100)
                .mapToObj(index -> new ColumnSlice(
                        ConstantColumn.ofBytes(DataType.BYTEA, new byte[4000 + index], 2), new int[] {0, 1}, 2))
                .toList();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, 2 * slices.size());
        writer.writeColumn(1, DataType.BYTEA, slices);
        writer.finish();
        return DataFile.open(
                new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(output.toByteArray())), "body"));
    }
}
