package io.livemirror.connector.mysql.schema;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.connector.runtime.table.PublishedColumn;
import org.jspecify.annotations.Nullable;

/**
 * A table's column.
 *
 * @param number see {@link PublishedColumn#number}
 * @param hasDefault whether an insert that omits it can store a value other than NULL
 * @param dependsOnSession whether it is generated, and a copy of its table by another session can give it other values
 * @param missingValue see {@link PublishedColumn#missingValue}
 * @param characterSetName null if the type has none, or if it is unknown; see {@link MysqlTable#characterSetName}
 * @param wasConvertedInUtc whether a session in UTC has changed it from DATETIME to TIMESTAMP since the last reading
 * @param lacksVirtualEscapes whether a reading of this session has shown that it is stored, or that its expression has no escape sequence;
 *     set only with {@code dependsOnSession}
 */
public record MysqlColumn(
        int number,
        String name,
        MysqlType type,
        boolean isNullable,
        boolean isAutoIncrement,
        boolean hasDefault,
        boolean isGenerated,
        boolean dependsOnSession,
        @Nullable String missingValue,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String characterSetName,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wasConvertedInUtc,
        @JsonIgnore boolean lacksVirtualEscapes) {
    MysqlColumn(
            int number,
            String name,
            MysqlType type,
            boolean isNullable,
            boolean isAutoIncrement,
            boolean hasDefault,
            boolean isGenerated,
            boolean dependsOnSession,
            @Nullable String missingValue,
            @Nullable String characterSetName) {
        this(
                number,
                name,
                type,
                isNullable,
                isAutoIncrement,
                hasDefault,
                isGenerated,
                dependsOnSession,
                missingValue,
                characterSetName,
                false,
                false);
    }

    MysqlColumn withConversionInUtc() {
        return new MysqlColumn(
                number,
                name,
                type,
                isNullable,
                isAutoIncrement,
                hasDefault,
                isGenerated,
                dependsOnSession,
                missingValue,
                characterSetName,
                true,
                lacksVirtualEscapes);
    }

    MysqlColumn withName(String newName) {
        return new MysqlColumn(
                number,
                newName,
                type,
                isNullable,
                isAutoIncrement,
                hasDefault,
                isGenerated,
                dependsOnSession,
                missingValue,
                characterSetName,
                false,
                lacksVirtualEscapes);
    }

    MysqlColumn withIdentity(int newNumber, @Nullable String newMissingValue) {
        return new MysqlColumn(
                newNumber,
                name,
                type,
                isNullable,
                isAutoIncrement,
                hasDefault,
                isGenerated,
                dependsOnSession,
                newMissingValue,
                characterSetName,
                false,
                lacksVirtualEscapes);
    }

    MysqlColumn withSessionDependency(boolean hasVirtualEscapes) {
        return new MysqlColumn(
                number,
                name,
                type,
                isNullable,
                isAutoIncrement,
                hasDefault,
                isGenerated,
                true,
                missingValue,
                characterSetName,
                false,
                !hasVirtualEscapes);
    }

    PublishedColumn toPublishedColumn() {
        return PublishedColumn.createPlain(number, name, type.toMirroredType(), missingValue);
    }
}
