package io.livemirror.execution.operator;

/** Splits a loop over the rows of a join's build side among threads. */
public final class RowRanges {
    static final int RANGE_ROW_COUNT = 1 << 16;

    /** Smaller indexes fit a core's cache, where plain writes on one thread beat contended atomic ones on many. */
    private static final int MAX_SERIAL_ROW_COUNT = 1 << 18;

    private RowRanges() {}

    /** The body of a loop over the rows from {@code start} to before {@code end}. */
    @FunctionalInterface
    public interface RangeAction {
        void processRange(int start, int end);
    }

    /** Returns whether several threads may share a loop over {@code rowCount} rows. */
    public static boolean isSplit(int rowCount) {
        return rowCount > MAX_SERIAL_ROW_COUNT;
    }

    public static void forEachRange(int rowCount, OperatorContext context, RangeAction action) {
        if (!isSplit(rowCount)) {
            action.processRange(0, rowCount);
            return;
        }
        context.runInParallel(Math.ceilDiv(rowCount, RANGE_ROW_COUNT), rangeIndex -> {
            int start = rangeIndex * RANGE_ROW_COUNT;
            action.processRange(start, start + Math.min(RANGE_ROW_COUNT, rowCount - start));
        });
    }
}
