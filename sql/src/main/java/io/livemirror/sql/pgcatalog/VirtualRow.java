package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.Values;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of one row of a {@link VirtualRelation} by column name, boxed as {@link Values} describes. */
public final class VirtualRow {
    private final Map<String, @Nullable Object> values = new HashMap<>();

    public VirtualRow setValue(String columnName, @Nullable Object value) {
        values.put(columnName, value);
        return this;
    }

    /** Gives each of the columns the same value. */
    public VirtualRow setValues(@Nullable Object value, String... columnNames) {
        for (String columnName : columnNames) {
            values.put(columnName, value);
        }
        return this;
    }

    @Nullable
    Object findValue(String columnName) {
        return values.get(columnName);
    }

    Set<String> getColumnNames() {
        return values.keySet();
    }
}
