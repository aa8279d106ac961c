package io.livemirror.execution.operator.window;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.operator.RowSearch;
import io.livemirror.execution.operator.window.WindowRows.Page;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.execution.plan.WindowFrame.Bound;
import io.livemirror.execution.plan.WindowFrame.BoundKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The frame of each row of one page of {@link WindowRows}. An exclusion splits a frame into up to three ranges of rows. */
final class FrameRanges {
    /** The length of the array that {@link #getRanges} fills. */
    static final int BOUNDARY_COUNT = 6;

    private final WindowFrame frame;
    private final WindowInput input;

    private final Runs partitions;
    private final Runs peers;
    private Page page;
    private int[] starts = {0};
    private int[] ends = {0};

    FrameRanges(WindowFrame frame, WindowInput input) {
        this.frame = frame;
        this.input = input;
        page = input.rows().getPage(0);
        partitions = input.rows().getPartitions();
        peers = input.rows().getPeerGroups();
    }

    /** Computes the frames of {@code nextPage}. Pages must be passed in order. */
    void advanceToPage(Page nextPage) {
        page = nextPage;
        starts = computeBoundaries(frame.start(), false, starts[starts.length - 1]);
        ends = computeBoundaries(frame.end(), true, ends[ends.length - 1]);
    }

    /** Returns the frames of {@code call} if each is one range of the only page, and otherwise null. */
    @Nullable
    SlidingAggregates findContiguousFrames(AggregateCall call) {
        return frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS
                        && input.rows().getPageCount() == 1
                ? new SlidingAggregates(call, page.batch(), starts, ends)
                : null;
    }

    /** Writes the start and the exclusive end of each of three ascending, possibly empty, ranges to {@code ranges}. */
    void getRanges(int row, int[] ranges) {
        int start = starts[row - page.firstRow()];
        int end = Math.max(start, ends[row - page.firstRow()]);
        int excludedStart = end;
        int excludedEnd = end;
        if (frame.exclusion() != WindowFrame.Exclusion.NO_OTHERS) {
            boolean excludesPeers = frame.exclusion() != WindowFrame.Exclusion.CURRENT_ROW;
            excludedStart = Math.clamp(excludesPeers ? peers.getStart(row) : row, start, end);
            excludedEnd = Math.clamp(excludesPeers ? peers.getEnd(row) : row + 1, start, end);
        }
        boolean keepsRow = frame.exclusion() == WindowFrame.Exclusion.TIES && row >= start && row < end;
        ranges[0] = start;
        ranges[1] = excludedStart;
        ranges[2] = keepsRow ? row : 0;
        ranges[3] = keepsRow ? row + 1 : 0;
        ranges[4] = excludedEnd;
        ranges[5] = end;
    }

    private int[] computeBoundaries(Bound bound, boolean isEnd, int previousBoundary) {
        Expression expression = bound.value();
        ColumnVector values = expression == null
                ? null
                : ExpressionCompiler.compile(expression, input.context().getEvaluationContext())
                        .evaluate(page.batch());
        int[] boundaries = new int[page.batch().rowCount()];
        for (int index = 0; index < boundaries.length; index++) {
            int row = page.firstRow() + index;
            boundaries[index] = switch (bound.kind()) {
                case UNBOUNDED_PRECEDING -> partitions.getStart(row);
                case UNBOUNDED_FOLLOWING -> partitions.getEnd(row);
                case CURRENT_ROW -> findByOffset(row, 0, isEnd);
                case PRECEDING, FOLLOWING -> {
                    Objects.requireNonNull(values);
                    if (frame.unit() == WindowFrame.Unit.RANGE) {
                        yield findByValue(
                                row,
                                values,
                                bound.kind(),
                                isEnd,
                                index == 0 ? previousBoundary : boundaries[index - 1]);
                    }
                    long offset = readOffset((LongVector) values, index, isEnd);
                    yield findByOffset(row, bound.kind() == BoundKind.PRECEDING ? -offset : offset, isEnd);
                }
            };
        }
        return boundaries;
    }

    private int findByOffset(int row, long offset, boolean isEnd) {
        int partitionStart = partitions.getStart(row);
        int partitionEnd = partitions.getEnd(row);
        long distance = offset + (isEnd ? 1 : 0);
        if (frame.unit() == WindowFrame.Unit.ROWS) {
            return Math.clamp(row + distance, partitionStart, partitionEnd);
        }

        return peers.getRunStart(Math.clamp(
                peers.getRunIndex(row) + distance,
                peers.getRunIndex(partitionStart),
                peers.getRunIndex(partitionEnd - 1) + 1));
    }

    /**
     * Returns the first row that sorts at the bound's value or, for an end, after it. As in PostgreSQL, a boundary never
     * moves back, although a bound can: a month before 29 March 23:00 is after a month before 30 March 01:00.
     */
    private int findByValue(int row, ColumnVector values, BoundKind kind, boolean isEnd, int previousBoundary) {
        SortKey key = input.orderKeys().getFirst();
        int index = row - page.firstRow();
        if (page.batch().columns()[key.column()].isNull(index)) {
            return findByOffset(row, 0, isEnd);
        }
        if (values.isNull(index)) {
            throw createNullOffsetError(isEnd);
        }
        int ownOrder = compareWithBound(key, row, values, index);
        if (kind == BoundKind.PRECEDING ? ownOrder < 0 : ownOrder > 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function");
        }
        int start = Math.max(previousBoundary, partitions.getStart(row));
        return RowSearch.findFirstFromStart(start, partitions.getEnd(row), candidate -> {
            int order = compareWithBound(key, candidate, values, index);
            return isEnd ? order > 0 : order >= 0;
        });
    }

    private int compareWithBound(SortKey key, int keyRow, ColumnVector values, int valueIndex) {
        Page keyPage = input.rows().findPage(keyRow);
        ColumnVector keys = keyPage.batch().columns()[key.column()];
        int keyIndex = keyRow - keyPage.firstRow();
        if (keys.isNull(keyIndex)) {
            return key.isNullsFirst() ? -1 : 1;
        }
        int order = ValueOrder.compare(
                input.types().get(key.column()).removeModifiers(), keys, keyIndex, values, valueIndex);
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
