package io.livemirror.server.load;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/** Converts Parquet values to PostgreSQL's text format. The extreme dates and timestamps are the infinities, as in an export. */
final class ParquetValues {
    private static final long EPOCH_JULIAN_DAY = 2_440_588;
    private static final Set<TypeKind> DATETIME_KINDS =
            Set.of(TypeKind.TIME, TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private ParquetValues() {}

    static Function<ColumnReader, String> createFormatter(Type field, DataType target, ArrowMetadata arrowMetadata) {
        if ((field.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation
                        || (field.isPrimitive()
                                && field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96))
                && !field.isRepetition(Type.Repetition.REPEATED)
                && DATETIME_KINDS.contains(target.kind())
                && target.kind() != TypeKind.TIMESTAMPTZ) {
            // These types ignore the offset, and keep the writer's local time.
            ZoneId zone = arrowMetadata.resolveTimeZone(field.getName());
            return column -> TextFormat.formatObject(
                    DataType.TIMESTAMPTZ,
                    field.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation timestamp
                            ? toMicros(column.getLong(), timestamp.getUnit())
                            : readLegacyTimestamp(column),
                    zone);
        }
        ChronoUnit durationUnit = arrowMetadata.findDurationUnit(field.getName());
        if (durationUnit != null && target.kind() == TypeKind.INTERVAL) {
            return column -> formatDuration(Duration.of(column.getLong(), durationUnit));
        }
        if (durationUnit != null && DATETIME_KINDS.contains(target.kind())) {
            return column -> formatTimeOfDay(Duration.of(column.getLong(), durationUnit), target);
        }
        Function<ColumnReader, String> formatter = createFormatter(field, target);
        if (target.kind() == TypeKind.MONEY && !isString(field)) {
            String decimalPoint = MoneyFormat.fromType(target).decimalPoint();
            return formatter.andThen(number -> number.replace(".", decimalPoint));
        }
        return formatter;
    }

    private static boolean isString(Type field) {
        return field.getLogicalTypeAnnotation() instanceof StringLogicalTypeAnnotation
                || (field.getLogicalTypeAnnotation() == null
                        && field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY);
    }

    private static Function<ColumnReader, String> createFormatter(Type field, DataType target) {
        if (!field.isPrimitive() || field.isRepetition(Type.Repetition.REPEATED)) {
            throw LivemirrorException.createUnsupported("the nested Parquet column \"" + field.getName() + "\"");
        }
        PrimitiveTypeName physicalType = field.asPrimitiveType().getPrimitiveTypeName();
        boolean isInt32 = physicalType == PrimitiveTypeName.INT32;
        return switch (field.getLogicalTypeAnnotation()) {
            case null -> createPlainFormatter(physicalType, target);
            case UnknownLogicalTypeAnnotation _ -> createPlainFormatter(physicalType, target);
            case IntLogicalTypeAnnotation integer when integer.isSigned() -> createPlainFormatter(physicalType, target);
            case IntLogicalTypeAnnotation _ ->
                column -> isInt32
                        ? Integer.toUnsignedString(column.getInteger())
                        : Long.toUnsignedString(column.getLong());
            case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _, JsonLogicalTypeAnnotation _ ->
                ParquetValues::decodeText;
            case UUIDLogicalTypeAnnotation _ ->
                column -> formatValue(DataType.UUID, column.getBinary().getBytes());
            case DecimalLogicalTypeAnnotation decimal ->
                column -> new BigDecimal(readUnscaled(column, physicalType), decimal.getScale()).toPlainString();
            case DateLogicalTypeAnnotation _ ->
                column -> formatValue(DataType.DATE, mapInfinity(column.getInteger(), Integer.MAX_VALUE));
            case TimeLogicalTypeAnnotation time ->
                column -> formatValue(
                        DataType.TIME, toMicros(isInt32 ? column.getInteger() : column.getLong(), time.getUnit()));
            case TimestampLogicalTypeAnnotation timestamp -> {
                // A timestamptz column takes a timestamp without a zone as UTC.
                DataType type = timestamp.isAdjustedToUTC() || target.kind() == TypeKind.TIMESTAMPTZ
                        ? DataType.TIMESTAMPTZ
                        : DataType.TIMESTAMP;
                yield column -> formatValue(type, toMicros(column.getLong(), timestamp.getUnit()));
            }
            default -> throw LivemirrorException.createUnsupported("the Parquet type of column " + field);
        };
    }

    private static Function<ColumnReader, String> createPlainFormatter(PrimitiveTypeName type, DataType target) {
        return switch (type) {
            case BOOLEAN -> column -> Boolean.toString(column.getBoolean());
            case INT32 -> column -> Integer.toString(column.getInteger());
            case INT64 -> column -> Long.toString(column.getLong());
            case FLOAT -> column -> formatFloat(column.getFloat(), DataType.REAL, target);
            case DOUBLE -> column -> formatFloat(column.getDouble(), DataType.DOUBLE, target);
            case BINARY, FIXED_LEN_BYTE_ARRAY ->
                target.kind() == TypeKind.BYTEA
                        ? column ->
                                formatValue(DataType.BYTEA, column.getBinary().getBytes())
                        : ParquetValues::decodeText;
            case INT96 -> ParquetValues::formatLegacyTimestamp;
        };
    }

    /** Some writers store strings without an annotation. */
    private static String decodeText(ColumnReader column) {
        return Utf8.decodeText(
                column.getBinary().getBytes(), 0, column.getBinary().length());
    }

    /** Returns the shortest digits that identify the value in {@code fileType}, unless {@code target} holds it exactly. */
    private static String formatFloat(double value, DataType fileType, DataType target) {
        boolean isWhole = Double.isFinite(value) && value == Math.rint(value);
        if (target.kind().isInteger() && isWhole) {
            // From there on, neighboring integers share a value, so the writer's integer is unknown.
            if (Math.ulp(value) > 1 || (fileType.equals(DataType.REAL) && Math.ulp((float) value) > 1)) {
                throw new LivemirrorException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        "the floating-point value %s is too large to be an exact integer; write the column as integers"
                                .formatted(value));
            }
            return Long.toString((long) value);
        }
        String text = formatValue(target.kind() == TypeKind.DOUBLE ? DataType.DOUBLE : fileType, value);
        if (!Double.isFinite(value) || (target.kind() != TypeKind.NUMERIC && target.kind() != TypeKind.MONEY)) {
            return text;
        }
        BigDecimal exact = new BigDecimal(value);
        BigDecimal shortest = new BigDecimal(text);
        return (isExactDecimal(exact, shortest, fileType, target) ? exact : shortest).toPlainString();
    }

    /**
     * Returns whether a float is a decimal such as 1234567.25, whose shortest digits are another number. The exact value of
     * a rounded decimal such as 19.99 has many more digits, and its shortest digits are the ones that were written.
     */
    private static boolean isExactDecimal(BigDecimal exact, BigDecimal shortest, DataType fileType, DataType target) {
        boolean isReal = fileType.equals(DataType.REAL);
        int roundTripDigitCount = isReal ? 6 : 15;
        int maxDigitCount = isReal ? 12 : 20;
        int digitCount = shortest.stripTrailingZeros().precision();
        if (digitCount <= roundTripDigitCount || exact.precision() > maxDigitCount) {
            return false;
        } else if (target.kind() == TypeKind.MONEY) {
            return exact.scale() <= MoneyFormat.fromType(target).fractionDigits();
        }
        // Most decimals with one more digit survive a round trip too, so only a declared scale overrides them.
        return target.precision() == DataType.UNSPECIFIED
                ? digitCount > roundTripDigitCount + 1
                : exact.scale() <= target.scale();
    }

    private static String formatTimeOfDay(Duration duration, DataType target) {
        if (target.kind() != TypeKind.TIME || duration.isNegative() || duration.compareTo(Duration.ofDays(1)) > 0) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "the duration of %s is not a value of type %s; load it into an interval column"
                            .formatted(formatDuration(duration), target.formatName()));
        }
        return formatValue(DataType.TIME, toMicros(duration.toNanos(), LogicalTypeAnnotation.TimeUnit.NANOS));
    }

    private static String formatDuration(Duration duration) {
        BigDecimal seconds = BigDecimal.valueOf(duration.getSeconds()).add(BigDecimal.valueOf(duration.getNano(), 9));
        return seconds.toPlainString() + " seconds";
    }

    /** Spark and Hive write a timestamp as the nanoseconds of the day and the Julian day. */
    private static String formatLegacyTimestamp(ColumnReader column) {
        return formatValue(DataType.TIMESTAMPTZ, readLegacyTimestamp(column));
    }

    private static long readLegacyTimestamp(ColumnReader column) {
        ByteBuffer bytes = column.getBinary().toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        long micros = toMicros(bytes.getLong(), LogicalTypeAnnotation.TimeUnit.NANOS);
        return TimeUnit.DAYS.toMicros(bytes.getInt() - EPOCH_JULIAN_DAY) + micros;
    }

    private static BigInteger readUnscaled(ColumnReader column, PrimitiveTypeName type) {
        return switch (type) {
            case INT32 -> BigInteger.valueOf(column.getInteger());
            case INT64 -> BigInteger.valueOf(column.getLong());
            default -> new BigInteger(column.getBinary().getBytes());
        };
    }

    private static long mapInfinity(long value, long maxValue) {
        return value >= maxValue ? Long.MAX_VALUE : value <= -maxValue ? Long.MIN_VALUE : value;
    }

    private static long toMicros(long value, LogicalTypeAnnotation.TimeUnit unit) {
        // The extreme nanoseconds are ordinary dates, in the years 1677 and 2262.
        if (unit != LogicalTypeAnnotation.TimeUnit.NANOS && (value == Long.MAX_VALUE || value <= -Long.MAX_VALUE)) {
            return mapInfinity(value, Long.MAX_VALUE);
        }
        return switch (unit) {
            case MILLIS -> Math.multiplyExact(value, 1000);
            case MICROS -> value;
            case NANOS -> Math.floorDiv(value, 1000) + (Math.floorMod(value, 1000) >= 500 ? 1 : 0);
        };
    }

    private static String formatValue(DataType type, Object value) {
        return TextFormat.formatObject(type, value, ZoneOffset.UTC);
    }
}
