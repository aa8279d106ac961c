package io.livemirror.cluster.placement;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's placement repaired and balanced. The running node with the lowest id asks all nodes for a report
 * once a second, and the others stand by while they hear it. Two balancers at once are harmless, because a plan is
 * stored only on top of the catalog version that it was made for.
 */
public final class Balancer implements MessageReceiver, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
    private static final int TAKEOVER_ROUND_COUNT = 3;

    private final CatalogService catalogs;
    private final Transport transport;
    private final Supplier<LoadReport> localReports;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("balancer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final Map<Integer, LoadReport> receivedReports = new ConcurrentHashMap<>();
    private final NodeMonitor monitor = new NodeMonitor();
    private final SourceWeights weights = new SourceWeights();
    private int unsupervisedRoundCount;

    private Balancer(CatalogService catalogs, Transport transport, Supplier<LoadReport> localReports) {
        this.catalogs = catalogs;
        this.transport = transport;
        this.localReports = localReports;
    }

    public static Balancer start(CatalogService catalogs, Transport transport, Supplier<LoadReport> localReports) {
        Balancer balancer = new Balancer(catalogs, transport, localReports);
        transport.register(Channel.PLACEMENT, balancer);
        var _ = balancer.executor.scheduleWithFixedDelay(balancer::runRound, 1, 1, TimeUnit.SECONDS);
        return balancer;
    }

    /** Handles a report, or an empty message, which asks for one. */
    @Override
    public void onMessage(int senderNodeId, ByteBuffer message) {
        if (message.hasRemaining()) {
            receivedReports.put(senderNodeId, LoadReport.decode(message));
            return;
        }
        executor.execute(() -> {
            if (senderNodeId < transport.getLocalNodeId()) {
                unsupervisedRoundCount = 0;
            }
            transport.send(senderNodeId, Channel.PLACEMENT, localReports.get().encode());
        });
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void runRound() {
        Catalog catalog = catalogs.getCatalog();
        int localNodeId = transport.getLocalNodeId();
        if (++unsupervisedRoundCount
                <= TAKEOVER_ROUND_COUNT * catalog.nodes().headMap(localNodeId).size()) {
            monitor.clearRounds();
            return;
        }
        Map<Integer, LoadReport> reports = new HashMap<>(receivedReports);
        receivedReports.clear();
        reports.put(localNodeId, localReports.get());
        for (int nodeId : catalog.nodes().keySet()) {
            if (nodeId != localNodeId) {
                transport.send(nodeId, Channel.PLACEMENT);
            }
        }
        NodeStates states = monitor.addRound(catalog, reports);
        weights.addRound(reports.values());
        // A node that is cut off would otherwise take all the others for lost.
        if (2 * reports.size() > catalog.nodes().size()) {
            try {
                storePlan(catalog, states);
            } catch (LivemirrorException e) {
                LOGGER.warn("Cannot change the placement: {}", e.getMessage());
            }
        }
    }

    private void storePlan(Catalog catalog, NodeStates states) {
        List<SourceDefinition> changes = new MovePlanner(catalog, states, weights::getWeight).planRound();
        List<Integer> unusedNodeIds = states.lostNodeIds().stream()
                .filter(nodeId -> !catalog.sources().isEmpty()
                        && catalog.sources().values().stream()
                                .noneMatch(source ->
                                        source.placement().logNodeIds().contains(nodeId)))
                .toList();
        if (changes.isEmpty() && unusedNodeIds.isEmpty()) {
            return;
        }
        catalogs.update(editor -> {
            if (editor.getCatalog().version() == catalog.version()) {
                changes.forEach(source -> LOGGER.info("Placing source {}: {}", source.name(), source.placement()));
                changes.forEach(editor::putSource);
                unusedNodeIds.forEach(
                        nodeId -> LOGGER.info("Removing node {}, which is silent and holds no replica", nodeId));
                unusedNodeIds.forEach(editor::removeNode);
            }
        });
    }
}
