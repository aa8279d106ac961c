package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a short query that runs on its session's thread, once the session waits for it and so can have it cancelled. */
final class CallerRunResult implements QueryResult {
    private final GatewayQuery query;
    private final Set<GatewayQuery> runningQueries;
    private final Supplier<QueryResult> restart;
    private volatile QueryResult result;
    private volatile @Nullable LivemirrorException cancellation;
    private boolean hasRun;

    /** {@code restart} starts the same request on a query thread. */
    CallerRunResult(GatewayQuery query, Set<GatewayQuery> runningQueries, Supplier<QueryResult> restart) {
        this.query = query;
        this.runningQueries = runningQueries;
        this.restart = restart;
        result = query.getResult();
    }

    private QueryResult runQuery() {
        if (!hasRun) {
            hasRun = true;
            runningQueries.add(query);
            if (!query.runOnCaller(() -> runningQueries.remove(query))) {
                // A concurrent cancellation writes and reads these two fields in the other order.
                result = restart.get();
                LivemirrorException cause = cancellation;
                if (cause != null) {
                    result.cancel(cause);
                }
            }
        }
        return result;
    }

    @Override
    public OptionalLong waitForSnapshot() {
        return runQuery().waitForSnapshot();
    }

    @Override
    public @Nullable Batch readBatch() {
        return runQuery().readBatch();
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
        return result.takeUsage();
    }

    @Override
    public void cancel(LivemirrorException cause) {
        cancellation = cause;
        result.cancel(cause);
    }

    @Override
    public void close() {
        hasRun = true;
        result.close();
    }
}
