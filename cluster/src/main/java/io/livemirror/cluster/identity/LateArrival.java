package io.livemirror.cluster.identity;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogMerge;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.CatalogStore;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Admits a node that has the newest catalog, after the other nodes have started on an older copy of the object store. */
public final class LateArrival {
    private LateArrival() {}

    /** Merges the catalog in {@code localFile} into the store if possible. {@link NodeRegistration} refuses a remaining fork. */
    public static void mergeCatalog(ObjectStore objectStore, Path localFile, StoreLocation location)
            throws IOException {
        CatalogStore store = new CatalogStore(objectStore);
        Catalog known = CatalogService.readLocalCopy(localFile);
        Catalog stored = store.findNewestCatalog();
        if (known == null || stored == null) {
            return;
        }
        CatalogMerge merge = new CatalogMerge(store, known);
        if (merge.findForkVersion(stored) == Math.min(known.version(), stored.version())
                || !isPutBack(known, stored, new StoreProbe(objectStore), location)) {
            return;
        }
        Catalog merged = merge.mergeDefinitions();
        if (merged != null) {
            Disk.LOCAL.replaceFile(localFile, CatalogStore.encodeCatalog(merged));
            LoggerFactory.getLogger(LateArrival.class)
                    .warn(
                            "Merged this node's catalog version {} into version {} of object_store",
                            known.version(),
                            merged.version());
        }
    }

    /** A drill on a copy has other disks, and one on a block-level clone other addresses. */
    private static boolean isPutBack(Catalog known, Catalog stored, StoreProbe probe, StoreLocation location)
            throws IOException {
        String knownId = known.identity().incarnationId();
        if (knownId.equals(stored.identity().incarnationId())
                || !known.identity().disks().equals(stored.identity().disks())) {
            return false;
        }
        for (NodeDefinition node : stored.nodes().values()) {
            if (known.nodes().containsValue(node) && probe.hasArrived(node.id(), knownId + " " + location.readName())) {
                return true;
            }
        }
        return false;
    }
}
