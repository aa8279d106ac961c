package io.livemirror.core.type;

import io.livemirror.core.vector.LongVector;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the text of the most common fixed-width values straight to bytes, since large results consist mostly of them. */
final class ShortValueText {
    private static final long MIN_FOUR_DIGIT_DATE = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_FOUR_DIGIT_DATE = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final byte[] TIMESTAMP_TEMPLATE =
            "0000-00-00 00:00:00.000000+00".getBytes(StandardCharsets.US_ASCII);
    private static final int DATE_LENGTH = 10;
    private static final int WHOLE_SECONDS_LENGTH = 19;
    private static final int FRACTION_END = 26;

    private ShortValueText() {}

    /** Returns what {@link TextFormat#formatObject} would, or null if only that can format the value. */
    static byte @Nullable [] formatValue(TypeKind kind, long value, int scale, ZoneId zone) {
        return switch (kind) {
            case SMALLINT, INTEGER, BIGINT -> formatDecimal(value, 0);
            case NUMERIC -> value == LongVector.NUMERIC_NAN ? null : formatDecimal(value, scale);
            case DATE -> {
                byte[] text = startTimestamp(value);
                yield text == null ? null : Arrays.copyOf(text, DATE_LENGTH);
            }
            case TIMESTAMP, TIMESTAMPTZ -> formatTimestamp(value, kind == TypeKind.TIMESTAMPTZ ? zone : null);
            default -> null;
        };
    }

    private static byte @Nullable [] formatDecimal(long unscaled, int scale) {
        if (unscaled == Long.MIN_VALUE || scale < 0 || scale > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        long magnitude = Math.abs(unscaled);
        int digitCount = scale + 1;
        while (digitCount <= DataType.MAX_LONG_PRECISION && magnitude >= Numeric.getPowerOfTen(digitCount)) {
            digitCount++;
        }
        int signLength = unscaled < 0 ? 1 : 0;
        int pointIndex = signLength + digitCount - scale;
        byte[] text = new byte[pointIndex + (scale > 0 ? scale + 1 : 0)];
        text[0] = '-';
        if (scale > 0) {
            text[pointIndex] = '.';
            magnitude = putDigits(text, pointIndex + 1, text.length, magnitude);
        }
        putDigits(text, signLength, pointIndex, magnitude);
        return text;
    }

    private static byte @Nullable [] formatTimestamp(long micros, @Nullable ZoneId zone) {
        if (DateTimes.isInfinite(micros)) {
            return null;
        }
        int offsetSeconds = zone == null ? 0 : TimeZones.getOffsetSeconds(zone, micros);
        long local = micros + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        byte[] text = offsetSeconds % 3600 == 0 ? startTimestamp(DateTimes.toDate(local)) : null;
        if (text == null) {
            return null;
        }
        long seconds = putDigits(text, WHOLE_SECONDS_LENGTH + 1, FRACTION_END, DateTimes.toTimeOfDay(local));
        putDigits(text, 11, 13, seconds / 3600);
        putDigits(text, 14, 16, seconds / 60 % 60);
        putDigits(text, 17, WHOLE_SECONDS_LENGTH, seconds % 60);
        int length = FRACTION_END;
        while (length > WHOLE_SECONDS_LENGTH && (text[length - 1] == '0' || text[length - 1] == '.')) {
            length--;
        }
        if (zone != null) {
            text[length] = (byte) (offsetSeconds < 0 ? '-' : '+');
            putDigits(text, length + 1, length + 3, Math.abs(offsetSeconds / 3600));
            length += 3;
        }
        return Arrays.copyOf(text, length);
    }

    private static byte @Nullable [] startTimestamp(long days) {
        if (days < MIN_FOUR_DIGIT_DATE || days > MAX_FOUR_DIGIT_DATE) {
            return null;
        }
        LocalDate date = LocalDate.ofEpochDay(days);
        byte[] text = TIMESTAMP_TEMPLATE.clone();
        putDigits(text, 0, 4, date.getYear());
        putDigits(text, 5, 7, date.getMonthValue());
        putDigits(text, 8, DATE_LENGTH, date.getDayOfMonth());
        return text;
    }

    /** Fills a range with the lowest digits of {@code value}, and returns the remaining ones. */
    private static long putDigits(byte[] text, int start, int end, long value) {
        long remaining = value;
        for (int index = end - 1; index >= start; index--) {
            long quotient = remaining / 10;
            text[index] = (byte) ('0' + remaining - 10 * quotient);
            remaining = quotient;
        }
        return remaining;
    }
}
