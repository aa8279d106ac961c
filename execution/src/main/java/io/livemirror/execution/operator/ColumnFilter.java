package io.livemirror.execution.operator;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A runtime filter on one output column of a plan node, on its way down to a table scan.
 *
 * @param isNeverNull whether the scan's own filter removes the column's nulls, so that this one need not keep them
 */
public record ColumnFilter(int column, ValueFilter values, boolean isNeverNull) {
    public ColumnFilter(int column, ValueFilter values) {
        this(column, values, false);
    }

    /** Returns this filter for a scan with {@code predicate}. A scan cannot apply a range to blocks whose nulls must stay. */
    public ColumnFilter adaptToScan(@Nullable Expression predicate) {
        return new ColumnFilter(
                column,
                values,
                predicate != null
                        && Expressions.splitConjuncts(predicate).stream().anyMatch(this::rejectsNull));
    }

    private boolean rejectsNull(Expression conjunct) {
        return switch (conjunct) {
            case Expression.Not(Expression.IsNull(ColumnReference operand)) -> operand.index() == column;
            case Expression.Comparison(ComparisonOperator operator, ColumnReference operand, Literal _) ->
                operand.index() == column && operator.isStrict();
            default -> false;
        };
    }

    /** Returns the filters on an input's columns. {@code columnMapping} returns -1 for a column of another origin. */
    public static List<ColumnFilter> remapColumns(List<ColumnFilter> filters, IntUnaryOperator columnMapping) {
        List<ColumnFilter> remapped = new ArrayList<>();
        for (ColumnFilter filter : filters) {
            int inputColumn = columnMapping.applyAsInt(filter.column);
            if (inputColumn >= 0) {
                remapped.add(new ColumnFilter(inputColumn, filter.values));
            }
        }
        return remapped;
    }

    public static boolean keepsHighestValues(List<ColumnFilter> filters) {
        for (ColumnFilter filter : filters) {
            if (filter.values.keepsHighestValues()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a scan must keep the rows in which the column is null. */
    public boolean acceptsNull() {
        return !isNeverNull && values.getBounds().acceptsNull();
    }
}
