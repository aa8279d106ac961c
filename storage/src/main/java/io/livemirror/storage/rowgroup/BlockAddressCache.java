package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.file.BlockRemovalListener;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/** The block addresses of one row group's key columns, and of all its columns. The garbage collector may discard them. */
final class BlockAddressCache implements BlockRemovalListener {
    private static final SoftReference<@Nullable BlockAddressTable> NO_TABLE = new SoftReference<>(null);

    private volatile SoftReference<@Nullable BlockAddressTable> keyTable = NO_TABLE;
    private volatile SoftReference<@Nullable BlockAddressTable> rowTable = NO_TABLE;

    @Nullable
    BlockAddressTable findTable(boolean isKey) {
        return (isKey ? keyTable : rowTable).get();
    }

    /** The previous table receives no more removals, so it must not be read again. */
    void replaceTable(boolean isKey, BlockAddressTable table) {
        if (isKey) {
            keyTable = new SoftReference<>(table);
        } else {
            rowTable = new SoftReference<>(table);
        }
    }

    void clearTables() {
        keyTable = NO_TABLE;
        rowTable = NO_TABLE;
    }

    @Override
    public void onBlockRemoved(int columnId, int blockIndex) {
        removeBlock(keyTable.get(), columnId, blockIndex);
        removeBlock(rowTable.get(), columnId, blockIndex);
    }

    private static void removeBlock(@Nullable BlockAddressTable table, int columnId, int blockIndex) {
        if (table != null) {
            table.removeBlock(columnId, blockIndex);
        }
    }
}
