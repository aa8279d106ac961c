package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Chooses the answering node with the lowest id, on which all gateways that reach it agree. Not thread-safe. */
final class CoordinatorChoice {
    static final int NO_NODE = -1;

    private static final int TIMEOUT_TICKS = QueryService.TICKS_PER_SECOND;

    private final int localNodeId;
    private final Supplier<Catalog> catalogs;
    private final Set<Integer> silentNodeIds = new HashSet<>();
    private int coordinatorId = NO_NODE;
    private int silentTickCount;

    CoordinatorChoice(int localNodeId, Supplier<Catalog> catalogs) {
        this.localNodeId = localNodeId;
        this.catalogs = catalogs;
    }

    /** Returns the last result of {@link #chooseCoordinator}. */
    int getCoordinatorId() {
        return coordinatorId;
    }

    int chooseCoordinator() {
        int nodeId = catalogs.get().nodes().keySet().stream()
                .filter(id -> !silentNodeIds.contains(id))
                .findFirst()
                .orElse(localNodeId);
        silentTickCount = nodeId == coordinatorId ? silentTickCount : 0;
        coordinatorId = nodeId;
        return nodeId;
    }

    /** Returns whether {@code nodeId} is the coordinator. */
    boolean recordAnswer(int nodeId) {
        silentNodeIds.remove(nodeId);
        silentTickCount = nodeId == coordinatorId ? 0 : silentTickCount;
        return nodeId == coordinatorId;
    }

    /** Returns the nodes that have stopped answering, which the caller must probe. */
    Set<Integer> onTick(boolean awaitsAnswer) {
        silentNodeIds.retainAll(catalogs.get().nodes().keySet());
        if (awaitsAnswer && ++silentTickCount > TIMEOUT_TICKS) {
            silentNodeIds.add(coordinatorId);
        }
        return Set.copyOf(silentNodeIds);
    }
}
