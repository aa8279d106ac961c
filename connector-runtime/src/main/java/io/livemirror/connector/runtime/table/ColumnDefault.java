package io.livemirror.connector.runtime.table;

import org.jspecify.annotations.Nullable;

/**
 * What a column's current definition tells about the value of a row that was written without it.
 *
 * @param isDefined whether it has a default, an identity or a generation expression
 * @param constantText the default in PostgreSQL's text format, or null unless it is known to be a constant
 * @param isVariable whether the default is known to depend on the time, the session or the database
 * @param canStoreVariable whether {@link PublishedColumn#missingValue} can be the result of a variable default, including an earlier one
 * @param excludesRename whether the connector knows that it is not an older column of its relation under a new number
 */
public record ColumnDefault(
        boolean isDefined,
        boolean isNullable,
        @Nullable String constantText,
        boolean isVariable,
        boolean canStoreVariable,
        boolean excludesRename) {
    /** For a connector that records only constants as {@link PublishedColumn#missingValue}. */
    public ColumnDefault(boolean isDefined, boolean isNullable, @Nullable String constantText, boolean excludesRename) {
        this(isDefined, isNullable, constantText, false, false, excludesRename);
    }

    public ColumnDefault withoutConstant() {
        return new ColumnDefault(isDefined, isNullable, null, isVariable, canStoreVariable, excludesRename);
    }
}
