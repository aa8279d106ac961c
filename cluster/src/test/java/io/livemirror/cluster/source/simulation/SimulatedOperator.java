package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.recovery.RecoveryMembers;
import io.livemirror.cluster.recovery.RecoveryRequest;
import io.livemirror.cluster.recovery.SourceRecovery;
import io.livemirror.cluster.recovery.StoredSnapshots;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.cluster.source.host.SourceNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs the production recovery of sources against the simulated nodes. */
final class SimulatedOperator implements RecoveryMembers {
    /** The nodes that run, and that the command's node cannot reach. */
    final Set<Integer> unreachableNodeIds = new HashSet<>();

    /** The sources that {@link #recoverSources} considers, or none for all. */
    List<String> sourceNames = List.of();

    /** Runs before each fence and each order, which take time on a real network. */
    Runnable beforeFence = () -> {};

    Runnable beforeOrder = () -> {};

    private final SimulatedCluster cluster;

    SimulatedOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Recovers {@link #sourceNames}. The checkers tolerate a loss only in a source for which a dry run has announced one. */
    List<String> recoverSources(Integer... lostNodeIds) {
        return recoverSources(List.of(lostNodeIds), false);
    }

    List<String> recoverSources(List<Integer> lostNodeIds, boolean isFromCheckpoint) {
        List<String> outcomes = runCommand(new RecoveryRequest(sourceNames, lostNodeIds, isFromCheckpoint, true));
        List<Integer> losingSourceIds = cluster.getCatalog().sources().keySet().stream()
                .filter(sourceId -> outcomes.stream()
                        .anyMatch(line -> line.contains("\"shard_%d\"".formatted(sourceId))
                                && line.contains("after that is lost")))
                .toList();
        losingSourceIds.forEach(cluster.logChecker::ignoreSource);
        List<SimulatedSender> losingSenders = cluster.senders.stream()
                .filter(sender -> losingSourceIds.contains(sender.sourceId))
                .toList();
        losingSenders.forEach(this::acceptLoss);
        try {
            return runCommand(new RecoveryRequest(sourceNames, lostNodeIds, isFromCheckpoint, false));
        } finally {
            cluster.scheduler.runFor(Scheduler.SECOND);
            losingSenders.forEach(SimulatedSender::reconnect);
        }
    }

    @Override
    public Map<Integer, List<MemberReport>> describeLogs() {
        Map<Integer, List<MemberReport>> reports = new TreeMap<>();
        listResponsiveNodes().forEach(node -> reports.put(node.id, node.process.sourceNode.describeLogs()));
        return reports;
    }

    @Override
    public void waitForElections() {
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
    }

    @Override
    public Map<Integer, List<MemberReport>> fenceMembers(Set<Integer> nodeIds, Map<Integer, Long> termsBySourceId) {
        Map<Integer, List<MemberReport>> reports = new TreeMap<>();
        for (int nodeId : nodeIds) {
            beforeFence.run();
            if (listResponsiveNodes().contains(cluster.getNode(nodeId))) {
                SourceNode node = cluster.getNode(nodeId).process.sourceNode;
                node.fenceMembers(termsBySourceId);
                if (node.hasUnsavedFence()) {
                    cluster.scheduler.runUntil(() -> !node.hasUnsavedFence(), Scheduler.SECOND);
                }
                reports.put(nodeId, node.fenceMembers(termsBySourceId));
            }
        }
        return reports;
    }

    @Override
    public boolean sendOrder(int nodeId, RecoveryOrder order, long fenceTerm) {
        beforeOrder.run();
        listResponsiveNodes().forEach(node -> node.process.refreshCatalog());
        cluster.scheduler.runFor(5 * Scheduler.MILLISECOND);
        return listResponsiveNodes().contains(cluster.getNode(nodeId))
                && cluster.getNode(nodeId).process.sourceNode.applyRecoveryOrder(order, fenceTerm);
    }

    SourceRecovery createRecovery() {
        return new SourceRecovery(
                cluster.catalogs,
                new StoredSnapshots(cluster.objectStore, listResponsiveNodes().getFirst().process.engine),
                this);
    }

    List<String> runCommand(RecoveryRequest request) {
        try {
            return createRecovery().recoverSources(request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void acceptLoss(SimulatedSender sender) {
        sender.stop();
        sender.forgetAcknowledgements();

        cluster.checksLag = false;
        listResponsiveNodes().forEach(node -> node.process.savedWatermarksAtStart.remove(sender.sourceId));
    }

    private List<SimulatedNode> listResponsiveNodes() {
        return cluster.nodes.stream()
                .filter(node -> node.process != null && node.process.isResponsive())
                .filter(node -> !unreachableNodeIds.contains(node.id))
                .toList();
    }
}
