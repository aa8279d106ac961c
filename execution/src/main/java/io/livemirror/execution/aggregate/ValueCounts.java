package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.storage.memory.PairArray;
import org.agrona.collections.LongLongConsumer;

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

    private void shortenList() {
        long minimum = counts.length == 0 ? Long.MAX_VALUE : base;
        long maximum = counts.length == 0 ? Long.MIN_VALUE : base + counts.length - 1;
        for (int index = 0; index < listed.getSize(); index++) {
            minimum = Math.min(minimum, listed.getKey(index));
            maximum = Math.max(maximum, listed.getKey(index));
        }
        long maxSlotCount = Math.min(MAX_SLOT_COUNT, counts.length + (long) MAX_SLOTS_PER_ENTRY * listed.getSize());
        if (Long.compareUnsigned(maximum - minimum, maxSlotCount) < 0) {
            widenArray(minimum, (int) (maximum - minimum + 1));
        } else if (maxSlotCount == MAX_SLOT_COUNT) {
            sortList();
        }
        listLimit = Math.max(Math.max(MIN_LIST_LIMIT, counts.length / MAX_SLOTS_PER_ENTRY / 2), 2 * listed.getSize());
        ThreadBudget.reserveForVector(listLimit, ENTRY_BYTES);
    }

    private void widenArray(long newBase, int length) {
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

    /** Passes each value that occurs, and its count, in ascending order. */
    void forEachValue(LongLongConsumer consumer) {
        if (listed.getSize() > 1) {
            sortList();
        }
        int position = 0;
        for (; position < listed.getSize() && listed.getKey(position) < base; position++) {
            consumer.accept(listed.getKey(position), listed.getValue(position));
        }
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                consumer.accept(base + index, counts[index]);
            }
        }
        for (; position < listed.getSize(); position++) {
            consumer.accept(listed.getKey(position), listed.getValue(position));
        }
    }

    long getRetainedBytes() {
        return OVERHEAD_BYTES + (long) counts.length * Long.BYTES + (long) listed.getSize() * ENTRY_BYTES;
    }
}
