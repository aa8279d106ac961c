package io.livemirror.connector.postgres.decode;

import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.protocol.change.ChangeRow;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Converts the tuples of one shape to rows of a mirrored table. Immutable. */
public final class RowConverter {
    private static final int MAX_SHORT_INTEGER_LENGTH = 18;

    private enum Parser {
        INTEGER,
        BOOLEAN,
        TEXT,
        /** A real for a double column: the shortest text of a real denotes another value as a double. */
        WIDENED_REAL,
        GENERAL
    }

    private final TableSchema schema;
    private final int[] columnIndexes;
    private final Parser[] parsers;
    private final boolean[] isKey;

    /** {@code columnIds} has the mirrored column of each column of {@code shape}; one that {@code schema} lacks is ignored. */
    public RowConverter(RowShape shape, int[] columnIds, TableSchema schema) {
        this.schema = schema;
        columnIndexes = new int[columnIds.length];
        parsers = new Parser[columnIds.length];
        isKey = new boolean[columnIds.length];
        for (int index = 0; index < columnIds.length; index++) {
            columnIndexes[index] = schema.findColumnIndex(columnIds[index]);
            isKey[index] = schema.keyColumnIds().contains(columnIds[index]);
            parsers[index] = columnIndexes[index] < 0
                    ? Parser.GENERAL
                    : selectParser(
                            shape.columns().get(index).typeOid(),
                            schema.columns().get(columnIndexes[index]).type());
        }
    }

    public static RowConverter createConverter(TableMapping mapping, TableMapping.Layout layout, TableSchema schema) {
        return new RowConverter(
                layout.shape(),
                layout.columnNumbers().stream()
                        .mapToInt(mapping::findFilledColumnId)
                        .toArray(),
                schema);
    }

    public static RowConverter createConverter(
            TableMapping mapping, List<PublishedColumn> columns, TableSchema schema) {
        return createConverter(
                mapping,
                new TableMapping.Layout(
                        PublishedColumn.createShape(columns),
                        columns.stream().map(PublishedColumn::number).toList()),
                schema);
    }

    public TableSchema getSchema() {
        return schema;
    }

    /** Returns whether a replica identity of {@code identityColumns} makes the source report each change of the key. */
    public boolean isKeyWithin(BitSet identityColumns) {
        return IntStream.range(0, isKey.length).allMatch(index -> !isKey[index] || identityColumns.get(index));
    }

    boolean fillsColumn(int columnId) {
        int columnIndex = schema.findColumnIndex(columnId);
        return columnIndex >= 0 && IntStream.of(columnIndexes).anyMatch(index -> index == columnIndex);
    }

    public TextTuple createTuple() {
        return new TextTuple(columnIndexes.length);
    }

    /** Sets {@code row}, which may then refer to the tuple's bytes. Unchanged values are omitted. */
    public void convertRow(TextTuple tuple, ChangeRow row) {
        row.clear();
        addColumns(tuple, row);
    }

    void addColumns(TextTuple tuple, ChangeRow row) {
        convertColumns(tuple, row, false);
    }

    void convertKey(TextTuple tuple, ChangeRow key) {
        key.clear();
        convertColumns(tuple, key, true);
    }

    private static Parser selectParser(int sourceTypeOid, DataType type) {
        DataType sourceType = DataType.findByOid(sourceTypeOid, -1);
        return switch (type.getStoredType().kind()) {
            case BOOLEAN -> Parser.BOOLEAN;
            case SMALLINT, INTEGER, BIGINT -> Parser.INTEGER;
            case TEXT, VARCHAR -> Parser.TEXT;
            case DOUBLE ->
                sourceType != null && sourceType.kind() == TypeKind.REAL ? Parser.WIDENED_REAL : Parser.GENERAL;
            default -> Parser.GENERAL;
        };
    }

    private void convertColumns(TextTuple tuple, ChangeRow row, boolean onlyKey) {
        for (int index = 0; index < columnIndexes.length; index++) {
            int columnIndex = columnIndexes[index];
            if (columnIndex < 0 || (onlyKey && !isKey[index])) {
                continue;
            }
            int length = tuple.lengths[index];
            try {
                if (length >= 0) {
                    convertValue(parsers[index], tuple.data, tuple.starts[index], length, row, columnIndex);
                } else if (isKey[index]) {
                    throw new LivemirrorException(
                            SqlState.NOT_NULL_VIOLATION, "a change has no value for this key column");
                } else if (length == TextTuple.NULL) {
                    row.setNull(columnIndex);
                }
            } catch (LivemirrorException exception) {
                ColumnSchema column = schema.columns().get(columnIndex);
                throw new LivemirrorException(
                        exception.getSqlState(),
                        "column \"" + column.name() + "\": " + exception.getMessage(),
                        exception);
            }
        }
    }

    /** The log rejects a whole batch for one invalid value, so this fails for each that the source's type allows. */
    private void convertValue(Parser parser, byte[] data, int start, int length, ChangeRow row, int columnIndex) {
        if (parser == Parser.TEXT) {
            DataType type = schema.columns().get(columnIndex).type();
            if (!ValueValidator.isValidBytes(type, data, start, length)) {
                throw createInvalidValue(type);
            }
            row.setBytes(columnIndex, data, start, length);
        } else if (parser == Parser.BOOLEAN) {
            row.setLong(columnIndex, data[start] == 't' ? 1 : 0);
        } else if (parser == Parser.INTEGER && length <= MAX_SHORT_INTEGER_LENGTH) {
            boolean isNegative = data[start] == '-';
            long value = 0;
            for (int index = isNegative ? start + 1 : start; index < start + length; index++) {
                value = value * 10 + (data[index] - '0');
            }
            row.setLong(columnIndex, isNegative ? -value : value);
        } else {
            if (!Utf8.isValidText(data, start, length)) {
                throw createInvalidValue(schema.columns().get(columnIndex).type());
            }
            String text = new String(data, start, length, StandardCharsets.UTF_8);
            if (parser == Parser.WIDENED_REAL) {
                row.setLong(columnIndex, TextFormat.parseLong(DataType.REAL, text, ZoneOffset.UTC));
            } else {
                row.setText(columnIndex, text);
            }
        }
    }

    private static LivemirrorException createInvalidValue(DataType type) {
        return new LivemirrorException(
                SqlState.DATA_EXCEPTION,
                "a value is not valid UTF-8, or not a valid %s within the mirror's limits; correct or delete its row"
                        .formatted(type.formatName()));
    }
}
