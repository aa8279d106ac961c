package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Aggregate.Step;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entry points of aggregation for the executor. */
public final class Aggregations {
    /** A scan of this many rows takes about a second of CPU time. */
    static final long MIN_LONG_SCAN_ROW_COUNT =
            Thresholds.chooseValue("Aggregations.MIN_LONG_SCAN_ROW_COUNT", 1 << 26, 1000, 100000);

    private Aggregations() {}

    /** Lets the aggregate cache use a part of {@code queryHeap} while no query reserves it. */
    public static void lendToCache(MemoryPool queryHeap) {
        AggregateCache.SHARED.borrowFrom(queryHeap);
        JoinCache.replaceShared(queryHeap);
    }

    public static BlockingOperator create(Aggregate node, OperatorContext context) {
        return create(node, context, null);
    }

    /** A partial step may pass some of its output to {@code earlySinks} while it reads its input. */
    public static BlockingOperator create(
            Aggregate node, OperatorContext context, @Nullable Supplier<BatchSink> earlySinks) {
        return new HashAggregation(
                AggregateLayout.of(node, context.getEvaluationContext()),
                node.step() == Step.FINAL,
                node.step() == Step.PARTIAL,
                context,
                earlySinks);
    }

    /** Returns the output of a final or single step whose input is in partitions that each have whole groups. */
    public static MorselSource aggregatePartitions(
            Aggregate node, PartitionedRows input, List<ColumnFilter> outputFilters, OperatorContext context) {
        return new PartitionAggregation(
                AggregateLayout.of(node, context.getEvaluationContext()),
                input,
                node.step() == Step.FINAL,
                false,
                outputFilters,
                context);
    }

    /** Returns a sink that outputs the results of a final step for states that are each a whole group. */
    public static BatchSink createResultSink(Aggregate node, OperatorContext context, BatchSink output) {
        Aggregator aggregator = new Aggregator(AggregateLayout.of(node, context.getEvaluationContext()));
        return StreamingSink.mapBatches(() -> output, aggregator::convertToResults)
                .get();
    }

    public static boolean isCacheable(Aggregate node, EvaluationContext context) {
        return ScanAggregate.tryCreate(node, context) != null || JoinAggregate.tryCreate(node, context) != null;
    }

    /** Records a run of {@code node}, and returns whether {@link #tryRunOverScan} would now use the cache for it. */
    public static boolean recordRun(Aggregate node, OperatorContext context) {
        ScanAggregate query = context.isAggregateCacheEnabled()
                ? ScanAggregate.tryCreate(node, context.getEvaluationContext())
                : null;
        return query != null && AggregateCache.SHARED.findQuery(query) != null;
    }

    /**
     * Runs an aggregate over a projected table scan with the aggregate cache, and returns its output. Returns null,
     * without having read anything, if the cache does not apply.
     */
    public static @Nullable MorselSource tryRunOverScan(
            Aggregate node, List<PinnedSource> sources, OperatorContext context) {
        // A cached partial covers a whole source.
        if (!context.isAggregateCacheEnabled()
                || !sources.stream().allMatch(source -> source.stripes().hasAllRows())) {
            return null;
        }
        ScanAggregate query = ScanAggregate.tryCreate(node, context.getEvaluationContext());
        CacheRefresh.Scheduler scheduler = context instanceof CacheRefresh.Scheduler refresher ? refresher : _ -> {};
        return query == null
                ? null
                : new CachedRun(AggregateCache.SHARED, sources, context, scheduler).tryRunQuery(query);
    }

    static long countRowIds(ScanAggregate query, List<PinnedSource> sources) {
        long idCount = 0;
        for (PinnedSource source : sources) {
            TableHistory history =
                    source.pin().findHistory(query.shape().scan().table().id());
            idCount += history == null ? 0 : history.getEndRowId() - history.getFloorRowId();
        }
        return idCount;
    }

    static @Nullable MorselSource tryRunCached(
            Aggregate node,
            ScanAggregate aggregate,
            AggregateCache.Query query,
            List<PinnedSource> sources,
            OperatorContext context) {
        SharedPartial shared = query.findSharedPartial();
        if (shared == null) {
            CachedScan scan = new CachedScan(aggregate, query, sources, context);
            long uncachedRowCount = scan.countUncachedRows();
            if (uncachedRowCount >= MIN_LONG_SCAN_ROW_COUNT / 2) {
                query.recordLongScan();
            }
            context.expectRows(uncachedRowCount + query.getLastRun().estimateCorrectionCost());
            return mergeStates(node, scan, context);
        }
        List<Batch> batches = shared.tryComputeStates(aggregate, sources, context);
        if (batches == null) {
            return null;
        }
        MorselSource states = MorselSource.ofBatches(batches);
        return node.step() == Step.PARTIAL ? states : mergeStates(node, states, context);
    }

    static MorselSource mergeStates(Aggregate node, MorselSource states, OperatorContext context) {
        BlockingOperator merger = new HashAggregation(
                AggregateLayout.of(node, context.getEvaluationContext()), true, node.step() == Step.PARTIAL, context);
        context.runPipeline(states, merger::createSink);
        return merger.finishInput();
    }
}
