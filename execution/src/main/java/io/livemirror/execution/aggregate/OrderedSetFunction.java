package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongFunction;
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
        ColumnVector vector = rows.columns()[0];
        Object fractions =
                function == AggregateFunction.MODE ? null : Values.readNullable(types.get(1), rows.columns()[1], 0);
        if (fractions instanceof Double fraction && vector instanceof LongVector longs) {
            RankSelection selection = RankSelection.ofAllRows(types.getFirst(), longs, weights, rows.rowCount());
            return findPercentile(selection::selectRanks, selection.sumWeights(), fraction);
        }
        SortedValues values = new SortedValues(types.getFirst(), vector, weights, rows.rowCount());
        if (function == AggregateFunction.MODE) {
            return values.findMode(isDescending);
        }
        RankSelector selector = (_, _) -> values::getValue;
        if (fractions instanceof List<?>) {
            return values.getCount() == 0
                    ? null
                    : Values.mapElements(fractions, item -> findPercentile(selector, values.getCount(), (Double) item));
        }
        return fractions == null ? null : findPercentile(selector, values.getCount(), (Double) fractions);
    }

    /** Gives access to the values at a range of ranks, which count from 0 in ascending order. */
    @FunctionalInterface
    interface RankSelector {
        LongFunction<Object> selectRanks(long lowRank, long highRank);
    }

    @Nullable
    Object findPercentile(RankSelector selector, long count, double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value %s is not between 0 and 1"
                            .formatted(TextFormat.formatObject(DataType.DOUBLE, fraction, ZoneOffset.UTC)));
        }
        if (count == 0) {
            return null;
        }
        double position = function == AggregateFunction.PERCENTILE_DISC
                ? Math.max(0, Math.ceil(fraction * (double) count) - 1)
                : fraction * (double) (count - 1);
        long rank = isDescending ? count - 1 - (long) position : (long) position;
        long nextRank = isDescending ? count - 1 - (long) Math.ceil(position) : (long) Math.ceil(position);
        LongFunction<Object> values = selector.selectRanks(Math.min(rank, nextRank), Math.max(rank, nextRank));
        Object low = values.apply(rank);
        double proportion = position - Math.floor(position);
        if (proportion == 0) {
            return low;
        }
        Object high = values.apply(nextRank);
        return low instanceof Interval interval
                ? ((Interval) high).subtract(interval).multiply(proportion).add(interval)
                : (Object) ((Double) low + proportion * ((Double) high - (Double) low));
    }
}
