package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A result whose reader runs {@code leaseConfirmation} after the first row exists, and before a client sees it. A failure
 * until then passes through {@code failureMapper}. */
record LeasedResult(QueryResult rows, Runnable leaseConfirmation, UnaryOperator<LivemirrorException> failureMapper)
        implements QueryResult {
    @Override
    public OptionalLong waitForSnapshot() {
        try {
            OptionalLong timestampMicros = rows.waitForSnapshot();
            leaseConfirmation.run();
            return timestampMicros;
        } catch (LivemirrorException e) {
            throw failureMapper.apply(e);
        }
    }

    @Override
    public @Nullable Batch readBatch() {
        return rows.readBatch();
    }

    @Override
    public @Nullable ResultSnapshot findSnapshot() {
        return rows.findSnapshot();
    }

    @Override
    public void recordRead() {
        rows.recordRead();
    }

    @Override
    public OptionalLong findUnreadRunNanos() {
        return rows.findUnreadRunNanos();
    }

    @Override
    public PlanStatistics getStatistics() {
        return rows.getStatistics();
    }

    @Override
    public QueryUsage takeUsage() {
        return rows.takeUsage();
    }

    @Override
    public void cancel(LivemirrorException cause) {
        rows.cancel(cause);
    }

    @Override
    public void close() {
        rows.close();
    }
}
