package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Case;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.function.Casts;
import io.livemirror.execution.function.Kernel;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;

/** Turns expressions into trees of vectorized evaluators. */
public final class ExpressionCompiler {
    static final int MAX_UNRESERVED_ARGUMENT_COUNT = 8;

    /** Each of these keeps a vector of a whole batch. */
    private static final int MAX_CACHED_LITERAL_COUNT = 64;

    private final EvaluationContext context;
    /** False inside an expression that is already evaluated once per dictionary entry. */
    private final boolean usesDictionaries;

    private int literalCount;

    private ExpressionCompiler(EvaluationContext context, boolean usesDictionaries) {
        this.context = context;
        this.usesDictionaries = usesDictionaries;
    }

    /** Parameters and outer references are read from {@code context} at each evaluation. */
    public static Evaluator compile(Expression expression, EvaluationContext context) {
        return SlicingEvaluator.wrapIfNeeded(new ExpressionCompiler(context, true).compileNode(expression), expression);
    }

    Evaluator compileNode(Expression expression) {
        ColumnReference column = usesDictionaries ? DictionaryEvaluator.findOnlyInput(expression) : null;
        if (column != null) {
            return new DictionaryEvaluator(
                    column,
                    new ExpressionCompiler(context, false).compileNode(Expressions.remapColumns(expression, _ -> 0)),
                    expression.type());
        }
        return switch (expression) {
            case ColumnReference reference -> batch -> batch.columns()[reference.index()];
            case Literal literal ->
                ++literalCount <= MAX_CACHED_LITERAL_COUNT
                        ? new ConstantEvaluator(() -> literal)
                        : batch -> Literals.toVector(literal, batch.rowCount());
            case Parameter parameter -> new ConstantEvaluator(() -> (Literal) ConstantFolder.fold(parameter, context));
            case OuterReference reference -> new ConstantEvaluator(() -> context.getOuterValue(reference.id()));
            case Call call -> compileCall(call);
            case Cast cast -> compileCast(cast);
            case Comparison comparison
            when JsonEqualityEvaluator.supportsComparison(comparison) ->
                new JsonEqualityEvaluator(
                        comparison.operator(), compileNode(comparison.left()), compileNode(comparison.right()));
            case Comparison comparison -> new ComparisonEvaluator(comparison, this);
            case And and -> new LogicalEvaluator(and.operands(), true, this);
            case Or or -> new LogicalEvaluator(or.operands(), false, this);
            case Not not -> compileKernel(List.of(not.operand()), ExpressionCompiler::negateBooleans);
            case IsNull isNull -> compileKernel(List.of(isNull.operand()), ExpressionCompiler::testNulls);
            case Case conditional -> new CaseEvaluator(conditional, this);
            case Coalesce coalesce -> new CoalesceEvaluator(coalesce, this);
            case InList inList -> InListEvaluator.create(inList, this);
            case ArrayComparison comparison -> new ArrayComparisonEvaluator(comparison, this);
        };
    }

    private Evaluator compileCall(Call call) {
        Kernel.Factory factory = CallResolver.findDefinition(call).kernelFactory();
        if (factory == null) {
            throw LivemirrorException.createUnsupported("set-returning function " + call.name() + " in this position");
        }
        Kernel kernel = factory.createKernel(call, context);
        return SubscriptEvaluator.hasComputedSubscript(call)
                ? new SubscriptEvaluator(call, kernel, this)
                : compileKernel(call.arguments(), kernel);
    }

    private Evaluator compileCast(Cast cast) {
        Kernel kernel = Casts.createKernel(cast.operand().type(), cast.type(), cast.explicit(), context);
        if (cast.type().kind().isInteger()
                && cast.operand() instanceof Call product
                && product.name().equals("*")
                && product.type().kind() == TypeKind.NUMERIC
                && product.arguments().getLast() instanceof Literal literal
                && Literals.toObject(literal) instanceof Numeric factor
                && factor.getSign() > 0
                && factor.isFinite()) {
            BigDecimal power = factor.toBigDecimal().stripTrailingZeros();
            if (power.unscaledValue().equals(BigInteger.ONE) && power.scale() <= 0) {
                // Moving the decimal point cannot overflow, as (extract(epoch FROM t) * 1000000)::bigint otherwise
                // would.
                Kernel multiply = Objects.requireNonNull(
                                CallResolver.findDefinition(product).kernelFactory())
                        .createKernel(product, context);
                return compileKernel(product.arguments(), (arguments, rowCount) -> {
                    ColumnVector scaled = arguments[0] instanceof LongVector input && input.scale() + power.scale() >= 0
                            ? new LongVector(input.values(), input.nulls(), input.scale() + power.scale())
                            : multiply.apply(arguments, rowCount);
                    return kernel.apply(new ColumnVector[] {scaled}, rowCount);
                });
            }
        }
        return compileKernel(List.of(cast.operand()), kernel);
    }

    private Evaluator compileKernel(List<Expression> arguments, Kernel kernel) {
        Evaluator[] evaluators = arguments.stream().map(this::compileNode).toArray(Evaluator[]::new);
        return batch -> {
            ColumnVector[] vectors = new ColumnVector[evaluators.length];
            long heldBytes = holdArguments(vectors.length, batch.rowCount());
            try {
                for (int index = 0; index < vectors.length; index++) {
                    vectors[index] = evaluators[index].evaluate(batch);
                    if (vectors[index] instanceof BytesVector bytes
                            && !(arguments.get(index) instanceof ColumnReference
                                    || arguments.get(index) instanceof Literal)) {
                        ThreadBudget.holdBytes(bytes.data().length);
                        heldBytes += bytes.data().length;
                    }
                }
                return kernel.apply(vectors, batch.rowCount());
            } finally {
                ThreadBudget.holdBytes(-heldBytes);
            }
        };
    }

    /** Holds the fixed-width parts of a call's argument vectors if it has many, and returns their bytes. */
    private static long holdArguments(int argumentCount, int rowCount) {
        if (argumentCount <= MAX_UNRESERVED_ARGUMENT_COUNT) {
            return 0;
        }
        long byteCount = (long) Long.BYTES * argumentCount * rowCount;
        ThreadBudget.reserveForVector(byteCount, 1);
        ThreadBudget.holdBytes(byteCount);
        return byteCount;
    }

    private static ColumnVector negateBooleans(ColumnVector[] arguments, int rowCount) {
        long[] values = ((LongVector) arguments[0]).values();
        long[] results = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = values[rowIndex] ^ 1;
        }
        return new LongVector(results, arguments[0].nulls());
    }

    private static ColumnVector testNulls(ColumnVector[] arguments, int rowCount) {
        boolean[] nulls = arguments[0].nulls();
        long[] results = new long[rowCount];
        for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = nulls[rowIndex] ? 1 : 0;
        }
        return new LongVector(results, null);
    }
}
