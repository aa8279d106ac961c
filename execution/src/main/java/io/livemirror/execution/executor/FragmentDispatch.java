package io.livemirror.execution.executor;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Broadcast;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Gather} on the gateway. If its only need for an {@link Exchange} is a grouping that may be small, the nodes
 * first run just the partial aggregate and the gateway runs the rest. The whole fragment runs if that exceeds its {@link
 * GroupLimit}.
 */
record FragmentDispatch(Gather gather, boolean isCollected, GatewayServices gateway) {
    private static final int SLOT_COUNT = 4096;

    /** The identity hashes of cached plans' gathers that exceeded their limit. A collision only costs time. */
    private static final AtomicIntegerArray LARGE_GATHERS = new AtomicIntegerArray(SLOT_COUNT);

    @SuppressWarnings("ReferenceEquality")
    void executeGather(NodeRun run) {
        BroadcastFallback fallback;
        try (NodeContext context = run.executor().createContext(gather)) {
            executeAsPlanned(new NodeRun(run.executor(), run.scope(), context, run.filters(), run.sinks()));
            return;
        } catch (BroadcastCollector.OverflowException e) {
            // The failure of an enclosing gather's collection also stops its other inputs.
            if (e.fallback.gather() != gather) {
                throw e;
            }
            fallback = e.fallback;
        }
        Gather exchanged = fallback.tryUseExchanges();
        if (exchanged == null) {
            joinOnGateway(fallback, run);
        } else {
            run.context().addCounter("Broadcasts replaced by exchanges", 1);
            new FragmentDispatch(exchanged, isCollected, gateway).executeGather(run);
        }
    }

    private void joinOnGateway(BroadcastFallback fallback, NodeRun run) {
        run.context().addCounter("Joins moved to the gateway", 1);
        run.executor()
                .forCollectedGather()
                .createProducer(fallback.moveToGateway(gateway.listSourceNames()), run.scope())
                .produceRows(run.filters(), run.sinks());
    }

    private void executeAsPlanned(NodeRun run) {
        int hash = System.identityHashCode(gather);
        if (findOptionalExchange(gather.input()) != null && LARGE_GATHERS.get(hash % SLOT_COUNT) != hash) {
            try {
                run.executor()
                        .withDispatch(this)
                        .createProducer(gather.input(), run.scope())
                        .produceRows(run.filters(), run.sinks());
                return;
            } catch (LivemirrorException e) {
                // The final aggregate has output nothing yet.
                if (!GroupLimit.isExceeded(e)) {
                    throw e;
                }
                LARGE_GATHERS.set(hash % SLOT_COUNT, hash);
            }
            runFragment(gather.input(), Fragment.GROUP_LIMIT_EXCEEDED, run);
            return;
        }
        runFragment(gather.input(), 0, run);
    }

    /** Runs {@code root}, which is the gather's input or a descendant through first inputs, beside the data. */
    void runFragment(PlanNode root, long maxGroupCount, NodeRun run) {
        List<Broadcast> broadcastInputs = new ArrayList<>();
        PlanNode plan =
                new KeyListPushdown(gateway).addKeyLists(cutFragment(root, broadcastInputs, run), run.filters());
        Map<Integer, RowBuffer> broadcasts = new BroadcastCollector(gather, run).collectInputs(broadcastInputs);

        // A top-N threshold changes while its input runs, so only the key sets of joins can be sent.
        List<ColumnFilter> filters = run.filters().stream()
                .filter(filter -> filter.values() instanceof KeySet keys && keys.isWorthSending())
                .toList();
        gateway.runFragment(
                gather,
                new Fragment(plan, broadcasts, filters, maxGroupCount, isCollected, null),
                run.context(),
                run.sinks());
    }

    /** Returns the exchange whose input the gateway may gather instead, or null. */
    static @Nullable Exchange findOptionalExchange(PlanNode node) {
        List<PlanNode> inputs = PlanNodes.getInputs(node);
        if (node instanceof Exchange exchange && !PlanNodes.hasExchange(exchange.input())) {
            return exchange.maxGatheredGroupCount() > 0 ? exchange : null;
        }
        return inputs.size() == 1 || (node instanceof Join join && join.right() instanceof Broadcast)
                ? findOptionalExchange(inputs.getFirst())
                : null;
    }

    private static PlanNode cutFragment(PlanNode node, List<Broadcast> broadcastInputs, NodeRun run) {
        if (node instanceof Broadcast broadcast) {
            broadcastInputs.add(broadcast);
            return new CteScan(-broadcastInputs.size(), PlanNodes.getOutputTypes(broadcast));
        }
        return new PlanRewriter(input -> cutFragment(input, broadcastInputs, run), run.scope()::bindExpression)
                .rewriteNode(node);
    }
}
