package io.livemirror.execution.executor;

import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Broadcast;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanStatistics;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Named counters for each node of a plan, by identity. Thread-safe. */
public final class PlanCounters implements PlanStatistics {
    private final IdentityHashMap<PlanNode, Map<String, Long>> counters = new IdentityHashMap<>();

    public synchronized void addCounter(PlanNode node, String name, long amount) {
        counters.computeIfAbsent(node, _ -> new LinkedHashMap<>()).merge(name, amount, Long::sum);
    }

    @Override
    public synchronized Map<String, Long> getCounters(PlanNode node) {
        return new LinkedHashMap<>(counters.getOrDefault(node, Map.of()));
    }

    /** Makes {@code copy}, which runs in place of {@code original}, add to the counters of that node. */
    synchronized void shareCounters(PlanNode copy, PlanNode original) {
        counters.putIfAbsent(copy, counters.computeIfAbsent(original, _ -> new LinkedHashMap<>()));
    }

    /** Returns the counters of a fragment's nodes, parents first. */
    public List<Map<String, Long>> exportFragment(PlanNode fragmentPlan) {
        return listFragmentNodes(fragmentPlan).map(this::getCounters).toList();
    }

    /** Adds the result of {@link #exportFragment} to the nodes of {@code gather} that the fragment was copied from. */
    public void importFragment(Gather gather, Fragment fragment, List<Map<String, Long>> fragmentCounters) {
        PlanNode.Exchange gathered =
                fragment.maxGroupCount() > 0 ? FragmentDispatch.findOptionalExchange(gather.input()) : null;
        List<PlanNode> nodes = listFragmentNodes(gathered == null ? gather.input() : gathered.input())
                .toList();
        for (int index = 0; index < fragmentCounters.size(); index++) {
            PlanNode node = nodes.get(index);
            fragmentCounters.get(index).forEach((name, amount) -> addCounter(node, name, amount));
        }
    }

    private static Stream<PlanNode> listFragmentNodes(PlanNode root) {
        List<PlanNode> inputs = root instanceof Broadcast ? List.of() : PlanNodes.getInputs(root);
        return Stream.concat(Stream.of(root), inputs.stream().flatMap(PlanCounters::listFragmentNodes));
    }
}
