package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Numeric;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Exponentials, logarithms and powers of numerics, correctly rounded to the scale that PostgreSQL selects. */
final class NumericMath {
    private static final double LOG10_OF_E = 0.434294481903252;
    private static final double MAX_EXPONENT = 6000;
    /** Up to this exponent, a {@link DoubleDouble} usually decides the rounding, twenty times faster than a series of decimals. */
    private static final double MAX_SHORT_EXPONENT = 40;

    private static final int GUARD_DIGITS = 20;
    private static final int ESTIMATE_DIGITS = 8;
    /** Bounds the time of one logarithm. */
    private static final int MAX_WORKING_DIGITS = 5000;

    private static final Numeric ONE = Numeric.of(1);

    private NumericMath() {}

    static Numeric exp(Numeric value) {
        if (!value.isFinite()) {
            return value.getSign() < 0 ? Numeric.ZERO : value;
        }
        double exponent = value.toDouble();
        int weight = (int) Math.clamp(exponent * LOG10_OF_E, -MAX_EXPONENT, MAX_EXPONENT);
        int scale = Numeric.selectResultScale(weight, value.getScale());
        if (exponent >= MAX_EXPONENT) {
            throw Numeric.createOverflow();
        }
        DoubleDouble argument =
                Math.abs(exponent) <= MAX_SHORT_EXPONENT ? DoubleDouble.tryConvert(value.toBigDecimal()) : null;
        Numeric result = argument == null ? null : argument.exp().tryRound(scale);
        return result != null
                ? result
                : round(
                        exponent <= -MAX_EXPONENT
                                ? BigDecimal.ZERO
                                : computeExponential(value.toBigDecimal(), createContext(weight + scale)),
                        scale);
    }

    static Numeric ln(Numeric value) {
        if (!checkLogarithmArgument(value).isFinite()) {
            return value;
        }
        int scale = Numeric.selectResultScale(estimateLogarithmWeight(value.toBigDecimal()), value.getScale());
        DoubleDouble logarithm = tryComputeShortLogarithm(value.toBigDecimal());
        Numeric result = logarithm == null ? null : logarithm.tryRound(scale);
        return result != null ? result : round(computeLogarithm(value.toBigDecimal(), createContext(scale)), scale);
    }

    static Numeric log(Numeric base, Numeric value) {
        if (base.isNaN() || value.isNaN()) {
            return Numeric.NAN;
        }
        checkLogarithmArgument(base);
        checkLogarithmArgument(value);
        if (base.isInfinite() || value.isInfinite()) {
            return base.isFinite() ? value : value.isFinite() ? Numeric.ZERO : Numeric.NAN;
        }
        int weight = estimateLogarithmWeight(value.toBigDecimal()) - estimateLogarithmWeight(base.toBigDecimal());
        int scale = Numeric.selectResultScale(weight, Math.max(base.getScale(), value.getScale()));
        MathContext context = createContext(weight + scale);
        BigDecimal divisor = computeLogarithm(base.toBigDecimal(), context);
        if (divisor.signum() == 0) {
            throw Numeric.createDivisionByZero();
        }
        return round(computeLogarithm(value.toBigDecimal(), context).divide(divisor, context), scale);
    }

    static Numeric power(Numeric base, Numeric exponent) {
        if (base.isNaN() || exponent.isNaN()) {
            return exponent.isZero() || base.compareTo(ONE) == 0 ? ONE : Numeric.NAN;
        }
        boolean isInteger = exponent.round(0, RoundingMode.DOWN).compareTo(exponent) == 0;
        checkPowerArguments(base.getSign(), exponent.getSign(), isInteger);
        boolean isNegative = base.getSign() < 0
                && exponent.isFinite()
                && exponent.toBigDecimal().toBigInteger().testBit(0);
        Numeric magnitude = base.getSign() < 0 ? base.negate() : base;
        Numeric result;
        if (base.isFinite() && exponent.isFinite()) {
            result = computeFinitePower(
                    magnitude.toBigDecimal(),
                    exponent,
                    isInteger && Math.abs(exponent.toDouble()) <= Integer.MAX_VALUE);
        } else {
            int direction = Integer.signum(magnitude.compareTo(ONE)) * exponent.getSign();
            result = direction == 0 ? ONE : direction > 0 ? Numeric.POSITIVE_INFINITY : Numeric.ZERO;
        }
        return isNegative ? result.negate() : result;
    }

    static void checkPowerArguments(double baseSign, double exponentSign, boolean isIntegerExponent) {
        if (baseSign == 0 && exponentSign < 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (baseSign < 0 && !isIntegerExponent) {
            throw new LivemirrorException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    private static Numeric computeFinitePower(BigDecimal base, Numeric exponent, boolean isSmallInteger) {
        int inputScale = Math.max(base.scale(), exponent.getScale());
        if (base.signum() == 0) {
            return round(
                    exponent.isZero() ? BigDecimal.ONE : base,
                    Numeric.selectResultScale(0, isSmallInteger ? inputScale : 0));
        }
        double weight = estimateLog10(base) * exponent.toDouble();
        double maxWeight = isSmallInteger ? Numeric.MAX_INTEGER_DIGITS : MAX_EXPONENT * LOG10_OF_E;
        if (weight > maxWeight) {
            throw Numeric.createOverflow();
        }
        if (weight < -Numeric.MAX_RESULT_SCALE - 2) {
            return round(BigDecimal.ZERO, Numeric.MAX_RESULT_SCALE);
        }
        DoubleDouble shortLogarithm = isSmallInteger ? null : tryComputeShortLogarithm(base);
        if (!isSmallInteger) {
            // The scale depends on PostgreSQL's rounding when the result is close to a power of ten.
            int estimateScale = Math.max(ESTIMATE_DIGITS - estimateLogarithmWeight(base), 0);
            BigDecimal logarithm = (shortLogarithm != null
                            ? new BigDecimal(shortLogarithm.high())
                            : computeLogarithm(base, createContext(ESTIMATE_DIGITS)))
                    .setScale(estimateScale, RoundingMode.HALF_UP);
            weight = logarithm
                            .multiply(exponent.toBigDecimal())
                            .setScale(estimateScale, RoundingMode.HALF_UP)
                            .doubleValue()
                    * LOG10_OF_E;
        }
        int scale = Numeric.selectResultScale((int) weight, inputScale);
        int digitCount = (int) weight + scale;
        if (isSmallInteger && Math.abs(exponent.toDouble()) < 1e9) {
            return round(
                    base.pow((int) exponent.toDouble(), new MathContext(Math.max(digitCount, 0) + GUARD_DIGITS)),
                    scale);
        }
        DoubleDouble factor = DoubleDouble.tryConvert(exponent.toBigDecimal());
        Numeric result = shortLogarithm == null
                        || factor == null
                        || Math.abs(weight) > MAX_SHORT_EXPONENT * LOG10_OF_E
                        || Math.abs(factor.high()) > MAX_SHORT_EXPONENT
                ? null
                : shortLogarithm.multiply(factor).exp().tryRound(scale);
        if (result != null) {
            return result;
        }
        MathContext context = createContext(digitCount);
        return round(
                computeExponential(computeLogarithm(base, context).multiply(exponent.toBigDecimal(), context), context),
                scale);
    }

    private static @Nullable DoubleDouble tryComputeShortLogarithm(BigDecimal value) {
        DoubleDouble argument = DoubleDouble.tryConvert(value);
        return argument == null || Math.abs(argument.high() - 1) < 0.001 ? null : argument.ln();
    }

    private static Numeric checkLogarithmArgument(Numeric value) {
        if (!value.isNaN()) {
            checkLogarithmSign(value.getSign());
        }
        return value;
    }

    static void checkLogarithmSign(double sign) {
        if (sign <= 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (sign == 0 ? "zero" : "a negative number"));
        }
    }

    private static int getDecimalExponent(BigDecimal value) {
        return value.precision() - value.scale() - 1;
    }

    private static double estimateLog10(BigDecimal value) {
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        if (Math.abs(distance.doubleValue()) < 1e-4) {
            return Math.log1p(distance.doubleValue()) * LOG10_OF_E;
        }
        int exponent = getDecimalExponent(value);
        return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
    }

    private static int estimateLogarithmWeight(BigDecimal value) {
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        if (distance.abs().compareTo(new BigDecimal("0.1")) <= 0) {
            return distance.signum() == 0 ? 0 : getDecimalExponent(distance);
        }
        return (int) Math.log10(Math.abs(estimateLog10(value) / LOG10_OF_E));
    }

    private static MathContext createContext(int digitCount) {
        if (digitCount > MAX_WORKING_DIGITS) {
            throw LivemirrorException.createUnsupported("an inexact numeric result of " + digitCount + " digits");
        }
        return new MathContext(Math.max(digitCount, 0) + GUARD_DIGITS, RoundingMode.HALF_EVEN);
    }

    private static Numeric round(BigDecimal value, int scale) {
        return Numeric.of(value.setScale(scale, RoundingMode.HALF_UP));
    }

    /** Sums the Taylor series of a halved argument, then squares the sum back. */
    private static BigDecimal computeExponential(BigDecimal value, MathContext context) {
        int halvingCount = Math.max(Math.getExponent(value.doubleValue()) + 8, 0);
        BigDecimal reduced = value.divide(BigDecimal.TWO.pow(halvingCount), context);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = reduced;
        for (int index = 2; term.signum() != 0 && getDecimalExponent(term) > -context.getPrecision(); index++) {
            sum = sum.add(term, context);
            term = term.multiply(reduced, context).divide(BigDecimal.valueOf(index), context);
        }
        for (int index = 0; index < halvingCount; index++) {
            sum = sum.multiply(sum, context);
        }
        return sum;
    }

    /** Takes square roots until the argument is near 1, then sums the series of 2 atanh((x - 1) / (x + 1)). */
    private static BigDecimal computeLogarithm(BigDecimal value, MathContext context) {
        BigDecimal reduced = value;
        BigDecimal factor = BigDecimal.TWO;
        while (Math.abs(reduced.doubleValue() - 1) > 0.1) {
            reduced = reduced.sqrt(context);
            factor = factor.add(factor);
        }
        BigDecimal power = reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), context);
        BigDecimal square = power.multiply(power, context);
        BigDecimal sum = power;
        for (int index = 3;
                power.signum() != 0 && getDecimalExponent(sum) - getDecimalExponent(power) < context.getPrecision();
                index += 2) {
            power = power.multiply(square, context);
            sum = sum.add(power.divide(BigDecimal.valueOf(index), context), context);
        }
        return sum.multiply(factor, context);
    }
}
