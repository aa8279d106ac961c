package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import java.util.List;

/** Repeats an unordered limit on both inputs of a cross join, whose hash table could otherwise be a product of whole tables. */
final class CrossJoinLimits {
    private CrossJoinLimits() {}

    static LogicalNode pushLimits(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> {
            long rowCount =
                    node.getOperator() instanceof Limit limit && limit.tieKeys().isEmpty() ? countRows(limit) : -1;
            return rowCount < 0
                    ? node
                    : node.withInputs(limitInputs(node.getInput(), Literal.ofLong(DataType.BIGINT, rowCount)));
        });
    }

    /** Returns the limit plus the offset, or a negative value unless both are valid constants. */
    private static long countRows(Limit limit) {
        long offset = limit.offset() == null
                ? 0
                : limit.offset() instanceof Literal literal && !literal.isNull() ? literal.longValue() : -1;
        return offset >= 0 && limit.limit() instanceof Literal count && !count.isNull() && count.longValue() >= 0
                ? count.longValue() + offset
                : -1;
    }

    private static LogicalNode limitInputs(LogicalNode node, Literal count) {
        if (node.getOperator() instanceof Compute) {
            return node.withInputs(limitInputs(node.getInput(), count));
        }
        return node.getOperator() instanceof Join join
                        && join.type() == JoinType.INNER
                        && join.conjuncts().isEmpty()
                        && !node.isDependentJoin()
                ? node.mapInputs(input -> LogicalNode.of(new Limit(count, null, List.of()), limitInputs(input, count)))
                : node;
    }
}
