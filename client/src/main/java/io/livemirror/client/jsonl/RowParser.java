package io.livemirror.client.jsonl;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.livemirror.client.FileValues;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Parses the {@code key} and {@code row} objects of one table. */
final class RowParser {
    private static final int MAX_QUOTED_VALUE_LENGTH = 200;
    private static final int MAX_LONG_DIGIT_COUNT = 19;

    final ChangeRow key;
    final ChangeRow row;
    private final TableSchema schema;
    private final Map<String, Integer> columnIndexes = new HashMap<>();
    private final DataType[] types;

    /** By the index of a column plus one, the name and the index of the column that last followed it in an object. */
    private final byte[][] nextNames;

    private final int[] nextColumnIndexes;

    /** A current name takes precedence over a former one. A dropped column has the index -1, and its values are ignored. */
    RowParser(TableSchema schema, Map<String, Integer> formerColumnIds) {
        this.schema = schema;
        key = new ChangeRow(schema);
        row = new ChangeRow(schema);
        types = schema.columns().stream().map(ColumnSchema::type).toArray(DataType[]::new);
        nextNames = new byte[types.length + 1][];
        nextColumnIndexes = new int[types.length + 1];
        formerColumnIds.forEach((name, columnId) -> columnIndexes.put(name, schema.findColumnIndex(columnId)));
        for (int columnIndex = 0; columnIndex < schema.columns().size(); columnIndex++) {
            columnIndexes.put(schema.columns().get(columnIndex).name().intern(), columnIndex);
        }
    }

    TableSchema getSchema() {
        return schema;
    }

    DataType getType(int columnIndex) {
        return types[columnIndex];
    }

    /** Looks up a UTF-8 name. Objects tend to repeat their order, so it first tries the last successor of {@code previousIndex}. */
    int findColumnIndex(byte[] data, int start, int end, int previousIndex) {
        byte[] expectedName = nextNames[previousIndex + 1];
        if (expectedName == null || !Arrays.equals(data, start, end, expectedName, 0, expectedName.length)) {
            nextColumnIndexes[previousIndex + 1] = findColumnIndex(new String(data, start, end - start, UTF_8));
            nextNames[previousIndex + 1] = Arrays.copyOfRange(data, start, end);
        }
        return nextColumnIndexes[previousIndex + 1];
    }

    /** Reads the object at the parser's current token into {@code target}. */
    void parseObject(JsonParser parser, LineReader line, ChangeRow target) throws IOException {
        target.clear();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int columnIndex = findColumnIndex(name);
            if (columnIndex < 0) {
                parser.nextToken();
                parser.skipChildren();
                continue;
            }
            ColumnSchema column = schema.columns().get(columnIndex);
            if (!target.isOmitted(columnIndex)) {
                throw createError(SqlState.DUPLICATE_COLUMN, name, ": the column appears twice");
            }
            JsonToken token = parser.nextToken();
            if (token == JsonToken.VALUE_NULL) {
                target.setNull(columnIndex);
            } else if (isSmallInteger(parser, column.type())) {
                target.setLong(columnIndex, parser.getLongValue());
            } else {
                setText(target, columnIndex, readText(parser, line, column));
            }
        }
    }

    private int findColumnIndex(String name) {
        Integer columnIndex = columnIndexes.get(name);
        if (columnIndex == null) {
            // An unquoted name in CREATE TABLE is folded to lower case, so the same spelling works here.
            columnIndex = columnIndexes.get(name.toLowerCase(Locale.ROOT));
        }
        if (columnIndex == null) {
            throw createError(SqlState.UNDEFINED_COLUMN, name, ": the column does not exist");
        }
        return columnIndex;
    }

    private static boolean isSmallInteger(JsonParser parser, DataType type) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                && type.kind().isInteger()
                && parser.getTextLength() < MAX_LONG_DIGIT_COUNT
                && ValueValidator.isValidLong(type, parser.getLongValue());
    }

    private String readText(JsonParser parser, LineReader line, ColumnSchema column) throws IOException {
        TypeKind kind = column.type().kind();
        if (parser.currentToken().isStructStart()) {
            int start = (int) parser.currentTokenLocation().getByteOffset();
            int end = (int) parser.skipChildren().currentLocation().getByteOffset();
            String json = new String(line.getBuffer(), line.getStart() + start, end - start, UTF_8);
            if (kind != TypeKind.JSON && kind != TypeKind.JSONB) {
                throw createValueError(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        column,
                        json,
                        "expected a number, boolean, null or string");
            }
            return json;
        }
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && kind.isInteger()) {
            // Some JSON writers spell every number with a fraction or an exponent, as in 7.0.
            try {
                BigDecimal number = parser.getDecimalValue().stripTrailingZeros();
                if (number.scale() <= 0 && number.scale() > -MAX_LONG_DIGIT_COUNT) {
                    return number.toPlainString();
                }
            } catch (NumberFormatException | ArithmeticException _) {
                throw createValueError(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, column, parser.getText(), "its exponent is out of range");
            }
        }
        String text = parser.getText();
        if (hasUnpairedSurrogate(text)) {
            throw createValueError(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, column, text, "it has an unpaired surrogate escape");
        }
        return text;
    }

    private static boolean hasUnpairedSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return !UTF_8.newEncoder().canEncode(text);
            }
        }
        return false;
    }

    void setText(ChangeRow target, int columnIndex, String text) {
        try {
            FileValues.setText(target, columnIndex, text);
        } catch (LivemirrorException e) {
            throw createValueError(e.getSqlState(), schema.columns().get(columnIndex), text, e.getMessage());
        }
    }

    private LivemirrorException createValueError(SqlState state, ColumnSchema column, String value, String cause) {
        return createError(state, column.name(), ", value \"%s\": %s".formatted(abbreviate(value), abbreviate(cause)));
    }

    private static String abbreviate(String text) {
        return text.length() <= MAX_QUOTED_VALUE_LENGTH ? text : text.substring(0, MAX_QUOTED_VALUE_LENGTH) + "...";
    }

    private LivemirrorException createError(SqlState state, String columnName, String suffix) {
        return new LivemirrorException(
                state, "table \"%s\", column \"%s\"%s".formatted(schema.formatName(), columnName, suffix));
    }
}
