package io.livemirror.execution.expression;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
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
import io.livemirror.execution.expression.Expression.When;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traverses and rewrites expression trees. */
public final class Expressions {
    private static final Set<String> INFALLIBLE_FUNCTIONS = Set.of(
            "lower", "upper", "left", "right", "btrim", "ltrim", "rtrim", "starts_with", "nullif", "greatest", "least");
    private static final Set<String> LIKE_OPERATORS = Set.of("~~", "~~*", "!~~", "!~~*");

    private Expressions() {}

    public static List<Expression> getChildren(Expression expression) {
        return switch (expression) {
            case Literal _, ColumnReference _, Parameter _, OuterReference _ -> List.of();
            case Comparison comparison -> List.of(comparison.left(), comparison.right());
            case Call call -> call.arguments();
            case And and -> and.operands();
            default -> collectChildren(expression);
        };
    }

    private static List<Expression> collectChildren(Expression expression) {
        List<Expression> children = new ArrayList<>();
        mapChildren(expression, child -> {
            children.add(child);
            return child;
        });
        return children;
    }

    /** Returns {@code expression} with each direct child, in evaluation order, replaced by the mapper's result. */
    public static Expression mapChildren(Expression expression, UnaryOperator<Expression> mapper) {
        return switch (expression) {
            case Literal _, ColumnReference _, Parameter _, OuterReference _ -> expression;
            case Call call -> new Call(call.name(), mapAll(call.arguments(), mapper), call.type());
            case Comparison comparison ->
                new Comparison(
                        comparison.operator(), mapper.apply(comparison.left()), mapper.apply(comparison.right()));
            case Cast cast -> new Cast(mapper.apply(cast.operand()), cast.type(), cast.explicit());
            case And and -> new And(mapAll(and.operands(), mapper));
            case Or or -> new Or(mapAll(or.operands(), mapper));
            case Not not -> new Not(mapper.apply(not.operand()));
            case IsNull isNull -> new IsNull(mapper.apply(isNull.operand()));
            case Case conditional ->
                new Case(
                        conditional.branches().stream()
                                .map(branch ->
                                        new When(mapper.apply(branch.condition()), mapper.apply(branch.result())))
                                .toList(),
                        mapper.apply(conditional.otherwise()),
                        conditional.type());
            case Coalesce coalesce -> new Coalesce(mapAll(coalesce.operands(), mapper), coalesce.type());
            case InList inList -> new InList(mapper.apply(inList.operand()), mapAll(inList.values(), mapper));
            case ArrayComparison comparison ->
                new ArrayComparison(
                        mapper.apply(comparison.operand()),
                        mapper.apply(comparison.array()),
                        comparison.predicate(),
                        comparison.all());
        };
    }

    /** Applies {@code rewriter} to every node, children first. */
    public static Expression rewriteBottomUp(Expression expression, UnaryOperator<Expression> rewriter) {
        return rewriter.apply(mapChildren(expression, child -> rewriteBottomUp(child, rewriter)));
    }

    /** Passes every node to {@code visitor}, parents first. */
    public static void visitNodes(Expression expression, Consumer<Expression> visitor) {
        visitor.accept(expression);
        for (Expression child : getChildren(expression)) {
            visitNodes(child, visitor);
        }
    }

    public static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
        if (predicate.test(expression)) {
            return true;
        }
        for (Expression child : getChildren(expression)) {
            if (containsNode(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the indexes of the columns that {@code expression} reads. */
    public static BitSet findColumns(Expression expression) {
        BitSet columns = new BitSet();
        visitNodes(expression, node -> {
            if (node instanceof ColumnReference column) {
                columns.set(column.index());
            }
        });
        return columns;
    }

    public static Expression remapColumns(Expression expression, IntUnaryOperator indexMapping) {
        return rewriteBottomUp(
                expression,
                node -> node instanceof ColumnReference column
                        ? new ColumnReference(indexMapping.applyAsInt(column.index()), column.type())
                        : node);
    }

    /** Returns whether some row may make {@code expression} raise an error. */
    public static boolean canFail(Expression expression) {
        return containsNode(expression, Expressions::canNodeFail);
    }

    /** Returns whether some row may make {@code node} itself raise an error, whatever its children do. */
    public static boolean canNodeFail(Expression node) {
        return isFallibleOperation(node) && !findColumns(node).isEmpty();
    }

    /** Returns whether some values of its children make {@code node} raise an error. */
    public static boolean isFallibleOperation(Expression node) {
        return (node instanceof Expression.Call call && !isInfallible(call))
                || (node instanceof Expression.ArrayComparison comparison
                        && containsNode(comparison.predicate(), Expressions::isFallibleOperation))
                || (node instanceof Expression.Cast cast
                        && !isWidening(cast.operand().type(), cast.type()));
    }

    private static boolean isInfallible(Expression.Call call) {
        return INFALLIBLE_FUNCTIONS.contains(call.name())
                || (LIKE_OPERATORS.contains(call.name())
                        && call.arguments().getLast() instanceof Literal literal
                        && Literals.toObject(literal) instanceof String pattern
                        && !pattern.endsWith("\\"));
    }

    /** Some implicit casts can fail too, such as text to regclass, numeric to double precision, and date to timestamp. */
    private static boolean isWidening(DataType source, DataType target) {
        TypeKind kind = source.kind();
        if (kind == TypeKind.ARRAY && target.kind() == TypeKind.ARRAY) {
            return isWidening(source.getElementType(), target.getElementType());
        } else if ((kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ) && target.kind() == TypeKind.DATE) {
            return true;
        } else if ((kind == TypeKind.BIGINT && target.kind() == TypeKind.OID)
                || (target.kind() == TypeKind.NUMERIC && !fitsNumeric(source, target))) {
            return false;
        }
        return Coercions.canCoerceImplicitly(source, target)
                && !target.kind().isOidAlias()
                && (kind.isInteger() || kind == TypeKind.REAL || kind.getCategory() == 'S' || kind == target.kind());
    }

    private static boolean fitsNumeric(DataType source, DataType target) {
        int integerDigitCount = target.precision() - target.scale();
        return target.precision() == DataType.UNSPECIFIED
                || switch (source.kind()) {
                    case SMALLINT -> integerDigitCount >= 5;
                    case INTEGER -> integerDigitCount >= 10;
                    case BIGINT -> integerDigitCount >= 19;
                    default ->
                        source.precision() != DataType.UNSPECIFIED
                                && source.scale() <= target.scale()
                                && source.precision() - source.scale() <= integerDigitCount;
                };
    }

    /** Returns the operands of nested ANDs; none for the constant true. */
    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof And and) {
            return and.operands().stream()
                    .flatMap(operand -> splitConjuncts(operand).stream())
                    .toList();
        }
        return predicate.equals(Literal.TRUE) ? List.of() : List.of(predicate);
    }

    /** Returns the AND of {@code conjuncts}; the constant true for none. */
    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> Literal.TRUE;
            case 1 -> conjuncts.getFirst();
            default -> new And(conjuncts);
        };
    }

    private static List<Expression> mapAll(List<Expression> expressions, UnaryOperator<Expression> mapper) {
        // Every pass of the planner comes through here.
        ThreadBudget.checkCancellation();
        return expressions.stream().map(mapper).toList();
    }
}
