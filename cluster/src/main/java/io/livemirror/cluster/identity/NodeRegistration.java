package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.ClusterIdentity;
import io.livemirror.catalog.ClusterIdentity.NodeDisk;
import io.livemirror.catalog.Majorities;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's claim to its node id. A node whose data directory or object store the catalog does not know first looks
 * for running nodes. While it runs, it answers such probes, repairs the catalog, and stops if its id is taken over.
 */
public final class NodeRegistration implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistration.class);
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration READER_PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final int POLLS_PER_CATALOG_CHECK = 20;
    private static final int STOP_RECORD_TIMEOUT_MILLIS = 2000;

    private final CatalogService catalogs;
    private final StoreProbe probe;
    private final NodeIdentity identity;
    private final int nodeId;
    private final ScheduledExecutorService executor;
    private final String incarnationId;
    private final String storeName;
    private final String rollbackId;
    private final Duration probeTimeout;
    private final NodeTakeover takeover;
    private final ProcessRecords processRecords;
    private volatile @Nullable String startRecord;
    /** Is false on a replaced disk until this process has been ready once. */
    private volatile boolean hasCompleteLogs;

    private String answeredRequest = "";
    private String previousFailure = "";
    private long pollCount;

    /** Starts a new incarnation if the object store is a copy. */
    public NodeRegistration(CatalogService catalogs, ObjectStore objectStore, NodeIdentity identity)
            throws IOException {
        this(catalogs, objectStore, identity, PROBE_TIMEOUT);
    }

    NodeRegistration(CatalogService catalogs, ObjectStore objectStore, NodeIdentity identity, Duration probeTimeout)
            throws IOException {
        this.probeTimeout = probeTimeout;
        storeName = identity.storeLocation().readName();
        this.catalogs = catalogs;
        this.identity = identity;
        probe = new StoreProbe(objectStore, catalogs.getEnvironment());
        executor = catalogs.getEnvironment().createExecutor("registration", 1);
        nodeId = identity.node().id();
        takeover = new NodeTakeover(catalogs, probe, identity, probeTimeout);
        processRecords = new ProcessRecords(objectStore, nodeId);
        rollbackId = probe.readRollbackId();
        separateFromOriginal();
        if (!probe.readRollbackId().isEmpty()) {
            probe.deleteRollback();
        }
        incarnationId = catalogs.getCatalog().identity().incarnationId();
    }

    public static CatalogService openCatalog(
            ObjectStore objectStore, Path localFile, int nodeId, StoreLocation location) throws IOException {
        return openCatalog(objectStore, localFile, nodeId, location, CatalogEnvironment.SYSTEM);
    }

    /**
     * Loads the catalog, once {@link StoreAdoption} has no reason to wait. If only another node can repair it, asks the
     * running nodes to, and waits for that.
     */
    public static CatalogService openCatalog(
            ObjectStore objectStore, Path localFile, int nodeId, StoreLocation location, CatalogEnvironment environment)
            throws IOException {
        StoreProbe probe = new StoreProbe(objectStore, environment);
        Catalog known = CatalogService.readLocalCopy(environment.getDisk(), localFile);
        Catalog stored = new CatalogStore(objectStore).findNewestCatalog();
        if (known != null && stored != null) {
            StoreAdoption.checkIncarnation(known, stored, nodeId, probe, location);
            if (stored.version() < known.version()) {
                CatalogStore.checkSameHistory(known, stored);
                probe.writeRollback();
            }
        }
        for (long remainingCount = PROBE_TIMEOUT.dividedBy(StoreProbe.POLL_INTERVAL); ; remainingCount--) {
            try {
                return new CatalogService(objectStore, localFile, environment);
            } catch (LivemirrorException e) {
                if (!e.isCorruption() || remainingCount == 0) {
                    throw e;
                }
            }
            probe.writeRequest();
            environment.parkNanos(StoreProbe.POLL_INTERVAL.toNanos());
        }
    }

    /** Returns why this node cannot take its id yet, or null if it can. Throws if a running process has the id. */
    public @Nullable String findWaitReason() throws IOException {
        return takeover.findWaitReason();
    }

    /** Returns false, before {@link #registerNode}, for a disk that is new, a copy, or has been declared lost. */
    public boolean hasRegisteredDisk() {
        return identity.hasRegisteredDisk(catalogs.getCatalog());
    }

    /** Adds the node to the catalog, once there is no reason to wait. {@code fatalErrorHandler} must stop the process. */
    public void registerNode(Consumer<Throwable> fatalErrorHandler) throws IOException {
        claimNodeId();
        long intervalMillis = StoreProbe.POLL_INTERVAL.toMillis();
        var _ = executor.scheduleWithFixedDelay(
                () -> pollStore(fatalErrorHandler), 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Polls {@code readiness} until this node has caught up, from when it counts as a copy in another node's takeover. */
    public void watchReadiness(BooleanSupplier readiness) {
        ScheduledExecutorService watcher = catalogs.getEnvironment().createExecutor("readiness", 1);
        watcher.execute(() -> {
            while (!hasCompleteLogs && !executor.isShutdown()) {
                try {
                    hasCompleteLogs = readiness.getAsBoolean();
                } catch (RuntimeException e) {
                    LOGGER.debug("Cannot check the readiness: {}", e.toString());
                }
                catalogs.getEnvironment().parkNanos(StoreProbe.POLL_INTERVAL.toNanos());
            }
        });
        watcher.shutdown();
    }

    /** Returns those of {@code nodeIds} that have loaded {@code version}. The first probe makes each check its history. */
    public Set<Integer> listStoreReaders(Set<Integer> nodeIds, long version) {
        try {
            return probe.listCurrentNodeIds(
                    probe.listRunningNodeIds(nodeIds, READER_PROBE_TIMEOUT), version, READER_PROBE_TIMEOUT);
        } catch (IOException _) {
            return Set.of();
        }
    }

    void claimNodeId() throws IOException {
        if (!identity.hasRegisteredDisk(catalogs.getCatalog())) {
            // The cluster has continued without this disk's logs, so it can have given their objects' names to others.
            probe.objectStore().discardCopies("sources/");
        }
        boolean wasDrained = probe.hasDrain(nodeId);
        Catalog catalog = catalogs.update(editor -> {
            takeover.checkIdIsStillFree(editor.getCatalog());
            putNode(editor, wasDrained);
        });
        hasCompleteLogs = catalog.sources().keySet().stream()
                .noneMatch(sourceId -> catalog.identity().hasReplacedDisk(nodeId, sourceId));
        if (wasDrained) {
            probe.deleteDrain(nodeId);
        }
        probe.deleteHeldCatalog(nodeId);
        recordProcessStart();
        StoreLocation.Mount mount = identity.storeLocation().findMount();
        if (mount != null) {
            probe.writeMount(nodeId, incarnationId, mount);
        }
    }

    @Override
    public void close() {
        String record = startRecord;
        if (record != null && !executor.isShutdown()) {
            CompletableFuture.runAsync(() -> recordProcessStop(record), executor)
                    .completeOnTimeout(null, STOP_RECORD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
        executor.shutdown();
    }

    private void recordProcessStart() throws IOException {
        if (startRecord == null) {
            startRecord = processRecords.recordStart(identity.diskId());
        }
    }

    private void recordProcessStop(String record) {
        try {
            processRecords.recordStop(record);
            if (identity.node().scanWorker()) {
                // The next poll would register the node again.
                executor.shutdown();
                catalogs.update(this::removeEmptyNode);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.debug("Cannot record the stop of node {}: {}", nodeId, e.toString());
        }
    }

    private void removeEmptyNode(CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        if (checkRegistration(catalog)
                && catalog.sources().values().stream()
                        .noneMatch(source -> source.placement().logNodeIds().contains(nodeId))) {
            editor.removeNode(nodeId);
        }
    }

    private void separateFromOriginal() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        String evidence = findEvidenceOfCopy(catalog);
        String copyId = StoreProbe.formatCopyId(catalog, storeName);
        StoreProbe.Arrival arrival =
                new StoreProbe.Arrival(copyId, evidence == null ? rollbackId : "", identity.hasRegisteredDisk(catalog));
        if (evidence == null) {
            // A copy that was put back in place keeps its name and its incarnation.
            if (!rollbackId.isEmpty()) {
                probe.writeArrival(nodeId, arrival);
                var _ = waitForOtherNodes(catalog, arrival);
                fenceSenders(arrival);
            }
            catalogs.refresh();
            return;
        }
        // Releases before 0.3.0 record no location, answer no probe and keep no catalog on their disks.
        if (!catalog.identity().storeLocations().isEmpty()) {
            // A node that answers uses this very store, under another name.
            if (!waitForOriginalNodes(catalog, arrival)
                    || waitForProbeAnswer(catalog)
                    || (isPutBack(arrival) && !waitForOtherNodes(catalog, arrival))) {
                catalogs.refresh();
                return;
            }
        }
        LOGGER.warn("object_store is a copy, because {}, so this cluster is independent of the original one", evidence);
        for (NodeDefinition node : catalogs.getCatalog().nodes().values()) {
            if (node.wasDrainedByOperator()) {
                probe.writeDrain(node.id());
            }
        }
        catalogs.update(editor -> {
            Catalog current = editor.getCatalog();
            if (current.identity().incarnationId().equals(catalog.identity().incarnationId())
                    && current.identity()
                            .storeLocations()
                            .equals(catalog.identity().storeLocations())) {
                editor.updateIdentity(ClusterIdentity::withNewIncarnation);
                // Their addresses are those of the original's nodes, to which no sender may be redirected.
                current.nodes().keySet().forEach(editor::removeNode);
            }
        });
    }

    /**
     * A store whose name differs only in its endpoint can be the original, whose nodes answer no probe while their endpoint is
     * down. So this waits until each has ended or arrived, or the operator has confirmed the copy, and records this node's
     * arrival. Returns false if a node turns out to run on this store.
     */
    private boolean waitForOriginalNodes(Catalog original, StoreProbe.Arrival arrival) throws IOException {
        // An arrival tells the other nodes that the registered process has ended.
        if (arrival.hasRegisteredDisk() || hasRegisteredAddress(original)) {
            probe.writeArrival(nodeId, arrival);
        }
        for (long roundCount = 0; mayBeOriginal(original, arrival); roundCount++) {
            Catalog catalog = catalogs.refresh();
            if (!catalog.identity().incarnationId().equals(original.identity().incarnationId())) {
                return false;
            }
            List<Integer> runningNodeIds = new ArrayList<>();
            for (int peerId : listAbsentNodeIds(catalog, arrival, false)) {
                if (!hasEnded(peerId, catalog)) {
                    runningNodeIds.add(peerId);
                }
            }
            if (runningNodeIds.isEmpty()) {
                break;
            }
            if (probe.isAnyNodeRunning(catalog.nodes().keySet(), StoreProbe.POLL_INTERVAL.multipliedBy(2))) {
                return false;
            }
            if (roundCount % POLLS_PER_CATALOG_CHECK == 1) {
                LOGGER.warn(
                        "object_store has a new endpoint, and nodes {} may be running but do not answer through it. If it is their store, this node starts once one of them reaches it, or all have restarted on it. If it is a copy, run `livemirror node --config FILE --confirm-copy`",
                        runningNodeIds);
            }
        }
        probe.writeArrival(nodeId, arrival);
        return true;
    }

    private boolean mayBeOriginal(Catalog catalog, StoreProbe.Arrival arrival) throws IOException {
        return catalog.identity().storeLocations().stream()
                        .anyMatch(name -> StoreLocation.differsOnlyInEndpoint(name, storeName))
                && probe.readRollbackId().isEmpty()
                && !probe.isConfirmedCopy(arrival.copyId());
    }

    /**
     * A new cluster's first node is the only one that can answer, and it may be slow. Nobody needs a copy of an empty cluster, so
     * there the probes continue while a registered peer accepts connections.
     */
    private boolean waitForProbeAnswer(Catalog catalog) throws IOException {
        boolean joinsEmptyCluster = catalog.sources().isEmpty()
                && catalog.tables().isEmpty()
                && !catalog.nodes().containsKey(nodeId);
        while (!probe.isAnyNodeRunning(catalog.nodes().keySet(), probeTimeout)) {
            List<Integer> listeningNodeIds = catalog.nodes().values().stream()
                    .filter(peer ->
                            joinsEmptyCluster && catalogs.getEnvironment().acceptsConnection(peer))
                    .map(NodeDefinition::id)
                    .toList();
            if (listeningNodeIds.isEmpty()) {
                return false;
            }
            LOGGER.warn(
                    "nodes {} accept connections but do not answer through object_store. If it is a copy of their empty store, use an empty object_store instead",
                    listeningNodeIds);
        }
        return true;
    }

    /**
     * A sender can know table ids that only absent nodes have, and that this history assigns again. The wait for those nodes
     * lets one that is starting store its catalog first. If they run as a majority, the senders are already theirs.
     */
    private void fenceSenders(StoreProbe.Arrival arrival) throws IOException {
        Catalog catalog = catalogs.refresh();
        if (rollbackId.equals(catalog.identity().senderFenceId())) {
            return;
        }
        Set<Integer> runningNodeIds =
                probe.listRunningNodeIds(listAbsentNodeIds(catalog, arrival, false), probeTimeout);
        if (!Majorities.formsMajority(runningNodeIds, catalog)) {
            catalogs.update(editor -> editor.updateIdentity(current -> current.withSenderFenceId(rollbackId)));
        }
    }

    /** Returns whether any node has started on this copy with its registered disk, which no node of a drill does. */
    private boolean isPutBack(StoreProbe.Arrival arrival) throws IOException {
        Catalog catalog = catalogs.refresh();
        for (int peerId : catalog.nodes().keySet()) {
            StoreProbe.HeldCatalog held = probe.findHeldCatalog(peerId);
            if (held != null && held.storeName().equals(storeName)) {
                return true;
            }
        }
        return arrival.hasRegisteredDisk()
                || !listAbsentNodeIds(catalog, arrival, true)
                        .equals(catalog.nodes().keySet());
    }

    private Set<Integer> listAbsentNodeIds(Catalog catalog, StoreProbe.Arrival expected, boolean requiresDisk)
            throws IOException {
        Set<Integer> absentNodeIds = new TreeSet<>();
        for (int peerId : catalog.nodes().keySet()) {
            StoreProbe.Arrival arrival = probe.findArrival(peerId);
            if (arrival == null
                    // A rollback id is unique, whereas the nodes can have different names for one store.
                    || (expected.rollbackId().isEmpty() && !arrival.copyId().equals(expected.copyId()))
                    || !arrival.rollbackId().equals(expected.rollbackId())
                    || (requiresDisk && !arrival.hasRegisteredDisk())) {
                absentNodeIds.add(peerId);
            }
        }
        return absentNodeIds;
    }

    private @Nullable String findEvidenceOfCopy(Catalog catalog) throws IOException {
        List<String> names = catalog.identity().storeLocations();
        if (names.isEmpty()) {
            // A new or restored cluster has no nodes either.
            NodeDefinition registered = catalog.nodes().get(nodeId);
            if (registered == null || !catalog.identity().disks().isEmpty()) {
                return null;
            }
            if (!hasAddress(registered)) {
                return "node %d of the earlier release ran at %s:%d"
                        .formatted(nodeId, registered.host(), registered.sqlPort());
            }
            return identity.storeLocation().hasCopiedFiles() ? "its files were created after their last change" : null;
        }
        if (names.stream().noneMatch(name -> StoreLocation.isSameName(name, storeName))) {
            return "it is %s and not %s".formatted(storeName, names);
        }
        if (probe.isConfirmedCopy(StoreProbe.formatCopyId(catalog, storeName))) {
            return "the operator has confirmed that";
        }
        StoreLocation.Mount mount = identity.storeLocation().findMount();
        StoreLocation.Mount previous =
                probe.findMount(nodeId, catalog.identity().incarnationId());
        if (mount == null || previous == null) {
            return null;
        }
        if (!mount.volumeId().isEmpty()
                && !previous.volumeId().isEmpty()
                && !mount.volumeId().equals(previous.volumeId())) {
            return "it is on volume %s and not %s".formatted(mount.volumeId(), previous.volumeId());
        }
        // With another disk, this could be a second machine's mount of the original's shared store.
        NodeDefinition registered = catalog.nodes().get(nodeId);
        if (!mount.device().equals(previous.device())
                && registered != null
                && !hasAddress(registered)
                && identity.hasRegisteredDisk(catalog)) {
            return "node %d had it on another device, at %s:%d"
                    .formatted(nodeId, registered.host(), registered.sqlPort());
        }
        return !mount.path().equals(previous.path())
                        && (!mount.device().equals(previous.device()) || isOtherStore(previous.path(), mount.path()))
                ? "it was at %s on another device".formatted(previous.path())
                : null;
    }

    /** A clone can get the device number that the original had. A store that was only moved leaves nothing behind. */
    private static boolean isOtherStore(String previousPath, String path) throws IOException {
        Path previous = Path.of(previousPath);
        return Files.isDirectory(previous.resolve(CatalogStore.OWNER_PREFIX))
                && !Files.isSameFile(previous, Path.of(path));
    }

    /**
     * A copy that was put back may be older than other nodes' catalogs, and a new version would lock those nodes out. So
     * this waits until the absent nodes are too few to have saved anything, alone or with the nodes that have lost their disks.
     * Returns false if a node turns out to run.
     */
    private boolean waitForOtherNodes(Catalog original, StoreProbe.Arrival arrival) throws IOException {
        for (long roundCount = 0; ; roundCount++) {
            Catalog listed = catalogs.refresh();
            Set<Integer> absentNodeIds = listAbsentNodeIds(listed, arrival, false);
            Set<Integer> unknownNodeIds = listAbsentNodeIds(listed, arrival, true);
            List<Integer> runningNodeIds = listPossiblyRunningNodeIds(absentNodeIds, original);
            // Read after the arrivals, so that it is as new as the catalog of each node that has arrived.
            Catalog catalog = catalogs.refresh();
            if (!catalog.identity().incarnationId().equals(original.identity().incarnationId())
                    || (!arrival.rollbackId().isEmpty() && !arrival.rollbackId().equals(probe.readRollbackId()))) {
                return false;
            }
            if (runningNodeIds.isEmpty()
                    && catalog.nodes().equals(listed.nodes())
                    && !Majorities.formsMajorityWithAny(unknownNodeIds, absentNodeIds, catalog)) {
                return true;
            }
            boolean isWarningDue = roundCount % POLLS_PER_CATALOG_CHECK == 0;
            if (isWarningDue && !runningNodeIds.isEmpty()) {
                LOGGER.warn(
                        "object_store has a new name, and nodes {} may be running but do not answer through it. If it is their store, this node starts once one of them reaches it. Otherwise restart them on it; one that has lost its disk starts with an empty data_directory",
                        runningNodeIds);
            } else if (isWarningDue) {
                LOGGER.warn(
                        "object_store is a copy, and nodes {} may have a newer catalog. Start them; one that has lost its disk starts with an empty data_directory",
                        absentNodeIds);
            }
            if (probe.isAnyNodeRunning(absentNodeIds, StoreProbe.POLL_INTERVAL.multipliedBy(2))) {
                return false;
            }
        }
    }

    /**
     * A running node that has lost the store answers no probe, and would stop at a new incarnation. That cannot be intended
     * if this node has its registered address, which a copy that runs beside its original has not.
     */
    private List<Integer> listPossiblyRunningNodeIds(Set<Integer> nodeIds, Catalog catalog) {
        if (!hasRegisteredAddress(catalog)) {
            return List.of();
        }
        return catalog.nodes().values().stream()
                .filter(peer ->
                        nodeIds.contains(peer.id()) && catalogs.getEnvironment().acceptsConnection(peer))
                .map(NodeDefinition::id)
                .toList();
    }

    private boolean hasRegisteredAddress(Catalog catalog) {
        NodeDefinition registered = catalog.nodes().get(nodeId);
        return registered != null && hasAddress(registered);
    }

    private boolean hasEnded(int peerId, Catalog catalog) throws IOException {
        NodeDisk disk = catalog.identity().disks().get(peerId);
        return catalog.identity().hasLostDisk(peerId)
                || (disk != null && new ProcessRecords(probe.objectStore(), peerId).hasProcessEnded(disk.id()));
    }

    private boolean hasAddress(NodeDefinition registered) {
        return registered.host().equals(identity.node().host())
                && registered.peerPort() == identity.node().peerPort();
    }

    private void putNode(CatalogEditor editor, boolean wasDrained) {
        Catalog catalog = editor.getCatalog();
        NodeDefinition previous = catalog.nodes().get(nodeId);
        NodeDisk disk = identity.hasRegisteredDisk(catalog)
                ? catalog.identity().disks().getOrDefault(nodeId, new NodeDisk(identity.diskId(), 0))
                : new NodeDisk(identity.diskId(), catalog.nextId());
        editor.putNode(identity.node()
                .withDraining(
                        previous == null
                                ? wasDrained && identity.hasRegisteredDisk(catalog)
                                : previous.wasDrainedByOperator()));
        editor.registerFeatures(nodeId, FeatureRange.SUPPORTED);
        editor.updateIdentity(current -> current.withDisk(nodeId, disk).withStoreLocation(storeName));
    }

    private void pollStore(Consumer<Throwable> fatalErrorHandler) {
        try {
            if (!checkRegistration(catalogs.getCatalog())) {
                // The balancer removes a node that was cut off for a long time.
                catalogs.update(editor -> {
                    if (!checkRegistration(editor.getCatalog())) {
                        putNode(editor, false);
                    }
                });
            }
            String request = probe.readRequest();
            boolean isNewRequest = !request.equals(answeredRequest);
            if (isNewRequest) {
                probe.writeResponse(nodeId, catalogs.getCatalog().version(), hasCompleteLogs);
                answeredRequest = request;
            }
            recordProcessStart();
            if (isNewRequest || catalogs.hasNewPeerProcess() || ++pollCount % POLLS_PER_CATALOG_CHECK == 0) {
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
        if (!identity.hasRegisteredDisk(catalog)
                || !catalog.identity().incarnationId().equals(incarnationId)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "while node %d did not answer, it was declared lost, or another process took over its node_id or object_store"
                            .formatted(nodeId));
        }
        return catalog.nodes().containsKey(nodeId);
    }
}
