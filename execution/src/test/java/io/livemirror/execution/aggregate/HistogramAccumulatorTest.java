package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistogramAccumulatorTest {
    private static final double FRACTION = 0.95;

    /** Two accumulators add rows and remove some, and a third merges them with an empty one. Group 1 has no rows. */
    @ParameterizedTest
    @CsvSource({
        "3, 10, 0",
        "5000, 300, -150",
        "5000, 1000000, -9",
        "600000, 200000, 7",
        "900000, 4000000000000, -2000000000000"
    })
    void resultsEqualThoseOfTheSortedValues(int rowCount, long range, long origin) {
        Random random = new Random(rowCount);
        long[] values = random.longs(rowCount, origin, origin + range).toArray();
        values[rowCount - 1] = Long.MIN_VALUE;
        values[rowCount - 2] = Long.MAX_VALUE;
        long[] kept = Arrays.stream(values, rowCount / 3, rowCount).sorted().toArray();
        double position = FRACTION * (kept.length - 1);
        double low = (double) kept[(int) position];
        double high = (double) kept[(int) Math.ceil(position)];

        assertThat(aggregateValues(AggregateFunction.HISTOGRAM_COUNT, values).values())
                .containsExactly(Arrays.stream(kept).distinct().count(), 0);
        LongVector discrete = aggregateValues(AggregateFunction.HISTOGRAM_PERCENTILE_DISC, values);
        assertThat(discrete.values()[0]).isEqualTo(kept[(int) Math.ceil(FRACTION * kept.length) - 1]);
        assertThat(discrete.nulls()).containsExactly(false, true);
        assertThat(Double.longBitsToDouble(aggregateValues(AggregateFunction.HISTOGRAM_PERCENTILE_CONT, values)
                        .values()[0]))
                .isEqualTo(low + (position - Math.floor(position)) * (high - low));
    }

    /** Each accumulator has one dense cluster, so that bitmaps overlap, adjoin or are too far apart to be joined. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3000, 1_000_000, 1L << 60})
    void mergesDenseClustersAtAnyDistance(long distance) {
        HistogramAccumulator count = createAccumulator(AggregateFunction.HISTOGRAM_COUNT);
        HistogramAccumulator percentile = createAccumulator(AggregateFunction.HISTOGRAM_PERCENTILE_DISC);
        count.ensureCapacity(1);
        percentile.ensureCapacity(1);
        Random random = new Random(distance);
        LongStream.Builder allValues = LongStream.builder();
        for (int cluster : new int[] {0, -1, 2, 0, -1}) {
            long[] values = random.longs(20_000, cluster * distance, cluster * distance + 9000)
                    .toArray();
            Arrays.stream(values).forEach(allValues);
            count.mergeStates(new int[1], computeStates(AggregateFunction.HISTOGRAM_COUNT, values), 1);
            percentile.mergeStates(new int[1], computeStates(AggregateFunction.HISTOGRAM_PERCENTILE_DISC, values), 1);
        }
        long[] sorted = allValues.build().sorted().toArray();
        assertThat(((LongVector) count.computeResults(0, 1)).values())
                .containsExactly(Arrays.stream(sorted).distinct().count());
        assertThat(((LongVector) percentile.computeResults(0, 1)).values())
                .containsExactly(sorted[(int) Math.ceil(FRACTION * sorted.length) - 1]);
    }

    private static ColumnVector[] computeStates(AggregateFunction function, long[] values) {
        HistogramAccumulator accumulator = createAccumulator(function);
        accumulator.ensureCapacity(1);
        accumulator.addRows(new int[values.length], createArguments(values), values.length);
        return accumulator.writeStates(0, 1);
    }

    private static LongVector aggregateValues(AggregateFunction function, long[] values) {
        List<HistogramAccumulator> parts =
                Stream.generate(() -> createAccumulator(function)).limit(3).toList();
        parts.getFirst().prepareForRemovals();
        parts.forEach(part -> part.ensureCapacity(2));
        int half = values.length / 2;
        int[] groupIds = new int[values.length];
        parts.get(0).addRows(groupIds, createArguments(values), half);
        parts.get(0).writeStates(0, 2);
        assertThat(parts.get(0).removeRows(groupIds, createArguments(values), values.length / 3))
                .isTrue();
        parts.get(1)
                .addRows(
                        groupIds,
                        createArguments(Arrays.copyOfRange(values, half, values.length)),
                        values.length - half);
        HistogramAccumulator merged = createAccumulator(function);
        merged.ensureCapacity(2);
        parts.forEach(part -> merged.mergeStates(new int[] {0, 1}, part.writeStates(0, 2), 2));
        return (LongVector) merged.computeResults(0, 2);
    }

    private static ColumnVector[] createArguments(long[] values) {
        return new ColumnVector[] {
            new LongVector(values, null), Vectors.repeatLong(Double.doubleToLongBits(FRACTION), values.length)
        };
    }

    private static HistogramAccumulator createAccumulator(AggregateFunction function) {
        return function == AggregateFunction.HISTOGRAM_COUNT
                ? new DistinctCountAccumulator()
                : new PercentileAccumulator(
                        DataType.BIGINT, function == AggregateFunction.HISTOGRAM_PERCENTILE_CONT, 1);
    }
}
