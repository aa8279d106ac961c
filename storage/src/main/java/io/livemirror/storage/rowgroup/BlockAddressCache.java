package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.file.BlockRemovalListener;
import io.livemirror.core.file.CachedValue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The block addresses of one row group, for each {@link Use}. The garbage collector may discard them. */
final class BlockAddressCache implements BlockRemovalListener {
    private static final Use[] USES = Use.values();

    private final AtomicReferenceArray<@Nullable CachedValue<BlockAddressTable>> tables =
            new AtomicReferenceArray<>(USES.length);

    enum Use {
        REPLAYED_KEYS,
        REPLAYED_ROWS,
        QUERIED_ROWS
    }

    @Nullable
    BlockAddressTable findTable(Use use) {
        return CachedValue.findValue(tables.get(use.ordinal()));
    }

    /** The previous table receives no more removals, so it must not be read again. */
    void replaceTable(Use use, BlockAddressTable table) {
        CachedValue<BlockAddressTable> cached = CachedValue.cacheValue(table, table.estimateHeapBytes());
        table.setGrowthListener(cached::addBytes);
        CachedValue.releaseValue(tables.getAndSet(use.ordinal(), cached));
    }

    void clearTables() {
        for (Use use : USES) {
            CachedValue.releaseValue(tables.getAndSet(use.ordinal(), null));
        }
    }

    @Override
    public void onBlockRemoved(int columnId, int blockIndex) {
        for (Use use : USES) {
            BlockAddressTable table = findTable(use);
            if (table != null) {
                table.removeBlock(columnId, blockIndex);
            }
        }
    }
}
