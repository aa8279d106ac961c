package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exact distinct counts and percentiles of integers, from the count of each value. Unlike a grouping by the value, its state
 * takes one or two bytes per distinct value. The state is the differences of the ascending values as varints, for a percentile
 * each followed by its count, and then a percentile's fraction, which must be a constant from 0 to 1.
 */
final class HistogramAccumulator implements Accumulator {
    private final AggregateFunction function;
    private final boolean isPercentile;
    private ValueCounts[] histograms = {};
    private int groupCount;
    private long retainedBytes;
    private long unmeasuredCount;
    private long fractionBits;

    HistogramAccumulator(AggregateFunction function) {
        this.function = function;
        isPercentile = function != AggregateFunction.HISTOGRAM_COUNT;
    }

    @Override
    public void ensureCapacity(int requiredCount) {
        if (requiredCount > histograms.length) {
            histograms = Arrays.copyOf(histograms, GroupArrays.computeLength(histograms.length, requiredCount));
        }
        for (; groupCount < requiredCount; groupCount++) {
            histograms[groupCount] = new ValueCounts();
        }
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        countRows(groupIds, arguments, rowCount, 1);
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        countRows(groupIds, arguments, rowCount, -1);
        return true;
    }

    private void countRows(int[] groupIds, ColumnVector[] arguments, int rowCount, long count) {
        LongVector values = (LongVector) arguments[0];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!values.isNull(rowIndex)) {
                histograms[groupIds[rowIndex]].addValue(values.values()[rowIndex], count);
            }
        }
        if (isPercentile && rowCount > 0) {
            fractionBits = ((LongVector) arguments[1]).values()[0];
        }
        unmeasuredCount += rowCount;
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        Varints output = new Varints(new byte[64], 0);
        int[] starts = new int[count];
        int[] lengths = new int[count];
        for (int index = 0; index < count; index++) {
            starts[index] = output.position;
            output.lastValue = 0;
            histograms[firstGroupId + index].forEachValue((value, valueCount) -> {
                output.writeLong(value - output.lastValue);
                output.lastValue = value;
                if (isPercentile) {
                    output.writeLong(valueCount);
                }
            });
            lengths[index] = output.position - starts[index];
        }
        BytesVector states = new BytesVector(output.data, starts, lengths, null);
        return isPercentile
                ? new ColumnVector[] {states, Vectors.repeatLong(fractionBits, count)}
                : new ColumnVector[] {states};
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        BytesVector bytes = Vectors.toBytes(states[0], rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Varints input = new Varints(bytes.data(), bytes.starts()[rowIndex]);
            int end = input.position + bytes.lengths()[rowIndex];
            if (isPercentile && end > input.position) {
                fractionBits = ((LongVector) states[1]).values()[rowIndex];
            }
            ValueCounts histogram = histograms[groupIds[rowIndex]];
            for (long value = 0; input.position < end; ) {
                value += input.readLong();
                histogram.addValue(value, isPercentile ? input.readLong() : 1);
            }
            unmeasuredCount += 1 + bytes.lengths()[rowIndex];
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] results = new long[count];
        boolean[] nulls = new boolean[count];
        for (int index = 0; index < count; index++) {
            ValueCounts histogram = histograms[firstGroupId + index];
            long[] total = new long[1];
            histogram.forEachValue((_, valueCount) -> total[0] += isPercentile ? valueCount : 1);
            Object result = isPercentile ? findPercentile(histogram, total[0]) : (Object) total[0];
            nulls[index] = result == null;
            results[index] = result instanceof Double value
                    ? Double.doubleToLongBits(value)
                    : result == null ? 0 : (Long) result;
        }
        return new LongVector(results, isPercentile ? nulls : null);
    }

    private @Nullable Object findPercentile(ValueCounts histogram, long total) {
        boolean interpolates = function == AggregateFunction.HISTOGRAM_PERCENTILE_CONT;
        LongFunction<Object> valuesByRank = rank -> {
            long[] remainingCount = {rank};
            long[] found = new long[1];
            histogram.forEachValue((value, valueCount) -> {
                found[0] = remainingCount[0] >= 0 ? value : found[0];
                remainingCount[0] -= valueCount;
            });
            return interpolates ? (Object) (double) found[0] : (Object) found[0];
        };
        return new OrderedSetFunction(
                        interpolates ? AggregateFunction.PERCENTILE_CONT : AggregateFunction.PERCENTILE_DISC,
                        List.of(),
                        false)
                .findPercentile((_, _) -> valuesByRank, total, Double.longBitsToDouble(fractionBits));
    }

    /** Measuring visits every group, so with many groups it is repeated only after a proportional number of values. */
    @Override
    public long getRetainedBytes() {
        if (unmeasuredCount >= groupCount / 4) {
            unmeasuredCount = 0;
            retainedBytes = Arrays.stream(histograms, 0, groupCount)
                    .mapToLong(ValueCounts::getRetainedBytes)
                    .sum();
        }
        return retainedBytes;
    }

    /** Reads or appends longs of 7 bits per byte. */
    private static final class Varints {
        private static final int MAX_LENGTH = 10;

        private byte[] data;
        private int position;
        private long lastValue;

        Varints(byte[] data, int position) {
            this.data = data;
            this.position = position;
        }

        void writeLong(long value) {
            if (position + MAX_LENGTH > data.length) {
                ThreadBudget.reserveForVector(data.length, 2);
                data = Arrays.copyOf(data, Math.multiplyExact(2, data.length));
            }
            long remainder = value;
            for (; remainder >>> 7 != 0; remainder >>>= 7) {
                data[position++] = (byte) (remainder | 0x80);
            }
            data[position++] = (byte) remainder;
        }

        long readLong() {
            long value = 0;
            for (int shift = 0; ; shift += 7) {
                byte digit = data[position++];
                value |= (digit & 0x7FL) << shift;
                if (digit >= 0) {
                    return value;
                }
            }
        }
    }
}
