package io.livemirror.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a mirrored table's definition.
 *
 * @param id is never reused
 * @param version starts at 1 and increases with each ALTER TABLE
 * @param keyColumnIds the columns of the primary key, in key order
 * @param comparesKeysByValue whether key columns that are stored as text are compared as SQL compares them, and not by
 *     their bytes. Only a source's log sets it, so that all replicas change at the same entry.
 */
public record TableSchema(
        int id,
        int version,
        String schemaName,
        String name,
        List<ColumnSchema> columns,
        List<Integer> keyColumnIds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean comparesKeysByValue) {
    public static final String DEFAULT_SCHEMA_NAME = "public";

    public TableSchema {
        columns = List.copyOf(columns);
        keyColumnIds = List.copyOf(keyColumnIds);
    }

    public TableSchema(
            int id,
            int version,
            String schemaName,
            String name,
            List<ColumnSchema> columns,
            List<Integer> keyColumnIds) {
        this(id, version, schemaName, name, columns, keyColumnIds, false);
    }

    /** Returns this definition with {@link #comparesKeysByValue}, unless equal keys always have equal stored forms. */
    public TableSchema withKeysComparedByValue() {
        return keyColumnIds.stream()
                        .anyMatch(columnId -> ValueOrder.hasDistinctEqualTexts(
                                columns.get(findColumnIndex(columnId)).type()))
                ? new TableSchema(id, version, schemaName, name, columns, keyColumnIds, true)
                : this;
    }

    /** Returns the index of the column with {@code columnId}, or -1. */
    public int findColumnIndex(int columnId) {
        // Ids are consecutive until a column is dropped.
        int likelyIndex = columns.isEmpty() ? -1 : columnId - columns.getFirst().id();
        if (likelyIndex >= 0
                && likelyIndex < columns.size()
                && columns.get(likelyIndex).id() == columnId) {
            return likelyIndex;
        }
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).id() == columnId) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the index of the column named {@code columnName}, or -1. */
    public int findColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the index in {@link #columns} of each key column, in key order. */
    public int[] findKeyColumnIndexes() {
        return keyColumnIds.stream().mapToInt(id -> findColumnIndex(id)).toArray();
    }

    /** Returns the error for a {@code name} that several tables have, because a dot can be part of a name or a separator. */
    public static LivemirrorException createAmbiguousNameError(String name) {
        return new LivemirrorException(
                SqlState.AMBIGUOUS_ALIAS,
                "table name \"%s\" is ambiguous; rename the table or schema whose own name contains a dot"
                        .formatted(name));
    }

    /** Returns the name as users write it: qualified unless the table is in the default schema. */
    public String formatName() {
        return schemaName.equals(DEFAULT_SCHEMA_NAME) ? name : schemaName + "." + name;
    }

    /** Returns the default collation of the sources' databases, or null if no column has it or it sorts by code point. */
    public @Nullable Collation findSourceDefault() {
        for (ColumnSchema column : columns) {
            if (column.type().details() instanceof Collation collation && collation.isSourceDefault()) {
                return collation;
            }
        }
        return null;
    }
}
