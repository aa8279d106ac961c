package io.livemirror.execution.operator.window;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.VectorBuilder;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.WindowCall;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Evaluates one window call for all of some {@link WindowRows}. */
final class WindowFunctions {
    private static final int NO_ROW = -1;

    private final WindowCall call;
    private final WindowRows rows;
    private final WindowRows.Runs partitions;
    private final WindowRows.Runs peers;
    private final OperatorContext context;

    private WindowFunctions(WindowCall call, WindowRows rows, OperatorContext context) {
        this.call = call;
        this.rows = rows;
        this.context = context;
        partitions = rows.partitions;
        peers = rows.peerGroups;
    }

    static ColumnVector evaluateCall(WindowCall call, WindowRows rows, OperatorContext context) {
        WindowFunctions functions = new WindowFunctions(call, rows, context);
        AggregateCall aggregate = call.aggregate();
        return aggregate == null
                ? functions.evaluateFunction()
                : new FrameAggregator(aggregate, rows.batch, rows.types, context)
                        .aggregateFrames(functions.computeFrames());
    }

    private ColumnVector evaluateFunction() {
        return switch (call.functionName()) {
            case "row_number" -> computeLongs(row -> row - partitions.getStart(row) + 1L);
            case "rank" -> computeLongs(row -> peers.getStart(row) - partitions.getStart(row) + 1L);
            case "dense_rank" ->
                computeLongs(row -> peers.getRunIndex(row) - peers.getRunIndex(partitions.getStart(row)) + 1L);
            case "percent_rank" ->
                computeLongs(row -> divideToBits(
                        peers.getStart(row) - partitions.getStart(row), Math.max(1, getPartitionSize(row) - 1)));
            case "cume_dist" ->
                computeLongs(row -> divideToBits(peers.getEnd(row) - partitions.getStart(row), getPartitionSize(row)));
            case "ntile" -> computeTiles();
            case "lag" -> computeShiftedValues(-1);
            case "lead" -> computeShiftedValues(1);
            case "first_value", "last_value", "nth_value" -> computeFrameValues();
            default -> throw LivemirrorException.createUnsupported("window function " + call.functionName());
        };
    }

    private ColumnVector computeTiles() {
        LongVector tileCounts = (LongVector) getArgument(0);
        VectorBuilder results = new VectorBuilder(call.resultType(), rows.batch.rowCount());
        for (int row = 0; row < rows.batch.rowCount(); row++) {
            int start = partitions.getStart(row);
            if (tileCounts.isNull(start)) {
                results.appendNull();
                continue;
            }
            long tileCount = readPositive(tileCounts, start, SqlState.INVALID_ARGUMENT_FOR_NTILE);
            long smallSize = getPartitionSize(row) / tileCount;
            long largeTileCount = getPartitionSize(row) % tileCount;
            int position = row - start;
            results.appendLong(1
                    + (position < largeTileCount * (smallSize + 1)
                            ? position / (smallSize + 1)
                            : (position - largeTileCount) / smallSize));
        }
        return results.build();
    }

    private ColumnVector computeShiftedValues(int direction) {
        int argumentCount = call.argumentColumns().size();
        LongVector offsets =
                argumentCount > 1 ? (LongVector) getArgument(1) : Vectors.repeatLong(1, rows.batch.rowCount());
        VectorBuilder results = new VectorBuilder(call.resultType(), rows.batch.rowCount());
        for (int row = 0; row < rows.batch.rowCount(); row++) {
            long target = row + direction * offsets.values()[row];
            if (offsets.isNull(row)) {
                results.appendNull();
            } else if (target >= partitions.getStart(row) && target < partitions.getEnd(row)) {
                results.appendValue(getArgument(0), (int) target);
            } else if (argumentCount > 2) {
                results.appendValue(getArgument(2), row);
            } else {
                results.appendNull();
            }
        }
        return results.build();
    }

    private ColumnVector computeFrameValues() {
        FrameRanges frames = computeFrames();
        int[] ranges = new int[FrameRanges.BOUNDARY_COUNT];
        // Selecting shares the bytes of a value that many frames repeat. The row after the last is null.
        int rowCount = rows.batch.rowCount();
        VectorBuilder values = new VectorBuilder(call.resultType(), rowCount + 1);
        values.appendAll(getArgument(0), rowCount);
        values.appendNull();
        int[] targets = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            frames.getRanges(row, ranges);
            int target = findFrameRow(ranges, getFramePosition(row, ranges));
            targets[row] = target == NO_ROW ? rowCount : target;
        }
        return values.build().select(targets, rowCount);
    }

    /** Returns the 0-based position in the frame of the row that the call reads, or a negative value for none. */
    private long getFramePosition(int row, int[] ranges) {
        return switch (call.functionName()) {
            case "first_value" -> 0;
            case "last_value" -> ranges[1] - ranges[0] + ranges[3] - ranges[2] + ranges[5] - ranges[4] - 1;
            default ->
                getArgument(1).isNull(row)
                        ? NO_ROW
                        : readPositive((LongVector) getArgument(1), row, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE) - 1;
        };
    }

    private static int findFrameRow(int[] ranges, long position) {
        long remaining = position;
        for (int index = 0; index < ranges.length && remaining >= 0; index += 2) {
            int length = ranges[index + 1] - ranges[index];
            if (remaining < length) {
                return ranges[index] + (int) remaining;
            }
            remaining -= length;
        }
        return NO_ROW;
    }

    private long readPositive(LongVector values, int row, SqlState errorState) {
        if (values.values()[row] <= 0) {
            throw new LivemirrorException(
                    errorState, "argument of %s must be greater than zero".formatted(call.functionName()));
        }
        return values.values()[row];
    }

    private FrameRanges computeFrames() {
        return new FrameRanges(call.frame(), rows, context.getEvaluationContext());
    }

    private ColumnVector computeLongs(IntToLongFunction function) {
        long[] values = new long[rows.batch.rowCount()];
        Arrays.setAll(values, function);
        return new LongVector(values, null);
    }

    private ColumnVector getArgument(int argumentIndex) {
        return rows.batch.columns()[call.argumentColumns().get(argumentIndex)];
    }

    private int getPartitionSize(int row) {
        return partitions.getEnd(row) - partitions.getStart(row);
    }

    private static long divideToBits(int numerator, int denominator) {
        return Double.doubleToLongBits((double) numerator / denominator);
    }
}
