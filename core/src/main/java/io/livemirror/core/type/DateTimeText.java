package io.livemirror.core.type;

import java.time.LocalDate;
import java.time.ZoneId;

/** Text output of dates, times and timestamps, in PostgreSQL's ISO style. */
public final class DateTimeText {
    private DateTimeText() {}

    public static String format(TypeKind kind, long value, ZoneId zone) {
        return format(kind, value, zone, false);
    }

    /** Formats a value as {@code to_json} does: with a T before the time, and with the minutes of the offset. */
    public static String formatForJson(TypeKind kind, long value, ZoneId zone) {
        return format(kind, value, zone, true);
    }

    private static String format(TypeKind kind, long value, ZoneId zone, boolean isJson) {
        StringBuilder text = new StringBuilder(32);
        if (kind == TypeKind.TIME) {
            appendTime(text, value);
            return text.toString();
        }
        if (DateTimes.isInfinite(value)) {
            return value < 0 ? "-infinity" : "infinity";
        }
        int offsetSeconds = kind == TypeKind.TIMESTAMPTZ ? TimeZones.getOffsetSeconds(zone, value) : 0;
        long local = value + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        LocalDate date = kind == TypeKind.DATE ? LocalDate.ofEpochDay(value) : DateTimes.toLocalDate(local);
        appendPadded(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
        appendPadded(text.append('-'), date.getMonthValue(), 2);
        appendPadded(text.append('-'), date.getDayOfMonth(), 2);
        if (kind != TypeKind.DATE) {
            appendTime(text.append(isJson ? 'T' : ' '), DateTimes.toTimeOfDay(local));
        }
        if (kind == TypeKind.TIMESTAMPTZ) {
            int seconds = Math.abs(offsetSeconds);
            appendPadded(text.append(offsetSeconds < 0 ? '-' : '+'), seconds / 3600, 2);
            if (isJson || seconds % 3600 != 0) {
                appendPadded(text.append(':'), seconds / 60 % 60, 2);
            }
            if (seconds % 60 != 0) {
                appendPadded(text.append(':'), seconds % 60, 2);
            }
        }
        return text.append(date.getYear() > 0 ? "" : " BC").toString();
    }

    /** Appends the magnitude of {@code micros} as hours, minutes and seconds. */
    static void appendTime(StringBuilder text, long micros) {
        appendPadded(text, Math.abs(micros / DateTimes.MICROS_PER_HOUR), 2);
        appendPadded(text.append(':'), Math.abs(micros / DateTimes.MICROS_PER_MINUTE % 60), 2);
        appendPadded(text.append(':'), Math.abs(micros / DateTimes.MICROS_PER_SECOND % 60), 2);
        long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
        if (fraction != 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; digitCount--) {
                fraction /= 10;
            }
            appendPadded(text.append('.'), fraction, digitCount);
        }
    }

    private static void appendPadded(StringBuilder text, long value, int width) {
        for (int exponent = width - 1; exponent > 0 && value < Numeric.getPowerOfTen(exponent); exponent--) {
            text.append('0');
        }
        text.append(value);
    }
}
