package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.BytesVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A value of PostgreSQL's interval type. {@link #compareTo} is the SQL order, in which a month is 30 days. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final int BYTES = 16;
    public static final int DAYS_PER_MONTH = 30;
    public static final Interval ZERO = new Interval(0, 0, 0);
    public static final Interval POSITIVE_INFINITY = new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
    public static final Interval NEGATIVE_INFINITY = new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final double SECONDS_PER_DAY = 86400;

    /** Returns a finite interval, or fails if a field is out of range. */
    public static Interval ofFinite(long months, long days, long micros) {
        Interval interval = new Interval((int) months, (int) days, micros);
        if (months != interval.months || days != interval.days || interval.isInfinite()) {
            throw createOutOfRange();
        }
        return interval;
    }

    public static Interval ofInfinity(long sign) {
        return sign < 0 ? NEGATIVE_INFINITY : POSITIVE_INFINITY;
    }

    public static Interval fromBytes(byte[] data, int start, int length) {
        Objects.checkFromIndexSize(0, BYTES, length);
        long daysAndMonths = (long) LONGS.get(data, start + Long.BYTES);
        return new Interval((int) daysAndMonths, (int) (daysAndMonths >> Integer.SIZE), (long) LONGS.get(data, start));
    }

    public static LivemirrorException createOutOfRange() {
        return DateTimes.createOutOfRange("interval");
    }

    public byte[] toBytes() {
        byte[] bytes = new byte[BYTES];
        writeBytes(bytes, 0);
        return bytes;
    }

    public void writeBytes(byte[] data, int start) {
        LONGS.set(data, start, micros);
        LONGS.set(data, start + Long.BYTES, (long) days << Integer.SIZE | Integer.toUnsignedLong(months));
    }

    /** Writes the {@link #BYTES} bytes whose unsigned order is the SQL order. */
    void writeKey(byte[] data, int start) {
        LONGS.set(data, start, getSpanDays() ^ Long.MIN_VALUE);
        LONGS.set(data, start + Long.BYTES, getSpanMicrosOfDay());
    }

    /** Returns a vector of {@code rowCount} intervals or keys, whose bytes are zero until they are written. */
    public static BytesVector allocateVector(int rowCount, boolean @Nullable [] nulls) {
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = rowIndex * BYTES;
        }
        Arrays.fill(lengths, BYTES);
        return new BytesVector(new byte[rowCount * BYTES], starts, lengths, nulls);
    }

    public boolean isInfinite() {
        return (micros == Long.MAX_VALUE && months == Integer.MAX_VALUE && days == months)
                || (micros == Long.MIN_VALUE && months == Integer.MIN_VALUE && days == months);
    }

    /** Returns the whole days of the span; with {@link #getSpanMicrosOfDay} it decides the order. */
    public long getSpanDays() {
        return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, DateTimes.MICROS_PER_DAY);
    }

    public long getSpanMicrosOfDay() {
        return DateTimes.toTimeOfDay(micros);
    }

    public Interval negate() {
        return ZERO.subtract(this);
    }

    public Interval add(Interval other) {
        return combine(other, 1);
    }

    public Interval subtract(Interval other) {
        return combine(other, -1);
    }

    private Interval combine(Interval other, long sign) {
        if (other.isInfinite()) {
            Interval infinity = ofInfinity(sign * other.months);
            if (isInfinite() && !equals(infinity)) {
                throw createOutOfRange();
            }
            return infinity;
        }
        if (isInfinite()) {
            return this;
        }
        try {
            return ofFinite(
                    months + sign * other.months,
                    days + sign * other.days,
                    sign > 0 ? Math.addExact(micros, other.micros) : Math.subtractExact(micros, other.micros));
        } catch (ArithmeticException overflow) {
            throw createOutOfRange();
        }
    }

    public Interval multiply(double factor) {
        if (isInfinite() || !Double.isFinite(factor)) {
            double sign = Integer.signum(compareTo(ZERO)) * Math.signum(factor);
            if (Double.isNaN(sign) || sign == 0) {
                throw createOutOfRange();
            }
            return ofInfinity((long) sign);
        }
        return distributeFractions(months * factor, days * factor, (double) micros * factor);
    }

    public Interval divide(double divisor) {
        if (divisor == 0) {
            throw Numeric.createDivisionByZero();
        }
        if (Double.isNaN(divisor) || (isInfinite() && Double.isInfinite(divisor))) {
            throw createOutOfRange();
        }
        return isInfinite()
                ? multiply(divisor)
                : distributeFractions(months / divisor, days / divisor, (double) micros / divisor);
    }

    /** Moves fractional months to days and fractional days to the time, with PostgreSQL's intermediate rounding. */
    private static Interval distributeFractions(double months, double days, double micros) {
        double remainderDays = roundToMillionths((months - (long) months) * DAYS_PER_MONTH);
        double remainderSeconds =
                roundToMillionths((days - (long) days + remainderDays - (long) remainderDays) * SECONDS_PER_DAY);
        long carriedDays = (long) (remainderSeconds / SECONDS_PER_DAY);
        double totalMicros = Math.rint(micros + (remainderSeconds - carriedDays * SECONDS_PER_DAY) * 1e6);
        if (!(totalMicros >= -0x1p63 && totalMicros < 0x1p63) || Math.abs(days) > 0x1p32) {
            throw createOutOfRange();
        }
        return ofFinite((long) months, (long) days + carriedDays + (long) remainderDays, (long) totalMicros);
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    @Override
    public int compareTo(Interval other) {
        int order = Long.compare(getSpanDays(), other.getSpanDays());
        return order != 0 ? order : Long.compare(getSpanMicrosOfDay(), other.getSpanMicrosOfDay());
    }

    /** Returns the text for {@code IntervalStyle = 'postgres'}. */
    @Override
    public String toString() {
        if (isInfinite()) {
            return months < 0 ? "-infinity" : "infinity";
        }
        StringBuilder text = new StringBuilder();
        int[] values = {months / 12, months % 12, days};
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int index = 0; index < values.length; index++) {
            int value = values[index];
            if (value != 0) {
                text.append(text.isEmpty() ? "" : " ")
                        .append(followsNegative && value > 0 ? "+" : "")
                        .append(value)
                        .append(units[index])
                        .append(value == 1 ? "" : "s");
                followsNegative = value < 0;
            }
        }
        if (text.isEmpty() || micros != 0) {
            text.append(text.isEmpty() ? "" : " ").append(micros < 0 ? "-" : followsNegative ? "+" : "");
            DateTimeText.appendTime(text, micros);
        }
        return text.toString();
    }
}
