package io.livemirror.cluster.identity;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogMerge;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.CatalogStore;
import io.livemirror.cluster.catalog.DefinitionMerge;
import io.livemirror.cluster.catalog.ForkRecords;
import io.livemirror.cluster.catalog.Majorities;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
        CatalogMerge merge = new CatalogMerge(store, new ForkRecords(objectStore), known);
        long forkVersion = merge.findForkVersion(stored);
        boolean isSameIncarnation =
                known.identity().incarnationId().equals(stored.identity().incarnationId());
        boolean isAncestor = forkVersion == known.version();
        if (forkVersion == stored.version()
                || (isSameIncarnation && (isAncestor || merge.findBase(stored) == null))
                || !isPutBack(known, stored, new StoreProbe(objectStore), location)) {
            return;
        }
        if (!isAncestor && !known.identity().disks().equals(stored.identity().disks())) {
            // The merge keeps the store's disks, so this node's history must not have replaced one.
            Catalog base = merge.findBase(stored);
            if (base == null || !base.identity().disks().equals(known.identity().disks())) {
                return;
            }
        }
        Catalog merged = merge.mergeDefinitions();
        Disk.LOCAL.replaceFile(localFile, CatalogStore.encodeCatalog(merged));
        if (!isAncestor) {
            LoggerFactory.getLogger(LateArrival.class)
                    .warn(
                            "Merged this node's catalog version {} into version {} of object_store",
                            known.version(),
                            merged.version());
        }
    }

    /** Throws if {@code known}, which descends from {@code stored}, drops data that other nodes may have saved since it was written. */
    static void checkDrops(Catalog known, Path localFile, Catalog stored, StoreProbe probe) throws IOException {
        if (!DefinitionMerge.dropsData(stored, known)) {
            return;
        }
        Instant writeTime = Files.getLastModifiedTime(localFile).toInstant();
        Set<Integer> startedNodeIds = new TreeSet<>();
        for (int nodeId : stored.nodes().keySet()) {
            if (probe.hasStartedAfter(nodeId, writeTime, stored.version())) {
                startedNodeIds.add(nodeId);
            }
        }
        if (Majorities.formsMajority(startedNodeIds, stored)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    ("object_store is a copy that was put back, and nodes %s have run on it without catalog version %d in data_directory."
                                    + " That version drops data that they may have saved since (check %s). To keep the data, start this node"
                                    + " with an empty data_directory, which loses its logs, and run `livemirror admin recover`."
                                    + " To drop the data, delete %s* from object_store")
                            .formatted(
                                    startedNodeIds,
                                    known.version(),
                                    String.join(", ", DefinitionMerge.describeDifferences(known, stored)),
                                    StoreProbe.START_KEY_PREFIX));
        }
    }

    /** A drill on a copy has other disks, and one on a block-level clone other addresses. */
    private static boolean isPutBack(Catalog known, Catalog stored, StoreProbe probe, StoreLocation location)
            throws IOException {
        String copyId = known.identity().incarnationId() + " " + location.readName();
        for (NodeDefinition node : stored.nodes().values()) {
            if (known.nodes().containsValue(node)
                    && Objects.equals(
                            known.identity().disks().get(node.id()),
                            stored.identity().disks().get(node.id()))
                    && probe.hasArrived(node.id(), copyId)) {
                return true;
            }
        }
        return false;
    }
}
