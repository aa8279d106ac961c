package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.LongVector;
import java.time.ZoneOffset;
import java.util.Arrays;

/** Checks that an untrusted column value is one that the type's input function could have produced. */
public final class ValueValidator {
    private ValueValidator() {}

    public static boolean isValidLong(DataType type, long value) {
        return switch (type.kind()) {
            case BOOLEAN -> value >>> 1 == 0;
            case SMALLINT -> value == (short) value;
            case INTEGER -> value == (int) value;
            case OID -> value >>> Integer.SIZE == 0;
            case BIGINT, DOUBLE -> true;
            case REAL -> {
                double real = Double.longBitsToDouble(value);
                yield Double.isNaN(real) || real == (float) real;
            }
            case NUMERIC -> {
                long limit = Numeric.getPowerOfTen(type.precision());
                yield (value > -limit && value < limit) || value == LongVector.NUMERIC_NAN;
            }
            case DATE -> (value >= DateTimes.MIN_DATE && value <= DateTimes.MAX_DATE) || DateTimes.isInfinite(value);
            case TIME -> value >= 0 && value <= DateTimes.MICROS_PER_DAY && isRounded(type, value);
            case TIMESTAMP, TIMESTAMPTZ ->
                (value >= DateTimes.MIN_TIMESTAMP && value <= DateTimes.MAX_TIMESTAMP && isRounded(type, value))
                        || DateTimes.isInfinite(value);
            default -> false;
        };
    }

    public static boolean isValidBytes(DataType type, byte[] data, int start, int length) {
        return switch (type.kind()) {
            case BYTEA -> true;
            case UUID -> length == 16;
            case ARRAY -> Utf8.isValidText(data, start, length) && isValidArray(type, data, start, length);
            case MONEY -> {
                byte[] canonical = Money.fromBytes(data, start, length).toBytes();
                yield Arrays.equals(canonical, 0, canonical.length, data, start, start + length);
            }
            case INET, CIDR ->
                (type.kind() == TypeKind.INET && CommonForms.isHostAddress(data, start, start + length))
                        || (Utf8.isValidText(data, start, length) && isCanonicalText(type, data, start, length));
            case TEXT, VARCHAR, CITEXT, ENUM, OPAQUE -> isValidString(type, data, start, length);
            case CHAR ->
                isValidString(type, data, start, length)
                        && (type.precision() == DataType.UNSPECIFIED || length == 0 || data[start + length - 1] != ' ');
            case INTERVAL -> length == Interval.BYTES && isCanonical(type, data, start, length);
            case NUMERIC ->
                (length == 1 || length > Numeric.HEADER_LENGTH)
                        && length < Numeric.MAX_INTEGER_DIGITS
                        && (isShortCanonicalNumeric(type, data, start, length)
                                || isCanonical(type, data, start, length));
            case JSONB -> Utf8.isValidText(data, start, length) && JsonbValidator.isNormalized(data, start, length);
            case JSON ->
                Utf8.isValidText(data, start, length)
                        && (CommonForms.isPlainJson(data, start, start + length)
                                || isCanonical(type, data, start, length));
            default -> false;
        };
    }

    /** Accepts most numerics of up to 18 digits without allocating. */
    private static boolean isShortCanonicalNumeric(DataType type, byte[] data, int start, int length) {
        int scale = NumericVectors.readShortScale(data, start, length);
        if (scale == NumericVectors.NO_SCALE || !Numeric.isFiniteCategory(data[start])) {
            return false;
        }
        long unscaled = NumericVectors.readUnscaled(data, start, length);
        boolean isConstrained = type.precision() != DataType.UNSPECIFIED;
        long limit = Numeric.getPowerOfTen(
                isConstrained ? Math.min(type.precision(), DataType.MAX_LONG_PRECISION) : DataType.MAX_LONG_PRECISION);
        return (!isConstrained || scale == type.scale())
                && unscaled > -limit
                && unscaled < limit
                && length == Numeric.HEADER_LENGTH + Numeric.countUnscaledBytes(unscaled);
    }

    private static boolean isRounded(DataType type, long micros) {
        return type.precision() == DataType.UNSPECIFIED || micros % Numeric.getPowerOfTen(6 - type.precision()) == 0;
    }

    private static boolean isValidString(DataType type, byte[] data, int start, int length) {
        return Utf8.isValidText(data, start, length)
                && (type.precision() == DataType.UNSPECIFIED
                        || length <= type.precision()
                        || Utf8.countCodePoints(data, start, length) <= type.precision());
    }

    /** An array is compared by its elements, so any text that parses will do. */
    private static boolean isValidArray(DataType type, byte[] data, int start, int length) {
        DataType elementType = type.withDetails(null).getElementType();
        if (CommonForms.isFlatArray(elementType, data, start, start + length)) {
            return true;
        }
        try {
            ArrayText.visitElements(new String(data, start, length, UTF_8), element -> {
                if (element != null) {
                    TextFormat.parseObject(elementType, element, ZoneOffset.UTC);
                }
            });
            return ArrayText.isTextForm(data[start]);
        } catch (LivemirrorException invalid) {
            return false;
        }
    }

    private static boolean isCanonicalText(DataType type, byte[] data, int start, int length) {
        try {
            Object value = TextFormat.parseObject(
                    type.withDetails(null), new String(data, start, length, UTF_8), ZoneOffset.UTC);
            return Arrays.equals(Values.toBytes(value), Arrays.copyOfRange(data, start, start + length));
        } catch (LivemirrorException invalid) {
            return false;
        }
    }

    /** Returns whether decoding the bytes, enforcing the type's limits and encoding them again changes nothing. */
    private static boolean isCanonical(DataType type, byte[] data, int start, int length) {
        try {
            Object value = Values.fromBytes(type, data, start, length);
            if (value instanceof String json) {
                JsonParser.validate(json);
                return true;
            }
            if (value instanceof Numeric numeric && numeric.isFinite()) {
                value = Numeric.of(numeric.toBigDecimal());
            }
            byte[] canonical = Values.toBytes(TypeModifiers.applyModifiers(type, value, false));
            return Arrays.equals(canonical, 0, canonical.length, data, start, start + length);
        } catch (LivemirrorException invalid) {
            return false;
        }
    }
}
