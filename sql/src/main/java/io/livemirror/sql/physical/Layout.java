package io.livemirror.sql.physical;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.PlanNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * A physical plan with the logical column at each position of its output.
 *
 * @param columnIds has {@link #TEMPORARY_COLUMN_ID} for a value that only one operator reads
 */
record Layout(PlanNode plan, List<Integer> columnIds) {
    static final int TEMPORARY_COLUMN_ID = -1;

    static Layout of(PlanNode plan, List<ColumnReference> columns) {
        return new Layout(plan, List.of()).appendColumns(plan, columns);
    }

    Layout withPlan(PlanNode newPlan) {
        return new Layout(newPlan, columnIds);
    }

    Layout appendColumns(PlanNode newPlan, List<ColumnReference> columns) {
        return new Layout(
                newPlan,
                Stream.concat(columnIds.stream(), columns.stream().map(ColumnReference::index))
                        .toList());
    }

    /** Rewrites column ids as positions. A column that is not in {@code columnIds} belongs to an enclosing Apply. */
    static Expression resolveColumns(Expression expression, List<Integer> columnIds) {
        return Expressions.rewriteBottomUp(expression, node -> {
            if (!(node instanceof ColumnReference column)) {
                return node;
            }
            int position = columnIds.indexOf(column.index());
            return position < 0
                    ? new OuterReference(column.index(), column.type())
                    : new ColumnReference(position, column.type());
        });
    }
}
