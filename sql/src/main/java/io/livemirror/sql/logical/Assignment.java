package io.livemirror.sql.logical;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import java.util.List;

/** Defines {@code column} as {@code value}. */
public record Assignment(ColumnReference column, Expression value) {
    public static List<ColumnReference> getColumns(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::column).toList();
    }

    public static List<Expression> getValues(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::value).toList();
    }

    /** Replaces each assigned column in {@code expression} with its value. */
    public static Expression substituteValues(Expression expression, List<Assignment> assignments) {
        return Expressions.rewriteBottomUp(expression, node -> {
            if (node instanceof ColumnReference column) {
                for (Assignment assignment : assignments) {
                    if (assignment.column.index() == column.index()) {
                        return assignment.value;
                    }
                }
            }
            return node;
        });
    }
}
