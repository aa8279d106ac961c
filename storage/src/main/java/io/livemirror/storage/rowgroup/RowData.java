package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.storage.memory.ReferenceCounted;
import io.livemirror.storage.rowgroup.BlockAddressCache.Use;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The columns of a row group. The row group and each open reader hold one reference. */
public abstract sealed class RowData extends ReferenceCounted permits WriteBuffer, FileData, FlushedBuffer {
    /** The total of the length bounds of a row's short columns is at most this. */
    private static final int MAX_SHORT_VALUE_BYTES = 16 << 10;

    private static final int[] NO_INDEXES = {};

    final BlockAddressCache addresses = new BlockAddressCache();
    private long maxRowBytes;
    private long maxShortValueBytes;
    private int[] longColumnIndexes = NO_INDEXES;
    private int boundSchemaVersion;
    private int boundRowCount = -1;

    public abstract int getRowCount();

    public abstract long getByteSize();

    public abstract int getSchemaVersion();

    /** Returns an upper bound of the total length of one row's byte strings in {@code schema}. For the replay thread. */
    public long getMaxRowBytes(TableSchema schema) {
        updateBounds(schema);
        return maxRowBytes;
    }

    /**
     * Like {@link #getMaxRowBytes}, for the columns of one row whose indexes {@code isIncluded} accepts. Reading a length takes
     * several cache misses, so it reads only those of the columns that have a long value.
     */
    public final long measureRow(TableSchema schema, int rowIndex, IntPredicate isIncluded) {
        updateBounds(schema);
        long byteCount = maxShortValueBytes;
        try (RowReader reader = openReader()) {
            for (int columnIndex : longColumnIndexes) {
                if (isIncluded.test(columnIndex)) {
                    EncodedColumn column =
                            reader.getAdaptedColumn(schema.columns().get(columnIndex));
                    byteCount += column.getByteLength(rowIndex);
                    column.releaseBlocks();
                }
            }
        }
        return byteCount;
    }

    private void updateBounds(TableSchema schema) {
        if (boundSchemaVersion == schema.version() && boundRowCount == getRowCount()) {
            return;
        }
        List<ColumnSchema> columns = schema.columns();
        IntArrayList longIndexes = new IntArrayList();
        long totalBytes = 0;
        long shortBytes = 0;
        try (RowReader reader = openReader()) {
            for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
                ColumnSchema column = columns.get(columnIndex);
                int maxLength = column.type().getPhysicalType() == PhysicalType.LONG
                        ? 0
                        : reader.getAdaptedColumn(column).getMaxByteLength();
                totalBytes += maxLength;
                if (maxLength <= MAX_SHORT_VALUE_BYTES / columns.size()) {
                    shortBytes += maxLength;
                } else {
                    longIndexes.addInt(columnIndex);
                }
            }
        }
        maxRowBytes = totalBytes;
        maxShortValueBytes = shortBytes;
        longColumnIndexes = longIndexes.isEmpty() ? NO_INDEXES : longIndexes.toIntArray();
        boundSchemaVersion = schema.version();
        boundRowCount = getRowCount();
    }

    /** Returns a column of which only the type and the statistics may be read, or null if the rows were stored
     * without it or those are not in memory. */
    public abstract @Nullable EncodedColumn peekColumn(int columnId);

    public abstract boolean hasColumn(int columnId);

    /** Returns the block addresses of the table's key columns. For the replay thread, until it asks for other key columns. */
    public final BlockAddressTable getKeyAddresses(List<ColumnSchema> keyColumns) {
        return getAddresses(keyColumns, true);
    }

    /** Like {@link #getKeyAddresses}, for all of the table's columns. */
    public final BlockAddressTable getRowAddresses(List<ColumnSchema> columns) {
        return getAddresses(columns, false);
    }

    /** Like {@link #getKeyAddresses}, for one query's thread at a time. Returns null if the rows are in several files. */
    public final @Nullable BlockAddressTable findQueryAddresses(List<ColumnSchema> columns) {
        return this instanceof FlushedBuffer ? null : getAddresses(columns, Use.QUERIED_ROWS);
    }

    final BlockAddressTable getAddresses(List<ColumnSchema> columns, boolean isKey) {
        return getAddresses(columns, isKey ? Use.REPLAYED_KEYS : Use.REPLAYED_ROWS);
    }

    private BlockAddressTable getAddresses(List<ColumnSchema> columns, Use use) {
        BlockAddressTable table = addresses.findTable(use);
        if (table == null || !table.hasColumns(columns)) {
            table = createAddresses(columns);

            addresses.replaceTable(use, table);
        }
        return table;
    }

    abstract BlockAddressTable createAddresses(List<ColumnSchema> columns);

    /** Returns a reader that takes over one reference. */
    abstract RowReader createReader();

    /** For a caller on the replay thread. */
    public final RowReader openReader() {
        if (!tryAddReference()) {
            throw new IllegalStateException("the columns have been freed");
        }
        return createReader();
    }
}
