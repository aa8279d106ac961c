package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.storage.memory.ReferenceCounted;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of a row group. The row group and each open reader hold one reference. */
public abstract sealed class RowData extends ReferenceCounted permits WriteBuffer, FileData {
    final BlockAddressCache addresses = new BlockAddressCache();
    private long maxRowBytes;
    private int boundSchemaVersion;
    private int boundRowCount = -1;

    public abstract int getRowCount();

    public abstract long getByteSize();

    public abstract int getSchemaVersion();

    /** Returns an upper bound of the total length of one row's byte strings in {@code schema}. For the replay thread. */
    public long getMaxRowBytes(TableSchema schema) {
        if (boundSchemaVersion != schema.version() || boundRowCount != getRowCount()) {
            try (RowReader reader = openReader()) {
                maxRowBytes = schema.columns().stream()
                        .filter(column -> column.type().getPhysicalType() != PhysicalType.LONG)
                        .mapToLong(column -> reader.getAdaptedColumn(column).getMaxByteLength())
                        .sum();
            }
            boundSchemaVersion = schema.version();
            boundRowCount = getRowCount();
        }
        return maxRowBytes;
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

    final BlockAddressTable getAddresses(List<ColumnSchema> columns, boolean isKey) {
        BlockAddressTable table = addresses.findTable(isKey);
        if (table == null || !table.hasColumns(columns)) {
            table = createAddresses(columns);
            addresses.replaceTable(isKey, table);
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
