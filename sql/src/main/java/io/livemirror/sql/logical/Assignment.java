package io.livemirror.sql.logical;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import java.util.List;
import java.util.stream.IntStream;

/** Defines {@code column} as {@code value}. */
public record Assignment(ColumnReference column, Expression value) {
    public static List<ColumnReference> getColumns(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::column).toList();
    }

    public static List<Expression> getValues(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::value).toList();
    }

    /** Assigns each of {@code values} to the column at its index. */
    public static List<Assignment> pairValues(List<ColumnReference> columns, List<? extends Expression> values) {
        return IntStream.range(0, values.size())
                .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
                .toList();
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
