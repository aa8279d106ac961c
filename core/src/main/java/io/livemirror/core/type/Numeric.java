package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A value of PostgreSQL's numeric type: a decimal with a display scale, NaN or an infinity. {@link #compareTo} is the
 * SQL order, in which NaN is greatest and 1.0 equals 1.00; {@link #equals} also compares the display scale.
 *
 * <p>The byte form is the category's ordinal, then for a finite value the 2-byte scale and the two's complement
 * unscaled value, both big-endian.
 */
public final class Numeric implements Comparable<Numeric> {
    public static final Numeric ZERO = new Numeric(Category.FINITE, BigDecimal.ZERO);
    public static final Numeric NAN = new Numeric(Category.NAN, BigDecimal.ZERO);
    public static final Numeric POSITIVE_INFINITY = new Numeric(Category.POSITIVE_INFINITY, BigDecimal.ONE);
    public static final Numeric NEGATIVE_INFINITY = new Numeric(Category.NEGATIVE_INFINITY, BigDecimal.ONE.negate());
    public static final int MAX_SCALE = 16383;
    public static final int MAX_INTEGER_DIGITS = 131072;
    /** The number of significant digits that an inexact result has at least. */
    public static final int MIN_SIGNIFICANT_DIGITS = 16;
    /** The largest scale of an inexact result. */
    public static final int MAX_RESULT_SCALE = 1000;

    static final int HEADER_LENGTH = 3;
    public static final int MAX_UNSCALED_LENGTH = HEADER_LENGTH + Long.BYTES;
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(DataType.MAX_LONG_PRECISION + 1)
            .toArray();

    /** In SQL order. The ordinals are stored. */
    private enum Category {
        NEGATIVE_INFINITY,
        FINITE,
        POSITIVE_INFINITY,
        NAN
    }

    private final Category category;
    /** The value if it is finite, and otherwise its sign. */
    private final BigDecimal value;

    private Numeric(Category category, BigDecimal value) {
        this.category = category;
        this.value = value;
    }

    /** Returns {@code value} with its scale as the display scale, or 0 if that is negative. */
    public static Numeric of(BigDecimal value) {
        if ((value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)
                || value.scale() > MAX_SCALE) {
            throw createOverflow();
        }
        return new Numeric(Category.FINITE, value.scale() < 0 ? value.setScale(0) : value);
    }

    /** Returns about the length of the byte form. */
    int estimateByteLength() {
        return HEADER_LENGTH + value.precision() / 2;
    }

    public static Numeric of(long value) {
        return new Numeric(Category.FINITE, BigDecimal.valueOf(value));
    }

    /** Returns the value of an element of a {@link LongVector}. */
    public static Numeric ofUnscaled(long unscaled, int scale) {
        return unscaled == LongVector.NUMERIC_NAN
                ? NAN
                : new Numeric(Category.FINITE, BigDecimal.valueOf(unscaled, scale));
    }

    /** Returns {@code value} rounded to {@code significantDigits}, as a cast from a floating-point type does. */
    public static Numeric ofDouble(double value, int significantDigits) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? NAN : ofInfinity((int) Math.signum(value));
        }
        return of(new BigDecimal(value)
                .round(new MathContext(significantDigits, RoundingMode.HALF_EVEN))
                .stripTrailingZeros());
    }

    public static Numeric ofInfinity(int sign) {
        return sign < 0 ? NEGATIVE_INFINITY : POSITIVE_INFINITY;
    }

    public static Numeric read(ColumnVector vector, int rowIndex) {
        return vector instanceof LongVector longs
                ? ofUnscaled(longs.values()[rowIndex], longs.scale())
                : (Numeric) Values.read(DataType.NUMERIC, vector, rowIndex);
    }

    public static Numeric fromBytes(byte[] data, int start, int length) {
        if (length == 1) {
            return data[start] == Category.NAN.ordinal() ? NAN : ofInfinity(data[start] - Category.FINITE.ordinal());
        }
        int scale = (data[start + 1] & 0xFF) << 8 | (data[start + 2] & 0xFF);
        if (length > HEADER_LENGTH + Long.BYTES) {
            return new Numeric(
                    Category.FINITE,
                    new BigDecimal(new BigInteger(data, start + HEADER_LENGTH, length - HEADER_LENGTH), scale));
        }
        return new Numeric(
                Category.FINITE, BigDecimal.valueOf(NumericVectors.readUnscaled(data, start, length), scale));
    }

    /** Returns 10 to the power of {@code exponent}, which is from 0 to 18. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static LivemirrorException createOverflow() {
        return new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static LivemirrorException createDivisionByZero() {
        return new LivemirrorException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    /** Returns the byte form of an element of a {@link LongVector}. */
    public static byte[] encodeUnscaled(long unscaled, int scale) {
        byte[] bytes = new byte[MAX_UNSCALED_LENGTH];
        return Arrays.copyOf(bytes, writeUnscaled(unscaled, scale, bytes, 0));
    }

    /** Writes the result of {@link #encodeUnscaled} and returns its length. It may overwrite {@link #MAX_UNSCALED_LENGTH} bytes. */
    public static int writeUnscaled(long unscaled, int scale, byte[] target, int start) {
        if (unscaled == LongVector.NUMERIC_NAN) {
            target[start] = (byte) Category.NAN.ordinal();
            return 1;
        }
        int length = countUnscaledBytes(unscaled);
        writeHeader(target, start, scale);
        ByteArrays.putLong(
                target, start + HEADER_LENGTH, Long.reverseBytes(unscaled << (Long.SIZE - Byte.SIZE * length)));
        return HEADER_LENGTH + length;
    }

    static int countUnscaledBytes(long unscaled) {
        return (Long.SIZE - Long.numberOfLeadingZeros(unscaled ^ (unscaled >> 63))) / Byte.SIZE + 1;
    }

    static boolean isFiniteCategory(byte firstByte) {
        return firstByte == Category.FINITE.ordinal();
    }

    static void writeHeader(byte[] target, int start, int scale) {
        target[start] = (byte) Category.FINITE.ordinal();
        target[start + 1] = (byte) (scale >> Byte.SIZE);
        target[start + 2] = (byte) scale;
    }

    public byte[] toBytes() {
        if (!isFinite()) {
            return new byte[] {(byte) category.ordinal()};
        }
        if (fitsLong()) {
            return encodeUnscaled(toUnscaled(), value.scale());
        }
        byte[] unscaled = value.unscaledValue().toByteArray();
        return ByteBuffer.allocate(HEADER_LENGTH + unscaled.length)
                .put((byte) category.ordinal())
                .putShort((short) value.scale())
                .put(unscaled)
                .array();
    }

    public BigDecimal toBigDecimal() {
        if (!isFinite()) {
            throw new IllegalStateException("numeric " + this + " is not finite");
        }
        return value;
    }

    public double toDouble() {
        return switch (category) {
            case FINITE -> value.doubleValue();
            case NAN -> Double.NaN;
            default -> value.signum() * Double.POSITIVE_INFINITY;
        };
    }

    /** Returns whether a {@link LongVector} with this value's scale can hold it. */
    public boolean fitsLong() {
        return isNaN()
                || (isFinite()
                        && value.precision() <= DataType.MAX_LONG_PRECISION
                        && value.scale() <= DataType.MAX_LONG_PRECISION);
    }

    /** Returns the element of a {@link LongVector} for a value that {@link #fitsLong}. */
    public long toUnscaled() {
        return isNaN()
                ? LongVector.NUMERIC_NAN
                : value.scaleByPowerOfTen(value.scale()).longValue();
    }

    public boolean isFinite() {
        return category == Category.FINITE;
    }

    public boolean isNaN() {
        return category == Category.NAN;
    }

    public boolean isInfinite() {
        return !isFinite() && !isNaN();
    }

    public boolean isZero() {
        return isFinite() && value.signum() == 0;
    }

    /** Returns -1, 0 or 1; 0 for NaN. */
    public int getSign() {
        return value.signum();
    }

    public int getScale() {
        return value.scale();
    }

    /** Returns the exponent of the first base-10,000 digit, on which PostgreSQL's scale rules depend. */
    public int getWeight() {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
    }

    /** Returns the first non-zero base-10,000 digit. */
    public int getLeadingDigit() {
        int shift = value.scale() + 4 * getWeight();
        if (!fitsLong() || isNaN()) {
            return value.abs().scaleByPowerOfTen(-4 * getWeight()).intValue();
        }
        return (int) QuotientBuilder.getLeadingDigit(Math.abs(toUnscaled()), shift);
    }

    public Numeric negate() {
        return switch (category) {
            case FINITE -> new Numeric(category, value.negate());
            case NAN -> this;
            default -> ofInfinity(-getSign());
        };
    }

    public Numeric add(Numeric other) {
        if (isFinite() && other.isFinite()) {
            return of(value.add(other.value));
        }
        if (isFinite() || other.isFinite()) {
            return isFinite() ? other : this;
        }
        return category == other.category ? this : NAN;
    }

    public Numeric subtract(Numeric other) {
        return add(other.negate());
    }

    public Numeric multiply(Numeric other) {
        if (isFinite() && other.isFinite()) {
            BigDecimal product = value.multiply(other.value);
            return of(product.scale() > MAX_SCALE ? product.setScale(MAX_SCALE, RoundingMode.HALF_UP) : product);
        }
        int sign = getSign() * other.getSign();
        return sign == 0 ? NAN : ofInfinity(sign);
    }

    public Numeric divide(Numeric divisor) {
        return divide(divisor, selectDivisionScale(divisor), RoundingMode.HALF_UP);
    }

    public Numeric divide(Numeric divisor, int scale, RoundingMode roundingMode) {
        if (isNaN() || divisor.isNaN()) {
            return NAN;
        }
        if (divisor.isZero()) {
            throw createDivisionByZero();
        }
        if (isInfinite()) {
            return divisor.isInfinite() ? NAN : ofInfinity(getSign() * divisor.getSign());
        }
        return divisor.isInfinite() ? ZERO : of(value.divide(divisor.value, scale, roundingMode));
    }

    /** Returns the scale that PostgreSQL gives the quotient of this value and {@code divisor}. */
    public int selectDivisionScale(Numeric divisor) {
        int quotientWeight =
                getWeight() - divisor.getWeight() - (getLeadingDigit() <= divisor.getLeadingDigit() ? 1 : 0);
        return selectResultScale(quotientWeight * 4, Math.max(getScale(), divisor.getScale()));
    }

    /** Returns the scale of an inexact result of about 10 to the power of {@code decimalWeight}. */
    public static int selectResultScale(int decimalWeight, int inputScale) {
        return Math.min(Math.max(MIN_SIGNIFICANT_DIGITS - decimalWeight, inputScale), MAX_RESULT_SCALE);
    }

    public Numeric computeRemainder(Numeric divisor) {
        if (isFinite() && divisor.isInfinite()) {
            return this;
        }
        Numeric quotient = divide(divisor, 0, RoundingMode.DOWN);
        return quotient.isFinite() ? subtract(quotient.multiply(divisor)) : NAN;
    }

    /** Rounds to {@code scale} fractional digits, which may be negative. */
    public Numeric round(int scale, RoundingMode roundingMode) {
        return isFinite()
                ? of(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE), roundingMode))
                : this;
    }

    public Numeric sqrt() {
        return sqrt(selectResultScale(getWeight() * 2 + 1, getScale()));
    }

    /** Returns the square root, rounded to {@code scale} fractional digits. */
    public Numeric sqrt(int scale) {
        if (getSign() < 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        if (!isFinite()) {
            return this;
        }
        BigInteger root =
                value.scaleByPowerOfTen(2 * (scale + 1)).toBigInteger().sqrt();
        return of(new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP));
    }

    @Override
    public int compareTo(Numeric other) {
        return category == other.category ? value.compareTo(other.value) : category.compareTo(other.category);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Numeric numeric && compareTo(numeric) == 0 && getScale() == numeric.getScale();
    }

    @Override
    public int hashCode() {
        return category.ordinal() * 31 + value.hashCode();
    }

    @Override
    public String toString() {
        return switch (category) {
            case FINITE -> value.toPlainString();
            case NAN -> "NaN";
            case POSITIVE_INFINITY -> "Infinity";
            case NEGATIVE_INFINITY -> "-Infinity";
        };
    }
}
