package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Requests planned restarts, which the {@link MovePlanner} carries out, and asks the nodes for their progress. Thread-safe. */
public final class PlannedRestarts {
    /** A majority of three voters. */
    private static final int MIN_REMAINING_NODE_COUNT = 2;

    private record StatusRequest(int restartingNodeId) {}

    private record Status(LoadReport report, boolean stopping) {}

    private final CatalogService catalogs;
    private final int localNodeId;
    private final PeerCalls.Endpoint<StatusRequest, Status> statusEndpoint;
    private volatile boolean isStopping;

    public PlannedRestarts(CatalogService catalogs, PeerCalls peerCalls, Supplier<LoadReport> localReports) {
        this.catalogs = catalogs;
        localNodeId = peerCalls.getLocalNodeId();
        statusEndpoint = peerCalls.addEndpoint(
                StatusRequest.class, Status.class, _ -> new Status(localReports.get(), isStopping));
    }

    /** Starts to lend the roles of {@code nodeId} to other nodes, unless that has begun, and returns the progress. */
    public RestartProgress prepareRestart(int nodeId) throws IOException {
        Catalog catalog = catalogs.update(editor -> requestRestart(editor, nodeId));
        return computeProgress(catalog, nodeId, readStatuses(catalog, nodeId));
    }

    /** Returns the progress of an earlier {@link #prepareRestart}, or throws if that has been canceled. */
    public RestartProgress pollRestart(int nodeId) throws IOException {
        Catalog catalog = catalogs.refresh();
        NodeDefinition node = catalog.nodes().get(nodeId);
        if (node == null || !node.restarting()) {
            throw new LivemirrorException(
                    SqlState.QUERY_CANCELED,
                    "the restart of node %d is no longer being prepared: it was canceled, or the node has restarted or left"
                            .formatted(nodeId));
        }
        return computeProgress(catalog, nodeId, readStatuses(catalog, nodeId));
    }

    /** Makes the other nodes that stop at the same time hand nothing over to this one. */
    public void markStopping() {
        isStopping = true;
    }

    /**
     * Prepares the restart of this node, which is stopping. Returns whether to wait and call again, which is useless if another
     * node is stopping or silent.
     */
    public boolean continueHandover() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        Map<Integer, Status> statuses = readStatuses(catalog, localNodeId);
        boolean canProgress = listRemainingNodeIds(catalog, localNodeId).stream()
                .map(statuses::get)
                .allMatch(status -> status != null && !status.stopping);
        if (!canProgress || computeProgress(catalog, localNodeId, statuses).isFinished()) {
            return false;
        }
        catalogs.update(editor -> requestRestart(editor, localNodeId));
        return true;
    }

    /** Marks {@code nodeId} as restarting, or throws if the cluster cannot do without it. */
    public static void requestRestart(CatalogEditor editor, int nodeId) {
        Catalog catalog = editor.getCatalog();
        NodeDefinition node = catalog.nodes().get(nodeId);
        if (node == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "node %d does not exist".formatted(nodeId));
        }
        int remainingCount = listRemainingNodeIds(catalog, nodeId).size();
        if (!node.draining() && remainingCount < MIN_REMAINING_NODE_COUNT) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "node %d cannot stop without a pause: %d other nodes are neither draining nor restarting, and a log needs %d"
                            .formatted(nodeId, remainingCount, MIN_REMAINING_NODE_COUNT));
        }
        editor.putNode(node.withRestarting(true));
    }

    static void cancelRestart(CatalogEditor editor, int nodeId) {
        NodeDefinition node = editor.getCatalog().nodes().get(nodeId);
        if (node != null) {
            editor.putNode(node.withRestarting(false));
        }
    }

    /** Returns the nodes that can take the roles of {@code nodeId}. */
    static List<Integer> listRemainingNodeIds(Catalog catalog, int nodeId) {
        return catalog.nodes().values().stream()
                .filter(node -> node.id() != nodeId && !node.draining() && !node.restarting())
                .map(NodeDefinition::id)
                .toList();
    }

    private Map<Integer, Status> readStatuses(Catalog catalog, int nodeId) throws IOException {
        Set<Integer> nodeIds = new TreeSet<>(listRemainingNodeIds(catalog, nodeId));
        catalog.sources()
                .values()
                .forEach(source -> nodeIds.addAll(source.placement().logNodeIds()));
        return statusEndpoint.callNodes(nodeIds, new StatusRequest(nodeId));
    }

    private static RestartProgress computeProgress(Catalog catalog, int nodeId, Map<Integer, Status> statuses) {
        Map<Integer, LoadReport> reports = new HashMap<>();
        statuses.forEach((id, status) -> reports.put(id, status.report));
        return RestartProgress.compute(catalog, nodeId, reports);
    }
}
