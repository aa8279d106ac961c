package io.livemirror.connector.mysql.value;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonBinary;
import com.github.shyiko.mysql.binlog.event.deserialization.json.JsonStringFormatter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Base64;
import java.util.Locale;

/** Prints a binary JSON value as the server does, so that a load and the stream store the same {@code jsonb}. */
public final class JsonText extends JsonStringFormatter {
    private static final double MAX_PLAIN_DOUBLE = 1e15;
    private static final int BASE64_LINE_LENGTH = 76;

    private JsonText() {}

    public static String formatBinary(byte[] binary) {
        if (binary.length == 0) {
            // The implicit default of a NOT NULL column.
            return "null";
        }
        try {
            JsonText text = new JsonText();
            JsonBinary.parse(binary, text);
            return text.getString();
        } catch (IOException exception) {
            throw new LivemirrorException(SqlState.DATA_EXCEPTION, "a JSON value is damaged", exception);
        }
    }

    @Override
    public void value(double value) {
        // Java prints at least two digits, even if one identifies the value.
        BigDecimal oneDigit = BigDecimal.valueOf(value).round(new MathContext(1));
        BigDecimal shortest =
                (oneDigit.doubleValue() == value ? oneDigit : BigDecimal.valueOf(value)).stripTrailingZeros();
        value(shortest.scale() < 1 && Math.abs(value) < MAX_PLAIN_DOUBLE ? shortest.setScale(1) : shortest);
    }

    @Override
    public void valueDatetime(int year, int month, int day, int hour, int minute, int second, int micros) {
        value(String.format(
                Locale.ROOT, "%04d-%02d-%02d %02d:%02d:%02d.%06d", year, month, day, hour, minute, second, micros));
    }

    @Override
    public void valueTime(boolean isNegative, int hour, int minute, int second, int micros) {
        value(formatTime(isNegative, hour, minute, second, micros));
    }

    @Override
    public void valueOpaque(ColumnType type, byte[] value) {
        value("base64:type" + type.getCode() + ":"
                + Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(value));
    }

    public static String formatTime(boolean isNegative, long hour, long minute, long second, long micros) {
        return String.format(Locale.ROOT, "%s%02d:%02d:%02d.%06d", isNegative ? "-" : "", hour, minute, second, micros);
    }
}
