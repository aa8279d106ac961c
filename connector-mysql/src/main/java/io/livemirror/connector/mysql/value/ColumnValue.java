package io.livemirror.connector.mysql.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A reusable holder of one value, in the type that {@link MysqlType#toMirroredType} returns. */
public final class ColumnValue {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final byte[] NO_BYTES = new byte[0];

    /** A value is the type's stored long, its stored bytes, or a text in PostgreSQL's input format. */
    enum Form {
        NULL,
        LONG,
        BYTES,
        TEXT
    }

    Form form = Form.NULL;
    long number;
    byte[] data = NO_BYTES;
    int start;
    int length;
    String text = "";

    public void setNull() {
        form = Form.NULL;
    }

    public void setLong(long value) {
        form = Form.LONG;
        number = value;
    }

    public void setBytes(byte[] array, int startIndex, int byteCount) {
        form = Form.BYTES;
        data = array;
        start = startIndex;
        length = byteCount;
    }

    public void setBytes(byte[] array) {
        setBytes(array, 0, array.length);
    }

    public void setText(String value) {
        form = Form.TEXT;
        text = value;
    }

    /** MySQL's zero date precedes all others and is not NULL, like {@code -infinity}. */
    public void setZeroDate() {
        setLong(Long.MIN_VALUE);
    }

    public void setDate(int year, int month, int day) {
        if (year == 0 && month == 0 && day == 0) {
            setZeroDate();
        } else {
            setLong(computeEpochDay(year, month, day));
        }
    }

    public void setTimestamp(int year, int month, int day, long microsOfDay) {
        if (year == 0 && month == 0 && day == 0 && microsOfDay == 0) {
            setZeroDate();
        } else {
            setLong(computeEpochDay(year, month, day) * DateTimes.MICROS_PER_DAY + microsOfDay);
        }
    }

    public static long computeMicros(long hours, long minutes, long seconds) {
        return ((hours * 60 + minutes) * 60 + seconds) * MICROS_PER_SECOND;
    }

    /** Returns a text that {@code type} and every wider type parse to this value. */
    public @Nullable String formatText(DataType type) {
        return switch (form) {
            case NULL -> null;
            case TEXT -> text;
            case BYTES ->
                type.kind() == TypeKind.BYTEA
                        ? "\\x" + HexFormat.of().formatHex(data, start, start + length)
                        : new String(data, start, length, UTF_8);
            case LONG ->
                switch (type.kind()) {
                    case REAL, DOUBLE -> Double.toString(Double.longBitsToDouble(number));
                    case DATE, TIMESTAMP, TIMESTAMPTZ -> TextFormat.formatObject(type, number, ZoneOffset.UTC);
                    default -> BigDecimal.valueOf(number, type.scale()).toPlainString();
                };
        };
    }

    private static long computeEpochDay(int year, int month, int day) {
        try {
            return LocalDate.of(year, month, day).toEpochDay();
        } catch (DateTimeException _) {
            throw new LivemirrorException(
                    SqlState.DATA_EXCEPTION, "the date %04d-%02d-%02d does not exist".formatted(year, month, day));
        }
    }
}
