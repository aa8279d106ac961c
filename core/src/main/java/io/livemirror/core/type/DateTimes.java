package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.LocalDate;

/** Ranges and calendar arithmetic of dates and timestamps, in the proleptic Gregorian calendar. */
public final class DateTimes {
    public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;
    public static final long POSITIVE_INFINITY = Long.MAX_VALUE;
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    /** 2000-01-01, from which PostgreSQL counts. */
    public static final long POSTGRES_EPOCH_DAYS = 10957;

    public static final long POSTGRES_EPOCH_MICROS = POSTGRES_EPOCH_DAYS * MICROS_PER_DAY;
    /** 4714-11-24 BC, which is Julian day 0. */
    public static final long MIN_DATE = -2440588;

    public static final long MAX_DATE = LocalDate.of(5874897, 12, 31).toEpochDay();
    public static final long MIN_TIMESTAMP = MIN_DATE * MICROS_PER_DAY;
    /** The end of the last whole year that microseconds since 1970 can hold: 30 years before PostgreSQL's limit. */
    public static final long MAX_TIMESTAMP = LocalDate.of(294247, 1, 1).toEpochDay() * MICROS_PER_DAY - 1;

    private DateTimes() {}

    public static boolean isInfinite(long dateOrTimestamp) {
        return dateOrTimestamp == NEGATIVE_INFINITY || dateOrTimestamp == POSITIVE_INFINITY;
    }

    public static LivemirrorException createOutOfRange(String typeName) {
        return new LivemirrorException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
    }

    public static long checkDate(long days) {
        if (days < MIN_DATE || days > MAX_DATE) {
            throw createOutOfRange("date");
        }
        return days;
    }

    public static long checkTimestamp(long micros) {
        if (micros < MIN_TIMESTAMP || micros > MAX_TIMESTAMP) {
            throw createOutOfRange("timestamp");
        }
        return micros;
    }

    /** Returns the finite timestamp {@code micros} after {@code timestamp}. */
    public static long addMicros(long timestamp, long micros) {
        long sum = timestamp + micros;
        return checkTimestamp(((timestamp ^ sum) & (micros ^ sum)) < 0 ? POSITIVE_INFINITY : sum);
    }

    /** Returns the timestamp {@code microsOfDay} after the start of the date {@code days}. */
    public static long toTimestamp(long days, long microsOfDay) {
        if (isInfinite(days)) {
            return days;
        }
        if (Math.abs(days) > Long.MAX_VALUE / MICROS_PER_DAY) {
            throw createOutOfRange("timestamp");
        }
        return addMicros(days * MICROS_PER_DAY, microsOfDay);
    }

    public static long toDate(long timestamp) {
        return isInfinite(timestamp) ? timestamp : Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    public static long toTimeOfDay(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    public static LocalDate toLocalDate(long timestamp) {
        return LocalDate.ofEpochDay(toDate(timestamp));
    }

    /** Rounds half away from zero to {@code precision} fractional digits of a second. */
    public static long roundMicros(long micros, int precision) {
        long unit = Numeric.getPowerOfTen(6 - precision);
        return (micros + Long.signum(micros) * (unit / 2)) / unit * unit;
    }
}
