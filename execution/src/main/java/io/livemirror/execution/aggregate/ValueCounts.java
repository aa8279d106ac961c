package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.LongRange;
import io.livemirror.execution.operator.RowSearch;
import io.livemirror.storage.memory.PairArray;

/** How often each long occurs. Values are listed until they are dense enough in their range to be counted in an array. */
final class ValueCounts {
    private static final int MAX_SLOTS_PER_ENTRY = 16;
    private static final int MIN_LIST_LIMIT = 32;
    private static final int MAX_SLOT_COUNT = 1 << 22;
    private static final int OVERHEAD_BYTES = 128;

    /** A listed value and its count, in arrays that grow by doubling. */
    private static final int ENTRY_BYTES = 4 * Long.BYTES;

    private static final long[] NO_COUNTS = {};

    /** The counts of the values from {@link #base}. */
    private long[] counts = NO_COUNTS;

    private long base;

    /** The other values with their counts. A value can repeat, and its count can be negative. */
    private PairArray listed = new PairArray(2);

    private int listLimit = MIN_LIST_LIMIT;

    /** Distinct values in ascending order, and the count of each. */
    record Sorted(long[] values, long[] counts) {}

    /** Adds each of the first {@code count} of {@code values} once. */
    void addValues(long[] values, int count) {
        coverIfDense(LongRange.ofValues(values, count), count);
        for (int index = 0; index < count; index++) {
            addValue(values[index], 1);
        }
    }

    void addCounts(Sorted other) {
        coverIfDense(LongRange.ofValues(other.values, other.values.length), other.values.length);
        for (int index = 0; index < other.values.length; index++) {
            addValue(other.values[index], other.counts[index]);
        }
    }

    void addValue(long value, long count) {
        long index = value - base;
        if (Long.compareUnsigned(index, counts.length) < 0) {
            counts[(int) index] += count;
            return;
        }
        listed.addPair(value, count);
        if (listed.getSize() >= listLimit) {
            shortenList();
        }
    }

    /** Makes the array cover the listed values and {@code addedCount} more within {@code range}, if they are dense enough. */
    private void coverIfDense(LongRange range, int addedCount) {
        long minimum = counts.length == 0 ? range.minimum() : Math.min(range.minimum(), base);
        long maximum = counts.length == 0 ? range.maximum() : Math.max(range.maximum(), base + counts.length - 1);
        long maxSlotCount =
                Math.min(MAX_SLOT_COUNT, counts.length + (long) MAX_SLOTS_PER_ENTRY * (listed.getSize() + addedCount));
        for (int index = 0;
                index < listed.getSize() && Long.compareUnsigned(maximum - minimum, maxSlotCount) < 0;
                index++) {
            minimum = Math.min(minimum, listed.getKey(index));
            maximum = Math.max(maximum, listed.getKey(index));
        }
        if (minimum <= maximum
                && Long.compareUnsigned(maximum - minimum, maxSlotCount) < 0
                && maximum - minimum >= counts.length) {
            widenArray(minimum, (int) (maximum - minimum + 1));
        }
    }

    private void shortenList() {
        coverIfDense(new LongRange(listed.getKey(0), listed.getKey(0)), 0);
        if (counts.length + (long) MAX_SLOTS_PER_ENTRY * listed.getSize() >= MAX_SLOT_COUNT) {
            sortList();
        }
        listLimit = Math.max(Math.max(MIN_LIST_LIMIT, counts.length / MAX_SLOTS_PER_ENTRY / 2), 2 * listed.getSize());
        ThreadBudget.reserveForVector(listLimit, ENTRY_BYTES);
    }

    private void widenArray(long newBase, int length) {
        ThreadBudget.reserveForVector(length, Long.BYTES);
        long[] widened = new long[length];
        if (counts.length > 0) {
            System.arraycopy(counts, 0, widened, (int) (base - newBase), counts.length);
        }
        for (int index = 0; index < listed.getSize(); index++) {
            widened[(int) (listed.getKey(index) - newBase)] += listed.getValue(index);
        }
        counts = widened;
        base = newBase;
        listed = new PairArray(2);
    }

    /** Leaves one entry for each listed value whose count is not 0. */
    private void sortList() {
        listed.sortByKey();
        PairArray merged = new PairArray(2);
        long count = 0;
        for (int index = 0; index < listed.getSize(); index++) {
            count += listed.getValue(index);
            if (count != 0 && (index + 1 == listed.getSize() || listed.getKey(index + 1) != listed.getKey(index))) {
                merged.addPair(listed.getKey(index), count);
                count = 0;
            }
        }
        listed = merged;
    }

    /** Returns the values that occur, in new arrays. */
    Sorted toSortedArrays() {
        if (listed.getSize() > 1) {
            sortList();
        }
        int size = listed.getSize();
        for (long count : counts) {
            size += (int) ((count | -count) >>> (Long.SIZE - 1));
        }
        ThreadBudget.reserveForVector(size, 2 * Long.BYTES);
        long[] values = new long[size];
        long[] valueCounts = new long[size];
        int lowerCount = RowSearch.findFirst(0, listed.getSize(), index -> listed.getKey(index) >= base);
        int denseCount = size - listed.getSize();
        for (int index = 0, position = lowerCount; position < lowerCount + denseCount; index++) {
            long count = counts[index];
            values[position] = base + index;
            valueCounts[position] = count;
            position += (int) ((count | -count) >>> (Long.SIZE - 1));
        }
        for (int index = 0; index < listed.getSize(); index++) {
            int position = index < lowerCount ? index : index + denseCount;
            values[position] = listed.getKey(index);
            valueCounts[position] = listed.getValue(index);
        }
        return new Sorted(values, valueCounts);
    }

    long getRetainedBytes() {
        return OVERHEAD_BYTES + (long) counts.length * Long.BYTES + (long) listed.getSize() * ENTRY_BYTES;
    }
}
