package io.livemirror.execution.operator.window;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.window.WindowRows.Page;
import io.livemirror.execution.plan.WindowCall;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Evaluates a window call that is not an aggregate, for one page of {@link WindowRows}. */
final class WindowFunctions {
    static final int NO_ROW = -1;

    private final WindowCall call;
    private final WindowInput input;
    private final Page page;
    private final FrameRanges frames;
    private final Runs partitions;
    private final Runs peers;

    WindowFunctions(WindowCall call, WindowInput input, Page page, FrameRanges frames) {
        this.frames = frames;
        this.call = call;
        this.input = input;
        this.page = page;
        partitions = input.rows().getPartitions();
        peers = input.rows().getPeerGroups();
    }

    ColumnVector evaluateFunction() {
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
        VectorBuilder results =
                new VectorBuilder(call.resultType(), page.batch().rowCount());
        for (int row = page.firstRow(); row < page.getEndRow(); row++) {
            int start = partitions.getStart(row);
            Page startPage = input.rows().findPage(start);
            LongVector tileCounts = (LongVector) getArgument(startPage, 0);
            if (tileCounts.isNull(start - startPage.firstRow())) {
                results.appendNull();
                continue;
            }
            long tileCount =
                    readPositive(tileCounts, start - startPage.firstRow(), SqlState.INVALID_ARGUMENT_FOR_NTILE);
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
        int rowCount = page.batch().rowCount();
        LongVector offsets = argumentCount > 1 ? (LongVector) getArgument(page, 1) : Vectors.repeatLong(1, rowCount);
        if (argumentCount <= 2 && input.rows().getPageCount() == 1) {
            int[] targets = new int[rowCount];
            for (int row = 0; row < rowCount; row++) {
                long target = row + direction * offsets.values()[row];
                targets[row] = offsets.isNull(row)
                                || target < 0
                                || target >= rowCount
                                || partitions.getRunIndex((int) target) != partitions.getRunIndex(row)
                        ? NO_ROW
                        : (int) target;
            }
            return selectOrNull(getArgument(page, 0), targets);
        }
        VectorBuilder results = new VectorBuilder(call.resultType(), rowCount);
        for (int index = 0; index < rowCount; index++) {
            int row = page.firstRow() + index;
            long target = row + direction * offsets.values()[index];
            if (offsets.isNull(index)) {
                results.appendNull();
            } else if (target >= partitions.getStart(row) && target < partitions.getEnd(row)) {
                appendFirstArgument((int) target, results);
            } else if (argumentCount > 2) {
                results.appendValue(getArgument(page, 2), index);
            } else {
                results.appendNull();
            }
        }
        return results.build();
    }

    /** Returns the values at {@code rows}, or null for {@link #NO_ROW}. It overwrites {@code rows}. */
    static ColumnVector selectOrNull(ColumnVector values, int[] rows) {
        boolean[] nulls = new boolean[rows.length];
        for (int index = 0; index < rows.length; index++) {
            nulls[index] = rows[index] == NO_ROW || values.isNull(rows[index]);
            rows[index] = Math.max(rows[index], 0);
        }
        ColumnVector selected = values.select(rows, rows.length);
        if (selected instanceof LongVector longs) {
            return new LongVector(longs.values(), nulls, longs.scale());
        }
        BytesVector bytes = Vectors.toBytes(selected, rows.length);
        return new BytesVector(bytes.data(), bytes.starts(), bytes.lengths(), nulls);
    }

    private ColumnVector computeFrameValues() {
        frames.advanceToPage(page);
        int[] ranges = new int[FrameRanges.BOUNDARY_COUNT];
        // Selecting shares the bytes of a value that consecutive frames repeat.
        VectorBuilder values = new VectorBuilder(call.resultType());
        values.appendNull();
        int[] valueIndexes = new int[page.batch().rowCount()];
        int previousTarget = NO_ROW;
        for (int index = 0; index < valueIndexes.length; index++) {
            frames.getRanges(page.firstRow() + index, ranges);
            int target = findFrameRow(ranges, getFramePosition(index, ranges));
            if (target != NO_ROW && target != previousTarget) {
                appendFirstArgument(target, values);
                previousTarget = target;
            }
            valueIndexes[index] = target == NO_ROW ? 0 : values.getRowCount() - 1;
        }
        return values.build().select(valueIndexes, valueIndexes.length);
    }

    private void appendFirstArgument(int row, VectorBuilder results) {
        Page rowPage = input.rows().findPage(row);
        results.appendValue(getArgument(rowPage, 0), row - rowPage.firstRow());
    }

    /** Returns the 0-based position in the frame of the row that the call reads, or a negative value for none. */
    private long getFramePosition(int index, int[] ranges) {
        return switch (call.functionName()) {
            case "first_value" -> 0;
            case "last_value" -> ranges[1] - ranges[0] + ranges[3] - ranges[2] + ranges[5] - ranges[4] - 1;
            default ->
                getArgument(page, 1).isNull(index)
                        ? NO_ROW
                        : readPositive(
                                        (LongVector) getArgument(page, 1),
                                        index,
                                        SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE)
                                - 1;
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

    private ColumnVector computeLongs(IntToLongFunction function) {
        long[] values = new long[page.batch().rowCount()];
        Arrays.setAll(values, index -> function.applyAsLong(page.firstRow() + index));
        return new LongVector(values, null);
    }

    private ColumnVector getArgument(Page rowPage, int argumentIndex) {
        return rowPage.batch().columns()[call.argumentColumns().get(argumentIndex)];
    }

    private int getPartitionSize(int row) {
        return partitions.getEnd(row) - partitions.getStart(row);
    }

    private static long divideToBits(int numerator, int denominator) {
        return Double.doubleToLongBits((double) numerator / denominator);
    }
}
