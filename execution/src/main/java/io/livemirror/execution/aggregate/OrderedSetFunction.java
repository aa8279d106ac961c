package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code percentile_cont}, {@code percentile_disc} and {@code mode}. The arguments are the value, a percentile's
 * fraction, and optionally the number of rows that the value stands for.
 */
record OrderedSetFunction(AggregateFunction function, List<DataType> types, boolean isDescending) {
    /** Returns the result for the unsorted rows of one group. */
    @Nullable
    Object computeResult(Batch rows) {
        int weightColumn = function == AggregateFunction.MODE ? 1 : 2;
        long[] weights = types.size() > weightColumn ? ((LongVector) rows.columns()[weightColumn]).values() : null;
        SortedValues values = new SortedValues(types.getFirst(), rows.columns()[0], weights, rows.rowCount());
        if (function == AggregateFunction.MODE) {
            return values.findMode(isDescending);
        }
        Object fractions = Values.readNullable(types.get(1), rows.columns()[1], 0);
        if (fractions instanceof List<?>) {
            return values.getCount() == 0
                    ? null
                    : Values.mapElements(fractions, item -> findPercentile(values, (Double) item));
        }
        return fractions == null ? null : findPercentile(values, (Double) fractions);
    }

    private Object getValue(SortedValues values, long position) {
        return values.getValue(isDescending ? values.getCount() - 1 - position : position);
    }

    private @Nullable Object findPercentile(SortedValues values, double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value %s is not between 0 and 1"
                            .formatted(TextFormat.formatObject(DataType.DOUBLE, fraction, ZoneOffset.UTC)));
        }
        if (values.getCount() == 0) {
            return null;
        }
        if (function == AggregateFunction.PERCENTILE_DISC) {
            return getValue(values, Math.max(0, (long) Math.ceil(fraction * (double) values.getCount()) - 1));
        }
        double position = fraction * (double) (values.getCount() - 1);
        Object low = getValue(values, (long) position);
        double proportion = position - Math.floor(position);
        if (proportion == 0) {
            return low;
        }
        Object high = getValue(values, (long) position + 1);
        return low instanceof Interval interval
                ? ((Interval) high).subtract(interval).multiply(proportion).add(interval)
                : (Object) ((Double) low + proportion * ((Double) high - (Double) low));
    }
}
