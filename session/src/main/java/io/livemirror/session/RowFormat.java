package io.livemirror.session;

import io.livemirror.core.type.BinaryFormat;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.sql.relation.Relation.Column;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result's columns, and whether the client receives each in binary or in text format. */
public record RowFormat(List<Column> columns, boolean[] isBinary, ZoneId timeZone) {
    public static RowFormat of(List<Column> columns, boolean isBinary, ZoneId timeZone) {
        boolean[] flags = new boolean[columns.size()];
        Arrays.fill(flags, isBinary);
        return new RowFormat(columns, flags, timeZone);
    }

    /** Returns the encoded value, or null for NULL. */
    public byte @Nullable [] encodeValue(Batch batch, int columnIndex, int rowIndex) {
        ColumnVector vector = batch.columns()[columnIndex];
        if (vector.isNull(rowIndex)) {
            return null;
        }
        DataType type = columns.get(columnIndex).type();
        return isBinary[columnIndex]
                ? BinaryFormat.format(type, vector, rowIndex)
                : TextFormat.format(type, vector, rowIndex, timeZone);
    }
}
