package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Text input and output of the integer, floating-point and numeric types. */
public final class NumberText {
    /** The result of {@link #parseShortDecimal} for text that needs the general parser. */
    static final long NOT_SHORT = Long.MIN_VALUE;

    private static final String DIGITS = "\\d++(?:_\\d++)*+";
    private static final Pattern INTEGER = Pattern.compile(
            "([+-]?)(?:(" + DIGITS + ")|0[xX]((?:_?\\p{XDigit}++)++)|0[oO]((?:_?[0-7]++)++)|0[bB]((?:_?[01]++)++))");
    private static final int[] RADIX_BY_GROUP = {0, 0, 10, 16, 8, 2};
    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?(?:%1$s(?:\\.(?:%1$s)?)?|\\.%1$s)(?:[eE][+-]?%1$s)?".formatted(DIGITS));
    private static final Pattern FLOATING_POINT = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern HEXADECIMAL_FLOATING_POINT =
            Pattern.compile("(?i)[+-]?0x(\\p{XDigit}++\\.?\\p{XDigit}*+)(p[+-]?\\d++)?");
    /** Longer text cannot be in range, and converting it takes quadratic time. */
    private static final int MAX_TEXT_LENGTH = Numeric.MAX_INTEGER_DIGITS + Numeric.MAX_SCALE + 16;

    private NumberText() {}

    /** Returns the unscaled value of a plain decimal with at most {@code scale} fractional and 18 total digits. */
    static long parseShortDecimal(String text, int scale) {
        int length = text.length();
        boolean isNegative = length > 0 && text.charAt(0) == '-';
        long unscaled = 0;
        int digitCount = 0;
        int pointIndex = -1;
        for (int index = isNegative ? 1 : 0; index < length; index++) {
            char character = text.charAt(index);
            if (character >= '0' && character <= '9') {
                unscaled = unscaled * 10 + (character - '0');
                digitCount++;
            } else if (character == '.' && pointIndex < 0 && scale > 0) {
                pointIndex = index;
            } else {
                return NOT_SHORT;
            }
        }
        int missingDigits = scale - (pointIndex < 0 ? 0 : length - pointIndex - 1);
        if (digitCount == 0 || missingDigits < 0 || digitCount + missingDigits > DataType.MAX_LONG_PRECISION) {
            return NOT_SHORT;
        }
        return (isNegative ? -unscaled : unscaled) * Numeric.getPowerOfTen(missingDigits);
    }

    /** Returns the byte form of a plain decimal of up to 18 digits that a wide numeric {@code type} does not round, or null for other text. */
    static byte @Nullable [] tryEncodeShortNumeric(DataType type, String text) {
        boolean isUnconstrained = type.precision() == DataType.UNSPECIFIED;
        if (!isUnconstrained && (type.precision() < DataType.MAX_LONG_PRECISION || type.scale() < 0)) {
            return null;
        }
        int pointIndex = text.indexOf('.');
        int scale = isUnconstrained ? (pointIndex < 0 ? 0 : text.length() - pointIndex - 1) : type.scale();
        long unscaled = parseShortDecimal(text, scale);
        return unscaled == NOT_SHORT ? null : Numeric.encodeUnscaled(unscaled, scale);
    }

    static long parseInteger(DataType type, String text) {
        long value = parseShortDecimal(text, 0);
        boolean fitsLong = true;
        if (value == NOT_SHORT) {
            BigInteger integer = findInteger(TextFormat.trimWhitespace(text));
            if (integer == null) {
                // PostgreSQL reports leading digits that overflow before it reaches the invalid character.
                Matcher prefix = INTEGER.matcher(text);
                if (prefix.lookingAt()
                        && prefix.group(2) != null
                        && !ValueValidator.isValidLong(type, parseShortDecimal(prefix.group(), 0))) {
                    throw createOutOfRange(type, text);
                }
                throw TextFormat.createInvalidSyntax(type.kind(), text);
            }
            fitsLong = integer.bitLength() < Long.SIZE;
            value = integer.longValue();
        }
        if (type.kind() == TypeKind.OID && value < 0 && value >= Integer.MIN_VALUE) {
            value &= 0xFFFF_FFFFL;
        }
        if (!fitsLong || !ValueValidator.isValidLong(type, value)) {
            throw createOutOfRange(type, text);
        }
        return value;
    }

    private static LivemirrorException createOutOfRange(DataType type, String text) {
        return new LivemirrorException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"" + text + "\" is out of range for type " + type.formatName());
    }

    /** Returns the value of a decimal, hexadecimal, octal or binary integer, or null for other text. */
    public static @Nullable BigInteger findInteger(String text) {
        Matcher matcher = INTEGER.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        if (text.length() > MAX_TEXT_LENGTH) {
            throw Numeric.createOverflow();
        }
        int group = 2;
        while (matcher.group(group) == null) {
            group++;
        }
        return new BigInteger(matcher.group(1) + matcher.group(group).replace("_", ""), RADIX_BY_GROUP[group]);
    }

    public static Numeric parseNumeric(String text) {
        String trimmed = TextFormat.trimWhitespace(text);
        if (DECIMAL.matcher(trimmed).matches()) {
            if (trimmed.length() > MAX_TEXT_LENGTH) {
                throw Numeric.createOverflow();
            }
            try {
                return Numeric.of(new BigDecimal(trimmed.replace("_", "")));
            } catch (NumberFormatException exponentOverflow) {
                throw Numeric.createOverflow();
            }
        }
        BigInteger integer = findInteger(trimmed);
        return integer != null
                ? Numeric.of(new BigDecimal(integer))
                : Numeric.ofDouble(parseSpecialValue(TypeKind.NUMERIC, text), 1);
    }

    public static double parseFloatingPoint(TypeKind kind, String text) {
        String trimmed = TextFormat.trimWhitespace(text);
        Matcher matcher = FLOATING_POINT.matcher(trimmed);
        if (!matcher.matches()) {
            matcher = HEXADECIMAL_FLOATING_POINT.matcher(trimmed);
            if (!matcher.matches()) {
                return parseSpecialValue(kind, text);
            }
            trimmed += matcher.group(2) == null ? "p0" : "";
        }
        double value = kind == TypeKind.REAL ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        if (Double.isInfinite(value) || (value == 0 && matcher.group(1).chars().anyMatch(digit -> digit > '0'))) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "\"" + text + "\" is out of range for type " + kind.getSqlName());
        }
        return value;
    }

    private static double parseSpecialValue(TypeKind kind, String text) {
        String word = TextFormat.trimWhitespace(text).toLowerCase(Locale.ROOT);
        if (word.equals("nan") || (kind != TypeKind.NUMERIC && (word.equals("+nan") || word.equals("-nan")))) {
            return Double.NaN;
        }
        return switch (word) {
            case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
            case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
            default -> throw TextFormat.createInvalidSyntax(kind, text);
        };
    }

    /** Returns the shortest text that reads back as {@code value}. */
    public static String formatFloatingPoint(TypeKind kind, double value) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String sign = Math.copySign(1, value) < 0 ? "-" : "";
        if (value == 0) {
            return sign + "0";
        }
        BigDecimal decimal =
                findShortestDecimal(kind == TypeKind.REAL, Math.abs(value)).stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < (kind == TypeKind.REAL ? 6 : 15)) {
            return sign + decimal.toPlainString();
        }
        return sign
                + decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /** Java prints at least two digits, and accepts a decimal midway between two values; PostgreSQL does neither. */
    private static BigDecimal findShortestDecimal(boolean isReal, double value) {
        if (isReal ? value < 0x1p24 && value >= Float.MIN_NORMAL : value < 0x1p53 && value >= Double.MIN_NORMAL) {
            return new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value));
        }
        BigDecimal exact = new BigDecimal(value);
        BigDecimal gapBelow = new BigDecimal(value - (isReal ? Math.nextDown((float) value) : Math.nextDown(value)));
        BigDecimal gapAbove = new BigDecimal(isReal ? Math.ulp((float) value) : Math.ulp(value));
        for (int precision = 1; ; precision++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal candidate = exact.round(new MathContext(precision, mode));
                BigDecimal error = candidate.subtract(exact);
                if (error.abs().multiply(BigDecimal.TWO).compareTo(error.signum() < 0 ? gapBelow : gapAbove) < 0) {
                    return candidate;
                }
            }
        }
    }
}
