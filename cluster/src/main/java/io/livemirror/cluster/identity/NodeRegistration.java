package io.livemirror.cluster.identity;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.ClusterIdentity;
import io.livemirror.cluster.catalog.ClusterIdentity.NodeDisk;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's claim to its node id. A node whose data directory or object store the catalog does not know first looks
 * for running nodes. While it runs, it answers such probes, repairs the catalog, and stops if its id is taken over.
 */
public final class NodeRegistration implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistration.class);
    /** A node that has the registered address is almost always the registered machine with a new disk. */
    private static final Duration SAME_ADDRESS_PROBE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(8);
    private static final int POLLS_PER_CATALOG_CHECK = 20;

    private final CatalogService catalogs;
    private final StoreProbe probe;
    private final NodeIdentity identity;
    private final int nodeId;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("registration").daemon().factory());
    private final String incarnationId;
    private String answeredRequest = "";
    private String previousFailure = "";
    private long pollCount;

    /** Refuses a node id that a running process has, and starts a new incarnation if the object store is a copy. */
    public NodeRegistration(CatalogService catalogs, ObjectStore objectStore, NodeIdentity identity)
            throws IOException {
        this.catalogs = catalogs;
        this.identity = identity;
        probe = new StoreProbe(objectStore);
        nodeId = identity.node().id();
        separateFromOriginal();
        checkNodeIdIsFree();
        incarnationId = catalogs.getCatalog().identity().incarnationId();
    }

    /** Loads the catalog. If only another node can repair it, asks the running nodes to, and waits for that. */
    public static CatalogService openCatalog(ObjectStore objectStore, Path localFile) throws IOException {
        for (long remainingCount = PROBE_TIMEOUT.dividedBy(StoreProbe.POLL_INTERVAL); ; remainingCount--) {
            try {
                return new CatalogService(objectStore, localFile);
            } catch (LivemirrorException e) {
                if (!e.isCorruption() || remainingCount == 0) {
                    throw e;
                }
            }
            new StoreProbe(objectStore).writeRequest();
            LockSupport.parkNanos(StoreProbe.POLL_INTERVAL.toNanos());
        }
    }

    /** Adds the node to the catalog. {@code fatalErrorHandler} must stop the process. */
    public void registerNode(Consumer<Throwable> fatalErrorHandler) {
        catalogs.update(this::putNode);
        long intervalMillis = StoreProbe.POLL_INTERVAL.toMillis();
        var _ = executor.scheduleWithFixedDelay(
                () -> pollStore(fatalErrorHandler), 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void separateFromOriginal() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        List<String> locations = catalog.identity().storeLocations();
        // A node that answers uses this very store, under another name.
        if (locations.isEmpty()
                || locations.contains(identity.storeLocation())
                || probe.isAnyNodeRunning(catalog.nodes().keySet(), PROBE_TIMEOUT)) {
            catalogs.refresh();
            return;
        }
        LOGGER.warn(
                "object_store ({}) is a copy of {}, so this cluster is independent of the original one",
                identity.storeLocation(),
                locations);
        catalogs.update(editor -> {
            Catalog current = editor.getCatalog();
            if (current.identity().incarnationId().equals(catalog.identity().incarnationId())) {
                editor.updateIdentity(ClusterIdentity::withNewIncarnation);
                // Their addresses are those of the original's nodes, to which no sender may be redirected.
                current.nodes().keySet().forEach(editor::removeNode);
            }
        });
    }

    private void checkNodeIdIsFree() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        NodeDefinition registered = catalog.nodes().get(nodeId);
        if (registered == null || hasRegisteredDisk(catalog)) {
            return;
        }
        boolean isSameAddress = registered.withDraining(false).equals(identity.node());
        if (probe.isAnyNodeRunning(List.of(nodeId), isSameAddress ? SAME_ADDRESS_PROBE_TIMEOUT : PROBE_TIMEOUT)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE,
                    ("object_store belongs to a cluster whose node %d is running at %s:%d. To add a node to it, choose"
                                    + " another node_id. A second cluster needs its own object_store")
                            .formatted(nodeId, registered.host(), registered.sqlPort()));
        }
    }

    /** Earlier releases registered no disks. */
    private boolean hasRegisteredDisk(Catalog catalog) {
        NodeDisk disk = catalog.identity().disks().get(nodeId);
        return disk == null ? identity.hasLog() : disk.id().equals(identity.diskId());
    }

    private void putNode(CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        NodeDefinition previous = catalog.nodes().get(nodeId);
        NodeDisk disk = hasRegisteredDisk(catalog)
                ? catalog.identity().disks().getOrDefault(nodeId, new NodeDisk(identity.diskId(), 0))
                : new NodeDisk(identity.diskId(), catalog.nextId());
        editor.putNode(identity.node().withDraining(previous != null && previous.wasDrainedByOperator()));
        editor.registerFeatures(nodeId, FeatureRange.SUPPORTED);
        editor.updateIdentity(current -> current.withDisk(nodeId, disk).withStoreLocation(identity.storeLocation()));
    }

    private void pollStore(Consumer<Throwable> fatalErrorHandler) {
        try {
            if (!checkRegistration(catalogs.getCatalog())) {
                // The balancer removes a node that was cut off for a long time.
                catalogs.update(editor -> {
                    if (!checkRegistration(editor.getCatalog())) {
                        putNode(editor);
                    }
                });
            }
            String request = probe.readRequest();
            boolean isNewRequest = !request.equals(answeredRequest);
            if (isNewRequest) {
                probe.writeResponse(nodeId);
                answeredRequest = request;
            }
            if (isNewRequest || ++pollCount % POLLS_PER_CATALOG_CHECK == 0) {
                catalogs.repairStore();
                previousFailure = "";
            }
        } catch (IOException | RuntimeException e) {
            if (e instanceof LivemirrorException error && error.getSqlState() == SqlState.CONFIG_FILE_ERROR) {
                fatalErrorHandler.accept(e);
            } else if (previousFailure.isEmpty()) {
                previousFailure = e.toString();
                LOGGER.warn("Cannot check the catalog in the object store: {}", previousFailure);
            }
        }
    }

    /** Returns whether {@code catalog} lists this node, and throws if it has given the node's id to another process. */
    private boolean checkRegistration(Catalog catalog) {
        if (!hasRegisteredDisk(catalog) || !catalog.identity().incarnationId().equals(incarnationId)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "while node %d did not answer, it was declared lost, or another process took over its node_id or object_store"
                            .formatted(nodeId));
        }
        return catalog.nodes().containsKey(nodeId);
    }
}
