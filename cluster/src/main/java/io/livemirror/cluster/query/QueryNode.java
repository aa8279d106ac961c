package io.livemirror.cluster.query;

import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.execution.executor.PlanCounters;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Transport;

/** What the gateway's and the worker's queries on one node share. */
record QueryNode(
        QueryServiceOptions options,
        Transport transport,
        ClusterWatermarks watermarks,
        QueryScheduler scheduler,
        MemoryPool memory,
        PinRegistry pins,
        FragmentCodec codec,
        RejoiningNodes rejoiningNodes) {
    int getId() {
        return transport.getLocalNodeId();
    }

    /** Returns the resources of a query or a fragment. A {@code memoryLimitBytes} of 0 means the node's default. */
    QueryRuntime createRuntime(
            QueryTask task,
            long memoryLimitBytes,
            EvaluationContext context,
            boolean isAggregateCacheEnabled,
            boolean isAnalyzed) {
        return new QueryRuntime(
                task,
                memory.createChild(memoryLimitBytes > 0 ? memoryLimitBytes : options.queryMemoryBytes()),
                options.spillDirectory(),
                context,
                isAggregateCacheEnabled,
                isAnalyzed ? new PlanCounters() : null);
    }
}
