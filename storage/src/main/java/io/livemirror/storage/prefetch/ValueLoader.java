package io.livemirror.storage.prefetch;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Reads the blocks of single values of data files in two parallel rounds: the columns' directories, then the blocks. */
final class ValueLoader implements AutoCloseable {
    private final Map<RowGroup, RowReader> readers = new HashMap<>();
    private final Set<Block> blocks = new LinkedHashSet<>();

    private record Block(FileColumnReader column, int index) {}

    /** The caller must hold a pin on {@code group}. */
    void addValue(RowGroup group, int columnId, int rowIndex) {
        if (readers.computeIfAbsent(group, RowGroup::openData).findColumn(columnId)
                instanceof FileColumnReader column) {
            blocks.add(new Block(column, rowIndex >>> EncodedColumn.BLOCK_SHIFT));
        }
    }

    void loadValues() {
        blocks.forEach(block -> block.column.requestMetadata());
        for (Block block : blocks) {
            block.column.requestBlock(block.index);
            block.column.releaseBlocks();
        }
        for (Block block : blocks) {
            block.column.getBlock(block.index);
            block.column.releaseBlocks();
        }
    }

    @Override
    public void close() {
        readers.values().forEach(RowReader::close);
    }
}
