package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Folds constants and brings predicates into the forms that scans, joins and estimates recognize. */
final class ExpressionSimplifier {

    private ExpressionSimplifier() {}

    /** Simplifies all operators but aggregations. A call that only a removed branch reads must be pruned before it fails. */
    static LogicalNode simplifyPlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> switch (node.getOperator()) {
            case LogicalOperator.Aggregate _ -> node;
            case Filter filter -> node.getInput().addFilter(simplifyConjuncts(filter.conjuncts()));
            case Join join ->
                new LogicalNode(
                        new Join(
                                join.type(),
                                simplifyConjuncts(join.conjuncts()),
                                join.membershipTests().stream()
                                        .map(ExpressionSimplifier::simplifyOperands)
                                        .toList(),
                                join.mark(),
                                false),
                        node.getInputs());
            case TableFunction function ->
                new LogicalNode(
                        OperatorRewriter.mapExpressions(function, ExpressionSimplifier::simplifyOperands),
                        node.getInputs());
            default -> simplifyOperator(node);
        });
    }

    static LogicalNode simplifyAggregates(LogicalNode plan) {
        return plan.rewriteBottomUp(
                node -> node.getOperator() instanceof LogicalOperator.Aggregate ? simplifyOperator(node) : node);
    }

    private static LogicalNode simplifyOperator(LogicalNode node) {
        return new LogicalNode(
                OperatorRewriter.mapExpressions(node.getOperator(), ExpressionSimplifier::simplifyExpression),
                node.getInputs());
    }

    static List<Expression> simplifyConjuncts(List<Expression> conjuncts) {
        return Expressions.splitConjuncts(
                replaceNullConditions(simplifyExpression(Expressions.combineConjuncts(conjuncts))));
    }

    /** A filter treats null as false, so the conjuncts beside a null need not be evaluated. */
    private static Expression replaceNullConditions(Expression predicate) {
        return switch (predicate) {
            case Literal literal when literal.isNull() -> Literal.FALSE;
            case And and ->
                createAnd(and.operands().stream()
                        .map(ExpressionSimplifier::replaceNullConditions)
                        .toList());
            case Or or ->
                createOr(
                        or.operands().stream()
                                .map(ExpressionSimplifier::replaceNullConditions)
                                .toList(),
                        true);
            default -> predicate;
        };
    }

    private static Expression simplifyOperands(Expression expression) {
        return Expressions.mapChildren(expression, ExpressionSimplifier::simplifyExpression);
    }

    private static Expression simplifyExpression(Expression expression) {
        return expression instanceof ColumnReference
                ? expression
                : Expressions.rewriteBottomUp(ConstantFolder.foldImmutable(expression), node -> switch (node) {
                    case Not not -> negatePredicate(not.operand());
                    case And and -> createAnd(and.operands());
                    case Or or -> createOr(or.operands());
                    case Comparison comparison -> simplifyComparison(comparison);
                    case InList inList
                    when inList.operand() instanceof Literal operand && operand.isNull() ->
                        Literal.ofNull(DataType.BOOLEAN);
                    case InList inList
                    when inList.values().size() == 1 ->
                        simplifyComparison(new Comparison(
                                ComparisonOperator.EQUAL,
                                inList.operand(),
                                inList.values().getFirst()));
                    case InList inList -> new InList(removeCollationCast(inList.operand()), inList.values());
                    default -> node;
                });
    }

    private static Expression negatePredicate(Expression predicate) {
        return switch (predicate) {
            case Not not -> not.operand();
            case Literal literal -> literal.isNull() ? literal : Literal.ofBoolean(literal.longValue() == 0);
            case Comparison comparison ->
                new Comparison(comparison.operator().negateResult(), comparison.left(), comparison.right());
            case And and ->
                createOr(and.operands().stream()
                        .map(ExpressionSimplifier::negatePredicate)
                        .toList());
            case Or or ->
                createAnd(or.operands().stream()
                        .map(ExpressionSimplifier::negatePredicate)
                        .toList());
            default -> new Not(predicate);
        };
    }

    private static Expression createAnd(List<Expression> operands) {
        List<Expression> conjuncts = Expressions.splitConjuncts(new And(operands));
        return conjuncts.contains(Literal.FALSE) ? Literal.FALSE : Expressions.combineConjuncts(conjuncts);
    }

    /** Creates a disjunction, and extracts the conjuncts that all its branches share, such as a join condition. */
    static Expression createOr(List<Expression> operands) {
        return createOr(operands, false);
    }

    /** Only a filter's conjuncts have no defined order. Elsewhere a conjunct that can fail stays behind its guards. */
    private static Expression createOr(List<Expression> operands, boolean isFilter) {
        List<Expression> branches = operands.stream()
                .flatMap(operand -> operand instanceof Or or ? or.operands().stream() : Stream.of(operand))
                .filter(branch -> !branch.equals(Literal.FALSE))
                .toList();
        if (branches.contains(Literal.TRUE) || branches.isEmpty()) {
            return Literal.ofBoolean(!branches.isEmpty());
        } else if (branches.size() == 1) {
            return branches.getFirst();
        }
        List<Expression> factors = new ArrayList<>(Expressions.splitConjuncts(branches.getFirst()));
        factors.removeIf(
                factor -> ExpressionProperties.isVolatile(factor) || (!isFilter && Expressions.canFail(factor)));
        branches.forEach(branch -> factors.retainAll(Expressions.splitConjuncts(branch)));
        if (factors.isEmpty()) {
            return mergeEqualities(branches);
        }
        List<Expression> remainders = branches.stream()
                .map(branch -> Expressions.combineConjuncts(Expressions.splitConjuncts(branch).stream()
                        .filter(conjunct -> !factors.contains(conjunct))
                        .toList()))
                .toList();
        factors.add(createOr(remainders));
        return createAnd(factors);
    }

    /** Returns an IN list if every branch compares the same column with a literal, and otherwise their disjunction. */
    private static Expression mergeEqualities(List<Expression> branches) {
        Set<Expression> columns = new HashSet<>();
        List<Expression> values = new ArrayList<>();
        for (Expression branch : branches) {
            if (!(branch instanceof Comparison(ComparisonOperator operator, ColumnReference column, Literal value))
                    || operator != ComparisonOperator.EQUAL) {
                return new Or(branches);
            }
            columns.add(column);
            values.add(value);
        }
        return columns.size() == 1 ? new InList(columns.iterator().next(), values) : new Or(branches);
    }

    /** Puts a constant operand on the right. */
    private static Expression simplifyComparison(Comparison comparison) {
        boolean ignoresCollation = !comparison.operator().dependsOnOrder();
        Expression first = ignoresCollation ? removeCollationCast(comparison.left()) : comparison.left();
        Expression second = ignoresCollation ? removeCollationCast(comparison.right()) : comparison.right();
        return ColumnSet.of(first).isEmpty() && !ColumnSet.of(second).isEmpty()
                ? new Comparison(comparison.operator().swapOperands(), second, first)
                : new Comparison(comparison.operator(), first, second);
    }

    /** Equality is the same in every collation, and a scan recognizes only a plain column. */
    private static Expression removeCollationCast(Expression operand) {
        return operand instanceof Expression.Cast cast
                        && cast.type()
                                .removeCollation()
                                .equals(cast.operand().type().removeCollation())
                ? removeCollationCast(cast.operand())
                : operand;
    }
}
