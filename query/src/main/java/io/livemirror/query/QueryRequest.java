package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.plan.PlanNode;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A plan and the session state that it runs with.
 *
 * @param catalog the version that the plan was made for
 * @param evaluationContext the parameters and session values, read on query threads; the gateway supplies the snapshot
 *     timestamp
 * @param virtualTables returns the rows of a {@link PlanNode.VirtualScan} by its name, on a query thread; it may block
 * @param estimatedRowCounts returns the rows of a table in all sources by its id; it affects only the choice of replicas
 * @param transactionSnapshot the snapshot to reuse, or null for a new one
 * @param memoryLimitBytes the query's limit on each node, or 0 for the node's default
 * @param processId of the session, for {@code system.pins}, or 0 if there is none
 * @param isAnalyzed whether to collect {@link QueryResult#getStatistics}
 * @param stripeRowCount {@code scan_stripe_rows}, or 0 to scan each source on one replica
 */
public record QueryRequest(
        PlanNode plan,
        Catalog catalog,
        EvaluationContext evaluationContext,
        Function<String, List<Batch>> virtualTables,
        SnapshotOptions snapshotOptions,
        IntToLongFunction estimatedRowCounts,
        @Nullable TransactionSnapshot transactionSnapshot,
        boolean isAggregateCacheEnabled,
        long memoryLimitBytes,
        int processId,
        boolean isAnalyzed,
        long stripeRowCount,
        QueryOwner owner) {
    /** Creates an internal query, which belongs to no role. */
    public QueryRequest(
            PlanNode plan,
            Catalog catalog,
            EvaluationContext evaluationContext,
            Function<String, List<Batch>> virtualTables,
            SnapshotOptions snapshotOptions,
            IntToLongFunction estimatedRowCounts,
            @Nullable TransactionSnapshot transactionSnapshot,
            boolean isAggregateCacheEnabled,
            long memoryLimitBytes,
            int processId,
            boolean isAnalyzed) {
        this(
                plan,
                catalog,
                evaluationContext,
                virtualTables,
                snapshotOptions,
                estimatedRowCounts,
                transactionSnapshot,
                isAggregateCacheEnabled,
                memoryLimitBytes,
                processId,
                isAnalyzed,
                0,
                QueryOwner.SYSTEM);
    }
}
