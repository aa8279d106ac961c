package io.livemirror.execution.executor;

import io.livemirror.execution.aggregate.CachedJoinRun;
import io.livemirror.execution.aggregate.JoinAggregate;
import io.livemirror.execution.aggregate.JoinCache;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.join.HashJoin;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.scan.PinnedSource;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the plans of a {@link CachedJoinRun}. All sources share the hash tables of the broadcast rows, which are built on first use. */
final class JoinCacheExecution implements CachedJoinRun.PlanRunner {
    private final JoinAggregate aggregate;
    private final NodeRun run;
    private final IdentityHashMap<Join, HashJoin> scanJoins = new IdentityHashMap<>();
    private final IdentityHashMap<Join, HashJoin> changeJoins = new IdentityHashMap<>();
    private final Lock buildLock = new ReentrantLock();

    private JoinCacheExecution(JoinAggregate aggregate, NodeRun run) {
        this.aggregate = aggregate;
        this.run = run;
    }

    /** Returns the output of {@code node}, or null if the cache does not apply. {@code stage} is null on a single node. */
    static @Nullable MorselSource tryRunAggregate(Aggregate node, Fragment.@Nullable Stage stage, NodeRun run) {
        boolean isCandidate = run.context().isAggregateCacheEnabled() || (stage != null && stage.checksShardKeys());
        JoinAggregate aggregate =
                isCandidate ? JoinAggregate.tryCreate(node, run.context().getEvaluationContext()) : null;
        if (aggregate == null) {
            return null;
        }
        ExchangePeers peers =
                aggregate.exchange() == null ? null : run.executor().findPeers(aggregate.exchange());
        return peers != null && (stage == null || !stage.checksShardKeys())
                ? null
                : new CachedJoinRun(
                                JoinCache.getShared(), aggregate, new JoinCacheExecution(aggregate, run), run.context())
                        .tryRunQuery(run.scope().sources(), peers);
    }

    @Override
    public RowBuffer getBroadcast(int cteId) {
        return run.scope().getCte(cteId);
    }

    @Override
    public void runScanPlan(PinnedSource source, Supplier<BatchSink> sinkFactory) {
        buildJoins(aggregate.scanPlan(), scanJoins);
        run.executor()
                .createProducer(aggregate.scanPlan(), run.scope().withSource(source, scanJoins))
                .produceRows(List.of(), sinkFactory);
    }

    @Override
    public void runChangePlan(RowBuffer changes, Supplier<BatchSink> sinkFactory) {
        buildJoins(aggregate.changePlan(), changeJoins);
        ExecutionScope scope = run.scope()
                .withSource(run.scope().sources().getFirst(), changeJoins)
                .withCte(JoinAggregate.CHANGES_CTE_ID, changes);
        run.executor().createProducer(aggregate.changePlan(), scope).produceRows(List.of(), sinkFactory);
    }

    @Override
    public long getScannedRowCount() {
        return run.executor().getRuntime().task().getUsage().scannedRowCount();
    }

    private void buildJoins(PlanNode plan, IdentityHashMap<Join, HashJoin> tables) {
        if (!buildLock.tryLock()) {
            run.context().callBlocking(() -> {
                buildLock.lock();
                return true;
            });
        }
        try {
            for (Join join : JoinAggregate.listBroadcastJoins(plan)) {
                if (!tables.containsKey(join)) {
                    HashJoin table = new HashJoin(join, false, run.context());
                    table.buildTable(run.getInput(join.right()), List.of());
                    tables.put(join, table);
                }
            }
        } finally {
            buildLock.unlock();
        }
    }
}
