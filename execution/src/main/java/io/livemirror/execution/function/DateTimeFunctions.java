package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.IntervalParser;
import io.livemirror.core.type.NamedZone;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TimeUnit;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;

/** Functions that truncate, construct and convert dates, timestamps and intervals. */
final class DateTimeFunctions {
    private static final int CACHED_DATE_COUNT = 2048;

    private DateTimeFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.addKernel("date_trunc(text, %1$s) %1$s".formatted(type), DateTimeFunctions::createTruncateKernel);
            registry.addKernel(
                    "date_bin(interval, %1$s, %1$s) %1$s".formatted(type), DateTimeFunctions::createBinKernel);
            registry.addFunction(
                    "age(%1$s, %1$s) interval".formatted(type),
                    row -> computeAge(row.getLong(0), row.getLong(1), getZone(row.getType(0), row.getContext())));
        }
        registry.addFunction(
                "date_trunc(text, timestamptz, text) timestamptz",
                row -> truncateTimestamp(
                        row.getLong(1),
                        resolveUnit(row.getString(0)),
                        row.getNamedZone(2).zone()));
        registry.addFunction(
                "date_trunc(text, interval) interval",
                row -> truncateInterval(row.getInterval(1), resolveUnit(row.getString(0))));
        for (String zoneType : List.of("text", "interval")) {
            registry.addKernel(
                    "timezone(%s, timestamp) timestamptz".formatted(zoneType), DateTimeFunctions::createTimeZoneKernel);
            registry.addKernel(
                    "timezone(%s, timestamptz) timestamp".formatted(zoneType), DateTimeFunctions::createTimeZoneKernel);
            registry.addUnsupported("timezone(%s, time)".formatted(zoneType));
        }
        registry.addFunction("timezone(timestamp) timestamptz", row -> TimeZones.toUtc(row.getLong(0), row.getZone()));
        registry.addFunction(
                "timezone(timestamptz) timestamp", row -> TimeZones.toLocal(row.getLong(0), row.getZone()));
        for (String type : List.of("date", "timestamp", "timestamptz")) {
            registry.addLongFunction("isfinite(%s) bool".formatted(type), value -> DateTimes.isInfinite(value) ? 0 : 1);
        }
        registry.addFunction(
                "isfinite(interval) bool", row -> !row.getInterval(0).isInfinite());
        registry.addFunction(
                "justify_hours(interval) interval", row -> justifyInterval(row.getInterval(0), true, false));
        registry.addFunction(
                "justify_days(interval) interval", row -> justifyInterval(row.getInterval(0), false, true));
        registry.addFunction(
                "justify_interval(interval) interval", row -> justifyInterval(row.getInterval(0), true, true));
        registerConstructors(registry);
    }

    private static void registerConstructors(FunctionRegistry registry) {
        registry.addLongFunction(
                "to_timestamp(float8) timestamptz", bits -> convertEpochSeconds(Double.longBitsToDouble(bits)));
        registry.addFunction(
                "make_date(int4, int4, int4) date",
                row -> DateTimes.checkDate(makeDate(row.getInt(0), row.getInt(1), row.getInt(2))));
        registry.addFunction("make_time(int4, int4, float8) time", row -> makeTime(row, 0));
        String fields = "int4, int4, int4, int4, int4, float8";
        registry.addFunction("make_timestamp(" + fields + ") timestamp", DateTimeFunctions::makeTimestamp);
        registry.addFunction(
                "make_timestamptz(" + fields + ") timestamptz",
                row -> TimeZones.toUtc(makeTimestamp(row), row.getZone()));
        registry.addFunction("make_timestamptz(" + fields + ", text) timestamptz", row -> {
            String local = TextFormat.formatObject(DataType.TIMESTAMP, makeTimestamp(row), ZoneOffset.UTC);
            return row.getString(6).matches("[+-][\\d:]+")
                    ? TextFormat.parseLong(DataType.TIMESTAMPTZ, local + " " + row.getString(6), ZoneOffset.UTC)
                    : row.getNamedZone(6).toUtc(makeTimestamp(row));
        });
        List<String> parameters = List.of("int4", "int4", "int4", "int4", "int4", "int4", "float8");
        for (int count = 0; count <= parameters.size(); count++) {
            registry.addFunction(
                    "make_interval(" + String.join(", ", parameters.subList(0, count)) + ") interval",
                    DateTimeFunctions::makeInterval);
        }
    }

    /** Returns the zone in which values of {@code type} are split into fields. */
    static ZoneId getZone(DataType type, EvaluationContext context) {
        return type.kind() == TypeKind.TIMESTAMPTZ ? context.getTimeZone().normalized() : ZoneOffset.UTC;
    }

    private static TimeUnit resolveUnit(String name) {
        TimeUnit unit = TimeUnit.findByName(name);
        if (unit == null) {
            throw name.toLowerCase(Locale.ROOT).startsWith("timezone")
                    ? LivemirrorException.createUnsupported("unit \"" + name + "\" of date_trunc")
                    : createUnknownUnit(name);
        }
        return unit;
    }

    static LivemirrorException createUnknownUnit(String name) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized");
    }

    private static Kernel createTruncateKernel(Call call, EvaluationContext context) {
        ZoneId zone = getZone(call.type(), context);
        TimeUnit unit = RowKernels.findConstant(call, 0) instanceof String name ? TimeUnit.findByName(name) : null;
        if (unit == null) {
            return RowKernels.fromRowFunction(
                            row -> truncateTimestamp(row.getLong(1), resolveUnit(row.getString(0)), zone), true)
                    .createKernel(call, context);
        }

        LongUnaryOperator function = unit.compareTo(TimeUnit.DAY) < 0
                ? value -> truncateTimestamp(value, unit, zone)
                : cacheByLocalDate(unit, zone);
        long unitMicros = unit.compareTo(TimeUnit.DAY) < 0 ? unit.getMicros() : DateTimes.MICROS_PER_DAY;
        return (arguments, rowCount) -> unit.compareTo(TimeUnit.DAY) <= 0 && zone instanceof ZoneOffset offset
                ? TimeBuckets.truncateTimestamps((LongVector) arguments[1], rowCount, offset, unitMicros, function)
                : TimeBuckets.mapTimestamps((LongVector) arguments[1], rowCount, zone, unitMicros, function);
    }

    /** Truncation to a day or more depends only on the local date, so a direct-mapped cache holds recent results. */
    private static LongUnaryOperator cacheByLocalDate(TimeUnit unit, ZoneId zone) {
        long[] dates = new long[CACHED_DATE_COUNT];
        long[] results = new long[CACHED_DATE_COUNT];
        Arrays.fill(dates, DateTimes.POSITIVE_INFINITY);
        Arrays.fill(results, DateTimes.POSITIVE_INFINITY);
        return value -> {
            long date = DateTimes.toDate(TimeZones.toLocal(value, zone));
            int slot = (int) date & (CACHED_DATE_COUNT - 1);
            if (dates[slot] != date) {
                results[slot] = truncateTimestamp(value, unit, zone);
                dates[slot] = date;
            }
            return results[slot];
        };
    }

    private static long truncateTimestamp(long timestamp, TimeUnit unit, ZoneId zone) {
        if (DateTimes.isInfinite(timestamp)) {
            return timestamp;
        }
        long local = TimeZones.toLocal(timestamp, zone);
        if (unit.compareTo(TimeUnit.DAY) < 0) {
            return timestamp - Math.floorMod(local, unit.getMicros());
        }
        return TimeZones.toUtc(DateTimes.toTimestamp(truncateDate(DateTimes.toDate(local), unit), 0), zone);
    }

    private static long truncateDate(long days, TimeUnit unit) {
        if (unit.getMonths() == 0) {
            // Day 0 is a Thursday.
            return unit == TimeUnit.DAY ? days : days - Math.floorMod(days + 3, 7);
        }
        LocalDate date = LocalDate.ofEpochDay(days);
        // Centuries and millennia start with a year that ends in 1.
        int origin = unit.compareTo(TimeUnit.CENTURY) >= 0 ? 12 : 0;
        int month = date.getYear() * 12 + date.getMonthValue() - 1;
        month -= Math.floorMod(month - origin, unit.getMonths());
        return LocalDate.of(Math.floorDiv(month, 12), Math.floorMod(month, 12) + 1, 1)
                .toEpochDay();
    }

    private static Interval truncateInterval(Interval interval, TimeUnit unit) {
        if (unit == TimeUnit.WEEK) {
            throw LivemirrorException.createUnsupported("unit \"week\" for type interval");
        }
        return interval.isInfinite() ? interval : IntervalParser.truncate(interval, unit);
    }

    private static Kernel createBinKernel(Call call, EvaluationContext context) {
        if (RowKernels.findConstant(call, 0) instanceof Interval stride) {
            return (arguments, rowCount) -> RowKernels.combineLongs(
                    (LongVector) arguments[1],
                    (LongVector) arguments[2],
                    rowCount,
                    (value, origin) -> findBin(stride, value, origin),
                    0);
        }
        return RowKernels.fromRowFunction(row -> findBin(row.getInterval(0), row.getLong(1), row.getLong(2)), true)
                .createKernel(call, context);
    }

    private static long findBin(Interval stride, long timestamp, long origin) {
        if (DateTimes.isInfinite(timestamp)) {
            return timestamp;
        }
        if (DateTimes.isInfinite(origin) || stride.isInfinite()) {
            throw DateTimes.createOutOfRange("origin or stride");
        }
        if (stride.months() != 0) {
            throw LivemirrorException.createUnsupported("a date_bin stride that contains months or years");
        }
        try {
            long strideMicros =
                    Math.addExact(Math.multiplyExact(stride.days(), DateTimes.MICROS_PER_DAY), stride.micros());
            if (strideMicros <= 0) {
                throw new LivemirrorException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
            }
            return DateTimes.addMicros(timestamp, -Math.floorMod(Math.subtractExact(timestamp, origin), strideMicros));
        } catch (ArithmeticException overflow) {
            throw Interval.createOutOfRange();
        }
    }

    private static Kernel createTimeZoneKernel(Call call, EvaluationContext context) {
        boolean toUtc = call.type().kind() == TypeKind.TIMESTAMPTZ;
        LastValueCache<Object, NamedZone> zones =
                new LastValueCache<>(zone -> resolveZone(zone, context.getTimeZone()));
        Object constantZone = RowKernels.findConstant(call, 0);
        if (constantZone != null) {
            return (arguments, rowCount) -> RowKernels.mapLongs(
                    (LongVector) arguments[1], rowCount, value -> convertZone(value, zones, constantZone, toUtc), 0);
        }
        return RowKernels.fromRowFunction(row -> convertZone(row.getLong(1), zones, row.getValue(0), toUtc), true)
                .createKernel(call, context);
    }

    private static long convertZone(
            long value, LastValueCache<Object, NamedZone> zones, Object zoneName, boolean toUtc) {
        if (DateTimes.isInfinite(value)) {
            return value;
        }
        NamedZone zone = zones.computeValue(zoneName);
        return toUtc ? zone.toUtc(value) : DateTimes.checkTimestamp(zone.toLocal(value));
    }

    private static NamedZone resolveZone(Object zone, ZoneId sessionZone) {
        if (!(zone instanceof Interval offset)) {
            return NamedZone.resolveName((String) zone, sessionZone);
        }
        if (offset.months() != 0 || offset.days() != 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "interval time zone \"" + offset + "\" must be finite and must not include months or days");
        }
        return NamedZone.of(TimeZones.createOffset(offset.micros() / DateTimes.MICROS_PER_SECOND));
    }

    /** Subtracts field by field, and borrows days from the month of the earlier timestamp. */
    static Interval computeAge(long left, long right, ZoneId zone) {
        if (DateTimes.isInfinite(left) || DateTimes.isInfinite(right)) {
            return DateTimeOperators.subtractTimestamps(left, right);
        }
        long later = TimeZones.toLocal(Math.max(left, right), zone);
        long earlier = TimeZones.toLocal(Math.min(left, right), zone);
        LocalDate laterDate = DateTimes.toLocalDate(later);
        LocalDate earlierDate = DateTimes.toLocalDate(earlier);
        long micros = DateTimes.toTimeOfDay(later) - DateTimes.toTimeOfDay(earlier);
        int days = laterDate.getDayOfMonth() - earlierDate.getDayOfMonth() - (micros < 0 ? 1 : 0);
        int months = (laterDate.getYear() - earlierDate.getYear()) * 12
                + laterDate.getMonthValue()
                - earlierDate.getMonthValue();
        for (; days < 0; months--) {
            days += earlierDate.lengthOfMonth();
        }
        Interval age = new Interval(months, days, DateTimes.toTimeOfDay(micros));
        return left < right ? age.negate() : age;
    }

    /** Carries hours into days, days into months, or both, so that those fields have one sign. */
    private static Interval justifyInterval(Interval interval, boolean carriesHours, boolean carriesDays) {
        if (interval.isInfinite()) {
            return interval;
        }
        long months = interval.months();
        long days = interval.days() + (carriesDays ? months * Interval.DAYS_PER_MONTH : 0);
        long micros = interval.micros();
        if (carriesHours) {
            days += micros / DateTimes.MICROS_PER_DAY;
            micros %= DateTimes.MICROS_PER_DAY;
            if (Long.signum(days) * Long.signum(micros) < 0) {
                micros += Long.signum(days) * DateTimes.MICROS_PER_DAY;
                days -= Long.signum(days);
            }
        }
        return carriesDays
                ? Interval.ofFinite(days / Interval.DAYS_PER_MONTH, days % Interval.DAYS_PER_MONTH, micros)
                : Interval.ofFinite(months, days, micros);
    }

    private static long convertEpochSeconds(double seconds) {
        if (Double.isInfinite(seconds)) {
            return seconds < 0 ? DateTimes.NEGATIVE_INFINITY : DateTimes.POSITIVE_INFINITY;
        }
        if (Double.isNaN(seconds)) {
            throw DateTimes.createOutOfRange("timestamp");
        }
        double postgresEpochSeconds = (double) DateTimes.POSTGRES_EPOCH_MICROS / 1e6;
        return DateTimes.addMicros(
                (long) Math.rint((seconds - postgresEpochSeconds) * 1e6), DateTimes.POSTGRES_EPOCH_MICROS);
    }

    /** A negative year is before Christ. */
    static long makeDate(int year, int month, int day) {
        try {
            if (year != 0) {
                return LocalDate.of(year < 0 ? year + 1 : year, month, day).toEpochDay();
            }
        } catch (DateTimeException invalid) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "date field value out of range: %d-%02d-%02d".formatted(year, month, day),
                    invalid);
        }
        throw DateTimes.createOutOfRange("year 0 is");
    }

    private static long makeTime(Arguments row, int firstIndex) {
        long hour = row.getLong(firstIndex);
        long minute = row.getLong(firstIndex + 1);
        double secondMicros = Math.rint(row.getDouble(firstIndex + 2) * 1e6);
        long micros = hour * DateTimes.MICROS_PER_HOUR + minute * DateTimes.MICROS_PER_MINUTE + (long) secondMicros;
        if (hour < 0
                || hour > 24
                || minute < 0
                || minute > 59
                || !(secondMicros >= 0 && secondMicros <= 6e7)
                || micros > DateTimes.MICROS_PER_DAY) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "time field value out of range: %d:%02d:%s"
                            .formatted(hour, minute, row.formatValue(firstIndex + 2)));
        }
        return micros;
    }

    private static long makeTimestamp(Arguments row) {
        return DateTimes.toTimestamp(makeDate(row.getInt(0), row.getInt(1), row.getInt(2)), makeTime(row, 3));
    }

    private static Interval makeInterval(Arguments row) {
        long[] fields = new long[6];
        for (int index = 0; index < Math.min(row.getCount(), fields.length); index++) {
            fields[index] = row.getLong(index);
        }
        Interval withoutSeconds = Interval.ofFinite(
                fields[0] * 12 + fields[1],
                fields[2] * 7 + fields[3],
                fields[4] * DateTimes.MICROS_PER_HOUR + fields[5] * DateTimes.MICROS_PER_MINUTE);
        double seconds = row.getCount() > fields.length ? row.getDouble(fields.length) : 0;
        if (Double.isFinite(seconds)) {
            ArithmeticOperators.checkFloatingPoint(seconds * 1e6, false, true);
        }
        double micros = Math.rint(seconds * 1e6);
        if (!(micros >= -0x1p63 && micros < 0x1p63)) {
            throw Interval.createOutOfRange();
        }
        return withoutSeconds.add(new Interval(0, 0, (long) micros));
    }
}
