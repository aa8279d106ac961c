package io.livemirror.execution.executor;

import io.livemirror.execution.aggregate.CacheRefresh;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The resources and settings of one query on one node.
 *
 * @param memory the query's share of the node's memory
 * @param counters where operators count for EXPLAIN ANALYZE, or null
 */
public record QueryRuntime(
        QueryTask task,
        MemoryPool memory,
        SpillSpace spillSpace,
        EvaluationContext evaluationContext,
        boolean isAggregateCacheEnabled,
        Consumer<CacheRefresh> cacheRefresher,
        @Nullable PlanCounters counters) {
    /** Returns the runtime of a fragment of this query that runs on the same node. */
    public QueryRuntime createFragmentRuntime(Consumer<CacheRefresh> fragmentRefresher) {
        return new QueryRuntime(
                task,
                memory,
                spillSpace,
                EvaluationContext.ofTimeZone(evaluationContext.getTimeZone()),
                isAggregateCacheEnabled,
                fragmentRefresher,
                counters == null ? null : new PlanCounters());
    }
}
