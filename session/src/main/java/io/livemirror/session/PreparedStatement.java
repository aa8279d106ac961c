package io.livemirror.session;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.relation.Relation.Column;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement with the description that the client received.
 *
 * @param parsed null for an empty query
 * @param declaredTypes the parameter types that the client gave; the rest of {@code parameterTypes} were inferred
 * @param columns null if the statement returns no rows
 * @param timeZone the session's zone when it prepared the statement, or null for an internal statement
 */
public record PreparedStatement(
        @Nullable ParsedStatement parsed,
        List<DataType> declaredTypes,
        List<DataType> parameterTypes,
        @Nullable List<Column> columns,
        @Nullable ZoneId timeZone,
        long retainedBytes) {
    private static final int BYTES_PER_TYPE = 64;

    PreparedStatement(
            @Nullable ParsedStatement parsed,
            List<DataType> declaredTypes,
            List<DataType> parameterTypes,
            @Nullable List<Column> columns) {
        this(parsed, declaredTypes, parameterTypes, columns, null);
    }

    PreparedStatement(
            @Nullable ParsedStatement parsed,
            List<DataType> declaredTypes,
            List<DataType> parameterTypes,
            @Nullable List<Column> columns,
            @Nullable ZoneId timeZone) {
        this(
                parsed,
                declaredTypes,
                parameterTypes,
                columns,
                timeZone,
                (parsed == null ? 0 : SessionMemory.estimateSyntaxTreeBytes(parsed.text()))
                        + (long) BYTES_PER_TYPE * (parameterTypes.size() + (columns == null ? 0 : columns.size())));
    }

    boolean hasEnum() {
        for (DataType type : parameterTypes) {
            if (type.details() instanceof EnumType) {
                return true;
            }
        }
        for (Column column : columns == null ? List.<Column>of() : columns) {
            if (column.type().details() instanceof EnumType) {
                return true;
            }
        }
        return false;
    }

    PreparedStatement withTimeZone(@Nullable ZoneId zone) {
        return new PreparedStatement(parsed, declaredTypes, parameterTypes, columns, zone, retainedBytes);
    }

    private Stream<DataType> streamTypes() {
        return Stream.concat(
                parameterTypes.stream(),
                columns == null ? Stream.empty() : columns.stream().map(Column::type));
    }

    /**
     * Returns whether a client that has this description can use {@code current}. An enum's OID changes with its name, and a
     * parameter that was declared with the former one is text unless its context has the enum. Both are sent as the label.
     */
    boolean hasSameWireFormats(PreparedStatement current) {
        return listFormatOids().equals(current.listFormatOids());
    }

    private List<Integer> listFormatOids() {
        return streamTypes()
                .map(type -> !(type.details() instanceof EnumType)
                        ? type
                        : type.elementKind() == null ? DataType.TEXT : DataType.ofArray(DataType.TEXT))
                .map(DataType::getOid)
                .toList();
    }
}
