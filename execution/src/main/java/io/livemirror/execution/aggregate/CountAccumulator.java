package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ArrayKernels;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code count(*)} and {@code count(value)}. */
final class CountAccumulator implements Accumulator {
    private static final int MIN_MASKED_ROW_COUNT = 128;

    private long[] counts = {};
    private int groupCount;

    @Override
    public void ensureCapacity(int groupCount) {
        this.groupCount = Math.max(this.groupCount, groupCount);
        counts = GroupArrays.ensureLength(counts, groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        boolean[] nulls = getNulls(arguments);
        if (nulls == null && groupCount <= ArrayKernels.MAX_MASKED_GROUP_COUNT && rowCount >= MIN_MASKED_ROW_COUNT) {
            for (int groupId = 0; groupId < groupCount; groupId++) {
                counts[groupId] += ArrayKernels.countGroup(groupIds, rowCount, groupId);
            }
        } else {
            addToCounts(groupIds, nulls, rowCount, 1);
        }
    }

    @Override
    public void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        boolean[] nulls = getNulls(arguments);
        int nullCount = 0;
        for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
            nullCount += 1 - NullFlags.countPresent(nulls, rowIndex);
        }
        counts[0] += rowCount - nullCount;
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        addToCounts(groupIds, getNulls(arguments), rowCount, -1);
        return true;
    }

    private static boolean @Nullable [] getNulls(ColumnVector[] arguments) {
        return arguments.length == 0 ? null : arguments[0].nulls();
    }

    private void addToCounts(int[] groupIds, boolean @Nullable [] nulls, int rowCount, long increment) {
        long[] target = counts;
        if (nulls == null) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                target[groupIds[rowIndex]] += increment;
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                target[groupIds[rowIndex]] += increment * NullFlags.countPresent(nulls, rowIndex);
            }
        }
    }

    @Override
    public ColumnVector[] writeRemovalStates(int firstGroupId, int count) {
        return new ColumnVector[0];
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        long[] stateCounts = ((LongVector) states[0]).values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            counts[groupIds[rowIndex]] += stateCounts[rowIndex];
        }
    }

    @Override
    public ColumnVector[] convertToStates(ColumnVector[] arguments, int rowCount) {
        LongVector states = Vectors.repeatLong(1, rowCount);
        boolean[] nulls = getNulls(arguments);
        for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
            states.values()[rowIndex] = NullFlags.countPresent(nulls, rowIndex);
        }
        return new ColumnVector[] {states};
    }

    @Override
    public boolean tryClear() {
        Arrays.fill(counts, 0, groupCount, 0);
        groupCount = 0;
        return true;
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        return new LongVector(Arrays.copyOfRange(counts, firstGroupId, firstGroupId + count), null);
    }

    @Override
    public long getRetainedBytes() {
        return (long) counts.length * Long.BYTES;
    }
}
