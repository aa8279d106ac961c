package io.livemirror.execution.operator.window;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.aggregate.Accumulator;
import io.livemirror.execution.function.LongArithmetic;
import io.livemirror.execution.plan.AggregateCall;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Window aggregates that take constant time per row, whatever the width of the frames: exact sums as differences of
 * prefix sums, and extrema with a queue of candidates. The frame of row {@code i} is from {@code starts[i]} to before
 * {@code ends[i]}, and is empty if that is not greater.
 */
record SlidingAggregates(AggregateCall call, Batch rows, int[] starts, int[] ends) {
    /** Keeps every sum within the 18 digits of a numeric that a long holds. */
    private static final int MAX_SUM_BITS = 59;

    /** Returns the result for each row, or null if there is no such method for the call or for these values. */
    @Nullable
    ColumnVector tryAggregate(Supplier<Accumulator> accumulatorFactory) {
        if (call.isDistinct() || !call.orderKeys().isEmpty()) {
            return null;
        }
        return switch (call.functionName()) {
            case "count" -> countRows();
            case "sum", "avg" ->
                call.resultType().kind() == TypeKind.DOUBLE
                        ? trySumDoubles(accumulatorFactory)
                        : trySumRows(accumulatorFactory);
            case "min", "max" -> tryFindExtrema(call.functionName().equals("max") ? 1 : -1);
            default -> null;
        };
    }

    private LongVector countRows() {
        return new LongVector(sumFrames(Vectors.repeatLong(1, rows.rowCount()).values()), null);
    }

    private @Nullable ColumnVector trySumRows(Supplier<Accumulator> accumulatorFactory) {
        int rowCount = rows.rowCount();
        TypeKind kind = call.argumentTypes().getFirst().kind();
        if (!(kind.isInteger() || kind == TypeKind.NUMERIC)
                || !(getArgument() instanceof LongVector values)
                || LongArithmetic.measureBits(values.values(), rowCount)
                                + Integer.SIZE
                                - Integer.numberOfLeadingZeros(rowCount)
                        > MAX_SUM_BITS) {
            return null;
        }
        return computeResults(new LongVector(sumFrames(values.values()), null, values.scale()), accumulatorFactory);
    }

    /** Adds in order, as PostgreSQL does, and continues the previous sum if the frame only grew. It gives up on wide moving frames. */
    private @Nullable ColumnVector trySumDoubles(Supplier<Accumulator> accumulatorFactory) {
        long[] values = ((LongVector) getArgument()).values();
        boolean[] isIgnored = findIgnoredRows();
        long[] sums = new long[rows.rowCount()];
        long additionCount = 0;
        double sum = 0;
        int nextRow = 0;
        for (int row = 0; row < sums.length; row++) {
            if (row == 0 || starts[row] != starts[row - 1] || ends[row] < nextRow) {
                sum = -0.0;
                nextRow = starts[row];
            }
            for (; nextRow < ends[row]; nextRow++, additionCount++) {
                sum += isIgnored != null && isIgnored[nextRow] ? -0.0 : Double.longBitsToDouble(values[nextRow]);
            }
            if (!Double.isFinite(sum)
                    || additionCount > (long) FrameAggregator.MAX_NARROW_FRAME_ROWS * row + sums.length) {
                return null;
            }
            sums[row] = Double.doubleToRawLongBits(sum);
        }
        return computeResults(new LongVector(sums, null), accumulatorFactory);
    }

    private ColumnVector computeResults(LongVector sums, Supplier<Accumulator> accumulatorFactory) {
        int rowCount = rows.rowCount();
        Accumulator accumulator = accumulatorFactory.get();
        accumulator.ensureCapacity(rowCount);
        accumulator.mergeStates(Vectors.createRange(0, rowCount), new ColumnVector[] {sums, countRows()}, rowCount);
        return accumulator.computeResults(0, rowCount);
    }

    private long[] sumFrames(long[] values) {
        int rowCount = rows.rowCount();
        boolean[] isIgnored = findIgnoredRows();
        long[] prefixSums = new long[rowCount + 1];
        long total = 0;
        for (int row = 0; row < rowCount; row++) {
            total += isIgnored != null && isIgnored[row] ? 0 : values[row];
            prefixSums[row + 1] = total;
        }
        long[] sums = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            sums[row] = prefixSums[Math.max(starts[row], ends[row])] - prefixSums[starts[row]];
        }
        return sums;
    }

    /** The queue holds the frame's rows that no later one equals or exceeds. It needs frames that never move back. */
    private @Nullable ColumnVector tryFindExtrema(int sign) {
        int rowCount = rows.rowCount();
        ColumnVector values = getArgument();
        DataType type = call.argumentTypes().getFirst();
        boolean[] isIgnored = findIgnoredRows();
        int[] queue = new int[rowCount];
        int[] resultRows = new int[rowCount];
        int head = 0;
        int tail = 0;
        int nextRow = 0;
        for (int row = 0; row < rowCount; row++) {
            if (ends[row] < nextRow || (row > 0 && starts[row] < starts[row - 1])) {
                return null;
            }
            for (; nextRow < ends[row]; nextRow++) {
                if (isIgnored == null || !isIgnored[nextRow]) {
                    while (tail > head
                            && sign * ValueOrder.compare(type, values, nextRow, values, queue[tail - 1]) >= 0) {
                        tail--;
                    }
                    queue[tail++] = nextRow;
                }
            }
            while (head < tail && queue[head] < starts[row]) {
                head++;
            }
            resultRows[row] = head < tail ? queue[head] : WindowFunctions.NO_ROW;
        }
        return WindowFunctions.selectOrNull(values, resultRows);
    }

    /** Returns the rows whose argument is null or that the FILTER rejects, or null if there are none. */
    private boolean @Nullable [] findIgnoredRows() {
        boolean[] nulls =
                call.argumentColumns().isEmpty() ? null : getArgument().nulls();
        if (call.filterColumn() == AggregateCall.NO_FILTER) {
            return nulls;
        }
        LongVector filter = (LongVector) rows.columns()[call.filterColumn()];
        boolean[] isIgnored = new boolean[rows.rowCount()];
        for (int row = 0; row < isIgnored.length; row++) {
            isIgnored[row] = (nulls != null && nulls[row]) || filter.isNull(row) || filter.values()[row] == 0;
        }
        return isIgnored;
    }

    private ColumnVector getArgument() {
        return rows.columns()[call.argumentColumns().getFirst()];
    }
}
