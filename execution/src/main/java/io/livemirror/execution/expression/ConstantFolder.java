package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Case;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.expression.Expression.When;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces constant subexpressions with literals. As in PostgreSQL, an error in one fails the statement unless a
 * constant condition rules the subexpression out. If it involves a stable function, only a row that reaches it fails.
 */
public final class ConstantFolder {
    private static final Batch SINGLE_ROW = new Batch(new ColumnVector[0], 1);

    /** Null while only immutable subexpressions are folded. */
    private final @Nullable EvaluationContext context;

    /** Selects the failing subexpressions that remain in the result. */
    private final ErrorPolicy errorPolicy;

    private enum ErrorPolicy {
        THROW,
        DEFER_STABLE,
        DEFER_ALL
    }

    private ConstantFolder(@Nullable EvaluationContext context, ErrorPolicy errorPolicy) {
        this.context = context;
        this.errorPolicy = errorPolicy;
    }

    /** Also folds parameters and stable functions, and throws every error. Outer references remain. */
    public static Expression fold(Expression expression, EvaluationContext context) {
        return new ConstantFolder(context, ErrorPolicy.THROW).foldNode(expression);
    }

    public static Expression foldImmutable(Expression expression) {
        return new ConstantFolder(null, ErrorPolicy.DEFER_STABLE).foldNode(expression);
    }

    /** Folds what planning could not. A subexpression that fails remains, for the rows that reach it. */
    public static Expression foldForExecution(Expression expression, @Nullable EvaluationContext context) {
        return new ConstantFolder(context, ErrorPolicy.DEFER_ALL).foldNode(expression);
    }

    private Expression foldNode(Expression expression) {
        return switch (expression) {
            case Literal _, ColumnReference _, OuterReference _ -> expression;
            case Parameter parameter ->
                context == null
                        ? parameter
                        : fold(
                                Coercions.castExplicitly(context.getParameter(parameter.index()), parameter.type()),
                                context);
            case And and -> foldLogical(and.operands(), Literal.FALSE, And::new);
            case Or or -> foldLogical(or.operands(), Literal.TRUE, Or::new);
            case Case conditional -> foldCase(conditional);
            case Coalesce coalesce -> foldCoalesce(coalesce);
            default -> foldOperation(expression);
        };
    }

    private Expression foldOperation(Expression operation) {
        Expression node = Expressions.mapChildren(operation, this::foldNode);
        try {
            return simplifyNode(node);
        } catch (LivemirrorException error) {
            if (errorPolicy == ErrorPolicy.DEFER_STABLE && ExpressionProperties.hasStableCall(operation)) {
                // The stable call must remain visible to the next folding.
                return operation;
            } else if (errorPolicy == ErrorPolicy.DEFER_ALL && !ExpressionProperties.readsSession(node)) {
                return node;
            }
            throw error;
        }
    }

    /** Simplifies a node whose children are folded. */
    private Expression simplifyNode(Expression node) {
        if (node instanceof Call call && CallResolver.findDefinition(call).rowGenerator() != null) {
            return node;
        }
        List<Expression> children = Expressions.getChildren(node);
        boolean hasNullChild =
                children.stream().anyMatch(child -> child instanceof Literal literal && literal.isNull());
        if (hasNullChild && isStrict(node)) {
            return Literal.ofNull(node.type());
        }
        if (node instanceof Call call && call.name().equals("nullif") && hasNullChild) {
            // Nothing equals null, so the first argument is the result.
            return children.getFirst();
        }
        if (children.stream().allMatch(Literal.class::isInstance)
                && (context == null
                        ? ExpressionProperties.isImmutableNode(node)
                        : !ExpressionProperties.isVolatile(node))) {
            Literal result = Literals.fromVector(
                    node.type(),
                    ExpressionCompiler.compile(node, context == null ? EvaluationContext.UTC : context)
                            .evaluate(SINGLE_ROW),
                    0);
            ThreadBudget.holdBytes(result.bytesValue().length);
            return result;
        }
        return switch (node) {
            case Not(Not(Expression operand)) -> operand;
            case Not(Comparison(ComparisonOperator operator, Expression left, Expression right)) ->
                new Comparison(operator.negateResult(), left, right);
            case Comparison comparison -> removeDateCast(comparison);
            case ArrayComparison comparison -> expandArrayComparison(comparison);
            default -> node;
        };
    }

    private static boolean isStrict(Expression node) {
        return switch (node) {
            case Call call -> CallResolver.findDefinition(call).strict();
            case Comparison comparison -> comparison.operator().isStrict();
            default -> node instanceof Cast;
        };
    }

    /** Compares a date with a date instead of with the midnight that starts it, so that a scan can filter on it. */
    private Expression removeDateCast(Comparison comparison) {
        if (comparison.left() instanceof Literal bound && comparison.right() instanceof Cast cast) {
            return removeDateCast(new Comparison(comparison.operator().swapOperands(), cast, bound));
        }
        if (comparison.left() instanceof Cast cast
                && cast.operand().type().kind() == TypeKind.DATE
                && cast.type().kind() == TypeKind.TIMESTAMP
                && comparison.right() instanceof Literal bound
                && !bound.isNull()
                && DateTimes.toTimeOfDay(bound.longValue()) == 0) {
            return new Comparison(
                    comparison.operator(),
                    cast.operand(),
                    Literal.ofLong(DataType.DATE, DateTimes.toDate(bound.longValue())));
        }
        return comparison;
    }

    /** Turns {@code = ANY} and {@code <> ALL} of a constant array into a list, which is searched as a set. */
    private Expression expandArrayComparison(ArrayComparison comparison) {
        if (!(comparison.array() instanceof Literal array
                && Literals.toObject(array) instanceof List<?> elements
                && !elements.isEmpty()
                && comparison.predicate() instanceof Comparison predicate
                && predicate.operator()
                        == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL))) {
            return comparison;
        }
        List<Expression> values = new ArrayList<>();
        for (Object element : elements) {
            values.add(foldNode(replaceColumn(
                    predicate.right(), Literals.fromObject(array.type().getElementType(), element))));
        }
        Expression inList = new InList(replaceColumn(predicate.left(), comparison.operand()), values);
        return comparison.all() ? new Not(inList) : inList;
    }

    private static Expression replaceColumn(Expression expression, Expression replacement) {
        return Expressions.rewriteBottomUp(expression, node -> node instanceof ColumnReference ? replacement : node);
    }

    private Expression foldLogical(
            List<Expression> operands, Literal decidingValue, Function<List<Expression>, Expression> constructor) {
        Literal neutralValue = Literal.ofBoolean(decidingValue.longValue() == 0);
        List<Expression> remaining = new ArrayList<>();
        for (Expression operand : operands) {
            Expression folded = foldNode(operand);
            if (folded.equals(decidingValue)) {
                return decidingValue;
            }
            if (!folded.equals(neutralValue) && !(folded instanceof Literal && remaining.contains(folded))) {
                remaining.add(folded);
            }
        }
        return remaining.isEmpty()
                ? neutralValue
                : remaining.size() == 1 ? remaining.getFirst() : constructor.apply(remaining);
    }

    private Expression foldCase(Case conditional) {
        List<When> branches = new ArrayList<>();
        Expression otherwise = conditional.otherwise();
        for (When branch : conditional.branches()) {
            Expression condition = foldNode(branch.condition());
            if (condition.equals(Literal.TRUE)) {
                otherwise = branch.result();
                break;
            }
            if (!(condition instanceof Literal)) {
                branches.add(new When(condition, foldNode(branch.result())));
            }
        }
        return branches.isEmpty() ? foldNode(otherwise) : new Case(branches, foldNode(otherwise), conditional.type());
    }

    private Expression foldCoalesce(Coalesce coalesce) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : coalesce.operands()) {
            Expression folded = foldNode(operand);
            if (!(folded instanceof Literal literal && literal.isNull())) {
                operands.add(folded);
                if (folded instanceof Literal) {
                    break;
                }
            }
        }
        return operands.isEmpty()
                ? Literal.ofNull(coalesce.type())
                : operands.size() == 1 ? operands.getFirst() : new Coalesce(operands, coalesce.type());
    }
}
