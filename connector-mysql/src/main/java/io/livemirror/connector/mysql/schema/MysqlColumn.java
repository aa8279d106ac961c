package io.livemirror.connector.mysql.schema;

import io.livemirror.connector.runtime.table.PublishedColumn;
import org.jspecify.annotations.Nullable;

/**
 * A table's column.
 *
 * @param number see {@link PublishedColumn#number}
 * @param hasDefault whether an insert that omits it can store a value other than NULL
 * @param missingValue see {@link PublishedColumn#missingValue}
 */
public record MysqlColumn(
        int number,
        String name,
        MysqlType type,
        boolean isNullable,
        boolean isAutoIncrement,
        boolean hasDefault,
        boolean isGenerated,
        @Nullable String missingValue) {
    MysqlColumn withName(String newName) {
        return new MysqlColumn(
                number, newName, type, isNullable, isAutoIncrement, hasDefault, isGenerated, missingValue);
    }

    MysqlColumn withIdentity(int newNumber, @Nullable String newMissingValue) {
        return new MysqlColumn(
                newNumber, name, type, isNullable, isAutoIncrement, hasDefault, isGenerated, newMissingValue);
    }

    PublishedColumn toPublishedColumn() {
        return PublishedColumn.createPlain(number, name, type.toMirroredType(), missingValue);
    }
}
