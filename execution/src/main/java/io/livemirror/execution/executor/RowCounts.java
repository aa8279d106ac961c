package io.livemirror.execution.executor;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression;
import org.jspecify.annotations.Nullable;

/** The values of OFFSET and LIMIT, as the rows from index {@code offset} to before {@code endIndex}. */
record RowCounts(long offset, long endIndex) {
    static RowCounts evaluate(@Nullable Expression limit, @Nullable Expression offset, NodeRun run) {
        long offsetCount = evaluateCount(offset, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_OFFSET_CLAUSE, run);
        long limitCount =
                evaluateCount(limit, Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, run);
        return new RowCounts(offsetCount, offsetCount + Math.min(limitCount, Long.MAX_VALUE - offsetCount));
    }

    private static long evaluateCount(
            @Nullable Expression expression, long defaultCount, String clause, SqlState errorState, NodeRun run) {
        if (expression == null) {
            return defaultCount;
        }
        LongVector value = (LongVector) run.evaluateScalar(expression);
        long count = value.isNull(0) ? defaultCount : value.values()[0];
        if (count < 0) {
            throw new LivemirrorException(errorState, clause + " must not be negative");
        }
        return count;
    }
}
