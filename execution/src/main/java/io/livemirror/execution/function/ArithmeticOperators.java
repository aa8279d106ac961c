package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.QuotientBuilder;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Literal;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The arithmetic and bitwise operators of the integer, floating-point and numeric types. */
final class ArithmeticOperators {
    static final List<String> INTEGER_TYPES = List.of("int2", "int4", "int8");
    private static final List<String> FLOATING_POINT_TYPES = List.of("float4", "float8");

    private static final int MAX_INT_POWER_OF_TEN = 9;

    private ArithmeticOperators() {}

    static void register(FunctionRegistry registry) {
        for (String operator : List.of("+", "-", "*", "/")) {
            registerMixedWidths(registry, operator, INTEGER_TYPES, ArithmeticOperators::createIntegerKernel);
            registerMixedWidths(
                    registry, operator, FLOATING_POINT_TYPES, ArithmeticOperators::createFloatingPointKernel);
        }
        for (String type : INTEGER_TYPES) {
            registerIntegerOperators(registry, type);
        }
        for (String type : FLOATING_POINT_TYPES) {
            registry.addLongFunction("-(%1$s) %1$s".formatted(type), bits -> bits ^ Long.MIN_VALUE);
            registry.addLongFunction("+(%1$s) %1$s".formatted(type), bits -> bits);
            registry.addLongFunction("abs(%1$s) %1$s".formatted(type), bits -> bits & Long.MAX_VALUE);
            registry.addLongFunction("@(%1$s) %1$s".formatted(type), bits -> bits & Long.MAX_VALUE);
        }
        registerNumericOperator(registry, "+", Numeric::add);
        registerNumericOperator(registry, "-", Numeric::subtract);
        registerNumericOperator(registry, "*", Numeric::multiply);
        registry.addKernel("/(numeric, numeric) numeric", (_, _) -> ArithmeticOperators::divideNumerics);
        for (String name : List.of("%", "mod")) {
            registry.addFunction(
                    name + "(numeric, numeric) numeric",
                    row -> row.getNumeric(0).computeRemainder(row.getNumeric(1)));
        }
        registry.addFunction("+(numeric) numeric", row -> row.getValue(0));
        registry.addKernel("-(numeric) numeric", createNumericFunction(value -> -value, Numeric::negate));
        for (String name : List.of("@", "abs")) {
            registry.addKernel(
                    name + "(numeric) numeric",
                    createNumericFunction(Math::abs, value -> value.getSign() < 0 ? value.negate() : value));
        }
    }

    private static void registerMixedWidths(
            FunctionRegistry registry, String operator, List<String> types, Kernel.Factory factory) {
        for (int left = 0; left < types.size(); left++) {
            for (int right = 0; right < types.size(); right++) {
                registry.addKernel(
                        "%s(%s, %s) %s"
                                .formatted(
                                        operator, types.get(left), types.get(right), types.get(Math.max(left, right))),
                        factory);
            }
        }
    }

    private static void registerIntegerOperators(FunctionRegistry registry, String type) {
        DataType dataType = TypeNames.resolveType(type, List.of());
        String unary = "(%1$s) %1$s".formatted(type);
        String binary = "(%1$s, %1$s) %1$s".formatted(type);
        registry.addLongFunction("+" + unary, value -> value);
        registry.addLongFunction("-" + unary, value -> negateInteger(dataType, value));
        registry.addLongFunction("~" + unary, value -> ~value);
        for (String name : List.of("@", "abs")) {
            registry.addLongFunction(name + unary, value -> value < 0 ? negateInteger(dataType, value) : value);
        }
        for (String name : List.of("%", "mod")) {
            registry.addLongOperator(name + binary, (left, right) -> left % checkDivisor(right));
        }
        registry.addLongOperator("&" + binary, (left, right) -> left & right);
        registry.addLongOperator("|" + binary, (left, right) -> left | right);
        registry.addLongOperator("#" + binary, (left, right) -> left ^ right);
        int unusedBits = Long.SIZE - Byte.SIZE * dataType.kind().getLength();
        int countMask = unusedBits == 0 ? 63 : 31;
        String shift = "(%1$s, int4) %1$s".formatted(type);
        registry.addLongOperator(
                "<<" + shift, (value, count) -> value << (count & countMask) << unusedBits >> unusedBits);
        registry.addLongOperator(">>" + shift, (value, count) -> value >> (count & countMask));
    }

    static long negateInteger(DataType type, long value) {
        if (value == Long.MIN_VALUE) {
            throw createOutOfRange(type);
        }
        return checkInteger(type, -value);
    }

    static long checkInteger(DataType type, long value) {
        if (!ValueValidator.isValidLong(type, value)) {
            throw createOutOfRange(type);
        }
        return value;
    }

    static LivemirrorException createOutOfRange(DataType type) {
        return new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.formatName() + " out of range");
    }

    private static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw Numeric.createDivisionByZero();
        }
        return divisor;
    }

    private static Kernel createIntegerKernel(Call call, EvaluationContext context) {
        DataType type = call.type();
        char operator = call.name().charAt(0);
        if (operator == '/') {
            return RowKernels.fromLongOperator(
                    (left, right) -> right == -1 ? negateInteger(type, left) : left / checkDivisor(right));
        }
        int maxBits = Byte.SIZE * type.kind().getLength() - 3;
        return (arguments, rowCount) -> {
            try {
                return applyOnLongs(
                        call,
                        (LongVector) arguments[0],
                        (LongVector) arguments[1],
                        rowCount,
                        maxBits,
                        value -> checkInteger(type, value));
            } catch (ArithmeticException overflow) {
                throw createOutOfRange(type);
            }
        };
    }

    /** Reads only the operand that is not constant. Returns null if there is no small constant, or a risk of overflow. */
    private static long @Nullable [] applyWithConstant(
            Call call, LongVector left, LongVector right, int rowCount, int maxBits) {
        boolean isLeftConstant = call.arguments().getFirst() instanceof Literal;
        LongVector variable = isLeftConstant ? right : left;
        LongVector constant = isLeftConstant ? left : right;
        if (rowCount == 0 || !(isLeftConstant || call.arguments().getLast() instanceof Literal)) {
            return null;
        }
        long value = constant.values()[0];
        int scaleDifference = variable.scale() - constant.scale();
        if (call.name().equals("*")) {
            return value != (int) value
                    ? null
                    : LongArithmetic.applyAffine(variable.values(), value, 0, rowCount, maxBits + 1);
        }
        if (value != (int) value || scaleDifference < 0 || scaleDifference > MAX_INT_POWER_OF_TEN) {
            return null;
        }
        long offset = value * Numeric.getPowerOfTen(scaleDifference);
        long sign = call.name().equals("-") ? -1 : 1;
        return LongArithmetic.applyAffine(
                variable.values(),
                isLeftConstant ? sign : 1,
                isLeftConstant ? offset : sign * offset,
                rowCount,
                maxBits);
    }

    /** Adds, subtracts or multiplies scaled longs, or throws ArithmeticException. */
    private static LongVector applyOnLongs(
            Call call, LongVector left, LongVector right, int rowCount, int maxBits, LongUnaryOperator check) {
        char operator = call.name().charAt(0);
        int scale = operator == '*' ? left.scale() + right.scale() : Math.max(left.scale(), right.scale());
        long[] results = applyWithConstant(call, left, right, rowCount, maxBits);
        LongBinaryOperator exactOperator;
        if (operator == '*') {
            results = results != null
                    ? results
                    : LongArithmetic.multiply(left.values(), right.values(), rowCount, maxBits + 1);
            exactOperator = ArithmeticOperators::multiplyExactly;
        } else {
            long leftFactor = Numeric.getPowerOfTen(scale - left.scale());
            long rightFactor = Numeric.getPowerOfTen(scale - right.scale());
            results = results != null
                    ? results
                    : LongArithmetic.addScaled(
                            left.values(),
                            leftFactor,
                            right.values(),
                            operator == '+' ? rightFactor : -rightFactor,
                            rowCount,
                            maxBits);
            LongBinaryOperator sum = operator == '+' ? Math::addExact : Math::subtractExact;
            exactOperator = (leftValue, rightValue) ->
                    sum.applyAsLong(multiplyExactly(leftValue, leftFactor), multiplyExactly(rightValue, rightFactor));
        }
        if (results != null) {
            return new LongVector(results, RowKernels.mergeNulls(left, right, rowCount), scale);
        }
        return RowKernels.combineLongs(
                left,
                right,
                rowCount,
                (leftValue, rightValue) -> check.applyAsLong(
                        exactOperator.applyAsLong(check.applyAsLong(leftValue), check.applyAsLong(rightValue))),
                scale);
    }

    /** Like {@link Math#multiplyExact}, without a stack trace, because a numeric's overflow only selects the general kernel. */
    private static long multiplyExactly(long left, long right) {
        long product = left * right;
        if (Math.multiplyHigh(left, right) != product >> (Long.SIZE - 1)) {
            throw new OverflowException();
        }
        return product;
    }

    private static final class OverflowException extends ArithmeticException {
        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private static void registerNumericOperator(
            FunctionRegistry registry, String name, BinaryOperator<Numeric> function) {
        char operator = name.charAt(0);
        registry.addKernel(name + "(numeric, numeric) numeric", (call, context) -> {
            Kernel general = RowKernels.fromRowFunction(
                            row -> function.apply(row.getNumeric(0), row.getNumeric(1)), true)
                    .createKernel(call, context);
            return (arguments, rowCount) -> {
                if (arguments[0] instanceof LongVector left
                        && arguments[1] instanceof LongVector right
                        && (operator != '*' || left.scale() + right.scale() <= DataType.MAX_LONG_PRECISION)) {
                    try {
                        return applyOnLongs(
                                call,
                                left,
                                right,
                                rowCount,
                                LongArithmetic.SAFE_BITS,
                                ArithmeticOperators::checkUnscaled);
                    } catch (ArithmeticException overflow) {
                        return general.apply(arguments, rowCount);
                    }
                }
                return general.apply(arguments, rowCount);
            };
        });
    }

    private static ColumnVector divideNumerics(ColumnVector[] arguments, int rowCount) {
        QuotientBuilder quotients = new QuotientBuilder(rowCount);
        boolean[] nulls = RowKernels.mergeNulls(arguments[0], arguments[1], rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (nulls != null && nulls[row]) {
                quotients.appendValue(null);
            } else if (!(arguments[0] instanceof LongVector left
                    && arguments[1] instanceof LongVector right
                    && quotients.tryAppendQuotient(
                            left.values()[row], left.scale(), right.values()[row], right.scale()))) {
                ThreadBudget.checkCancellation();
                quotients.appendValue(Numeric.read(arguments[0], row).divide(Numeric.read(arguments[1], row)));
            }
        }
        return quotients.build();
    }

    /** Rejects NaN, and the values whose negation is NaN or overflows. */
    private static long checkUnscaled(long unscaled) {
        if (unscaled == LongVector.NUMERIC_NAN || unscaled <= -LongVector.NUMERIC_NAN) {
            throw new ArithmeticException("unscaled=" + unscaled + " is reserved");
        }
        return unscaled;
    }

    /** Creates a function that keeps the scale, and whose result is no greater in magnitude. */
    private static Kernel.Factory createNumericFunction(LongUnaryOperator onUnscaled, UnaryOperator<Numeric> function) {
        return (call, context) -> {
            Kernel general = RowKernels.fromRowFunction(row -> function.apply(row.getNumeric(0)), true)
                    .createKernel(call, context);
            return (arguments, rowCount) -> arguments[0] instanceof LongVector input
                            && LongArithmetic.measureBits(input.values(), rowCount) <= LongArithmetic.SAFE_BITS
                    ? RowKernels.mapLongs(input, rowCount, onUnscaled, input.scale())
                    : general.apply(arguments, rowCount);
        };
    }

    private static Kernel createFloatingPointKernel(Call call, EvaluationContext context) {
        char operator = call.name().charAt(0);
        boolean isReal = call.type().kind() == TypeKind.REAL;
        return (arguments, rowCount) -> {
            long[] leftBits = ((LongVector) arguments[0]).values();
            long[] rightBits = ((LongVector) arguments[1]).values();
            boolean[] nulls = RowKernels.mergeNulls(arguments[0], arguments[1], rowCount);
            long[] results = ResultArrays.allocateLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                double left = Double.longBitsToDouble(leftBits[rowIndex]);
                double right = Double.longBitsToDouble(rightBits[rowIndex]);
                double result = operator == '+'
                        ? left + right
                        : operator == '-' ? left - right : operator == '*' ? left * right : left / right;
                // A double has more than twice a float's digits, so rounding twice gives the correctly rounded float.
                result = isReal ? (float) result : result;
                if ((result == 0 || !Double.isFinite(result)) && (nulls == null || !nulls[rowIndex])) {
                    checkSpecialResult(operator, left, right, result);
                }
                results[rowIndex] = Double.doubleToRawLongBits(result);
            }
            return new LongVector(results, nulls);
        };
    }

    private static void checkSpecialResult(char operator, double left, double right, double result) {
        if (operator == '/' && right == 0 && !Double.isNaN(left)) {
            throw Numeric.createDivisionByZero();
        }
        boolean mayBeZero = operator == '+' || operator == '-' || left == 0 || right == 0 || Double.isInfinite(right);
        checkFloatingPoint(result, Double.isInfinite(left) || Double.isInfinite(right), mayBeZero);
    }

    static double checkFloatingPoint(double result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }
}
