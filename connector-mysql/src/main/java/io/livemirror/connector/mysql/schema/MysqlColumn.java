package io.livemirror.connector.mysql.schema;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.core.type.DataType;
import java.util.List;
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
        @Nullable String missingValue) {
    MysqlColumn withName(String newName) {
        return new MysqlColumn(number, newName, type, isNullable, isAutoIncrement, hasDefault, missingValue);
    }

    MysqlColumn withIdentity(int newNumber, @Nullable String newMissingValue) {
        return new MysqlColumn(newNumber, name, type, isNullable, isAutoIncrement, hasDefault, newMissingValue);
    }

    /** All integer types share an OID, so the runtime takes a change between them for one of a modifier, which needs no reload. */
    PublishedColumn toPublishedColumn() {
        DataType mirrored = type.toMirroredType();
        boolean isInteger = mirrored.kind().isInteger();
        return new PublishedColumn(
                number,
                name,
                (isInteger ? DataType.BIGINT : mirrored).getOid(),
                isInteger ? mirrored.kind().getLength() : mirrored.getTypeModifier(),
                mirrored,
                missingValue,
                "0",
                List.of(),
                false);
    }
}
