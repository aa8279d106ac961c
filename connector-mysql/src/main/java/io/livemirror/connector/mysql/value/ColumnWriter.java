package io.livemirror.connector.mysql.value;

import io.livemirror.connector.mysql.schema.MysqlColumn;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.protocol.change.ChangeRow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores the values of a source's column in the mirrored column, to which another shard can have given a wider type. Immutable. */
public final class ColumnWriter {
    private final String name;
    private final DataType sourceType;
    private final DataType targetType;
    private final int columnIndex;
    private final ColumnValue.Form storedForm;
    private final boolean hasSameScale;

    private ColumnWriter(MysqlColumn column, DataType targetType, int columnIndex) {
        this.targetType = targetType;
        this.columnIndex = columnIndex;
        name = column.name();
        sourceType = column.type().toMirroredType();
        storedForm = targetType.getPhysicalType() == PhysicalType.LONG ? ColumnValue.Form.LONG : ColumnValue.Form.BYTES;
        hasSameScale = sourceType.scale() == targetType.scale();
    }

    /** Returns null if {@code column} fills no column of {@code schema}. */
    public static @Nullable ColumnWriter createWriter(MysqlColumn column, TableMapping mapping, TableSchema schema) {
        int index = schema.findColumnIndex(mapping.findFilledColumnId(column.number()));
        return index < 0
                ? null
                : new ColumnWriter(column, schema.columns().get(index).type(), index);
    }

    /** The log rejects a whole batch for one invalid value, so this checks each. */
    public void writeValue(ColumnValue value, ChangeRow row) {
        if (value.form == ColumnValue.Form.NULL) {
            row.setNull(columnIndex);
        } else if (value.form != storedForm || !hasSameScale) {
            row.setText(columnIndex, Objects.requireNonNull(value.formatText(sourceType)));
        } else if (value.form == ColumnValue.Form.LONG && ValueValidator.isValidLong(targetType, value.number)) {
            row.setLong(columnIndex, value.number);
        } else if (value.form == ColumnValue.Form.BYTES
                && ValueValidator.isValidBytes(targetType, value.data, value.start, value.length)) {
            row.setBytes(columnIndex, value.data, value.start, value.length);
        } else {
            throw new LivemirrorException(
                    SqlState.DATA_EXCEPTION,
                    "a value is not a valid " + targetType.formatName()
                            + (sourceType.kind().isString() ? ", which must be UTF-8 without the character NUL" : ""));
        }
    }

    /** Adds the column and the remedy to the failure of one of its values. */
    public LivemirrorException describeFailure(LivemirrorException cause) {
        return new LivemirrorException(
                cause.getSqlState(),
                "column \"%s\": %s; correct or delete its row, or drop the mirrored column"
                        .formatted(name, cause.getMessage()),
                cause);
    }
}
