package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogComparison;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.Majorities;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a starting node from acting on a catalog that conflicts with an object store that was put back, and performs
 * {@code admin adopt-store}. The catalog conflicts if it has forked from the store's, or if it drops data that nodes
 * without that version may have saved since. Only {@link #getStoredCatalog} is thread-safe.
 */
public final class StoreAdoption {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final ObjectStore objectStore;
    private final CatalogEnvironment environment;
    private final StoreProbe probe;
    private final Path localFile;
    private final Path logDirectory;
    private final int nodeId;
    private final StoreLocation location;
    private volatile @Nullable Catalog storedCatalog;

    public StoreAdoption(
            ObjectStore objectStore, Path localFile, Path logDirectory, int nodeId, StoreLocation location) {
        this(objectStore, localFile, logDirectory, nodeId, location, CatalogEnvironment.SYSTEM);
    }

    public StoreAdoption(
            ObjectStore objectStore,
            Path localFile,
            Path logDirectory,
            int nodeId,
            StoreLocation location,
            CatalogEnvironment environment) {
        this.environment = environment;
        this.objectStore = objectStore;
        this.localFile = localFile;
        this.logDirectory = logDirectory;
        this.nodeId = nodeId;
        this.location = location;
        probe = new StoreProbe(objectStore, environment);
    }

    /** Returns null once the node may open its catalog. Throws if the data directory is another cluster's. */
    public @Nullable String findWaitReason() throws IOException {
        CatalogComparison conflict = findConflict();
        if (conflict == null) {
            return null;
        }
        return "object_store is a copy that was put back, and catalog version %d in data_directory %s `livemirror admin adopt-store` with this node as --server"
                .formatted(
                        conflict.known().version(),
                        conflict.isForked()
                                ? "has another history. Run"
                                : "drops data that other nodes may have saved since. Start a majority of nodes that have this version, or run");
    }

    /** Returns the store's catalog, after {@link #findWaitReason} has returned a reason. */
    public Catalog getStoredCatalog() {
        return Objects.requireNonNull(storedCatalog);
    }

    /** Selects the {@code history} "store" or "node", or none if that is empty, and returns the differences. */
    public String selectHistory(String history) throws IOException {
        CatalogComparison conflict = findConflict();
        if (conflict == null) {
            throw createNoConflictError();
        }
        String outcome = switch (history) {
            case "" -> describeChoices(conflict);
            case "store" -> discardNodeHistory(conflict);
            case "node" -> restoreNodeHistory(conflict);
            default ->
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE, "history=%s is neither store nor node".formatted(history));
        };
        List<String> differences = conflict.describeDifferences();
        return "Catalog version %d of node %d against version %d of object_store:\n  %s\n%s"
                .formatted(
                        conflict.known().version(),
                        nodeId,
                        conflict.stored().version(),
                        differences.isEmpty() ? "no definition differs" : String.join("\n  ", differences),
                        outcome);
    }

    public static LivemirrorException createNoConflictError() {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this node's catalog does not conflict with object_store; --server must be the node that waits to start");
    }

    /** A copy's catalog descends from the original's, but neither cluster's node may replace the other's with it. */
    static void checkIncarnation(Catalog known, Catalog stored, int nodeId, StoreProbe probe, StoreLocation location)
            throws IOException {
        String knownId = known.identity().incarnationId();
        String storedId = stored.identity().incarnationId();
        if (knownId.equals(storedId) || isPutBack(known, stored, probe, location)) {
            return;
        }
        CatalogStore.checkSameHistory(known, stored);
        boolean isForeign = known.version() > stored.version()
                ? stored.identity().storeLocations().contains(location.readName())
                : !hasSameDisk(known, stored, nodeId)
                        && known.identity().disks().containsKey(nodeId);
        if (isForeign) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "data_directory belongs to cluster %s and object_store to cluster %s, and one is a copy of the other; correct object_store"
                            .formatted(knownId, storedId));
        }
    }

    /** A drill on a copy has other disks, and one on a block-level clone other addresses. */
    private static boolean isPutBack(Catalog known, Catalog stored, StoreProbe probe, StoreLocation location)
            throws IOException {
        for (NodeDefinition node : known.nodes().values()) {
            // A new incarnation has no nodes until they register.
            NodeDefinition registered = stored.nodes().getOrDefault(node.id(), node);
            StoreProbe.Arrival arrival = probe.findArrival(node.id());
            if (registered.withDraining(false).equals(node.withDraining(false))
                    && hasSameDisk(known, stored, node.id())
                    && arrival != null
                    && (arrival.hasRegisteredDisk() || stored.nodes().containsKey(node.id()))
                    && arrival.copyId().equals(StoreProbe.formatCopyId(known, location.readName()))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasSameDisk(Catalog known, Catalog stored, int nodeId) {
        return Objects.equals(
                known.identity().disks().get(nodeId), stored.identity().disks().get(nodeId));
    }

    private @Nullable CatalogComparison findConflict() throws IOException {
        Catalog known = CatalogService.readLocalCopy(environment.getDisk(), localFile);
        Catalog stored = new CatalogStore(objectStore).findNewestCatalog();
        if (known == null || stored == null) {
            return null;
        }
        checkIncarnation(known, stored, nodeId, probe, location);
        storedCatalog = stored;
        CatalogComparison comparison = new CatalogComparison(known, stored);
        if (comparison.isForked()) {
            return comparison;
        }
        if (known.version() <= stored.version() || !comparison.dropsData()) {
            return null;
        }
        announceCatalog(known);
        return Majorities.formsMajority(listNodeIdsWithout(known, stored), stored) ? comparison : null;
    }

    /** Lets the other holders of {@code known} count this node, and makes nodes that start from now on wait for a majority. */
    private void announceCatalog(Catalog known) throws IOException {
        StoreProbe.HeldCatalog held =
                new StoreProbe.HeldCatalog(known.version(), known.identity().versionIds(), location.readName());
        if (!held.equals(probe.findHeldCatalog(nodeId))) {
            probe.writeRollback();
            probe.writeHeldCatalog(nodeId, held);
        }
    }

    /** Returns the nodes that may have run on {@code stored}, because they have not announced {@code known} or a descendant. */
    private Set<Integer> listNodeIdsWithout(Catalog known, Catalog stored) throws IOException {
        Set<Integer> nodeIds = new TreeSet<>(stored.nodes().keySet());
        stored.sources()
                .values()
                .forEach(source -> nodeIds.addAll(source.placement().logNodeIds()));
        for (int peerId : List.copyOf(nodeIds)) {
            StoreProbe.HeldCatalog held = probe.findHeldCatalog(peerId);
            if (held != null && known.identity().isAncestorOf(held.versionIds(), held.version() - known.version())) {
                nodeIds.remove(peerId);
            }
        }
        return nodeIds;
    }

    private static String describeChoices(CatalogComparison conflict) {
        return "Nothing was changed.\n"
                + "--history store deletes this node's catalog and logs, with any saved transaction that no other node has.\n"
                + describeNodeChoice(conflict);
    }

    private static String describeNodeChoice(CatalogComparison conflict) {
        return conflict.isForked()
                ? "--history node is impossible, because the store's checkpoints can use this node's table ids for other tables."
                        + " To keep this node's history, stop all nodes, put the copy back again, and start this node first."
                : "--history node applies this node's definitions, and so drops data, including rows that were saved after the put-back.";
    }

    private String restoreNodeHistory(CatalogComparison conflict) throws IOException {
        if (conflict.isForked()) {
            throw new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, describeNodeChoice(conflict));
        }
        Catalog restored = NodeRegistration.openCatalog(objectStore, localFile, nodeId, location, environment)
                .getCatalog();
        return "object_store now has catalog version %d, and node %d starts.".formatted(restored.version(), nodeId);
    }

    private String discardNodeHistory(CatalogComparison conflict) throws IOException {
        // A version written before the others have started would fork their catalogs too.
        if (!probe.isAnyNodeRunning(conflict.stored().nodes().keySet(), PROBE_TIMEOUT)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "no node runs on object_store, so nothing was changed; start the other nodes first");
        }
        Catalog adopted = new CatalogService(objectStore).update(editor -> fenceHistory(editor, conflict.known()));
        Disk disk = environment.getDisk();
        // The catalog is replaced last, so that a node which crashes here waits again.
        for (Path file : disk.listFiles(logDirectory)) {
            disk.deleteRecursively(file);
        }
        disk.syncDirectory(logDirectory);
        disk.replaceFile(localFile, CatalogStore.encodeCatalog(adopted));
        return ("Node %d has deleted its catalog and logs, and starts with catalog version %d. Repeat the DDL that you"
                        + " still need, run `livemirror admin recover`, and restart the senders.")
                .formatted(nodeId, adopted.version());
    }

    private void fenceHistory(CatalogEditor editor, Catalog known) {
        Catalog stored = editor.getCatalog();
        // Allocates at least one id, so that every other holder of the discarded history finds a fork.
        for (int count = Math.max(1, known.nextId() - stored.nextId()); count > 0; count--) {
            editor.allocateId();
        }
        // Otherwise another process may run with this node id.
        if (hasSameDisk(known, stored, nodeId)) {
            int nextId = editor.getCatalog().nextId();
            editor.updateIdentity(identity -> identity.withLostDisk(nodeId, nextId));
        }
        if (stored.identity().formatHistoryId().equals(known.identity().formatHistoryId())) {
            editor.updateIdentity(
                    identity -> identity.withSenderFenceId(UUID.randomUUID().toString()));
        }
    }
}
