package io.livemirror.connector.runtime.table;

import io.livemirror.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A published column.
 *
 * @param number an id that survives a rename and is never reused
 * @param typeOid with {@code typeModifier}, the declared type, as Relation messages name it
 * @param type the type that mirrors it
 * @param missingValue the text of the value that rows older than the column have, or null for NULL
 * @param rowVersion the {@code xmin} of its {@code pg_attribute} row, which any ALTER of the column changes
 * @param enumLabels {@code oid:label} for each value, if the type is an enum or an array of one
 * @param isComputed whether it is generated and the stream omits it, so that the source must evaluate it for each change
 */
public record PublishedColumn(
        int number,
        String name,
        int typeOid,
        int typeModifier,
        DataType type,
        @Nullable String missingValue,
        String rowVersion,
        List<String> enumLabels,
        boolean isComputed) {
    /** The system column that tells the rows of a table's children apart. */
    public static final PublishedColumn TABLE_OID =
            new PublishedColumn(-6, "tableoid", 26, -1, DataType.BIGINT, null, "", List.of(), false);

    /** Describes a column by its mirrored type alone. All integers share an OID, so that widening one counts as a change of a modifier. */
    public static PublishedColumn createPlain(int number, String name, DataType type, @Nullable String missingValue) {
        boolean isInteger = type.kind().isInteger();
        return new PublishedColumn(
                number,
                name,
                (isInteger ? DataType.BIGINT : type).getOid(),
                isInteger ? type.kind().getLength() : type.getTypeModifier(),
                type,
                missingValue,
                "0",
                List.of(),
                false);
    }

    PublishedColumn withNumber(int newNumber) {
        return new PublishedColumn(
                newNumber, name, typeOid, typeModifier, type, missingValue, rowVersion, enumLabels, isComputed);
    }

    public PublishedColumn withEnumLabels(List<String> labels) {
        return new PublishedColumn(
                number, name, typeOid, typeModifier, type, missingValue, rowVersion, labels, isComputed);
    }

    public static RowShape createShape(List<PublishedColumn> columns) {
        return new RowShape(columns.stream()
                .map(column -> new RowShape.Column(column.name, column.typeOid, column.typeModifier))
                .toList());
    }
}
