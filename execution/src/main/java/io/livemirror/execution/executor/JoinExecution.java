package io.livemirror.execution.executor;

import io.livemirror.core.Thresholds;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.operator.join.ExchangeJoin;
import io.livemirror.execution.operator.join.HashJoin;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.TableScans;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Runs a {@link Join}. A co-located one runs source by source, so that each hash table and its runtime filter cover only
 * one source's keys and tend to fit a core's cache.
 */
final class JoinExecution {
    /** With fewer sources, the lookup costs as much as their joins. */
    private static final int MIN_SEARCHED_SOURCE_COUNT =
            (int) Thresholds.chooseValue("JoinExecution.MIN_SEARCHED_SOURCE_COUNT", 4, 1, 2);

    private JoinExecution() {}

    static void executeJoin(Join node, NodeRun run) {
        HashJoin shared = run.scope().sharedJoins().get(node);
        ExchangePeers peers = run.executor().findPeers(node.left());
        if (peers != null && node.left() instanceof Exchange left && node.right() instanceof Exchange right) {
            new ExchangeJoin(run.scope().bindNode(node, Join.class), peers, run.context())
                    .produceRows(run.getInput(left.input()), run.getInput(right.input()), run.filters(), run.sinks());
        } else if (shared != null) {
            shared.probeTable(run.getInput(node.left()), run.filters(), run.sinks());
        } else if (node.isColocated() && run.scope().sources().size() > 1) {
            executeBySource(node, run);
        } else {
            joinInputs(node, run, run.scope(), run.sinks());
        }
    }

    private static void joinInputs(Join node, NodeRun run, ExecutionScope scope, Supplier<BatchSink> sinks) {
        try (HashJoin join = createJoin(node, run)) {
            join.buildTable(run.executor().createProducer(node.right(), scope), run.filters());
            join.probeTable(run.executor().createProducer(node.left(), scope), run.filters(), sinks);
        }
    }

    private static void executeBySource(Join node, NodeRun run) {
        IdentityHashMap<Join, HashJoin> sharedJoins = new IdentityHashMap<>();
        buildSharedJoins(node.left(), run, sharedJoins);
        buildSharedJoins(node.right(), run, sharedJoins);
        List<PinnedSource> sources = findMatchingSources(node, run);
        SinkPool pool = new SinkPool(run.sinks());
        run.context()
                .runInParallel(
                        sources.size(),
                        index -> joinInputs(node, run, run.scope().withSource(sources.get(index), sharedJoins), pool));
        pool.finishSinks(run.context());
    }

    /** If an index finds the hash table's few rows, one lookup in all sources tells which of them need a join at all. */
    private static List<PinnedSource> findMatchingSources(Join node, NodeRun run) {
        List<PinnedSource> sources = run.scope().sources();
        if (sources.size() < MIN_SEARCHED_SOURCE_COUNT
                || !node.type().dropsUnmatchedLeft()
                || !(TopGroups.skipProjections(node.right()) instanceof TableScan unbound)) {
            return sources;
        }
        TableScan scan = run.scope().bindNode(unbound, TableScan.class);
        Expression filter = scan.filter();
        if (filter == null
                || ExpressionProperties.isVolatile(filter)
                || !TableScans.isSelective(scan, sources.getFirst())) {
            return sources;
        }
        List<Integer> columnIds = new ArrayList<>(scan.columnIds());
        columnIds.addFirst(TableScan.SOURCE_COLUMN_ID);
        Set<String> names = ConcurrentHashMap.newKeySet();
        run.getInput(new TableScan(scan.table(), columnIds, 1, Expressions.remapColumns(filter, column -> column + 1)))
                .produceRows(List.of(), () -> batch -> {
                    for (int row = 0; row < batch.rowCount(); row++) {
                        names.add((String) Values.read(DataType.TEXT, batch.columns()[0], row));
                    }
                });
        return sources.stream().filter(source -> names.contains(source.name())).toList();
    }

    /** Builds the table of each broadcast join below {@code node} once, instead of once per source. */
    private static void buildSharedJoins(PlanNode node, NodeRun run, IdentityHashMap<Join, HashJoin> sharedJoins) {
        if (node instanceof Join join && join.right() instanceof CteScan) {
            HashJoin shared = createJoin(join, run);
            shared.buildTable(run.getInput(join.right()), List.of());
            sharedJoins.put(join, shared);
        }
        // The other nodes may bind values that a join below them depends on.
        if (node instanceof Join || node instanceof Filter || node instanceof Project || node instanceof Aggregate) {
            PlanNodes.getInputs(node).forEach(input -> buildSharedJoins(input, run, sharedJoins));
        }
    }

    private static HashJoin createJoin(Join node, NodeRun run) {
        return new HashJoin(
                run.scope().bindNode(node, Join.class), run.executor().isAwaitedByPeers(node.left()), run.context());
    }
}
