package io.livemirror.cluster.recovery;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link SourceRecovery} to the nodes, and runs it by itself in a cluster that starts on a restored backup. */
public final class RecoveryService implements RecoveryMembers {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);
    private static final Duration ELECTION_WAIT = Duration.ofSeconds(2);
    /** A restored cluster places its sources once no further node has joined for this long. */
    private static final Duration JOIN_WAIT = Duration.ofSeconds(3);

    private record LogQuery(int callerNodeId) {}

    private record LogReports(List<MemberReport> reports) {}

    private final CatalogService catalogs;
    private final int nodeId;
    private final PeerCalls.Endpoint<LogQuery, LogReports> logQueries;
    private final PeerCalls.Endpoint<RecoveryOrder, Boolean> orders;
    private final SourceRecovery recovery;

    private RecoveryService(CatalogService catalogs, PeerCalls calls, SourceHost host, StoredSnapshots snapshots) {
        this.catalogs = catalogs;
        nodeId = calls.getLocalNodeId();
        logQueries = calls.addEndpoint(
                LogQuery.class, LogReports.class, _ -> new LogReports(host.callNode(SourceNode::describeLogs)));
        orders = calls.addEndpoint(RecoveryOrder.class, Boolean.class, order -> {
            catalogs.refresh();
            return host.callNode(node -> node.applyRecoveryOrder(order));
        });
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
        Map<Integer, List<MemberReport>> reports = new TreeMap<>();
        logQueries
                .callNodes(catalogs.refresh().nodes().keySet(), new LogQuery(nodeId))
                .forEach((peerId, response) -> reports.put(peerId, response.reports()));
        return reports;
    }

    @Override
    public void waitForElections() {
        LockSupport.parkNanos(ELECTION_WAIT.toNanos());
    }

    @Override
    public boolean sendOrder(int leaderId, RecoveryOrder order) throws IOException {
        return orders.callNodes(List.of(leaderId), order).getOrDefault(leaderId, false);
    }

    private void finishRestore() {
        while (catalogs.getCatalog().identity().restorePending()) {
            List<Integer> nodeIds = List.copyOf(catalogs.getCatalog().nodes().keySet());
            LockSupport.parkNanos(JOIN_WAIT.toNanos());
            try {
                if (nodeIds.indexOf(nodeId) == 0
                        && describeLogs().keySet().containsAll(nodeIds)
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
