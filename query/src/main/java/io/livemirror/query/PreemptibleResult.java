package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The result of a query that starts again when it loses its memory to another role, outgrows its class of cost or leaves a stalled store, unless its session has seen a part of it. */
final class PreemptibleResult implements QueryResult {
    private static final long RESTART_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Victims that all start again soon would take the memory that the remaining queries need. */
    private static final int MAX_DELAY_DOUBLINGS = 5;

    private static final long CANCELLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_RESTART_COUNT = 1000;

    private final Function<QueryOwner, QueryResult> starter;
    private QueryOwner owner;
    private volatile QueryResult result;
    private volatile @Nullable LivemirrorException cancellation;
    private QueryUsage preemptedUsage = QueryUsage.NONE;
    private boolean hasSnapshot;

    PreemptibleResult(QueryOwner owner, Function<QueryOwner, QueryResult> starter) {
        this.owner = owner;
        this.starter = starter;
        result = starter.apply(owner);
    }

    @Override
    public OptionalLong waitForSnapshot() {
        while (true) {
            try {
                OptionalLong timestampMicros = result.waitForSnapshot();
                hasSnapshot = true;
                return timestampMicros;
            } catch (LivemirrorException e) {
                if (!isPreemption(e) || hasSnapshot || owner.preemptionCount() == MAX_RESTART_COUNT) {
                    throw convertPreemption(e);
                }
                restartQuery();
            }
        }
    }

    @Override
    public @Nullable Batch readBatch() {
        if (!hasSnapshot) {
            waitForSnapshot();
        }
        try {
            return result.readBatch();
        } catch (LivemirrorException e) {
            throw convertPreemption(e);
        }
    }

    @Override
    public @Nullable ResultSnapshot findSnapshot() {
        return result.findSnapshot();
    }

    @Override
    public void recordRead() {
        result.recordRead();
    }

    @Override
    public OptionalLong findUnreadRunNanos() {
        return result.findUnreadRunNanos();
    }

    @Override
    public PlanStatistics getStatistics() {
        return result.getStatistics();
    }

    @Override
    public QueryUsage takeUsage() {
        QueryUsage usage = preemptedUsage.addUsage(result.takeUsage());
        preemptedUsage = QueryUsage.NONE;
        return usage;
    }

    @Override
    public void cancel(LivemirrorException cause) {
        cancellation = cause;
        result.cancel(cause);
    }

    @Override
    public void close() {
        result.close();
    }

    private void restartQuery() {
        preemptedUsage = takeUsage();
        long endNanos =
                System.nanoTime() + (RESTART_DELAY_NANOS << Math.min(owner.preemptionCount(), MAX_DELAY_DOUBLINGS));
        while (cancellation == null && endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(CANCELLATION_CHECK_NANOS);
        }
        owner = owner.withNextPreemption();
        // A concurrent cancellation writes and reads these two fields in the other order.
        result = starter.apply(owner);
        LivemirrorException cause = cancellation;
        if (cause != null) {
            result.cancel(cause);
        }
    }

    private static boolean isPreemption(LivemirrorException failure) {
        return failure.getSqlState() == SqlState.INSUFFICIENT_RESOURCES;
    }

    private static LivemirrorException convertPreemption(LivemirrorException failure) {
        return isPreemption(failure)
                ? new LivemirrorException(SqlState.OUT_OF_MEMORY, failure.getMessage(), failure)
                : failure;
    }
}
