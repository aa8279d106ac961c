package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.HashMap;
import java.util.Map;

/** New ids for the columns of a plan, so that it can appear twice in a query. */
record ColumnRenaming(Map<ColumnReference, ColumnReference> columns) {
    static ColumnRenaming ofDefinedColumns(LogicalNode plan, ColumnAllocator allocator) {
        Map<ColumnReference, ColumnReference> columns = new HashMap<>();
        plan.listOperators().stream()
                .flatMap(operator -> OperatorRewriter.getDefinedColumns(operator).stream())
                .forEach(column -> columns.computeIfAbsent(column, _ -> allocator.allocateColumn(column.type())));
        return new ColumnRenaming(columns);
    }

    ColumnReference renameColumn(ColumnReference column) {
        return columns.getOrDefault(column, column);
    }

    LogicalNode copyPlan(LogicalNode plan) {
        OperatorRewriter rewriter = new OperatorRewriter(
                expression -> Expressions.rewriteBottomUp(
                        expression, each -> each instanceof ColumnReference column ? renameColumn(column) : each),
                this::renameColumn);
        return plan.rewriteBottomUp(
                each -> new LogicalNode(rewriter.rewriteOperator(each.getOperator()), each.getInputs()));
    }
}
