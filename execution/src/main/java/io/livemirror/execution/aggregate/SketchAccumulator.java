package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code approx_count_distinct}: HyperLogLog with 4,096 one-byte registers, for a standard error of 1.6%. */
final class SketchAccumulator implements Accumulator {
    private static final int INDEX_BITS = 12;
    private static final int REGISTER_COUNT = 1 << INDEX_BITS;
    private static final double BIAS_CORRECTION = 0.7213 / (1 + 1.079 / REGISTER_COUNT);

    private final DataType type;
    private final SparseStates<byte[]> sketches = new SparseStates<>();

    SketchAccumulator(DataType type) {
        this.type = type;
    }

    @Override
    public void ensureCapacity(int groupCount) {}

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        long[] hashes = new long[rowCount];
        KeyHashes.hashRows(new ColumnVector[] {ValueOrder.toKeyVector(type, arguments[0], rowCount)}, rowCount, hashes);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!arguments[0].isNull(rowIndex)) {
                // The addend keeps the value 0, whose key hash is 0, from claiming the highest rank.
                long hash = KeyHashes.hashLong(hashes[rowIndex] + 1);
                byte[] registers = getRegisters(groupIds[rowIndex]);
                int index = (int) hash & (REGISTER_COUNT - 1);
                byte rank = (byte) (Long.numberOfLeadingZeros(hash | REGISTER_COUNT) + 1);
                if (rank > registers[index]) {
                    registers[index] = rank;
                }
            }
        }
    }

    private byte[] getRegisters(int groupId) {
        byte[] registers = sketches.findState(groupId);
        if (registers == null) {
            registers = new byte[REGISTER_COUNT];
            sketches.setState(groupId, registers, REGISTER_COUNT);
        }
        return registers;
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        @Nullable Object[] states = new Object[count];
        Arrays.setAll(states, index -> sketches.findState(firstGroupId + index));
        return new ColumnVector[] {Values.createVector(DataType.BYTEA, states, count)};
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!states[0].isNull(rowIndex)) {
                byte[] other = Values.copyBytes(states[0], rowIndex);
                byte[] registers = getRegisters(groupIds[rowIndex]);
                for (int index = 0; index < REGISTER_COUNT; index++) {
                    registers[index] = (byte) Math.max(registers[index], other[index]);
                }
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] estimates = new long[count];
        Arrays.setAll(estimates, index -> estimateCount(sketches.findState(firstGroupId + index)));
        return new LongVector(estimates, null);
    }

    private static long estimateCount(byte @Nullable [] registers) {
        if (registers == null) {
            return 0;
        }
        double inverseSum = 0;
        int emptyCount = 0;
        for (byte rank : registers) {
            inverseSum += 1.0 / (double) (1L << rank);
            emptyCount += rank == 0 ? 1 : 0;
        }
        double estimate = BIAS_CORRECTION * REGISTER_COUNT * REGISTER_COUNT / inverseSum;
        // Counting the empty registers is more accurate for small sets.
        return Math.round(
                estimate <= 3.0 * REGISTER_COUNT && emptyCount > 0
                        ? REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount)
                        : estimate);
    }

    @Override
    public long getRetainedBytes() {
        return sketches.getRetainedBytes();
    }
}
