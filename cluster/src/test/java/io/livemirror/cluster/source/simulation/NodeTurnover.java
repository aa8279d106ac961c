package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import java.util.List;

/** Runs the balancer while nodes are added, drained, restarted and lost for good, often in the middle of a move. */
final class NodeTurnover {
    /** Longer than the silence after which the balancer replaces a node. */
    private static final long REPAIR_TIMEOUT_NANOS = 200 * Scheduler.SECOND;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private boolean runsBalancer = true;

    NodeTurnover(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        runBalancerRound();
    }

    void injectChanges() {
        for (int remaining = 2 + scheduler.random.nextInt(3); remaining > 0; remaining--) {
            addNode();
            if (scheduler.drawChance(0.3)) {
                addNode();
                drainNode(scheduler.drawElement(listRunningNodes()));
            }
            scheduler.runUntil(this::hasMoveInProgress, 5 * Scheduler.SECOND);
            scheduler.runFor(
                    scheduler.random.nextLong(scheduler.drawElement(List.of(10, 200, 4_000)) * Scheduler.MILLISECOND));
            loseNodes(scheduler.drawChance(0.6) ? 1 : 2 + scheduler.random.nextInt(2));
            if (scheduler.drawChance(0.4)) {
                SimulatedNode restarted = scheduler.drawElement(listRunningNodes());
                restarted.cutPower();
                restarted.start();
            }
            scheduler.runFor(2 * Scheduler.SECOND);
            new SimulatedOperator(cluster)
                    .recoverSources(
                            cluster.nodes.stream()
                                    .filter(node -> node.isLost)
                                    .map(node -> node.id)
                                    .toList(),
                            false);
        }
    }

    SimulatedNode addNode() {
        SimulatedNode node = new SimulatedNode(cluster, cluster.nodes.size() + 1);
        cluster.updateCatalog(
                editor -> editor.putNode(new NodeDefinition(node.id, "simulated", 0, 0, 0, 0, "main", false)));
        cluster.nodes.add(node);
        node.start();
        return node;
    }

    void loseNode(SimulatedNode node) {
        node.cutPower();
        node.isLost = true;
    }

    boolean hasMoveInProgress() {
        return cluster.getCatalog().sources().values().stream()
                .anyMatch(source -> source.placement().logNodeIds().size() > 3);
    }

    /** Adds any nodes that three copies need, waits until the balancer has repaired every source, and stops it. */
    void waitUntilRepaired() {
        while (listEligibleNodeIds().size() < 3) {
            addNode();
        }
        scheduler.runUntil(this::isRepaired, REPAIR_TIMEOUT_NANOS);
        cluster.waitUntil("the balancer repairs every source", this::isRepaired);
        runsBalancer = false;
    }

    private boolean isRepaired() {
        List<Integer> eligibleNodeIds = listEligibleNodeIds();
        return cluster.getCatalog().sources().values().stream()
                        .map(SourceDefinition::placement)
                        .allMatch(placement -> placement.logNodeIds().size() == 3
                                && placement.servingNodeIds().size() == 2
                                && eligibleNodeIds.containsAll(placement.logNodeIds()))
                && cluster.isRecovered();
    }

    private void loseNodes(int nodeCount) {
        for (int remaining = Math.min(nodeCount, listEligibleNodeIds().size() - 1); remaining > 0; remaining--) {
            SimulatedNode node = scheduler.drawChance(0.4)
                    ? listRunningNodes().getLast()
                    : scheduler.drawElement(listRunningNodes());
            loseNode(node);
            if (scheduler.drawChance(0.7)) {
                drainNode(node);
            }
        }
    }

    private void drainNode(SimulatedNode node) {
        cluster.updateCatalog(editor ->
                editor.putNode(editor.getCatalog().nodes().get(node.id).withDraining(true)));
    }

    private List<SimulatedNode> listRunningNodes() {
        return cluster.nodes.stream().filter(node -> node.process != null).toList();
    }

    private List<Integer> listEligibleNodeIds() {
        return listRunningNodes().stream()
                .map(node -> node.id)
                .filter(nodeId -> !cluster.getCatalog().nodes().get(nodeId).draining())
                .toList();
    }

    private void runBalancerRound() {
        if (runsBalancer) {
            listRunningNodes().forEach(node -> node.process.balancer.scheduleRound());
            scheduler.schedule(Scheduler.MILLISECOND, () -> cluster.updateCatalog(_ -> {}));
            scheduler.schedule(Scheduler.SECOND, this::runBalancerRound);
        }
    }
}
