package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.math.RoundingMode;

/** Enforces a type's precision, scale or length on a boxed value. */
public final class TypeModifiers {
    public static final int MAX_NAME_BYTES = 63;

    private TypeModifiers() {}

    /** Rounds or checks {@code value}. If {@code truncates} is false, a string that is too long is an error. */
    public static Object applyModifiers(DataType type, Object value, boolean truncates) {
        if (type.kind() == TypeKind.NAME) {
            return truncateToBytes((String) value, MAX_NAME_BYTES);
        }
        if (type.kind() == TypeKind.INTERNAL_CHAR) {
            return truncateToBytes((String) value, 1);
        }
        if (type.precision() == DataType.UNSPECIFIED) {
            return value;
        }
        return switch (value) {
            case Numeric numeric -> roundNumeric(type, numeric);
            case String text -> limitLength(type, text, truncates);
            case Long micros -> roundTime(type, micros);
            case Interval interval ->
                interval.isInfinite()
                        ? interval
                        : new Interval(
                                interval.months(),
                                interval.days(),
                                DateTimes.roundMicros(interval.micros(), type.precision()));
            default -> Values.mapElements(value, element -> applyModifiers(type.getElementType(), element, truncates));
        };
    }

    static long roundTime(DataType type, long micros) {
        if (type.precision() == DataType.UNSPECIFIED || DateTimes.isInfinite(micros)) {
            return micros;
        }
        long origin = type.kind() == TypeKind.TIME ? 0 : DateTimes.POSTGRES_EPOCH_MICROS;
        return DateTimes.checkTimestamp(origin + DateTimes.roundMicros(micros - origin, type.precision()));
    }

    private static Numeric roundNumeric(DataType type, Numeric value) {
        Numeric rounded = value.round(type.scale(), RoundingMode.HALF_UP);
        int integerDigits = type.precision() - type.scale();
        if (rounded.isInfinite()
                || (rounded.getSign() != 0
                        && rounded.toBigDecimal().precision() - rounded.getScale() > integerDigits)) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric field overflow: type " + type.formatName()
                            + " must round to an absolute value less than 10^" + integerDigits);
        }
        return rounded;
    }

    private static String limitLength(DataType type, String text, boolean truncates) {
        String limited = text;
        if (text.length() > type.precision() && text.codePointCount(0, text.length()) > type.precision()) {
            limited = text.substring(0, text.offsetByCodePoints(0, type.precision()));
            if (!truncates && removePadding(text).length() > limited.length()) {
                throw new LivemirrorException(
                        SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type.formatName());
            }
        }
        return type.kind() == TypeKind.CHAR ? removePadding(limited) : limited;
    }

    public static String removePadding(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    /** Returns a value of {@code type} with the trailing spaces that PostgreSQL stores for character(n). */
    public static String addPadding(DataType type, String text) {
        int missingCount = type.kind() == TypeKind.CHAR ? type.precision() - text.codePointCount(0, text.length()) : 0;
        return missingCount > 0 ? text + " ".repeat(missingCount) : text;
    }

    private static String truncateToBytes(String text, int maxBytes) {
        byte[] bytes = text.getBytes(UTF_8);
        if (bytes.length <= maxBytes) {
            return text;
        }
        int end = maxBytes;
        while (Utf8.isContinuation(bytes[end])) {
            end--;
        }
        return new String(bytes, 0, end, UTF_8);
    }
}
