package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.KeyColumns;
import org.jspecify.annotations.Nullable;

/** {@code approx_count_distinct}. The state is a serialized {@link HyperLogLog}. */
final class SketchAccumulator implements Accumulator {
    private static final int EMPTY_SKETCH_BYTES = 64;

    private final DataType type;
    private final SparseStates<HyperLogLog> sketches = new SparseStates<>();
    private long grownBytes;

    SketchAccumulator(DataType type) {
        this.type = KeyColumns.getSharedType(type);
    }

    @Override
    public void ensureCapacity(int groupCount) {}

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        long[] hashes = new long[rowCount];
        KeyHashes.hashRows(new ColumnVector[] {ValueOrder.toKeyVector(type, arguments[0], rowCount)}, rowCount, hashes);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!arguments[0].isNull(rowIndex)) {
                HyperLogLog sketch = getSketch(groupIds[rowIndex]);
                grownBytes -= sketch.getArrayBytes();
                // The addend keeps the value 0, whose key hash is 0, from claiming the highest rank.
                sketch.addHash(KeyHashes.hashLong(hashes[rowIndex] + 1));
                grownBytes += sketch.getArrayBytes();
            }
        }
    }

    private HyperLogLog getSketch(int groupId) {
        HyperLogLog sketch = sketches.findState(groupId);
        if (sketch == null) {
            sketch = new HyperLogLog();
            sketches.setState(groupId, sketch, EMPTY_SKETCH_BYTES);
        }
        return sketch;
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        @Nullable Object[] states = new Object[count];
        for (int index = 0; index < count; index++) {
            HyperLogLog sketch = sketches.findState(firstGroupId + index);
            states[index] = sketch == null ? null : sketch.toBytes();
        }
        return new ColumnVector[] {Values.createVector(DataType.BYTEA, states, count)};
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!states[0].isNull(rowIndex)) {
                HyperLogLog sketch = getSketch(groupIds[rowIndex]);
                grownBytes -= sketch.getArrayBytes();
                sketch.mergeBytes(Values.copyBytes(states[0], rowIndex));
                grownBytes += sketch.getArrayBytes();
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] estimates = new long[count];
        for (int index = 0; index < count; index++) {
            HyperLogLog sketch = sketches.findState(firstGroupId + index);
            estimates[index] = sketch == null ? 0 : sketch.estimateCount();
        }
        return new LongVector(estimates, null);
    }

    @Override
    public long getRetainedBytes() {
        return sketches.getRetainedBytes() + grownBytes;
    }
}
