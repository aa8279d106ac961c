package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.List;
import java.util.Set;

/** Computes a grouping key that reads only the hash table of the join below it once per row of that table, instead of once per match. */
record GroupKeyPushdown(ColumnAllocator allocator, CardinalityEstimator estimator) {
    private static final double MIN_MATCHES_PER_ROW = 2;
    /** These cannot fail on a row without a match, and their result is not much longer than their argument. */
    private static final Set<String> TEXT_FUNCTIONS =
            Set.of("lower", "upper", "left", "right", "btrim", "ltrim", "rtrim", "length");

    private static final Set<Object> DATE_FIELDS = Set.of("year", "quarter", "month", "week", "day", "dow");

    LogicalNode pushKeys(LogicalNode node) {
        if (!(node.getOperator() instanceof Aggregate aggregate
                && node.getInput().getOperator() instanceof Join join
                && join.type() == JoinType.INNER
                && !node.getInput().isDependentJoin())) {
            return node.mapInputs(this::pushKeys);
        }
        LogicalNode build = node.getInput().getSecondInput();
        List<Assignment> pushed = aggregate.keys().stream()
                .filter(key -> key.value() instanceof Call
                        && cannotFail(key.value())
                        && build.getOutputColumns().containsAll(ColumnSet.of(key.value())))
                .toList();
        if (pushed.isEmpty()
                || estimator.estimateRowCount(node.getInput())
                        < MIN_MATCHES_PER_ROW * estimator.estimateRowCount(build)) {
            return node.mapInputs(this::pushKeys);
        }
        List<Assignment> keys = aggregate.keys().stream()
                .map(key -> pushed.contains(key) ? allocator.createKey(key.column()) : key)
                .toList();
        return LogicalNode.of(
                new Aggregate(keys, aggregate.calls()),
                LogicalNode.of(
                        join,
                        pushKeys(node.getInput().getInput()),
                        pushKeys(build).addColumns(pushed)));
    }

    private static boolean cannotFail(Expression expression) {
        if (!(expression instanceof Call call) || call.arguments().isEmpty()) {
            return expression instanceof ColumnReference;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        if (call.name().equals("extract")) {
            return first instanceof Literal field
                    && !field.isNull()
                    && DATE_FIELDS.contains(Literals.toObject(field))
                    && last.type().kind() == TypeKind.DATE
                    && last instanceof ColumnReference;
        }
        return (TEXT_FUNCTIONS.contains(call.name())
                        || (call.name().equals("split_part")
                                && last instanceof Literal index
                                && index.longValue() != 0))
                && first.type().equals(DataType.TEXT)
                && cannotFail(first)
                && call.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
    }
}
