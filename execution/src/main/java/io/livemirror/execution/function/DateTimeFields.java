package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TimeUnit;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code extract}, which returns numeric, and {@code date_part}, which returns double precision. */
final class DateTimeFields {
    private static final long SECONDS_PER_DAY = 86400;
    private static final Set<Field> TIME_FIELDS = EnumSet.range(Field.MICROSECOND, Field.HOUR);
    private static final Set<Field> ZONE_FIELDS = EnumSet.range(Field.TIMEZONE, Field.TIMEZONE_MINUTE);
    /** The fields that are infinite for an infinite timestamp; the others are null. */
    private static final Set<Field> MONOTONIC_FIELDS = EnumSet.range(Field.YEAR, Field.JULIAN);

    private enum Field {
        MICROSECOND,
        MILLISECOND,
        SECOND,
        MINUTE,
        HOUR,
        DAY,
        WEEK,
        MONTH,
        QUARTER,
        YEAR,
        DECADE,
        CENTURY,
        MILLENNIUM,
        EPOCH,
        ISOYEAR,
        JULIAN,
        DOW,
        ISODOW,
        DOY,
        TIMEZONE,
        TIMEZONE_HOUR,
        TIMEZONE_MINUTE
    }

    private DateTimeFields() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("date", "time", "timestamp", "timestamptz", "interval")) {
            registry.addKernel("extract(text, %s) numeric".formatted(type), DateTimeFields::createKernel);
            registry.addKernel("date_part(text, %s) float8".formatted(type), DateTimeFields::createKernel);
        }
    }

    private static @Nullable Field findField(String name) {
        TimeUnit unit = TimeUnit.findByName(name);
        String fieldName = unit != null ? unit.name() : name.toUpperCase(Locale.ROOT);
        return Arrays.stream(Field.values())
                .filter(field -> field.name().equals(fieldName))
                .findFirst()
                .orElse(null);
    }

    private static Field resolveField(String name, TypeKind kind) {
        Field field = findField(name);
        if (field == null || (kind == TypeKind.TIME && field == Field.JULIAN)) {
            throw DateTimeFunctions.createUnknownUnit(name);
        }
        if (!isSupported(field, kind)) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unit \"" + name + "\" not supported for type " + kind.getSqlName());
        }
        return field;
    }

    private static boolean isSupported(Field field, TypeKind kind) {
        return switch (kind) {
            case DATE -> !TIME_FIELDS.contains(field) && !ZONE_FIELDS.contains(field);
            case TIME -> TIME_FIELDS.contains(field) || field == Field.EPOCH;
            case INTERVAL -> field.compareTo(Field.EPOCH) <= 0;
            default -> field != Field.JULIAN && (kind == TypeKind.TIMESTAMPTZ || !ZONE_FIELDS.contains(field));
        };
    }

    private static int getScale(Field field, TypeKind kind) {
        return field == Field.MILLISECOND
                ? 3
                : field == Field.SECOND || (field == Field.EPOCH && kind != TypeKind.DATE) ? 6 : 0;
    }

    private static Kernel createKernel(Call call, EvaluationContext context) {
        DataType type = call.arguments().get(1).type();
        boolean isNumeric = call.type().kind() == TypeKind.NUMERIC;
        boolean castsDate = !isNumeric && type.kind() == TypeKind.DATE;
        TypeKind kind = castsDate ? TypeKind.TIMESTAMP : type.kind();
        ZoneId zone = DateTimeFunctions.getZone(type, context);
        LastValueCache<String, Field> fields = new LastValueCache<>(name -> resolveField(name, kind));
        Kernel general = RowKernels.fromRowFunction(
                        row -> {
                            Field field = fields.computeValue(row.getString(0));
                            if (row.getValue(1) instanceof Interval interval) {
                                return extractFromInterval(field, interval, isNumeric);
                            }
                            long value = castsDate ? DateTimes.toTimestamp(row.getLong(1), 0) : row.getLong(1);
                            if (DateTimes.isInfinite(value)) {
                                return MONOTONIC_FIELDS.contains(field) ? createInfinity(value, isNumeric) : null;
                            }
                            return createResult(
                                    field, extractUnscaled(field, kind, value, zone), getScale(field, kind), isNumeric);
                        },
                        true)
                .createKernel(call, context);
        Field field = RowKernels.findConstant(call, 0) instanceof String name ? findField(name) : null;
        if (field == Field.EPOCH && kind == TypeKind.INTERVAL && isNumeric) {
            return (arguments, rowCount) -> {
                LongVector seconds = convertDurations(Vectors.toBytes(arguments[1], rowCount), rowCount);
                return seconds != null ? seconds : general.apply(arguments, rowCount);
            };
        }
        if (field == null || !isSupported(field, kind) || kind == TypeKind.INTERVAL || castsDate) {
            return general;
        }
        int scale = getScale(field, kind);
        LongUnaryOperator function = value -> extractUnscaled(field, kind, value, zone);
        long unitMicros = field == Field.MINUTE
                ? DateTimes.MICROS_PER_MINUTE
                : field == Field.HOUR ? DateTimes.MICROS_PER_HOUR : DateTimes.MICROS_PER_DAY;
        Kernel dateKernel = RowKernels.fromCachedFunction(function, scale);
        return (arguments, rowCount) -> {
            LongVector input = (LongVector) arguments[1];
            if (LongArithmetic.measureBits(input.values(), rowCount) > LongArithmetic.SAFE_BITS) {
                return general.apply(arguments, rowCount);
            }
            LongVector unscaled = field == Field.EPOCH && kind != TypeKind.DATE
                    ? new LongVector(input.values(), input.nulls(), scale)
                    : kind == TypeKind.DATE
                            ? (LongVector) dateKernel.apply(arguments, rowCount)
                            : field.compareTo(Field.MINUTE) < 0
                                    ? RowKernels.mapLongs(input, rowCount, function, scale)
                                    : TimeBuckets.mapTimestamps(input, rowCount, zone, unitMicros, function);
            return isNumeric
                    ? unscaled
                    : RowKernels.mapLongs(
                            unscaled, rowCount, value -> Double.doubleToRawLongBits(toDouble(field, value, scale)), 0);
        };
    }

    /** Returns intervals such as timestamp differences in seconds, or null if one has months or may overflow. */
    private static @Nullable LongVector convertDurations(BytesVector intervals, int rowCount) {
        long[] micros = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!intervals.isNull(rowIndex)) {
                Interval interval =
                        Interval.fromBytes(intervals.data(), intervals.starts()[rowIndex], Interval.BYTES);
                if (interval.months() != 0
                        || Math.abs(interval.getSpanDays()) >= Long.MAX_VALUE / DateTimes.MICROS_PER_DAY) {
                    return null;
                }
                micros[rowIndex] = interval.days() * DateTimes.MICROS_PER_DAY + interval.micros();
            }
        }
        return new LongVector(micros, intervals.nulls(), getScale(Field.EPOCH, TypeKind.INTERVAL));
    }

    private static Object createInfinity(long sign, boolean isNumeric) {
        Numeric infinity = Numeric.ofInfinity(Long.signum(sign));
        return isNumeric ? infinity : infinity.toDouble();
    }

    private static Object createResult(Field field, long unscaled, int scale, boolean isNumeric) {
        return isNumeric ? Numeric.ofUnscaled(unscaled, scale) : toDouble(field, unscaled, scale);
    }

    /** PostgreSQL adds the fraction to the whole seconds, which can round differently from one division. */
    private static double toDouble(Field field, long unscaled, int scale) {
        double divisor = (double) Numeric.getPowerOfTen(scale);
        long fraction = field == Field.EPOCH ? unscaled : unscaled % DateTimes.MICROS_PER_SECOND;
        return (double) (unscaled - fraction) / divisor + (double) fraction / divisor;
    }

    private static long extractUnscaled(Field field, TypeKind kind, long value, ZoneId zone) {
        if (field == Field.EPOCH) {
            return kind == TypeKind.DATE ? value * SECONDS_PER_DAY : value;
        }
        if (kind == TypeKind.DATE) {
            return extractFromDate(field, value);
        }
        if (kind == TypeKind.TIME) {
            return extractFromTime(field, value);
        }
        int offsetSeconds = TimeZones.getOffsetSeconds(zone, value);
        long local = value + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        return switch (field) {
            case TIMEZONE -> offsetSeconds;
            case TIMEZONE_HOUR -> offsetSeconds / 3600;
            case TIMEZONE_MINUTE -> offsetSeconds / 60 % 60;
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractFromTime(field, DateTimes.toTimeOfDay(local));
            default -> extractFromDate(field, DateTimes.toDate(local));
        };
    }

    private static long extractFromTime(Field field, long micros) {
        return switch (field) {
            case HOUR -> micros / DateTimes.MICROS_PER_HOUR;
            case MINUTE -> micros / DateTimes.MICROS_PER_MINUTE % 60;
            default -> micros % DateTimes.MICROS_PER_MINUTE;
        };
    }

    private static long extractFromDate(Field field, long days) {
        if (field == Field.DOW || field == Field.ISODOW) {
            // Day 0 is a Thursday.
            return field == Field.DOW ? Math.floorMod(days + 4, 7) : Math.floorMod(days + 3, 7) + 1;
        }
        LocalDate date = LocalDate.ofEpochDay(days);
        return switch (field) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> (date.getMonthValue() + 2) / 3;
            case YEAR -> skipZero(date.getYear());
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
            case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case DOY -> date.getDayOfYear();
            default -> days - DateTimes.MIN_DATE;
        };
    }

    /** The year before 1 is -1, and likewise for centuries and millennia. */
    static int skipZero(int number) {
        return number > 0 ? number : number - 1;
    }

    private static @Nullable Object extractFromInterval(Field field, Interval interval, boolean isNumeric) {
        int months = interval.months();
        if (interval.isInfinite()) {
            return field == Field.HOUR || field == Field.DAY || MONOTONIC_FIELDS.contains(field)
                    ? createInfinity(months, isNumeric)
                    : null;
        }
        if (field == Field.EPOCH) {
            long yearSeconds = (long) (months / 12) * 1461 * (SECONDS_PER_DAY / 4);
            long monthSeconds = (long) (months % 12) * Interval.DAYS_PER_MONTH * SECONDS_PER_DAY;
            long daySeconds = interval.days() * SECONDS_PER_DAY;
            return isNumeric
                    ? Numeric.of(BigDecimal.valueOf(interval.micros(), 6)
                            .add(BigDecimal.valueOf(yearSeconds + monthSeconds + daySeconds)))
                    : (double) interval.micros() / 1e6
                            + (double) yearSeconds
                            + (double) monthSeconds
                            + (double) daySeconds;
        }
        long unscaled = switch (field) {
            case DAY -> interval.days();
            case WEEK -> interval.days() / 7;
            case MONTH -> months % 12;
            case QUARTER -> months % 12 / 3 + (months < 0 ? -1 : 1);
            case YEAR, DECADE, CENTURY, MILLENNIUM ->
                months / TimeUnit.valueOf(field.name()).getMonths();
            default -> extractFromTime(field, interval.micros());
        };
        return createResult(field, unscaled, getScale(field, TypeKind.INTERVAL), isNumeric);
    }
}
