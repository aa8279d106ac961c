package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.memory.ReferenceCounted;

/** The columns of a row group. The row group and each open reader hold one reference. */
public abstract sealed class RowData extends ReferenceCounted implements RowGroupReader permits WriteBuffer, FileData {
    public abstract int getRowCount();

    public abstract long getByteSize();

    /** Returns a column with the type of {@code column}, or its default if the rows were stored without it. */
    public final EncodedColumn getAdaptedColumn(ColumnSchema column) {
        return ColumnAdapter.adaptColumn(findColumn(column.id()), column, getRowCount());
    }

    @Override
    public final void close() {
        releaseReference();
    }
}
