package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.file.BlockRemovalListener;
import io.livemirror.core.file.CachedValue;
import org.jspecify.annotations.Nullable;

/** The block addresses of one row group's key columns, and of all its columns. The garbage collector may discard them. */
final class BlockAddressCache implements BlockRemovalListener {
    private volatile @Nullable CachedValue<BlockAddressTable> keyTable;
    private volatile @Nullable CachedValue<BlockAddressTable> rowTable;

    @Nullable
    BlockAddressTable findTable(boolean isKey) {
        return CachedValue.findValue(isKey ? keyTable : rowTable);
    }

    /** The previous table receives no more removals, so it must not be read again. */
    void replaceTable(boolean isKey, BlockAddressTable table) {
        CachedValue<BlockAddressTable> cached = CachedValue.cacheValue(table, table.estimateHeapBytes());
        table.setGrowthListener(cached::addBytes);
        CachedValue.releaseValue(isKey ? keyTable : rowTable);
        if (isKey) {
            keyTable = cached;
        } else {
            rowTable = cached;
        }
    }

    void clearTables() {
        CachedValue.releaseValue(keyTable);
        CachedValue.releaseValue(rowTable);
        keyTable = null;
        rowTable = null;
    }

    @Override
    public void onBlockRemoved(int columnId, int blockIndex) {
        removeBlock(findTable(true), columnId, blockIndex);
        removeBlock(findTable(false), columnId, blockIndex);
    }

    private static void removeBlock(@Nullable BlockAddressTable table, int columnId, int blockIndex) {
        if (table != null) {
            table.removeBlock(columnId, blockIndex);
        }
    }
}
