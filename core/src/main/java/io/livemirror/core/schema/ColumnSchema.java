package io.livemirror.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a mirrored table.
 *
 * @param id identifies the column within its table across renames, and is never reused
 * @param defaultText the value, in PostgreSQL's text format, of rows that were written without this column
 * @param formerScale the scale that a numeric column had when it became unconstrained. Rows that were stored with a
 *     smaller scale have this one, as after PostgreSQL's rewrite.
 * @param hasComputedDefault whether only the source can evaluate the default, so that an insert needs a value. Only a schema for senders sets it.
 */
public record ColumnSchema(
        int id,
        String name,
        DataType type,
        boolean nullable,
        @Nullable String defaultText,
        int formerScale,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasComputedDefault) {
    public ColumnSchema(
            int id, String name, DataType type, boolean nullable, @Nullable String defaultText, int formerScale) {
        this(id, name, type, nullable, defaultText, formerScale, false);
    }

    public ColumnSchema(int id, String name, DataType type, boolean nullable, @Nullable String defaultText) {
        this(id, name, type, nullable, defaultText, 0);
    }
}
