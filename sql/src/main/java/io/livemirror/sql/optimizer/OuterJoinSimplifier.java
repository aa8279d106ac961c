package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.List;
import java.util.Set;

/** Turns an outer join into an inner one where a predicate above it rejects the rows that it pads with nulls. */
final class OuterJoinSimplifier {
    private static final Set<String> STRICT_FUNCTIONS = Set.of(
            "+", "-", "*", "/", "%", "~~", "~~*", "!~~", "!~~*", "~", "lower", "upper", "abs", "extract", "date_trunc");

    private OuterJoinSimplifier() {}

    static LogicalNode simplifyJoins(LogicalNode plan) {
        return simplifyNode(plan, ColumnSet.EMPTY);
    }

    /** The parents of {@code node} discard each of its rows in which any of {@code rejected} is null. */
    private static LogicalNode simplifyNode(LogicalNode node, ColumnSet rejected) {
        return switch (node.getOperator()) {
            case Filter filter ->
                node.withInputs(simplifyNode(
                        node.getInput(), rejected.unite(findRejectedColumns(new And(filter.conjuncts())))));
            case Compute compute -> {
                List<Expression> values = compute.assignments().stream()
                        .filter(assignment -> rejected.contains(assignment.column()))
                        .map(Assignment::value)
                        .toList();
                yield node.withInputs(simplifyNode(node.getInput(), rejected.unite(findStrictColumns(values))));
            }
            case Join join -> simplifyJoin(join, node.getInput(), node.getSecondInput(), rejected);
            default -> node.mapInputs(OuterJoinSimplifier::simplifyJoins);
        };
    }

    private static LogicalNode simplifyJoin(Join join, LogicalNode left, LogicalNode right, ColumnSet rejected) {
        boolean rejectsLeft = rejected.intersects(left.getOutputColumns());
        boolean rejectsRight = rejected.intersects(right.getOutputColumns());
        if (join.type() == JoinType.LEFT && rejectsRight) {
            return simplifyJoin(join.withType(JoinType.INNER), left, right, rejected);
        } else if (join.type() == JoinType.FULL) {
            return rejectsLeft || rejectsRight
                    ? simplifyJoin(
                            join.withType(JoinType.LEFT),
                            rejectsLeft ? left : right,
                            rejectsLeft ? right : left,
                            rejected)
                    : LogicalNode.of(join, simplifyJoins(left), simplifyJoins(right));
        }
        ColumnSet joinRejected = findRejectedColumns(new And(join.conjuncts()));
        ColumnSet leftRejected = join.type() == JoinType.INNER ? rejected.unite(joinRejected) : rejected;
        ColumnSet rightRejected = join.type() == JoinType.INNER ? leftRejected : joinRejected;
        return LogicalNode.of(
                join,
                simplifyNode(left, leftRejected),
                simplifyNode(right, rightRejected.intersect(right.getOutputColumns())));
    }

    /** Returns the columns of which any null makes {@code predicate} null or false. */
    private static ColumnSet findRejectedColumns(Expression predicate) {
        return switch (predicate) {
            case And and ->
                and.operands().stream()
                        .map(OuterJoinSimplifier::findRejectedColumns)
                        .reduce(ColumnSet.EMPTY, ColumnSet::unite);
            case Or or ->
                or.operands().stream()
                        .map(OuterJoinSimplifier::findRejectedColumns)
                        .reduce(ColumnSet::intersect)
                        .orElseThrow();
            case Not(IsNull test) -> findStrictColumns(List.of(test.operand()));
            default -> findStrictColumns(List.of(predicate));
        };
    }

    /** Returns the columns of which any null makes one of {@code expressions} null. */
    private static ColumnSet findStrictColumns(List<Expression> expressions) {
        ColumnSet columns = ColumnSet.EMPTY;
        for (Expression expression : expressions) {
            columns = columns.unite(
                    switch (expression) {
                        case ColumnReference _ -> ColumnSet.of(expression);
                        case Cast _, Not _ -> findStrictColumns(Expressions.getChildren(expression));
                        case InList inList -> findStrictColumns(List.of(inList.operand()));
                        case Call call
                        when STRICT_FUNCTIONS.contains(call.name()) -> findStrictColumns(call.arguments());
                        case Comparison comparison
                        when comparison.operator().isStrict() -> findStrictColumns(Expressions.getChildren(expression));
                        default -> ColumnSet.EMPTY;
                    });
        }
        return columns;
    }
}
