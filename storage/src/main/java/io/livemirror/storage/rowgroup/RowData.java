package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.memory.NativeMemory;
import io.livemirror.storage.memory.ReferenceCounted;
import org.jspecify.annotations.Nullable;

/** The columns of a row group. The row group and each open reader hold one reference. Every thread that reads a column needs its own, because the disk cache evicts the columns of a file that has no reader. */
public abstract sealed class RowData extends ReferenceCounted implements RowGroupReader permits WriteBuffer, FileData {
    private volatile boolean isOwned = true;

    public abstract int getRowCount();

    public abstract long getByteSize();

    /** Returns a column with the type of {@code column}, or its default if the rows were stored without it. */
    public final EncodedColumn getAdaptedColumn(ColumnSchema column) {
        return ColumnAdapter.adaptColumn(findColumn(column.id()), column, getRowCount());
    }

    /** Like {@link #findColumn}, for a caller that reads only the type and the statistics. */
    public @Nullable EncodedColumn peekColumn(int columnId) {
        return findColumn(columnId);
    }

    /** Like {@link #getAdaptedColumn}, for a background job that reads the whole column at once. It may read the disk. */
    public final EncodedColumn loadAdaptedColumn(ColumnSchema column) {
        if (findColumn(column.id()) instanceof FileColumn stored) {
            NativeMemory.loadSegment(stored.locateColumn());
            stored.verifyChecksums();
        }
        return getAdaptedColumn(column);
    }

    /** Returns this with a new reference, for a caller on the replay thread. */
    public final RowData openReader() {
        if (!tryAddReference()) {
            throw new IllegalStateException("the columns have been freed");
        }
        return this;
    }

    /** Releases the row group's reference, after which any other one may be a reader's. */
    final void releaseOwnership() {
        isOwned = false;
        releaseReference();
    }

    final boolean mayHaveReaders() {
        return !hasOneReference() || !isOwned;
    }

    @Override
    public final void close() {
        releaseReference();
    }
}
