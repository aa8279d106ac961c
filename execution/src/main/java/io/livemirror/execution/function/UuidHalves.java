package io.livemirror.execution.function;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;

/** Converts between a uuid and two bigints, for the planner. The halves do not keep the order of uuids. */
final class UuidHalves {
    private static final int UUID_BYTES = 2 * Long.BYTES;

    private UuidHalves() {}

    static void register(FunctionRegistry registry) {
        registry.addKernel(
                "uuid_first_half(uuid) int8", (_, _) -> (arguments, rowCount) -> readHalves(arguments[0], rowCount, 0));
        registry.addKernel(
                "uuid_second_half(uuid) int8",
                (_, _) -> (arguments, rowCount) -> readHalves(arguments[0], rowCount, Long.BYTES));
        registry.addKernel("uuid_from_halves(int8, int8) uuid", (_, _) -> UuidHalves::joinHalves);
    }

    private static LongVector readHalves(ColumnVector vector, int rowCount, int offset) {
        BytesVector uuids = Vectors.toBytes(vector, rowCount);
        long[] halves = ResultArrays.allocateLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            halves[row] = uuids.isNull(row) ? 0 : ByteArrays.getLong(uuids.data(), uuids.starts()[row] + offset);
        }
        return new LongVector(halves, vector.nulls());
    }

    private static BytesVector joinHalves(ColumnVector[] arguments, int rowCount) {
        long[] first = ((LongVector) arguments[0]).values();
        long[] second = ((LongVector) arguments[1]).values();
        byte[] data = new byte[rowCount * UUID_BYTES];
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            starts[row] = row * UUID_BYTES;
            lengths[row] = UUID_BYTES;
            ByteArrays.putLong(data, row * UUID_BYTES, first[row]);
            ByteArrays.putLong(data, row * UUID_BYTES + Long.BYTES, second[row]);
        }
        return new BytesVector(data, starts, lengths, RowKernels.mergeNulls(arguments[0], arguments[1], rowCount));
    }
}
