package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.storage.memory.ReferenceCounted;
import org.jspecify.annotations.Nullable;

/** The columns of a row group. The row group and each open reader hold one reference. */
public abstract sealed class RowData extends ReferenceCounted permits WriteBuffer, FileData {
    public abstract int getRowCount();

    public abstract long getByteSize();

    public abstract int getSchemaVersion();

    /** Returns a column of which only the type and the statistics may be read, or null if the rows were stored without it. */
    public abstract @Nullable EncodedColumn peekColumn(int columnId);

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
