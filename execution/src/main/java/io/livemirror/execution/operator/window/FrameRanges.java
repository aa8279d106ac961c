package io.livemirror.execution.operator.window;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.execution.plan.WindowFrame.Bound;
import io.livemirror.execution.plan.WindowFrame.BoundKind;
import java.util.Objects;

/** The frame of each row of some {@link WindowRows}. An exclusion splits a frame into up to three ranges of rows. */
final class FrameRanges {
    /** The length of the array that {@link #getRanges} fills. */
    static final int BOUNDARY_COUNT = 6;

    private final WindowFrame frame;
    private final WindowRows rows;
    private final int[] starts;
    private final int[] ends;

    FrameRanges(WindowFrame frame, WindowRows rows, EvaluationContext context) {
        this.frame = frame;
        this.rows = rows;
        starts = computeBoundaries(frame.start(), false, context);
        ends = computeBoundaries(frame.end(), true, context);
    }

    /** Writes the start and the exclusive end of each of three ascending, possibly empty, ranges to {@code ranges}. */
    void getRanges(int row, int[] ranges) {
        int start = starts[row];
        int end = Math.max(start, ends[row]);
        int excludedStart = end;
        int excludedEnd = end;
        if (frame.exclusion() != WindowFrame.Exclusion.NO_OTHERS) {
            boolean excludesPeers = frame.exclusion() != WindowFrame.Exclusion.CURRENT_ROW;
            excludedStart = Math.clamp(excludesPeers ? rows.peerGroups.getStart(row) : row, start, end);
            excludedEnd = Math.clamp(excludesPeers ? rows.peerGroups.getEnd(row) : row + 1, start, end);
        }
        boolean keepsRow = frame.exclusion() == WindowFrame.Exclusion.TIES && row >= start && row < end;
        ranges[0] = start;
        ranges[1] = excludedStart;
        ranges[2] = keepsRow ? row : 0;
        ranges[3] = keepsRow ? row + 1 : 0;
        ranges[4] = excludedEnd;
        ranges[5] = end;
    }

    private int[] computeBoundaries(Bound bound, boolean isEnd, EvaluationContext context) {
        Expression expression = bound.value();
        ColumnVector values = expression == null
                ? null
                : ExpressionCompiler.compile(expression, context).evaluate(rows.batch);
        int[] boundaries = new int[rows.batch.rowCount()];
        for (int row = 0; row < boundaries.length; row++) {
            boundaries[row] = switch (bound.kind()) {
                case UNBOUNDED_PRECEDING -> rows.partitions.getStart(row);
                case UNBOUNDED_FOLLOWING -> rows.partitions.getEnd(row);
                case CURRENT_ROW -> findByOffset(row, 0, isEnd);
                case PRECEDING, FOLLOWING -> {
                    Objects.requireNonNull(values);
                    if (frame.unit() == WindowFrame.Unit.RANGE) {
                        yield findByValue(row, values, bound.kind(), isEnd);
                    }
                    long offset = readOffset((LongVector) values, row, isEnd);
                    yield findByOffset(row, bound.kind() == BoundKind.PRECEDING ? -offset : offset, isEnd);
                }
            };
        }
        return boundaries;
    }

    private int findByOffset(int row, long offset, boolean isEnd) {
        int partitionStart = rows.partitions.getStart(row);
        int partitionEnd = rows.partitions.getEnd(row);
        long distance = offset + (isEnd ? 1 : 0);
        if (frame.unit() == WindowFrame.Unit.ROWS) {
            return Math.clamp(row + distance, partitionStart, partitionEnd);
        }
        WindowRows.Runs peers = rows.peerGroups;
        return peers.getRunStart(Math.clamp(
                peers.getRunIndex(row) + distance,
                peers.getRunIndex(partitionStart),
                peers.getRunIndex(partitionEnd - 1) + 1));
    }

    /** Returns the first row that sorts at the bound's value or, for an end, after it. */
    private int findByValue(int row, ColumnVector values, BoundKind kind, boolean isEnd) {
        SortKey key = rows.orderKeys.getFirst();
        ColumnVector keys = rows.batch.columns()[key.column()];
        if (keys.isNull(row)) {
            return findByOffset(row, 0, isEnd);
        }
        if (values.isNull(row)) {
            throw createNullOffsetError(isEnd);
        }
        int ownOrder = compareWithBound(key, row, values, row);
        if (kind == BoundKind.PRECEDING ? ownOrder < 0 : ownOrder > 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function");
        }
        int low = rows.partitions.getStart(row);
        int high = rows.partitions.getEnd(row);
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = compareWithBound(key, middle, values, row);
            if (order < 0 || (order == 0 && isEnd)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareWithBound(SortKey key, int keyRow, ColumnVector values, int valueRow) {
        ColumnVector keys = rows.batch.columns()[key.column()];
        if (keys.isNull(keyRow)) {
            return key.isNullsFirst() ? -1 : 1;
        }
        int order = ValueOrder.compare(rows.types.get(key.column()).removeModifiers(), keys, keyRow, values, valueRow);
        return key.isDescending() ? -order : order;
    }

    private static long readOffset(LongVector offsets, int row, boolean isEnd) {
        if (offsets.isNull(row)) {
            throw createNullOffsetError(isEnd);
        }
        if (offsets.values()[row] < 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "frame %s offset must not be negative".formatted(isEnd ? "ending" : "starting"));
        }
        return Math.min(offsets.values()[row], Integer.MAX_VALUE);
    }

    private static LivemirrorException createNullOffsetError(boolean isEnd) {
        return new LivemirrorException(
                SqlState.NULL_VALUE_NOT_ALLOWED,
                "frame %s offset must not be null".formatted(isEnd ? "ending" : "starting"));
    }
}
