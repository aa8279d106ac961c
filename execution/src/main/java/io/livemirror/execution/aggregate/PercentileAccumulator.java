package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongRange;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.function.LongArithmetic;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An exact percentile, or an array of several. Each fraction must be a constant from 0 to 1.
 * Values are kept as longs of the same order, and a
 * group's list is replaced by counts if its values repeat. A numeric must have a declared scale.
 */
final class PercentileAccumulator extends HistogramAccumulator {
    private static final long MAX_UNSCALED = Numeric.getPowerOfTen(DataType.MAX_LONG_PRECISION);
    private static final long WIDE_VALUE_BYTES = 192;
    private static final int MIN_SAMPLED_COUNT = 1 << 16;
    private static final int SAMPLING_INTERVAL = 128;
    /** Counting sparse values needs a sort, which pays if they repeat this often. */
    private static final int MIN_ROWS_PER_VALUE = 16;

    private final DataType type;
    private final boolean interpolates;
    /** The numerics that are not finite or exceed a long. Each is below or above all other values of its group. */
    private final SparseStates<SortedMap<Numeric, Long>> wideValues = new SparseStates<>();

    private final long[] fractionBits;

    PercentileAccumulator(DataType type, boolean interpolates, int fractionCount) {
        fractionBits = new long[fractionCount];
        this.type = type;
        this.interpolates = interpolates;
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        addValues(groupIds, convertValues(groupIds, arguments[0], rowCount, 1), rowCount, 1);
        for (int index = 0; rowCount > 0 && index < fractionBits.length; index++) {
            fractionBits[index] = ((LongVector) arguments[1 + index]).values()[0];
        }
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        addValues(groupIds, convertValues(groupIds, arguments[0], rowCount, -1), rowCount, -1);
        return true;
    }

    /** Returns longs in the order of the values. A wide numeric is counted {@code count} times here, and becomes null. */
    private LongVector convertValues(int[] groupIds, ColumnVector vector, int rowCount, int count) {
        if (type.kind() != TypeKind.NUMERIC) {
            return ExtremumAccumulator.convertKeys(type, (LongVector) vector, rowCount);
        }
        if (vector instanceof LongVector longs
                && longs.scale() == type.scale()
                && LongArithmetic.measureBits(longs.values(), rowCount)
                        < Long.SIZE - Long.numberOfLeadingZeros(MAX_UNSCALED)) {
            return longs;
        }
        long[] keys = new long[rowCount];
        boolean[] nulls = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            nulls[row] = true;
            if (vector.isNull(row)) {
                continue;
            }
            Numeric value = Numeric.read(vector, row);
            BigDecimal scaled =
                    value.isFinite() ? value.toBigDecimal().setScale(type.scale(), RoundingMode.UNNECESSARY) : null;
            if (scaled != null && scaled.precision() <= DataType.MAX_LONG_PRECISION) {
                keys[row] = scaled.unscaledValue().longValue();
                nulls[row] = false;
            } else {
                addWideValue(groupIds[row], value, count);
            }
        }
        return new LongVector(keys, nulls);
    }

    private void addWideValue(int groupId, Numeric value, long count) {
        SortedMap<Numeric, Long> counts = getWideValues(groupId);
        counts.merge(value, count, (first, second) -> first + second == 0 ? null : first + second);
        ThreadBudget.reserveForObjects(2L * counts.size());
        wideValues.setState(groupId, counts, 0);
    }

    private SortedMap<Numeric, Long> getWideValues(int groupId) {
        return Objects.requireNonNullElseGet(wideValues.findState(groupId), TreeMap::new);
    }

    @Override
    void compactList(int groupId) {
        long[] list = lists[groupId];
        int size = listSizes[groupId];
        LongRange range = LongRange.ofValues(list, size);
        if (Long.compareUnsigned(range.maximum() - range.minimum(), size) < 0
                || (size >= MIN_SAMPLED_COUNT && estimateDistinctCount(list, size) < size / MIN_ROWS_PER_VALUE)) {
            countListedValues(groupId);
        }
    }

    /** Chao's estimator, from the values that a sample has once and twice. */
    private static long estimateDistinctCount(long[] list, int size) {
        long[] sample = new long[size / SAMPLING_INTERVAL];
        Arrays.setAll(
                sample,
                index -> list[index * SAMPLING_INTERVAL + (int) (KeyHashes.hashLong(index) & (SAMPLING_INTERVAL - 1))]);
        Arrays.sort(sample);
        long[] runCounts = new long[3];
        for (int start = 0, end = 1; end <= sample.length; end++) {
            if (end == sample.length || sample[end] != sample[start]) {
                runCounts[Math.min(end - start, runCounts.length) - 1]++;
                start = end;
            }
        }
        return Arrays.stream(runCounts).sum() + runCounts[0] * runCounts[0] / (2 * runCounts[1] + 1);
    }

    private void countListedValues(int groupId) {
        getValueCounts(groupId).addValues(lists[groupId], listSizes[groupId]);
        listSizes[groupId] = 0;
    }

    /** Returns the list, the differences of the counted values, their counts, and the count, length and bytes of each wide value. */
    @Override
    List<Section> listSections(int groupId) {
        ValueCounts.Sorted counted = new ValueCounts.Sorted(NO_VALUES, NO_VALUES);
        if (valueCounts[groupId] != null) {
            countListedValues(groupId);
            counted = getValueCounts(groupId).toSortedArrays();
        }
        long[] differences = counted.values();
        for (int index = differences.length - 1; index > 0; index--) {
            differences[index] -= differences[index - 1];
        }
        long[] wide = wideValues.findState(groupId) == null ? NO_VALUES : encodeWideValues(groupId);
        return List.of(
                new Section(lists[groupId], listSizes[groupId]),
                new Section(differences, differences.length),
                new Section(counted.counts(), differences.length),
                new Section(wide, wide.length));
    }

    private long[] encodeWideValues(int groupId) {
        LongStream.Builder elements = LongStream.builder();
        getWideValues(groupId).forEach((value, count) -> {
            byte[] bytes = value.toBytes();
            elements.add(count).add(bytes.length);
            for (byte element : bytes) {
                elements.add(element);
            }
        });
        return elements.build().toArray();
    }

    @Override
    void mergeSections(int groupId, ByteBuffer state) {
        readSectionIntoList(groupId, state);
        long[] values = readSection(state);
        long[] counts = readSection(state);
        for (int index = 1; index < values.length; index++) {
            values[index] += values[index - 1];
        }
        if (values.length > 0) {
            getValueCounts(groupId).addCounts(new ValueCounts.Sorted(values, counts));
        }
        for (LongBuffer wide = LongBuffer.wrap(readSection(state)); wide.hasRemaining(); ) {
            long count = wide.get();
            byte[] bytes = new byte[(int) wide.get()];
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = (byte) wide.get();
            }
            addWideValue(groupId, Numeric.fromBytes(bytes, 0, bytes.length), count);
        }
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        ColumnVector[] states = Arrays.copyOf(super.writeStates(firstGroupId, count), 1 + fractionBits.length);
        for (int index = 0; index < fractionBits.length; index++) {
            states[1 + index] = Vectors.repeatLong(fractionBits[index], count);
        }
        return states;
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        super.mergeStates(groupIds, states, rowCount);
        // The fraction of an accumulator without rows is 0.
        for (int row = 0; row < rowCount; row++) {
            for (int index = 0; index < fractionBits.length; index++) {
                fractionBits[index] |= ((LongVector) states[1 + index]).values()[row];
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        @Nullable Object[] results = new Object[count];
        Arrays.setAll(results, index -> computeResult(firstGroupId + index));
        DataType valueType = interpolates ? DataType.DOUBLE : type.removeModifiers();
        return Values.createVector(fractionBits.length == 1 ? valueType : DataType.ofArray(valueType), results, count);
    }

    private @Nullable Object computeResult(int groupId) {
        RankSelection selection = createSelection(groupId);
        SortedMap<Numeric, Long> wide = getWideValues(groupId);
        long firstRank = sumCounts(wide.headMap(Numeric.of(0)));
        long longCount = selection.sumWeights();
        OrderedSetFunction.RankSelector selector = (lowRank, highRank) -> {
            // Only percentile_disc has numerics, and it selects one rank.
            if (lowRank < firstRank || lowRank >= firstRank + longCount) {
                return rank -> findWideValue(wide, rank < firstRank ? rank : rank - longCount);
            }
            LongFunction<Object> keys = selection.selectRanks(lowRank - firstRank, highRank - firstRank);
            return rank -> restoreValue((Long) keys.apply(rank - firstRank));
        };
        OrderedSetFunction function = new OrderedSetFunction(
                interpolates ? AggregateFunction.PERCENTILE_CONT : AggregateFunction.PERCENTILE_DISC, List.of(), false);
        List<@Nullable Object> percentiles = new ArrayList<>();
        for (long bits : fractionBits) {
            percentiles.add(
                    function.findPercentile(selector, longCount + sumCounts(wide), Double.longBitsToDouble(bits)));
        }
        return percentiles.size() == 1 ? percentiles.getFirst() : percentiles;
    }

    private RankSelection createSelection(int groupId) {
        if (valueCounts[groupId] == null) {
            return RankSelection.ofAllRows(
                    DataType.BIGINT, new LongVector(lists[groupId], null), null, listSizes[groupId]);
        }
        countListedValues(groupId);
        ValueCounts.Sorted counted = getValueCounts(groupId).toSortedArrays();
        return RankSelection.ofAllRows(
                DataType.BIGINT, new LongVector(counted.values(), null), counted.counts(), counted.counts().length);
    }

    private static long sumCounts(Map<Numeric, Long> counts) {
        long total = 0;
        for (long count : counts.values()) {
            total += count;
        }
        return total;
    }

    private static Numeric findWideValue(SortedMap<Numeric, Long> counts, long rank) {
        long remainingCount = rank;
        for (Map.Entry<Numeric, Long> entry : counts.entrySet()) {
            remainingCount -= entry.getValue();
            if (remainingCount < 0) {
                return entry.getKey();
            }
        }
        throw new IllegalArgumentException("rank=" + rank + " exceeds the number of values");
    }

    private Object restoreValue(long key) {
        if (type.kind() == TypeKind.NUMERIC) {
            return Numeric.ofUnscaled(key, type.scale());
        }
        if (type.kind() == TypeKind.DOUBLE) {
            return Double.longBitsToDouble(ExtremumAccumulator.invertIfNegative(key));
        }
        return interpolates ? (Object) (double) key : (Object) key;
    }

    @Override
    long measureGroup(int groupId) {
        return super.measureGroup(groupId)
                + WIDE_VALUE_BYTES * getWideValues(groupId).size();
    }
}
