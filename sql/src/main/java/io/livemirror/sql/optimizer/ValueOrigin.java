package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value in terms of the operator that it comes from.
 *
 * @param scan null if that is not a table scan
 * @param maxDistinctCount the rows of that operator before any filter, or of the last aggregation since
 * @param groupedCount the distinct values in the output of that aggregation, or null if there is none
 */
record ValueOrigin(
        Expression value,
        @Nullable ScanEstimate scan,
        double maxDistinctCount,
        @Nullable Double groupedCount) {
    ColumnEstimate getColumn() {
        return scan == null ? ColumnEstimate.ofUnknownValues(maxDistinctCount) : scan.getColumn(value);
    }

    /** Returns the distinct values after the scan's filter, or after the aggregation. */
    double estimateDistinctCount() {
        return groupedCount != null
                ? groupedCount
                : scan == null ? maxDistinctCount : scan.estimateDistinctCount(List.of(value), _ -> maxDistinctCount);
    }

    boolean isUniqueKey() {
        return scan != null && scan.isUniqueKey(value);
    }

    double estimateRemainingFraction() {
        return scan == null ? 1 : scan.estimateRemainingFraction(value);
    }

    /** Returns the fraction of the pairs in which this value equals {@code other}, or NaN if the samples cannot tell. */
    double estimateMatchingFraction(ValueOrigin other) {
        if (scan == null || other.scan == null) {
            return Double.NaN;
        }
        double fraction = scan.estimateMatchingFraction(value, other.scan, other.value);
        return Double.isNaN(fraction) ? other.scan.estimateMatchingFraction(other.value, scan, value) : fraction;
    }
}
