package io.livemirror.server.load;

import io.livemirror.core.type.DataType;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a file, with each value in PostgreSQL's text format. */
interface RowFileReader extends Closeable {
    /** Must be called once, before {@link #readRow}. */
    List<String> readColumnNames() throws IOException;

    /** Receives the type of the column into which each field is loaded, before {@link #readRow}. */
    default void setTargetTypes(List<DataType> types) {}

    /** Returns whether {@code values} may be an unused row of a spreadsheet. */
    default boolean isBlankRow(@Nullable String[] values) {
        return false;
    }

    /** Returns whether the last row, whose values are blank, has neither a quote nor a null's text to mark it as data. */
    default boolean hasOnlySeparators() throws IOException {
        return false;
    }

    /** Returns null at the end of the file. */
    @Nullable
    String @Nullable [] readRow() throws IOException;

    /** Converts a spelling that is particular to the file's format to PostgreSQL's. */
    default String normalizeValue(DataType type, String text) {
        return text;
    }

    /** Names the row that was read last, such as {@code line 7}. */
    String describePosition();
}
