package io.livemirror.execution.aggregate;

import java.util.Arrays;

/**
 * The few highest longs of each group. A cached {@code max} keeps them, so that it knows the next maximum when the row
 * that holds the current one is deleted.
 */
final class TopValues {
    static final int CAPACITY = 4;

    /** Each group's values in descending order. No value that is missing exceeds the last. */
    private long[] values = {};

    private byte[] counts = {};
    /** Whether a value of the group is missing from its list. */
    private boolean[] isTruncated = {};
    /** The last value of a truncated list, and otherwise the lowest long. Lower values need no work. */
    private long[] thresholds = {};

    void ensureCapacity(int groupCount) {
        int previousLength = thresholds.length;
        thresholds = GroupArrays.ensureLength(thresholds, groupCount);
        if (thresholds.length > previousLength) {
            Arrays.fill(thresholds, previousLength, thresholds.length, Long.MIN_VALUE);
            values = Arrays.copyOf(values, CAPACITY * thresholds.length);
            counts = Arrays.copyOf(counts, thresholds.length);
            isTruncated = Arrays.copyOf(isTruncated, thresholds.length);
        }
    }

    /** Returns whether adding or removing {@code value} can change the group's list. */
    boolean isCandidate(int groupId, long value) {
        return value >= thresholds[groupId];
    }

    /** Adds a {@linkplain #isCandidate candidate}. */
    void addValue(int groupId, long value) {
        int start = CAPACITY * groupId;
        int index = start + counts[groupId];
        if (counts[groupId] < CAPACITY) {
            counts[groupId]++;
        } else {
            isTruncated[groupId] = true;
            index--;
            value = Math.max(value, values[index]);
        }
        for (; index > start && values[index - 1] < value; index--) {
            values[index] = values[index - 1];
        }
        values[index] = value;
        updateThreshold(groupId);
    }

    /** Removes a {@linkplain #isCandidate candidate}. Returns false if the group's maximum is then unknown. */
    boolean removeValue(int groupId, long value) {
        int index = CAPACITY * groupId;
        int lastIndex = index + --counts[groupId];
        while (index < lastIndex && values[index] != value) {
            index++;
        }
        System.arraycopy(values, index + 1, values, index, lastIndex - index);
        if (isEmpty(groupId)) {
            return !isTruncated[groupId];
        }
        updateThreshold(groupId);
        return true;
    }

    /** States that values up to {@code value}, which does not exceed the maximum, can be missing. */
    void truncateBelow(int groupId, long value) {
        while (getValue(groupId, counts[groupId] - 1) < value) {
            counts[groupId]--;
        }
        isTruncated[groupId] = true;
        updateThreshold(groupId);
    }

    int getCount(int groupId) {
        return counts[groupId];
    }

    long getValue(int groupId, int rank) {
        return values[CAPACITY * groupId + rank];
    }

    boolean isTruncated(int groupId) {
        return isTruncated[groupId];
    }

    boolean isEmpty(int groupId) {
        return counts[groupId] == 0;
    }

    /** Returns the lowest long for an empty group. */
    long getMaximum(int groupId) {
        return isEmpty(groupId) ? Long.MIN_VALUE : values[CAPACITY * groupId];
    }

    long getRetainedBytes() {
        return ((CAPACITY + 1L) * Long.BYTES + 2) * thresholds.length;
    }

    private void updateThreshold(int groupId) {
        if (isTruncated[groupId]) {
            thresholds[groupId] = values[CAPACITY * groupId + counts[groupId] - 1];
        }
    }
}
