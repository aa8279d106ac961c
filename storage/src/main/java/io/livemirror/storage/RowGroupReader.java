package io.livemirror.storage;

import io.livemirror.core.encoding.BytesBounds;
import io.livemirror.core.encoding.EncodedColumn;
import org.jspecify.annotations.Nullable;

/** Keeps the memory of a row group's columns valid. Using a column or its blocks after {@link #close} is undefined. */
public interface RowGroupReader extends AutoCloseable {
    /**
     * Returns a column as it is stored, possibly with more rows than the view and with an earlier type, or null if the
     * rows were written without it.
     */
    @Nullable
    EncodedColumn findColumn(int columnId);

    /** Returns the version of the table schema that the rows were stored under. */
    int getSchemaVersion();

    /** Must be called exactly once. */
    @Override
    void close();

    /** Returns the bounds of a stored column of byte strings. The first call for a file can read the whole column. */
    default BytesBounds getBytesBounds(int columnId) {
        return BytesBounds.NONE;
    }
}
