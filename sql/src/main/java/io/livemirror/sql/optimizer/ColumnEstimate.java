package io.livemirror.sql.optimizer;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.execution.expression.Expression.ColumnReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cost model knows about a column's values.
 *
 * @param distinctCount 0 if unknown
 * @param minimum greater than {@code maximum} if the range is unknown
 * @param tableRowCount the rows of the relation that defines the column, before any filter
 * @param uniqueKey the columns that identify a row of that relation, if this column is one of them
 */
record ColumnEstimate(
        double distinctCount, double minimum, double maximum, double tableRowCount, List<ColumnReference> uniqueKey) {
    private static final double DEFAULT_ROW_COUNT = 1000;
    static final ColumnEstimate UNKNOWN = ofUnknownValues(DEFAULT_ROW_COUNT);

    static ColumnEstimate ofUnknownValues(double tableRowCount) {
        return new ColumnEstimate(0, 1, 0, tableRowCount, List.of());
    }

    /** Assumes that every value in the column's range occurs. */
    static ColumnEstimate ofTableColumn(DataType type, @Nullable ColumnStatistics range, double rowCount) {
        if (range == null
                || range.minimum() > range.maximum()
                || type.getPhysicalType() != PhysicalType.LONG
                || type.kind().isFloatingPoint()) {
            return ofUnknownValues(rowCount);
        }
        double valueCount = (double) range.maximum() - (double) range.minimum() + 1;
        double divisor = Math.pow(10, type.scale());
        return new ColumnEstimate(
                Math.min(rowCount, valueCount),
                range.minimum() / divisor,
                range.maximum() / divisor,
                rowCount,
                List.of());
    }

    ColumnEstimate withUniqueKey(List<ColumnReference> key, double keyCount) {
        return new ColumnEstimate(key.size() == 1 ? keyCount : distinctCount, minimum, maximum, keyCount, key);
    }

    ColumnEstimate withDistinctCount(double count) {
        return new ColumnEstimate(count, minimum, maximum, tableRowCount, uniqueKey);
    }

    /** Returns the distinct count, assuming at most {@code defaultCount} if it is unknown. */
    double getDistinctCount(double defaultCount) {
        return Math.max(1, distinctCount > 0 ? distinctCount : Math.min(tableRowCount, defaultCount));
    }
}
