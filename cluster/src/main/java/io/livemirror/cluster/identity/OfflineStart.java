package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogComparison;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.ReplacedCatalogs;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;

/**
 * The start of a node from its own catalog, while the object store is unavailable. Such a node is like one that was only paused, so it needs
 * no registration. It makes no request until {@link #verifyStore} has shown that the store is still the one that it left.
 */
public record OfflineStart(NodeIdentity identity) {
    /** Returns whether {@code known}, the node's own catalog, already has everything that its registration would write. */
    public boolean isRegistered(Catalog known) throws IOException {
        int nodeId = identity.node().id();
        NodeDefinition registered = known.nodes().get(nodeId);
        String storeName = identity.storeLocation().readName();
        return registered != null
                && registered.withDraining(false).equals(identity.node().withDraining(false))
                && identity.hasRegisteredDisk(known)
                && known.features().hasLevel5()
                && known.features().highestLevels().getOrDefault(nodeId, 0) == FeatureRange.SUPPORTED.highestLevel()
                && known.identity().storeLocations().contains(storeName);
    }

    /** Throws {@link SqlState#CONFIG_FILE_ERROR} if {@code catalog} has given this node's id to another disk. */
    public void checkDisk(Catalog catalog) {
        if (!identity.hasRegisteredDisk(catalog)) {
            throw createRestartError("it was declared lost, or another process took over its node_id");
        }
    }

    /** Throws {@link SqlState#CONFIG_FILE_ERROR} unless the store has {@code known} or a descendant, and is no copy. */
    public void verifyStore(Catalog known, ObjectStore objectStore) throws IOException {
        Catalog stored = new CatalogStore(objectStore).findNewestCatalog();
        StoreProbe probe = new StoreProbe(objectStore, CatalogEnvironment.SYSTEM);
        if (stored == null
                || stored.version() < known.version()
                || new CatalogComparison(known, stored).isForked()
                || !stored.identity().incarnationId().equals(known.identity().incarnationId())
                || !probe.readRollbackId().isEmpty()
                || probe.isConfirmedCopy(
                        StoreProbe.formatCopyId(stored, identity.storeLocation().readName()))
                || !new ReplacedCatalogs(objectStore).listKeys().isEmpty()) {
            throw createRestartError(
                    "object_store has returned with another history than catalog version " + known.version());
        }
        checkDisk(stored);
    }

    private LivemirrorException createRestartError(String cause) {
        return new LivemirrorException(
                SqlState.CONFIG_FILE_ERROR,
                "node %d started without object_store, and %s; start it again"
                        .formatted(identity.node().id(), cause));
    }
}
