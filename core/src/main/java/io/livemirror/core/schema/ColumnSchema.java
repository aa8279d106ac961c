package io.livemirror.core.schema;

import io.livemirror.core.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a mirrored table.
 *
 * @param id identifies the column within its table across renames, and is never reused
 * @param defaultText the value, in PostgreSQL's text format, of rows that were written without this column
 * @param formerScale the scale that a numeric column had when it became unconstrained. Rows that were stored with a
 *     smaller scale have this one, as after PostgreSQL's rewrite.
 */
public record ColumnSchema(
        int id,
        String name,
        DataType type,
        boolean nullable,
        @Nullable String defaultText,
        int formerScale) {
    public ColumnSchema(int id, String name, DataType type, boolean nullable, @Nullable String defaultText) {
        this(id, name, type, nullable, defaultText, 0);
    }
}
