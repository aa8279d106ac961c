package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SilentSource;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.SilentSourceMonitor;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's placement repaired and balanced. The running node with the lowest id asks all nodes for a report
 * once a second, and the others stand by while they hear it. A node that cannot store a plan ranks after all others. Of two
 * balancers that cannot reach each other, one yields. Until then, a plan is stored only on top of the sources and nodes that it
 * was made for.
 */
public final class Balancer implements MessageReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
    private static final int TAKEOVER_ROUND_COUNT = 3;

    private final CatalogService catalogs;
    private final Transport transport;
    private final Supplier<LoadReport> localReports;
    private final Executor executor;
    private final Map<Integer, LoadReport> receivedReports = new HashMap<>();
    private final NodeMonitor monitor = new NodeMonitor();
    private final SourceWeights weights = new SourceWeights();

    /** The rounds since each recent request for a report, by the id of its sender. */
    private final Map<Integer, Integer> requestAges = new TreeMap<>();

    private int unsupervisedRoundCount;
    private boolean hasStoreFailed;
    private Function<Catalog, SortedMap<Integer, SilentSource>> silentSourceFinder = Catalog::silentSources;

    private interface Task {
        void run() throws IOException;
    }

    /** Creates a balancer whose caller runs {@link #scheduleRound} once a second. {@code executor} has one thread. */
    public Balancer(
            CatalogService catalogs, Transport transport, Supplier<LoadReport> localReports, Executor executor) {
        this.catalogs = catalogs;
        this.transport = transport;
        this.localReports = localReports;
        this.executor = executor;
        transport.register(Channel.PLACEMENT, this);
    }

    /** Runs a balancer on its own thread until the result is closed. */
    public static AutoCloseable start(
            CatalogService catalogs,
            Transport transport,
            Supplier<LoadReport> localReports,
            SilentSourceMonitor silentSources) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("balancer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        Balancer balancer = new Balancer(catalogs, transport, localReports, executor);
        balancer.setSilentSourceMonitor(silentSources);
        var _ = executor.scheduleWithFixedDelay(balancer::scheduleRound, 1, 1, TimeUnit.SECONDS);
        return executor::shutdown;
    }

    public void setSilentSourceMonitor(SilentSourceMonitor silentSources) {
        silentSourceFinder = silentSources::runRound;
    }

    /** Handles a report, or an empty message, which asks for one. */
    @Override
    public void onMessage(int senderNodeId, ByteBuffer message) {
        byte[] report = new byte[message.remaining()];
        message.get(report);
        submitTask(() -> {
            if (report.length > 0) {
                receivedReports.put(senderNodeId, LoadReport.decode(report));
                return;
            }
            if (senderNodeId < transport.getLocalNodeId() || hasStoreFailed) {
                unsupervisedRoundCount = 0;
            }
            requestAges.put(senderNodeId, 0);
            List<Integer> balancerIds = List.copyOf(requestAges.keySet());
            transport.send(
                    senderNodeId,
                    Channel.PLACEMENT,
                    localReports.get().withBalancerIds(balancerIds).encode());
        });
    }

    public void scheduleRound() {
        submitTask(this::runRound);
    }

    private void submitTask(Task task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException | LivemirrorException e) {
                LOGGER.warn("Cannot check or change the placement: {}", e.getMessage());
            }
        });
    }

    private void runRound() {
        Catalog catalog = catalogs.getCatalog();
        int localNodeId = transport.getLocalNodeId();
        requestAges.replaceAll((_, age) -> age + 1);
        requestAges.values().removeIf(age -> age > TAKEOVER_ROUND_COUNT);
        int rank = catalog.nodes().headMap(localNodeId).size()
                + (hasStoreFailed ? catalog.nodes().size() : 0);
        if (++unsupervisedRoundCount <= TAKEOVER_ROUND_COUNT * rank) {
            monitor.clearRounds();
            return;
        }
        hasStoreFailed = false;
        Map<Integer, LoadReport> reports = new HashMap<>(receivedReports);
        receivedReports.clear();
        LoadReport localReport = localReports.get();
        reports.put(localNodeId, localReport);
        for (int nodeId : catalog.nodes().keySet()) {
            if (nodeId != localNodeId) {
                transport.send(nodeId, Channel.PLACEMENT);
            }
        }
        if (yieldsToOtherBalancer(catalog, reports)) {
            monitor.clearRounds();
            return;
        }
        NodeStates states = monitor.addRound(catalog, reports);
        weights.addRound(reports.values());
        List<SourceDefinition> changes = new MovePlanner(
                        catalog, states, SourceHealth.collect(catalog, reports), weights::getWeight)
                .planRound();
        // Removing a node ends its leases, and it may only be paused.
        Set<Integer> removableNodeIds = new HashSet<>(states.expiredNodeIds());
        removableNodeIds.removeIf(nodeId -> {
            NodeDefinition node = catalog.nodes().get(nodeId);
            return node != null
                    && !node.wasDrainedByOperator()
                    && localReport.leaseHolderIds().contains(nodeId);
        });
        // A node that asks the others for reports runs, and is only cut off from this one.
        reports.values().forEach(report -> report.balancerIds().forEach(removableNodeIds::remove));
        // A node that is cut off would otherwise remove all the others. It moves only sources whose quorum it reaches.
        if (!reachesMajority(catalog, reports.keySet())) {
            removableNodeIds.retainAll(catalog.nodes().values().stream()
                    .filter(NodeDefinition::wasDrainedByOperator)
                    .map(NodeDefinition::id)
                    .toList());
        }
        storePlan(catalog, changes, removableNodeIds);
        if (reachesMajority(catalog, reports.keySet())) {
            storeSilentSources(catalog, silentSourceFinder.apply(catalog));
        }
        for (int nodeId : states.overdueNodeIds()) {
            LOGGER.warn("Cancelling the planned restart of node {}, which has not stopped", nodeId);
            updateCatalog(editor -> PlannedRestarts.cancelRestart(editor, nodeId));
        }
        if (catalog.features().canRaiseLevel(catalog.nodes().keySet())) {
            updateCatalog(CatalogEditor::raiseFeatureLevel);
        }
    }

    /** A balancer that reaches a majority precedes one that does not. Of two that do, the lower id does. */
    private boolean yieldsToOtherBalancer(Catalog catalog, Map<Integer, LoadReport> reports) {
        int localNodeId = transport.getLocalNodeId();
        Map<Integer, Set<Integer>> reachedNodeIds = new HashMap<>();
        reports.forEach((nodeId, report) -> report.balancerIds()
                .forEach(balancerId -> reachedNodeIds
                        .computeIfAbsent(balancerId, _ -> new HashSet<>(Set.of(balancerId)))
                        .add(nodeId)));
        reachedNodeIds.keySet().removeAll(reports.keySet());
        return reachedNodeIds.entrySet().stream()
                .anyMatch(other -> !reachesMajority(catalog, reports.keySet())
                        || (other.getKey() < localNodeId && reachesMajority(catalog, other.getValue())));
    }

    private void updateCatalog(Consumer<CatalogEditor> edit) {
        try {
            catalogs.update(edit);
        } catch (LivemirrorException e) {
            hasStoreFailed = true;
            unsupervisedRoundCount = 0;
            throw e;
        }
    }

    /** A drained or gateway-only node may be stopped at any time, so it counts only while it reports. */
    private static boolean reachesMajority(Catalog catalog, Set<Integer> reportingNodeIds) {
        return reportingNodeIds.size()
                > catalog.nodes().values().stream()
                        .filter(node -> !node.draining() && !reportingNodeIds.contains(node.id()))
                        .count();
    }

    private void storeSilentSources(Catalog catalog, SortedMap<Integer, SilentSource> silentSources) {
        if (!silentSources.equals(catalog.silentSources())) {
            updateCatalog(editor -> {
                if (editor.getCatalog().silentSources().equals(catalog.silentSources())) {
                    LOGGER.info("The horizon omits the silent sourceIds={}", silentSources.keySet());
                    editor.setSilentSources(silentSources);
                }
            });
        }
    }

    private void storePlan(Catalog catalog, List<SourceDefinition> changes, Set<Integer> expiredNodeIds) {
        // The first source needs the nodes that can hold it, even if they are silent.
        List<Integer> unusedNodeIds = catalog.nodes().values().stream()
                .filter(node -> node.draining() || !catalog.sources().isEmpty())
                .map(NodeDefinition::id)
                .filter(expiredNodeIds::contains)
                .filter(nodeId -> catalog.sources().values().stream()
                        .noneMatch(source -> source.placement().logNodeIds().contains(nodeId)))
                .toList();
        if (changes.isEmpty() && unusedNodeIds.isEmpty()) {
            return;
        }
        updateCatalog(editor -> {
            if (editor.getCatalog().sources().equals(catalog.sources())
                    && editor.getCatalog().nodes().equals(catalog.nodes())) {
                changes.forEach(source -> LOGGER.info("Placing source {}: {}", source.name(), source.placement()));
                changes.forEach(editor::putSource);
                unusedNodeIds.forEach(
                        nodeId -> LOGGER.info("Removing node {}, which is silent and holds no replica", nodeId));
                unusedNodeIds.forEach(editor::removeNode);
                monitor.forgetNodes(unusedNodeIds);
                editor.raiseFeatureLevel();
            }
        });
    }
}
