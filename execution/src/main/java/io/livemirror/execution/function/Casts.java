package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.BinaryFormat;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Inet;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.JsonValue.JsonBoolean;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonNumber;
import io.livemirror.core.type.Money;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.NumberText;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeModifiers;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts values between types. {@link Coercions} decides which conversions are allowed. */
public final class Casts {
    private static final Map<String, Integer> RELATIVE_DAYS =
            Map.of("yesterday", -1, "today", 0, "tomorrow", 1, "now", 0);

    private Casts() {}

    /** Returns whether every vector of {@code source} is also a vector of {@code target} with the same values. */
    public static boolean isIdentity(DataType source, DataType target) {
        if (source.findCollation() != null || target.findCollation() != null) {
            return isIdentity(source.removeCollation(), target.removeCollation());
        }
        TypeKind from = source.kind();
        TypeKind to = target.kind();
        if (source.equals(target) || target.precision() != DataType.UNSPECIFIED) {
            return source.equals(target);
        }
        if (to == TypeKind.TEXT || to == TypeKind.VARCHAR) {
            return (from.isString() && ValueOrder.isIdentity(source))
                    || from == TypeKind.UNKNOWN
                    || from == TypeKind.CITEXT
                    || from == TypeKind.ENUM
                    || (from == TypeKind.OPAQUE && !OpaqueType.usesTimeZone(source))
                    || from == TypeKind.JSON
                    || from == TypeKind.JSONB;
        }
        if (from == to) {
            return from != TypeKind.CHAR && from != TypeKind.ARRAY;
        }
        return (from.isInteger() && to.isInteger() && from.getLength() < to.getLength())
                || (from.isInteger() && from != TypeKind.BIGINT && to == TypeKind.NUMERIC)
                || (from == TypeKind.REAL && to == TypeKind.DOUBLE)
                || (from == TypeKind.BOOLEAN && to == TypeKind.INTEGER);
    }

    /** Returns whether {@code text} is a date or time that depends on when the transaction started. */
    public static boolean isRelativeTime(String text) {
        return RELATIVE_DAYS.containsKey(TextFormat.trimWhitespace(text).toLowerCase(Locale.ROOT));
    }

    public static Kernel createKernel(DataType source, DataType target, boolean explicit, EvaluationContext context) {
        if (isIdentity(source, target)) {
            return (arguments, _) -> arguments[0];
        }
        LongUnaryOperator conversion = findLongConversion(source.kind(), target, context);
        if (conversion != null && target.kind() == TypeKind.DATE) {
            ZoneId zone = DateTimeFunctions.getZone(source, context);
            return (arguments, rowCount) -> TimeBuckets.mapTimestamps(
                    (LongVector) arguments[0], rowCount, zone, DateTimes.MICROS_PER_DAY, conversion);
        }
        if (conversion != null) {
            return RowKernels.fromLongFunction(conversion);
        }
        Call call = new Call("cast", List.of(new ColumnReference(0, source)), target);
        Kernel general = RowKernels.fromRowFunction(
                        row -> convertValue(source, target, row.getValue(0), explicit, context), true)
                .createKernel(call, context);
        if (NumberTextKernels.readsText(source.kind())) {
            return NumberTextKernels.createParser(target, general);
        }
        if (source.kind().isInteger() && target.kind() == TypeKind.TEXT) {
            return NumberTextKernels::formatIntegers;
        }
        if (source.kind() != TypeKind.NUMERIC && !source.kind().isInteger()) {
            return general;
        }
        return (arguments, rowCount) -> {
            ColumnVector result =
                    arguments[0] instanceof LongVector input ? convertUnscaled(input, rowCount, target) : null;
            return result != null ? result : general.apply(arguments, rowCount);
        };
    }

    /** Converts an integer or numeric vector without boxing, or returns null. */
    static @Nullable LongVector convertUnscaled(LongVector input, int rowCount, DataType target) {
        int bitCount = LongArithmetic.measureBits(input.values(), rowCount);
        long divisor = Numeric.getPowerOfTen(input.scale());
        if (bitCount > LongArithmetic.SAFE_BITS) {
            return null;
        }
        if (target.kind().isInteger()) {
            return RowKernels.mapLongs(
                    input,
                    rowCount,
                    value -> ArithmeticOperators.checkInteger(target, LongArithmetic.divideRounded(value, divisor)),
                    0);
        }
        if (target.kind() == TypeKind.DOUBLE && bitCount <= Double.PRECISION) {
            // Both operands are exact, so the quotient is correctly rounded.
            return RowKernels.mapLongs(
                    input, rowCount, value -> Double.doubleToRawLongBits((double) value / (double) divisor), 0);
        }
        if (target.equals(DataType.NUMERIC)) {
            return input;
        }
        if (target.kind() != TypeKind.NUMERIC || target.scale() < 0 || target.scale() > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        LongVector rounded = roundToScale(input, rowCount, target.scale());
        for (int rowIndex = 0;
                rounded != null && target.precision() <= DataType.MAX_LONG_PRECISION && rowIndex < rowCount;
                rowIndex++) {
            if (!rounded.isNull(rowIndex) && !ValueValidator.isValidLong(target, rounded.values()[rowIndex])) {
                return null;
            }
        }
        return rounded;
    }

    /** Rounds a vector without NaN to a {@code scale} from 0 to 18, or returns null if a value may not fit. */
    static @Nullable LongVector roundToScale(LongVector input, int rowCount, int scale) {
        if (scale >= input.scale()) {
            return LongArithmetic.increaseScale(input, rowCount, scale);
        }
        long divisor = Numeric.getPowerOfTen(input.scale() - scale);
        return RowKernels.mapLongs(input, rowCount, value -> LongArithmetic.divideRounded(value, divisor), scale);
    }

    /** Returns the conversion between two kinds that are always LONG, or null for other kinds. */
    private static @Nullable LongUnaryOperator findLongConversion(
            TypeKind from, DataType target, EvaluationContext context) {
        TypeKind to = target.kind();
        if (from.getCategory() == 'D' && to.getCategory() == 'D' && target.precision() == DataType.UNSPECIFIED) {
            // The time of an infinite timestamp is null.
            return to == TypeKind.TIME ? null : createDateTimeConversion(from, to, context.getTimeZone());
        }
        if (from.isFloatingPoint() && to.isInteger()) {
            return bits -> roundToInteger(target, Double.longBitsToDouble(bits));
        }
        if (from == TypeKind.DOUBLE && to == TypeKind.REAL) {
            return bits -> Double.doubleToRawLongBits(roundToReal(Double.longBitsToDouble(bits)));
        }
        if (from == TypeKind.OID && to.isInteger()) {
            return value -> to == TypeKind.INTEGER ? (int) value : value;
        }
        if (!from.isInteger()) {
            return null;
        }
        return switch (to) {
            case SMALLINT, INTEGER, BIGINT -> value -> ArithmeticOperators.checkInteger(target, value);
            case OID ->
                value -> from == TypeKind.BIGINT
                        ? ArithmeticOperators.checkInteger(target, value)
                        : value & 0xFFFF_FFFFL;
            case BOOLEAN -> value -> value == 0 ? 0 : 1;
            case REAL -> value -> Double.doubleToRawLongBits((float) value);
            case DOUBLE -> value -> Double.doubleToRawLongBits((double) value);
            default -> null;
        };
    }

    private static LongUnaryOperator createDateTimeConversion(TypeKind from, TypeKind to, ZoneId zone) {
        return value -> {
            if (from == to) {
                return value;
            }
            long local = from == TypeKind.DATE
                    ? DateTimes.toTimestamp(value, 0)
                    : from == TypeKind.TIMESTAMPTZ ? TimeZones.toLocal(value, zone) : value;
            return switch (to) {
                case DATE -> DateTimes.toDate(local);
                case TIME -> DateTimes.toTimeOfDay(local);
                case TIMESTAMPTZ -> TimeZones.toUtc(local, zone);
                default -> DateTimes.isInfinite(local) ? local : DateTimes.checkTimestamp(local);
            };
        };
    }

    static @Nullable Object convertValue(
            DataType source, DataType target, Object value, boolean explicit, EvaluationContext context) {
        Object converted;
        if (source.kind() == TypeKind.ARRAY && target.kind() == TypeKind.ARRAY) {
            converted = Values.mapElements(
                    value,
                    element ->
                            convertValue(source.getElementType(), target.getElementType(), element, explicit, context));
        } else if (source.kind() == target.kind()) {
            converted = value instanceof String text ? TypeModifiers.addPadding(source, text) : value;
        } else {
            converted = convertKind(source, target.removeModifiers(), value, context);
        }
        return converted == null ? null : TypeModifiers.applyModifiers(target, converted, explicit);
    }

    private static @Nullable Object convertKind(
            DataType source, DataType target, Object value, EvaluationContext context) {
        TypeKind from = source.kind();
        TypeKind to = target.kind();
        LongUnaryOperator conversion = findLongConversion(from, target, context);
        if (conversion != null || (isIdentity(source, target) && target.getPhysicalType() == PhysicalType.LONG)) {
            return Values.fromLong(
                    to, conversion == null ? Values.toLong(value) : conversion.applyAsLong(Values.toLong(value)), 0);
        }
        if (to.isString()) {
            return switch (from) {
                case BOOLEAN ->
                    to == TypeKind.NAME
                            ? TextFormat.formatObject(source, value, context.getTimeZone())
                            : value.toString();
                case CHAR -> TypeModifiers.removePadding((String) value);
                case INET -> to == TypeKind.NAME ? value.toString() : ((Inet) value).formatWithMask();
                default -> TextFormat.formatObject(source, value, context.getTimeZone());
            };
        }
        if (to.isOidAlias()) {
            return ObjectIdentifiers.convertValue(to, value, context);
        }
        return switch (value) {
            case String text when from == TypeKind.INTERNAL_CHAR -> text.isEmpty() ? 0L : (long) text.charAt(0);
            case String text -> parseText(target, TypeModifiers.addPadding(source, text), context);
            case Numeric numeric -> convertNumeric(target, numeric);
            case Money money -> Numeric.of(MoneyFormat.fromType(source).toDecimal(money));
            case Long integer when to == TypeKind.MONEY -> convertNumeric(target, Numeric.of(integer));
            case Inet inet ->
                to == TypeKind.CIDR
                        ? inet.toNetwork(inet.maskLength())
                        : inet.withAddress(inet.address(), inet.maskLength());
            case Double real -> Numeric.ofDouble(real, from == TypeKind.REAL ? 6 : 15);
            case JsonValue json -> to == TypeKind.JSON ? json.format() : convertJson(target, json);
            case ObjectIdentifier identifier ->
                to == TypeKind.INTEGER ? (long) (int) identifier.oid() : identifier.oid();
            case Interval interval -> {
                if (interval.isInfinite()) {
                    throw new LivemirrorException(
                            SqlState.DATETIME_FIELD_OVERFLOW, "cannot convert infinite interval to time");
                }
                yield interval.getSpanMicrosOfDay();
            }
            case byte[] bytes -> {
                int length = to.getLength();
                if (bytes.length > length) {
                    throw ArithmeticOperators.createOutOfRange(target);
                }
                yield BinaryFormat.parseObject(
                        target,
                        ByteBuffer.allocate(length)
                                .put(length - bytes.length, bytes)
                                .array());
            }
            default -> convertLong(source, to, (Long) value, context);
        };
    }

    private static @Nullable Object convertLong(DataType source, TypeKind to, long value, EvaluationContext context) {
        return switch (to) {
            case NUMERIC -> Numeric.of(value);
            case INTERVAL -> new Interval(0, 0, value);
            case TIME ->
                DateTimes.isInfinite(value)
                        ? null
                        : createDateTimeConversion(source.kind(), to, context.getTimeZone())
                                .applyAsLong(value);
            case BYTEA -> BinaryFormat.formatObject(source, value);
            default -> {
                if (value < 0 || value > Byte.MAX_VALUE) {
                    throw LivemirrorException.createUnsupported(
                            "a \"char\" value of " + value + ", which is outside ASCII,");
                }
                yield value == 0 ? "" : String.valueOf((char) value);
            }
        };
    }

    private static @Nullable Object parseText(DataType target, String text, EvaluationContext context) {
        if (target.kind().getCategory() != 'D' || !isRelativeTime(text)) {
            return TextFormat.parseObject(target, text, context.getTimeZone());
        }
        String word = TextFormat.trimWhitespace(text).toLowerCase(Locale.ROOT);
        long now = context.getTransactionTimestampMicros();
        if (word.equals("now")) {
            return convertValue(DataType.TIMESTAMPTZ, target, now, false, context);
        }
        long date =
                DateTimes.toDate(TimeZones.toLocal(now, context.getTimeZone())) + RELATIVE_DAYS.getOrDefault(word, 0);
        return target.kind() == TypeKind.TIME
                ? TextFormat.parseObject(target, text, context.getTimeZone())
                : convertValue(DataType.DATE, target, date, false, context);
    }

    private static Object convertNumeric(DataType target, Numeric value) {
        if (target.kind().isFloatingPoint()) {
            return NumberText.parseFloatingPoint(target.kind(), value.toString());
        }
        if (!value.isFinite()) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot convert " + (value.isNaN() ? "NaN" : "infinity") + " to " + target.formatName());
        }
        if (target.kind() == TypeKind.MONEY) {
            return MoneyFormat.fromType(target).roundDecimal(value.toBigDecimal());
        }
        BigInteger rounded =
                value.toBigDecimal().setScale(0, RoundingMode.HALF_UP).unscaledValue();
        if (rounded.bitLength() >= Long.SIZE) {
            throw ArithmeticOperators.createOutOfRange(target);
        }
        return ArithmeticOperators.checkInteger(target, rounded.longValue());
    }

    private static @Nullable Object convertJson(DataType target, JsonValue json) {
        return switch (json) {
            case JsonNull _ -> null;
            case JsonBoolean(boolean value) when target.kind() == TypeKind.BOOLEAN -> value;
            case JsonNumber(Numeric value)
            when target.kind() != TypeKind.BOOLEAN ->
                target.kind() == TypeKind.NUMERIC ? value : convertNumeric(target, value);
            default ->
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "cannot cast jsonb " + json.getTypeName() + " to type " + target.formatName());
        };
    }

    private static long roundToInteger(DataType target, double value) {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw ArithmeticOperators.createOutOfRange(target);
        }
        return ArithmeticOperators.checkInteger(target, (long) rounded);
    }

    private static double roundToReal(double value) {
        return ArithmeticOperators.checkFloatingPoint((float) value, Double.isInfinite(value), value == 0);
    }
}
