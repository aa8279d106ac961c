package io.livemirror.execution.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** A runtime filter on one output column of a plan node, on its way down to a table scan. */
public record ColumnFilter(int column, ValueFilter values) implements RuntimeFilter {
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

    @Override
    public int getColumn() {
        return column;
    }

    @Override
    public long getMinimum() {
        return values.getMinimum();
    }

    @Override
    public long getMaximum() {
        return values.getMaximum();
    }

    @Override
    public boolean acceptsNull() {
        return values.acceptsNull();
    }

    @Override
    public boolean hasValueFilter() {
        return values.hasValueFilter();
    }

    @Override
    public int filterValues(long[] candidates, int count, int[] selection) {
        return values.filterValues(candidates, count, selection);
    }
}
