package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link SourceRecovery} to the nodes, and runs it by itself in a cluster that starts on a restored backup. */
public final class RecoveryService implements RecoveryMembers {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);
    private static final Duration ELECTION_WAIT = Duration.ofSeconds(2);
    private static final Duration FENCE_SAVE_TIMEOUT = PeerCalls.TIMEOUT.dividedBy(2);
    private static final Duration FENCE_POLL_INTERVAL = Duration.ofMillis(5);
    /** A restored cluster places its sources once no further node has joined for this long. */
    private static final Duration JOIN_WAIT = Duration.ofSeconds(3);

    private record MemberQuery(int nodeId) {}

    private record FenceRequest(Map<Integer, Long> termsBySourceId) {}

    private record FencedOrder(RecoveryOrder order, long fenceTerm) {}

    private record LogReports(List<MemberReport> reports) {}

    private final CatalogService catalogs;
    private final int nodeId;
    private final PeerCalls.Endpoint<RecoveryOrder, Boolean> orders;
    private final PeerCalls.Endpoint<MemberQuery, LogReports> memberQueries;
    private final PeerCalls.Endpoint<FenceRequest, LogReports> fences;
    private final PeerCalls.Endpoint<FencedOrder, Boolean> fencedOrders;
    private final SourceRecovery recovery;

    private RecoveryService(CatalogService catalogs, PeerCalls calls, SourceHost host, StoredSnapshots snapshots) {
        this.catalogs = catalogs;
        nodeId = calls.getLocalNodeId();
        memberQueries = calls.addEndpoint(
                MemberQuery.class, LogReports.class, _ -> new LogReports(host.callNode(SourceNode::describeLogs)));
        fences = calls.addEndpoint(FenceRequest.class, LogReports.class, request -> fenceLocalMembers(host, request));
        Function<FencedOrder, Boolean> orderHandler = fenced -> {
            catalogs.refresh();
            return host.callNode(node -> node.applyRecoveryOrder(fenced.order(), fenced.fenceTerm()));
        };
        orders = calls.addEndpoint(
                RecoveryOrder.class, Boolean.class, order -> orderHandler.apply(new FencedOrder(order, 0)));
        fencedOrders = calls.addEndpoint(FencedOrder.class, Boolean.class, orderHandler);
        recovery = new SourceRecovery(catalogs, snapshots, this);
    }

    public static SourceRecovery start(
            CatalogService catalogs, PeerCalls calls, SourceHost host, StoredSnapshots snapshots) {
        RecoveryService service = new RecoveryService(catalogs, calls, host, snapshots);
        Thread.startVirtualThread(service::finishRestore);
        return service.recovery;
    }

    @Override
    public Map<Integer, List<MemberReport>> describeLogs() throws IOException {
        Catalog catalog = catalogs.refresh();
        return unwrapReports(memberQueries.callNodes(catalog.nodes().keySet(), new MemberQuery(nodeId)));
    }

    @Override
    public Map<Integer, List<MemberReport>> fenceMembers(Set<Integer> nodeIds, Map<Integer, Long> termsBySourceId)
            throws IOException {
        return unwrapReports(fences.callNodes(nodeIds, new FenceRequest(termsBySourceId)));
    }

    /** Omits the members whose fences are not saved within {@link #FENCE_SAVE_TIMEOUT}. */
    private static LogReports fenceLocalMembers(SourceHost host, FenceRequest request) {
        long startNanos = System.nanoTime();
        Function<SourceNode, List<MemberReport>> fencing = node -> node.fenceMembers(request.termsBySourceId());
        host.callNode(fencing);
        while (host.callNode(SourceNode::hasUnsavedFence)
                && System.nanoTime() - startNanos < FENCE_SAVE_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(FENCE_POLL_INTERVAL.toNanos());
        }
        return new LogReports(host.callNode(fencing));
    }

    private static Map<Integer, List<MemberReport>> unwrapReports(Map<Integer, LogReports> responses) {
        Map<Integer, List<MemberReport>> reports = new TreeMap<>();
        responses.forEach((peerId, response) -> reports.put(peerId, response.reports()));
        return reports;
    }

    @Override
    public void waitForElections() {
        LockSupport.parkNanos(ELECTION_WAIT.toNanos());
    }

    @Override
    public boolean sendOrder(int leaderId, RecoveryOrder order, long fenceTerm) throws IOException {
        Map<Integer, Boolean> responses = fenceTerm == 0
                ? orders.callNodes(List.of(leaderId), order)
                : fencedOrders.callNodes(List.of(leaderId), new FencedOrder(order, fenceTerm));
        return responses.getOrDefault(leaderId, false);
    }

    private void finishRestore() {
        while (catalogs.getCatalog().identity().restorePending()) {
            List<Integer> nodeIds = List.copyOf(catalogs.getCatalog().nodes().keySet());
            LockSupport.parkNanos(JOIN_WAIT.toNanos());
            try {
                Set<Integer> silentNodeIds = new TreeSet<>(nodeIds);
                silentNodeIds.removeAll(describeLogs().keySet());
                if (!silentNodeIds.isEmpty() && catalogs.getCatalog().identity().restorePending()) {
                    LOGGER.warn(
                            "The restored sources wait for nodes {}. Start them, or run `livemirror admin recover` to continue without them",
                            silentNodeIds);
                } else if (nodeIds.indexOf(nodeId) == 0
                        && nodeIds.containsAll(catalogs.getCatalog().nodes().keySet())
                        && catalogs.getCatalog().identity().restorePending()) {
                    LOGGER.info(
                            "Started {} restored sources",
                            recovery.recoverSources(RecoveryRequest.ALL_SOURCES).size());
                }
            } catch (IOException | LivemirrorException e) {
                LOGGER.warn("Cannot start the restored sources yet: {}", e.getMessage());
            }
        }
    }
}
