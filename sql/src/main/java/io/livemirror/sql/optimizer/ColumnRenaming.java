package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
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
        plan.listDefinedColumns().forEach(column -> columns.put(column, allocator.allocateColumn(column.type())));
        return new ColumnRenaming(columns);
    }

    ColumnReference renameColumn(ColumnReference column) {
        return columns.getOrDefault(column, column);
    }

    Expression renameColumns(Expression expression) {
        return Expressions.rewriteBottomUp(
                expression, each -> each instanceof ColumnReference column ? renameColumn(column) : each);
    }

    LogicalNode copyPlan(LogicalNode plan) {
        OperatorRewriter rewriter = new OperatorRewriter(this::renameColumns, this::renameColumn);
        return plan.rewriteBottomUp(
                each -> new LogicalNode(rewriter.rewriteOperator(each.getOperator()), each.getInputs()));
    }
}
