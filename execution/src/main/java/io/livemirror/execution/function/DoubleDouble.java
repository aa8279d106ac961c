package io.livemirror.execution.function;

import io.livemirror.core.type.Numeric;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A number of about 32 digits as the sum of two doubles (Dekker, 1971). Its functions are right to 27 digits for the arguments that they state. */
record DoubleDouble(double high, double low) {
    private static final DoubleDouble LN_2 = new DoubleDouble(0.6931471805599453, 2.3190468138462996e-17);
    private static final int HALVING_COUNT = 6;
    private static final int TERM_COUNT = 11;
    private static final int MAX_EXACT_POWER_OF_TEN = 22;
    private static final double RELATIVE_ERROR = 1e-26;

    /** Returns null unless {@code value} has at most 15 digits and a scale of at most 22. */
    static @Nullable DoubleDouble tryConvert(BigDecimal value) {
        return value.precision() > 15 || value.scale() < 0 || value.scale() > MAX_EXACT_POWER_OF_TEN
                ? null
                : new DoubleDouble((double) value.unscaledValue().longValue(), 0).divide(Math.pow(10, value.scale()));
    }

    /** Returns the positive or negative value at {@code scale}, or null if it has over 18 digits there or is too close to a tie. */
    @Nullable
    Numeric tryRound(int scale) {
        if (scale > MAX_EXACT_POWER_OF_TEN) {
            return null;
        }
        DoubleDouble scaled = multiply(new DoubleDouble(Math.pow(10, scale), 0));
        double integer = Math.rint(scaled.high);
        double rest = (scaled.high - integer) + scaled.low;
        double restInteger = Math.rint(rest);
        return Math.abs(integer) < 1e18
                        && 0.5 - Math.abs(rest - restInteger) > 1e-12 + Math.abs(integer) * RELATIVE_ERROR
                ? Numeric.ofUnscaled((long) integer + (long) restInteger, scale)
                : null;
    }

    /** The argument's magnitude is at most 100. */
    DoubleDouble exp() {
        int exponent = (int) Math.rint(high / LN_2.high);
        DoubleDouble reduced =
                add(LN_2.multiply(new DoubleDouble(-exponent, 0))).scaleByPowerOfTwo(-HALVING_COUNT);
        // The sum leaves out its leading 1, which would absorb its low digits.
        DoubleDouble sum = reduced;
        DoubleDouble term = reduced;
        for (int index = 2; index <= TERM_COUNT; index++) {
            term = term.multiply(reduced).divide(index);
            sum = sum.add(term);
        }
        for (int index = 0; index < HALVING_COUNT; index++) {
            sum = sum.multiply(sum).add(sum.scaleByPowerOfTwo(1));
        }
        return sum.add(new DoubleDouble(1, 0)).scaleByPowerOfTwo(exponent);
    }

    /** The argument is positive, and not within 0.001 of 1. It corrects the logarithm of a double by one step of Newton's method. */
    DoubleDouble ln() {
        double estimate = Math.log(high);
        DoubleDouble error = multiply(new DoubleDouble(-estimate, 0).exp()).add(new DoubleDouble(-1, 0));
        return new DoubleDouble(estimate, -error.high * error.high / 2).add(error);
    }

    DoubleDouble multiply(DoubleDouble other) {
        double product = high * other.high;
        return normalize(product, Math.fma(high, other.high, -product) + (high * other.low + low * other.high));
    }

    private DoubleDouble divide(double divisor) {
        double quotient = high / divisor;
        return normalize(quotient, (Math.fma(-quotient, divisor, high) + low) / divisor);
    }

    private DoubleDouble add(DoubleDouble other) {
        DoubleDouble sum = normalize(high, other.high);
        return normalize(sum.high, sum.low + low + other.low);
    }

    private DoubleDouble scaleByPowerOfTwo(int exponent) {
        return new DoubleDouble(Math.scalb(high, exponent), Math.scalb(low, exponent));
    }

    /** Returns the exact sum. */
    private static DoubleDouble normalize(double first, double second) {
        double sum = first + second;
        double secondPart = sum - first;
        return new DoubleDouble(sum, (first - (sum - secondPart)) + (second - secondPart));
    }
}
