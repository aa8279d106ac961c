package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Addition and subtraction of dates, times, timestamps and intervals. */
final class DateTimeOperators {
    private DateTimeOperators() {}

    static void register(FunctionRegistry registry) {
        registry.addLongOperator("+(date, int4) date", DateTimeOperators::addDays);
        registry.addLongOperator("+(int4, date) date", (days, date) -> addDays(date, days));
        registry.addLongOperator("-(date, int4) date", (date, days) -> addDays(date, -days));
        registry.addLongOperator("-(date, date) int4", DateTimeOperators::subtractDates);
        registry.addLongOperator("+(date, time) timestamp", DateTimes::toTimestamp);
        registry.addLongOperator("+(time, date) timestamp", (time, date) -> DateTimes.toTimestamp(date, time));
        for (String type : List.of("date", "time", "timestamp", "timestamptz")) {
            String result = type.equals("date") ? "timestamp" : type;
            registry.addKernel(
                    "+(%s, interval) %s".formatted(type, result),
                    (call, context) -> createShiftKernel(call, context, 0, false));
            registry.addKernel(
                    "+(interval, %s) %s".formatted(type, result),
                    (call, context) -> createShiftKernel(call, context, 1, false));
            registry.addKernel(
                    "-(%s, interval) %s".formatted(type, result),
                    (call, context) -> createShiftKernel(call, context, 0, true));
        }
        registry.addFunction("-(time, time) interval", row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.addKernel("-(%1$s, %1$s) interval".formatted(type), (_, _) -> DateTimeOperators::subtractVectors);
        }
        for (String optional : List.of("", ", text")) {
            registry.addFunction(
                    "date_add(timestamptz, interval" + optional + ") timestamptz", row -> shiftInZone(row, false));
            registry.addFunction(
                    "date_subtract(timestamptz, interval" + optional + ") timestamptz", row -> shiftInZone(row, true));
        }
        registry.addFunction("-(interval) interval", row -> row.getInterval(0).negate());
        registry.addFunction(
                "+(interval, interval) interval", row -> row.getInterval(0).add(row.getInterval(1)));
        registry.addFunction(
                "-(interval, interval) interval", row -> row.getInterval(0).subtract(row.getInterval(1)));
        registry.addFunction(
                "*(interval, float8) interval", row -> row.getInterval(0).multiply(row.getDouble(1)));
        registry.addFunction(
                "*(float8, interval) interval", row -> row.getInterval(1).multiply(row.getDouble(0)));
        registry.addFunction(
                "/(interval, float8) interval", row -> row.getInterval(0).divide(row.getDouble(1)));
    }

    private static long addDays(long date, long days) {
        return DateTimes.isInfinite(date) ? date : DateTimes.checkDate(date + days);
    }

    private static long subtractDates(long left, long right) {
        if (DateTimes.isInfinite(left) || DateTimes.isInfinite(right)) {
            throw new LivemirrorException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
        }
        return left - right;
    }

    private static long shiftInZone(Arguments row, boolean subtracts) {
        ZoneId zone = row.getCount() > 2 ? row.getNamedZone(2).zone() : row.getZone();
        return shiftValue(TypeKind.TIMESTAMPTZ, row.getLong(0), row.getInterval(1), subtracts, zone);
    }

    private static BytesVector subtractVectors(ColumnVector[] arguments, int rowCount) {
        long[] left = ((LongVector) arguments[0]).values();
        long[] right = ((LongVector) arguments[1]).values();
        BytesVector results =
                Interval.allocateVector(rowCount, RowKernels.mergeNulls(arguments[0], arguments[1], rowCount));
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!results.isNull(rowIndex)) {
                subtractTimestamps(left[rowIndex], right[rowIndex])
                        .writeBytes(results.data(), rowIndex * Interval.BYTES);
            }
        }
        return results;
    }

    /** Returns the difference in days and time, or an infinite interval. */
    static Interval subtractTimestamps(long left, long right) {
        if (DateTimes.isInfinite(left) || DateTimes.isInfinite(right)) {
            if (left == right) {
                throw Interval.createOutOfRange();
            }
            return Interval.ofInfinity(Long.compare(left, right));
        }
        long micros = left - right;
        if (((left ^ right) & (left ^ micros)) < 0) {
            throw Interval.createOutOfRange();
        }
        return Interval.ofFinite(0, micros / DateTimes.MICROS_PER_DAY, micros % DateTimes.MICROS_PER_DAY);
    }

    private static Kernel createShiftKernel(Call call, EvaluationContext context, int valueIndex, boolean subtracts) {
        TypeKind kind = call.arguments().get(valueIndex).type().kind();
        ZoneId zone = kind == TypeKind.TIMESTAMPTZ ? context.getTimeZone() : ZoneOffset.UTC;
        if (RowKernels.findConstant(call, 1 - valueIndex) instanceof Interval interval) {
            return (arguments, rowCount) -> RowKernels.mapLongs(
                    (LongVector) arguments[valueIndex],
                    rowCount,
                    value -> shiftValue(kind, value, interval, subtracts, zone),
                    0);
        }
        return RowKernels.fromRowFunction(
                        row -> shiftValue(
                                kind, row.getLong(valueIndex), row.getInterval(1 - valueIndex), subtracts, zone),
                        true)
                .createKernel(call, context);
    }

    private static long shiftValue(TypeKind kind, long value, Interval interval, boolean subtracts, ZoneId zone) {
        if (kind != TypeKind.TIME) {
            return addInterval(
                    kind == TypeKind.DATE ? DateTimes.toTimestamp(value, 0) : value,
                    subtracts ? interval.negate() : interval,
                    zone);
        }
        if (interval.isInfinite()) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "cannot add an infinite interval to a time");
        }
        return DateTimes.toTimeOfDay(subtracts ? value - interval.micros() : value + interval.micros());
    }

    /** Adds months and then days in local time, and then the time part. */
    static long addInterval(long timestamp, Interval interval, ZoneId zone) {
        if (interval.isInfinite()) {
            if (timestamp == ~interval.micros()) {
                throw DateTimes.createOutOfRange("timestamp");
            }
            return interval.micros();
        }
        if (DateTimes.isInfinite(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            long local = TimeZones.toLocal(result, zone);
            long date =
                    DateTimes.toLocalDate(local).plusMonths(interval.months()).toEpochDay();
            result = TimeZones.toUtc(DateTimes.toTimestamp(date, DateTimes.toTimeOfDay(local)), zone);
        }
        if (interval.days() != 0) {
            long local = TimeZones.toLocal(result, zone);
            result = TimeZones.toUtc(
                    DateTimes.toTimestamp(DateTimes.toDate(local) + interval.days(), DateTimes.toTimeOfDay(local)),
                    zone);
        }
        return DateTimes.addMicros(result, interval.micros());
    }
}
