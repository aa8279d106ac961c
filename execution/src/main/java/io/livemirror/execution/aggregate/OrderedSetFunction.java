package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.time.ZoneOffset;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code percentile_cont}, {@code percentile_disc} and {@code mode}. The types are the value's and the fraction's. */
record OrderedSetFunction(AggregateFunction function, List<DataType> types, boolean isDescending) {
    /** Returns the result for the unsorted rows of one group. */
    @Nullable
    Object computeResult(Batch rows) {
        List<Object> ascending = sortValues(rows.columns()[0], rows.rowCount());
        List<Object> values = isDescending ? ascending.reversed() : ascending;
        if (function == AggregateFunction.MODE) {
            return findMode(values);
        }
        Object fractions = Values.readNullable(types.get(1), rows.columns()[1], 0);
        if (fractions instanceof List<?>) {
            return values.isEmpty()
                    ? null
                    : Values.mapElements(fractions, item -> findPercentile(values, (Double) item));
        }
        return fractions == null ? null : findPercentile(values, (Double) fractions);
    }

    private List<Object> sortValues(ColumnVector vector, int rowCount) {
        DataType type = types.getFirst();
        IntStream rowIndexes = IntStream.range(0, rowCount).filter(rowIndex -> !vector.isNull(rowIndex));
        if (!(vector instanceof LongVector longs)) {
            return rowIndexes
                    .mapToObj(rowIndex -> Values.read(type, vector, rowIndex))
                    .sorted((left, right) -> ValueOrder.compareObjects(type, left, right))
                    .toList();
        }
        long[] sorted = type.kind().isFloatingPoint()
                ? rowIndexes
                        .mapToDouble(rowIndex -> Double.longBitsToDouble(longs.values()[rowIndex]))
                        .sorted()
                        .mapToLong(Double::doubleToLongBits)
                        .toArray()
                : rowIndexes
                        .mapToLong(rowIndex -> longs.values()[rowIndex])
                        .sorted()
                        .toArray();
        return new AbstractList<>() {
            @Override
            public Object get(int index) {
                return Values.fromLong(type.kind(), sorted[index], longs.scale());
            }

            @Override
            public int size() {
                return sorted.length;
            }
        };
    }

    private @Nullable Object findMode(List<Object> values) {
        Object mode = null;
        int modeCount = 0;
        int runStart = 0;
        for (int index = 1; index <= values.size(); index++) {
            if (index == values.size()
                    || ValueOrder.compareObjects(types.getFirst(), values.get(runStart), values.get(index)) != 0) {
                if (index - runStart > modeCount) {
                    mode = values.get(runStart);
                    modeCount = index - runStart;
                }
                runStart = index;
            }
        }
        return mode;
    }

    private @Nullable Object findPercentile(List<Object> values, double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new LivemirrorException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value %s is not between 0 and 1"
                            .formatted(TextFormat.formatObject(DataType.DOUBLE, fraction, ZoneOffset.UTC)));
        }
        if (values.isEmpty()) {
            return null;
        }
        if (function == AggregateFunction.PERCENTILE_DISC) {
            return values.get(Math.max(0, (int) Math.ceil(fraction * values.size()) - 1));
        }
        double position = fraction * (values.size() - 1);
        Object low = values.get((int) position);
        double proportion = position - Math.floor(position);
        if (proportion == 0) {
            return low;
        }
        Object high = values.get((int) position + 1);
        return low instanceof Interval interval
                ? ((Interval) high).subtract(interval).multiply(proportion).add(interval)
                : (Object) ((Double) low + proportion * ((Double) high - (Double) low));
    }
}
