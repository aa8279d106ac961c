package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Rounding, exponential, trigonometric and other mathematical functions. */
final class MathFunctions {
    private static final double MAX_APPROXIMATED_DIGITS = 1e11;
    private static final double MAX_SAFE_FRACTION = 0.499;

    private static final double RADIANS_PER_DEGREE = 0.017453292519943295;
    private static final int MAX_FACTORIAL_ARGUMENT = 32177;

    private MathFunctions() {}

    static void register(FunctionRegistry registry) {
        registerRounding(registry, "round", RoundingMode.HALF_UP, Math::rint);
        registerRounding(
                registry, "trunc", RoundingMode.DOWN, value -> value < 0 ? Math.ceil(value) : Math.floor(value));
        registerRounding(registry, "floor", RoundingMode.FLOOR, Math::floor);
        registerRounding(registry, "ceil", RoundingMode.CEILING, Math::ceil);
        registerRounding(registry, "ceiling", RoundingMode.CEILING, Math::ceil);
        registry.addKernel("round(numeric, int4) numeric", MathFunctions::createRoundKernel);
        registry.addFunction(
                "trunc(numeric, int4) numeric", row -> row.getNumeric(0).round(row.getInt(1), RoundingMode.DOWN));
        registerExponentials(registry);
        registerTrigonometry(registry);
        registerExactFunctions(registry);
        registry.addFunction(
                "width_bucket(float8, float8, float8, int4) int4", row -> findDoubleBucket(row.getDouble(0), row));
        registry.addSpecialization(
                "width_bucket(float8, float8, float8, int4) int4",
                (row, _) -> RowKernels.fromLongFunction(bits -> findDoubleBucket(Double.longBitsToDouble(bits), row)));
        registry.addFunction("width_bucket(numeric, numeric, numeric, int4) int4", MathFunctions::findNumericBucket);
        registry.addVolatileFunction(
                "random() float8", _ -> ThreadLocalRandom.current().nextDouble());
        for (String type : List.of("int4", "int8")) {
            registry.addVolatileFunction(
                    "random(%1$s, %1$s) %1$s".formatted(type), row -> generateInteger(row.getLong(0), row.getLong(1)));
        }
        registry.addUnsupported(
                "trunc(unknown)", "random(numeric, numeric)", "width_bucket(anycompatible, anycompatiblearray)");
    }

    private static long generateInteger(long minimum, long maximum) {
        if (minimum > maximum) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "lower bound " + minimum + " must be less than or equal to upper bound " + maximum);
        }
        Random random = ThreadLocalRandom.current();
        if (maximum < Long.MAX_VALUE) {
            return random.nextLong(minimum, maximum + 1);
        }
        return minimum == Long.MIN_VALUE ? random.nextLong() : random.nextLong(minimum - 1, maximum) + 1;
    }

    private static void addDoubleFunction(FunctionRegistry registry, String name, DoubleUnaryOperator function) {
        registry.addLongFunction(
                name + "(float8) float8",
                bits -> Double.doubleToRawLongBits(function.applyAsDouble(Double.longBitsToDouble(bits))));
    }

    private static void registerRounding(
            FunctionRegistry registry, String name, RoundingMode mode, DoubleUnaryOperator function) {
        addDoubleFunction(registry, name, function);
        registry.addFunction(
                name + "(numeric) numeric", row -> row.getNumeric(0).round(0, mode));
        registry.addSpecialization(name + "(numeric) numeric", (_, general) -> (arguments, rowCount) -> {
            if (!(arguments[0] instanceof LongVector input)
                    || LongArithmetic.measureBits(input.values(), rowCount) > LongArithmetic.SAFE_BITS) {
                LongVector rounded = tryRoundWide(arguments[0], rowCount, 0, mode);
                return rounded != null ? rounded : general.apply(arguments, rowCount);
            }
            long divisor = Numeric.getPowerOfTen(input.scale());
            return RowKernels.mapLongs(input, rowCount, value -> divideWithMode(value, divisor, mode), 0);
        });
    }

    private static long divideWithMode(long value, long divisor, RoundingMode mode) {
        return switch (mode) {
            case FLOOR -> Math.floorDiv(value, divisor);
            case CEILING -> Math.ceilDiv(value, divisor);
            case DOWN -> value / divisor;
            default -> LongArithmetic.divideRounded(value, divisor);
        };
    }

    private static Kernel createRoundKernel(Call call, EvaluationContext context) {
        Kernel general = RowKernels.fromRowFunction(
                        row -> row.getNumeric(0).round(row.getInt(1), RoundingMode.HALF_UP), true)
                .createKernel(call, context);
        if (!(RowKernels.findConstant(call, 1) instanceof Long scale)
                || scale < 0
                || scale > DataType.MAX_LONG_PRECISION) {
            return general;
        }
        return (arguments, rowCount) -> {
            LongVector rounded = arguments[0] instanceof LongVector input
                            && LongArithmetic.measureBits(input.values(), rowCount) <= LongArithmetic.SAFE_BITS
                    ? Casts.roundToScale(input, rowCount, scale.intValue())
                    : tryRoundWide(arguments[0], rowCount, scale.intValue(), RoundingMode.HALF_UP);
            return rounded != null ? rounded : general.apply(arguments, rowCount);
        };
    }

    /** Rounds by way of a double, except near a boundary, where its error could matter. Returns null if a result is too large for that. */
    private static @Nullable LongVector tryRoundWide(ColumnVector values, int rowCount, int scale, RoundingMode mode) {
        double factor = (double) Numeric.getPowerOfTen(scale);
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            double scaled = values.isNull(row) ? 0 : NumericVectors.approximateValue(values, row) * factor;
            if (!(Math.abs(scaled) < MAX_APPROXIMATED_DIGITS)) {
                return null;
            }
            scaled += switch (mode) {
                case FLOOR -> -0.5;
                case CEILING -> 0.5;
                case DOWN -> -Math.copySign(0.5, scaled);
                default -> 0;
            };
            double rounded = Math.rint(scaled);
            results[row] = values.isNull(row) || Math.abs(scaled - rounded) < MAX_SAFE_FRACTION
                    ? (long) rounded
                    : Numeric.read(values, row).round(scale, mode).toUnscaled();
        }
        return new LongVector(results, values.nulls(), scale);
    }

    private static void registerExponentials(FunctionRegistry registry) {
        for (String name : List.of("sqrt", "|/")) {
            addDoubleFunction(
                    registry, name, value -> value < 0 ? Numeric.of(-1).sqrt().toDouble() : Math.sqrt(value));
        }
        addDoubleFunction(registry, "cbrt", Math::cbrt);
        addDoubleFunction(registry, "||/", Math::cbrt);
        addDoubleFunction(
                registry,
                "exp",
                value -> ArithmeticOperators.checkFloatingPoint(
                        Math.exp(value), Double.isInfinite(value), Double.isInfinite(value)));
        addDoubleFunction(registry, "ln", value -> Math.log(checkLogarithmArgument(value)));
        registry.addFunction("sqrt(numeric) numeric", row -> row.getNumeric(0).sqrt());
        registry.addFunction("exp(numeric) numeric", row -> NumericMath.exp(row.getNumeric(0)));
        registry.addFunction("ln(numeric) numeric", row -> NumericMath.ln(row.getNumeric(0)));
        registry.addFunction(
                "log(numeric, numeric) numeric", row -> NumericMath.log(row.getNumeric(0), row.getNumeric(1)));
        for (String name : List.of("log", "log10")) {
            addDoubleFunction(registry, name, value -> Math.log10(checkLogarithmArgument(value)));
            registry.addFunction(name + "(numeric) numeric", row -> NumericMath.log(Numeric.of(10), row.getNumeric(0)));
        }
        for (String name : List.of("power", "pow", "^")) {
            registry.addLongOperator(
                    name + "(float8, float8) float8",
                    (base, exponent) -> Double.doubleToLongBits(
                            computePower(Double.longBitsToDouble(base), Double.longBitsToDouble(exponent))));
            registry.addFunction(
                    name + "(numeric, numeric) numeric",
                    row -> NumericMath.power(row.getNumeric(0), row.getNumeric(1)));
        }
    }

    private static double checkLogarithmArgument(double value) {
        NumericMath.checkLogarithmSign(value);
        return value;
    }

    private static double computePower(double base, double exponent) {
        if (Double.isNaN(base) || Double.isNaN(exponent)) {
            return base == 1 || exponent == 0 ? 1 : Double.NaN;
        }
        NumericMath.checkPowerArguments(base, exponent, Math.floor(exponent) == exponent);
        boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
        double result = Math.abs(base) == 1 && Double.isInfinite(exponent) ? 1 : Math.pow(base, exponent);
        return ArithmeticOperators.checkFloatingPoint(result, hasInfinity, hasInfinity || base == 0);
    }

    private static void registerTrigonometry(FunctionRegistry registry) {
        addDoubleFunction(registry, "sin", value -> Math.sin(checkMagnitude(value, Double.MAX_VALUE)));
        addDoubleFunction(registry, "cos", value -> Math.cos(checkMagnitude(value, Double.MAX_VALUE)));
        addDoubleFunction(registry, "tan", value -> Math.tan(checkMagnitude(value, Double.MAX_VALUE)));
        addDoubleFunction(registry, "cot", value -> 1 / Math.tan(checkMagnitude(value, Double.MAX_VALUE)));
        addDoubleFunction(registry, "asin", value -> Math.asin(checkMagnitude(value, 1)));
        addDoubleFunction(registry, "acos", value -> Math.acos(checkMagnitude(value, 1)));
        addDoubleFunction(registry, "atan", Math::atan);
        addDoubleFunction(registry, "sinh", Math::sinh);
        addDoubleFunction(registry, "cosh", Math::cosh);
        addDoubleFunction(registry, "tanh", Math::tanh);
        addDoubleFunction(
                registry,
                "degrees",
                value -> ArithmeticOperators.checkFloatingPoint(
                        value / RADIANS_PER_DEGREE, Double.isInfinite(value), value == 0));
        addDoubleFunction(
                registry,
                "radians",
                value -> ArithmeticOperators.checkFloatingPoint(value * RADIANS_PER_DEGREE, true, value == 0));
        registry.addFunction("atan2(float8, float8) float8", row -> Math.atan2(row.getDouble(0), row.getDouble(1)));
        registry.addFunction("pi() float8", _ -> Math.PI);
    }

    private static double checkMagnitude(double value, double maximum) {
        if (Math.abs(value) > maximum) {
            throw new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input " + value + " is out of range");
        }
        return value;
    }

    private static void registerExactFunctions(FunctionRegistry registry) {
        addDoubleFunction(registry, "sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0);
        registry.addFunction(
                "sign(numeric) numeric",
                row -> row.getNumeric(0).isNaN()
                        ? Numeric.NAN
                        : Numeric.of(row.getNumeric(0).getSign()));
        registry.addFunction(
                "div(numeric, numeric) numeric",
                row -> row.getNumeric(0).divide(row.getNumeric(1), 0, RoundingMode.DOWN));
        registry.addFunction(
                "scale(numeric) int4",
                row -> row.getNumeric(0).isFinite() ? (long) row.getNumeric(0).getScale() : null);
        registry.addFunction(
                "min_scale(numeric) int4",
                row -> row.getNumeric(0).isFinite()
                        ? (long) trimScale(row.getNumeric(0)).getScale()
                        : null);
        registry.addFunction("trim_scale(numeric) numeric", row -> trimScale(row.getNumeric(0)));
        registry.addFunction("factorial(int8) numeric", row -> computeFactorial(row.getLong(0)));
        for (String type : List.of("int4", "int8", "numeric")) {
            registry.addFunction("gcd(%1$s, %1$s) %1$s".formatted(type), row -> computeCommonFactor(row, false));
            registry.addFunction("lcm(%1$s, %1$s) %1$s".formatted(type), row -> computeCommonFactor(row, true));
        }
    }

    private static Numeric trimScale(Numeric value) {
        return value.isFinite() ? Numeric.of(value.toBigDecimal().stripTrailingZeros()) : value;
    }

    private static Numeric computeFactorial(long value) {
        if (value < 0 || value > MAX_FACTORIAL_ARGUMENT) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "the argument " + value + " of factorial must be between 0 and " + MAX_FACTORIAL_ARGUMENT);
        }
        return Numeric.of(new BigDecimal(LongStream.rangeClosed(2, value)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ONE, BigInteger::multiply)));
    }

    /** Returns the greatest common divisor, or the least common multiple. */
    private static @Nullable Object computeCommonFactor(Arguments row, boolean isMultiple) {
        Numeric left = row.getValue(0) instanceof Long integer ? Numeric.of(integer) : row.getNumeric(0);
        Numeric right = row.getValue(1) instanceof Long integer ? Numeric.of(integer) : row.getNumeric(1);
        if (!left.isFinite() || !right.isFinite()) {
            return Numeric.NAN;
        }
        int scale = Math.max(left.getScale(), right.getScale());
        BigInteger leftUnscaled = left.toBigDecimal().setScale(scale).unscaledValue();
        BigInteger rightUnscaled = right.toBigDecimal().setScale(scale).unscaledValue();
        BigInteger result = leftUnscaled.gcd(rightUnscaled);
        if (isMultiple && result.signum() != 0) {
            result = leftUnscaled.divide(result).multiply(rightUnscaled).abs();
        }
        return Casts.convertValue(
                DataType.NUMERIC,
                row.getResultType(),
                Numeric.of(new BigDecimal(result, scale)),
                false,
                row.getContext());
    }

    private static long findDoubleBucket(double value, Arguments row) {
        double low = row.getDouble(1);
        double high = row.getDouble(2);
        long count = row.getLong(3);
        checkBucketArguments(
                count > 0 && !Double.isNaN(value) && Double.isFinite(low) && Double.isFinite(high) && low != high);
        if (low < high ? value < low : value > low) {
            return 0;
        }
        if (low < high ? value >= high : value <= high) {
            return ArithmeticOperators.checkInteger(DataType.INTEGER, count + 1);
        }
        double fraction = Double.isInfinite(high - low)
                ? (value / 2 - low / 2) / (high / 2 - low / 2)
                : (value - low) / (high - low);
        return Math.min((long) ((double) count * fraction) + 1, count);
    }

    private static long findNumericBucket(Arguments row) {
        Numeric low = row.getNumeric(1);
        Numeric width = row.getNumeric(2).subtract(low);
        long count = row.getLong(3);
        checkBucketArguments(count > 0 && !row.getNumeric(0).isNaN() && width.isFinite() && !width.isZero());
        double bucket = row.getNumeric(0)
                .subtract(low)
                .multiply(Numeric.of(count))
                .divide(width, 0, RoundingMode.FLOOR)
                .toDouble();
        return ArithmeticOperators.checkInteger(DataType.INTEGER, (long) Math.clamp(bucket + 1, 0, (double) count + 1));
    }

    private static void checkBucketArguments(boolean isValid) {
        if (!isValid) {
            throw new LivemirrorException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
                    "width_bucket needs a positive count, two different finite bounds and an operand other than NaN");
        }
    }
}
