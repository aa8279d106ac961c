package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raises the feature level of a cluster that is older than {@link FeatureRange#SUPPORTED}. This release reads such a cluster's data, but
 * its nodes cannot read what this release writes, so all of them must have stopped.
 */
public final class OfflineUpgrade {
    private final StoreProbe probe;
    private final NodeDefinition localNode;
    private final Duration probeTimeout;

    public OfflineUpgrade(ObjectStore objectStore, NodeDefinition localNode) {
        this(objectStore, localNode, NodeRegistration.PROBE_TIMEOUT);
    }

    OfflineUpgrade(ObjectStore objectStore, NodeDefinition localNode, Duration probeTimeout) {
        probe = new StoreProbe(objectStore, CatalogEnvironment.SYSTEM);
        this.localNode = localNode;
        this.probeTimeout = probeTimeout;
    }

    /** Throws if another node runs at an unsupported level. It precedes every write of a catalog, so the earlier release can still start. */
    public void requireStoppedCluster() throws IOException {
        Catalog catalog = findOutdatedCatalog();
        if (catalog == null) {
            return;
        }
        List<NodeDefinition> peers = catalog.nodes().values().stream()
                .filter(peer -> peer.id() != localNode.id())
                .toList();
        // Another node of this release raises the level before it listens or answers.
        if (!peers.isEmpty() && isAnyPeerRunning(catalog, peers) && findOutdatedCatalog() != null) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    ("other nodes run at feature level %d, and this release needs level %d, so nothing was changed. Stop all nodes"
                                    + " and start them with this release, or first upgrade each node to release 0.6.0")
                            .formatted(catalog.features().clusterLevel(), FeatureRange.SUPPORTED.lowestLevel()));
        }
    }

    /** Raises an unsupported level, after {@link #requireStoppedCluster} and before this node listens for peers. */
    public void raiseFeatureLevel(CatalogService catalogs) {
        if (isOutdated(catalogs.getCatalog())) {
            catalogs.update(editor -> editor.registerFeatures(localNode.id(), FeatureRange.SUPPORTED));
        }
    }

    /** A paused node, and one before release 0.3.0, answers no probe. A copy of the store has the addresses of its original's nodes. */
    private boolean isAnyPeerRunning(Catalog catalog, List<NodeDefinition> peers) throws IOException {
        NodeDefinition registered = catalog.nodes().get(localNode.id());
        boolean hasRegisteredAddress = registered != null
                && registered.host().equals(localNode.host())
                && registered.peerPort() == localNode.peerPort();
        return (hasRegisteredAddress && peers.stream().anyMatch(probe.environment()::acceptsConnection))
                || probe.isAnyNodeRunning(peers.stream().map(NodeDefinition::id).toList(), probeTimeout);
    }

    private @Nullable Catalog findOutdatedCatalog() throws IOException {
        Catalog catalog = new CatalogStore(probe.objectStore()).findNewestCatalog();
        return catalog != null && isOutdated(catalog) ? catalog : null;
    }

    private static boolean isOutdated(Catalog catalog) {
        return !catalog.nodes().isEmpty() && catalog.features().clusterLevel() < FeatureRange.SUPPORTED.lowestLevel();
    }
}
