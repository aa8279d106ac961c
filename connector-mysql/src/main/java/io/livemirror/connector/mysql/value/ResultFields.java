package io.livemirror.connector.mysql.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.connector.mysql.client.ByteCursor;
import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.schema.MysqlColumn;
import io.livemirror.connector.mysql.schema.MysqlType;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Numeric;
import java.util.List;
import java.util.stream.Collectors;

/** Selects columns so that their text is exact, and parses that text. */
public final class ResultFields {
    private static final int DATE_LENGTH = "0000-00-00".length();
    private static final int SECONDS_LENGTH = "0000-00-00 00:00:00".length();
    private static final int MAX_SHORT_DIGIT_COUNT = 18;

    private ResultFields() {}

    public static String formatSelectList(List<MysqlColumn> columns) {
        return columns.stream()
                .map(column -> MysqlConnection.quoteName(column.name())
                        + switch (column.type().kind()) {
                            // The server prints only 6 digits of a float, and only the declared ones of a double.
                            case FLOAT, DOUBLE -> " * 1e0";
                            case BIT -> " | 0";
                            default -> "";
                        })
                .collect(Collectors.joining(", "));
    }

    public static void skipField(ByteCursor row) {
        row.skipBytes(Math.max(row.readPacked(), 0));
    }

    public static void readField(MysqlType type, ByteCursor row, ColumnValue value) {
        int length = row.readPacked();
        if (length == ByteCursor.NULL_LENGTH) {
            value.setNull();
            return;
        }
        byte[] data = row.data;
        int start = row.position;
        row.skipBytes(length);
        switch (type.kind()) {
            case INTEGER, BIT, YEAR -> {
                if (length > 0 && length <= MAX_SHORT_DIGIT_COUNT && data[start] != '-') {
                    value.setLong(parseDigits(data, start, length));
                } else {
                    value.setText(new String(data, start, length, UTF_8));
                }
            }
            case DATE, DATETIME, TIMESTAMP -> parseDateTime(data, start, length, value);
            case DECIMAL, FLOAT, DOUBLE, TIME, JSON -> value.setText(new String(data, start, length, UTF_8));
            default -> value.setBytes(data, start, length);
        }
    }

    private static void parseDateTime(byte[] data, int start, int length, ColumnValue value) {
        int fractionLength = Math.max(length - SECONDS_LENGTH - 1, 0);
        if ((length != DATE_LENGTH && length < SECONDS_LENGTH) || fractionLength > 6) {
            throw createTypeError();
        }
        int year = (int) parseDigits(data, start, 4);
        int month = (int) parseDigits(data, start + 5, 2);
        int day = (int) parseDigits(data, start + 8, 2);
        if (length == DATE_LENGTH) {
            value.setDate(year, month, day);
        } else {
            long micros = ColumnValue.computeMicros(
                    parseDigits(data, start + 11, 2),
                    parseDigits(data, start + 14, 2),
                    parseDigits(data, start + 17, 2));
            value.setTimestamp(
                    year,
                    month,
                    day,
                    micros
                            + parseDigits(data, start + SECONDS_LENGTH + 1, fractionLength)
                                    * Numeric.getPowerOfTen(6 - fractionLength));
        }
    }

    private static long parseDigits(byte[] data, int start, int length) {
        long number = 0;
        for (int index = start; index < start + length; index++) {
            if (data[index] < '0' || data[index] > '9') {
                throw createTypeError();
            }
            number = number * 10 + (data[index] - '0');
        }
        return number;
    }

    private static LivemirrorException createTypeError() {
        return new LivemirrorException(SqlState.SERIALIZATION_FAILURE, "a value does not have the column's type");
    }
}
