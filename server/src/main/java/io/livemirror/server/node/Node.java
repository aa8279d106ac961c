package io.livemirror.server.node;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogPropagator;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.cluster.backup.BackupService;
import io.livemirror.cluster.erasure.ErasureService;
import io.livemirror.cluster.identity.NodeIdentity;
import io.livemirror.cluster.identity.NodeRegistration;
import io.livemirror.cluster.identity.NodeReplacement;
import io.livemirror.cluster.identity.OfflineUpgrade;
import io.livemirror.cluster.identity.StoreAdoption;
import io.livemirror.cluster.placement.Balancer;
import io.livemirror.cluster.placement.LoadReport;
import io.livemirror.cluster.placement.PlannedRestarts;
import io.livemirror.cluster.placement.ReplicaShortage;
import io.livemirror.cluster.recovery.CommitRecorder;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.cluster.recovery.PutBackRecovery;
import io.livemirror.cluster.recovery.RecoveryService;
import io.livemirror.cluster.recovery.RootScrubber;
import io.livemirror.cluster.recovery.SourceRecovery;
import io.livemirror.cluster.recovery.StoredSnapshots;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.snapshot.SilentSourceMonitor;
import io.livemirror.cluster.snapshot.SnapshotService;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceHostOptions;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.cluster.workspace.TableFileCollector;
import io.livemirror.cluster.workspace.TableFileStore;
import io.livemirror.connector.spi.ConnectorHost;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.connector.spi.UrlCipher;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.time.Clock;
import io.livemirror.definition.ddl.RoleStatements;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.execution.aggregate.Aggregations;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.log.wal.IncompleteLogMarker;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.pgwire.server.PgwireOptions;
import io.livemirror.pgwire.server.PgwireServer;
import io.livemirror.protocol.transport.PeerSettings;
import io.livemirror.protocol.transport.TcpTransport;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.query.AggregateAttachments;
import io.livemirror.query.BindingChecker;
import io.livemirror.query.QueryService;
import io.livemirror.query.QueryServiceOptions;
import io.livemirror.query.WorkerCache;
import io.livemirror.server.config.MemoryLayout;
import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.http.Administration;
import io.livemirror.server.http.HttpListener;
import io.livemirror.server.http.HttpRoutes;
import io.livemirror.server.http.NodeHealth;
import io.livemirror.server.ingest.IngestServer;
import io.livemirror.server.security.Authenticator;
import io.livemirror.server.security.SecurityDirectory;
import io.livemirror.session.OperatorWarmup;
import io.livemirror.session.SqlService;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.system.NodeResources;
import io.livemirror.system.QueryHistory;
import io.livemirror.system.SqlEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the services of one node in dependency order, and stops them in reverse. */
final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    /** How long a start waits for this node's replicas. */
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(20);

    /** How long it waits while none of them can catch up, because it has no leader or a damaged object. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration HEALTH_CONFIRMATION_TIMEOUT = Duration.ofMillis(500);
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(20);

    private final NodeConfig config;
    private final MemoryLayout memory;
    private final DiskMonitor diskMonitor;
    private final DiskSpace diskSpace;
    private final @Nullable SecurityDirectory security;
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final int networkThreadCount = Math.clamp(coreCount / 4, 1, 4);
    private final Deque<AutoCloseable> services = new ArrayDeque<>();

    private volatile boolean acceptsSql;
    private volatile boolean hasWarmedUp;
    private @Nullable NodeShutdown shutdown;

    /** Is set if the object store was unavailable at the start. */
    private @Nullable DeferredRegistration deferredRegistration;

    private Node(NodeConfig config) {
        this.config = config;
        memory = MemoryLayout.divide(config.memoryBytes());
        diskMonitor = addService(new DiskMonitor(config.dataDirectory()));
        diskSpace = diskMonitor.getSpace();
        security = config.securityDirectory() == null ? null : new SecurityDirectory(config.securityDirectory());
    }

    /** Starts a node. {@code fatalErrorHandler} receives an error after which the process must end at once. */
    static Node start(NodeConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {
        Node node = new Node(config);
        node.startServices(fatalErrorHandler);
        return node;
    }

    void close() {
        LOGGER.info("Node {} is stopping", config.node().id());
        acceptsSql = false;
        try {
            Objects.requireNonNull(shutdown).stopNode(List.copyOf(services.reversed()));
        } catch (IOException | InterruptedException e) {
            LOGGER.warn("The node did not stop cleanly", e);
        }
    }

    private void startServices(Consumer<Throwable> fatalErrorHandler) throws IOException {
        LOGGER.info("Node {} is starting", config.node().id());
        DataDirectory directory = addService(new DataDirectory(config.dataDirectory()));
        ObjectStore objectStore = openObjectStore(directory);
        DeferredRegistration deferred = deferredRegistration;
        OfflineUpgrade upgrade = new OfflineUpgrade(objectStore, config.node());
        if (deferred == null) {
            upgrade.requireStoppedCluster();
        }
        CatalogService catalogs = deferred == null ? openCatalog(directory, objectStore) : deferred.getCatalogs();
        NodeReplacement replacement = new NodeReplacement(catalogs, objectStore);
        NodeRegistration registration =
                deferred == null ? waitForNodeId(directory, objectStore, catalogs, replacement) : null;
        UrlCipher cipher = new UrlCipher(objectStore, () -> SecurityDirectory.readSecrets(security));
        if (registration != null) {
            upgrade.raiseFeatureLevel(catalogs);
            cipher.encryptStoredUrls(catalogs);
        }
        Transport transport = startTransport(catalogs);
        CatalogPropagator propagator = addService(CatalogPropagator.start(catalogs, transport));
        if (registration != null) {
            propagator.setStoreReaderProbe(registration::listStoreReaders);
            setFirstPassword(catalogs);
            registration.registerNode(fatalErrorHandler);
        }

        Executor storageExecutor = startStorageExecutor();
        MetadataBudget metadataBudget = MetadataBudget.createForHeap();
        MemoryBudget storageBudget =
                new MemoryBudget(memory.storageBytes(), memory.getMaxStorageBytes(), metadataBudget, storageExecutor);
        LocalStorageEngine storage = new LocalStorageEngine(
                StorageConfiguration.createDefault(directory.resolve("storage-spill"), memory.storageBytes()),
                storageBudget,
                Disk.LOCAL,
                objectStore,
                Clock.SYSTEM,
                storageExecutor);
        ObjectRoots roots = new ObjectRoots(storage);
        PutBackRecovery putBacks = new PutBackRecovery(catalogs, roots);
        if (registration != null) {
            putBacks.reconcileCatalog();
        }
        AggregateAttachments attachments = new AggregateAttachments();
        storage.setAttachments(attachments);
        SourceHost host = addService(SourceHost.start(
                SourceHostOptions.createDefault(directory.getLogDirectory(), config.logBudgetBytes())
                        .withCheckpointInterval(config.checkpointInterval())
                        .withDiskNeverRollsBack(config.diskNeverRollsBack()),
                transport,
                catalogs,
                storage,
                fatalErrorHandler));
        SnapshotService snapshots =
                addService(SnapshotService.start(catalogs, objectStore, storage, host, BindingChecker::findProblems));
        host.setWarmUpMeter(() -> Warmup.measureWork(storage.getBufferPool()));
        if (registration != null) {
            registration.watchReadiness(host::isReady);
        } else {
            Objects.requireNonNull(deferred)
                    .startWaiting(
                            late -> {
                                cipher.encryptStoredUrls(catalogs);
                                setFirstPassword(catalogs);
                                late.registerNode(fatalErrorHandler);
                                propagator.setStoreReaderProbe(late::listStoreReaders);
                                late.watchReadiness(host::isReady);
                            },
                            fatalErrorHandler);
        }
        addService(new DelayMonitor());
        // With S3, the log's changes are written to the bucket, and the cache frees the space that local files need.
        host.setDiskSpaceCheck(logBytes -> diskMonitor.hasRoomForChanges(config.s3() == null ? logBytes : 0));
        QueryService queries = addService(QueryService.start(
                QueryServiceOptions.createDefault(
                        new SpillSpace(directory.resolve("query-spill"), config.spillLimitBytes(), diskSpace),
                        HeapShare.QUERIES.getBytes(),
                        memory.queryBytes(),
                        config.queryThreadCount()),
                transport,
                propagator,
                host.getWatermarks(),
                host,
                host.getPins()));
        queries.setNamedSnapshots(snapshots.getOpenSnapshots());
        if (config.node().scanWorker()) {
            queries.setWorkerCache(addService(WorkerCache.start(objectStore, storage.getBufferPool())));
        }
        attachments.attachService(queries);
        // Services close in reverse order, so this precedes the closing of the stores.
        addService((AutoCloseable) storage::keepRowCopies);
        Aggregations.lendToCache(queries.getMemoryPool());
        addService(MemoryBalancer.start(
                memory, storageBudget, queries.getMemoryPool().getNativePool()));
        ConnectorHost connectors = addService(ConnectorHost.start(
                config.node().id(),
                new ConnectorServices(catalogs, host, queries, objectStore, cipher, directory.resolve("load-spool"))));
        NodeResources resources = new NodeResources(
                host,
                host::getSourceStatuses,
                storage::getMemoryUsage,
                () -> new NodeResources.Usage(
                        host.isFailing(),
                        diskSpace.getFreeBytes(),
                        storage.getBufferPool().getUsedBytes(),
                        queries.getMemoryPool().getReservedBytes()));
        TableFileStore tableFiles =
                addService(new TableFileStore(config.node().id(), objectStore, storage.getBufferPool()));
        PeerCalls peerCalls = new PeerCalls(transport);
        TableFileCollector fileCollector =
                addService(new TableFileCollector(tableFiles, catalogs, peerCalls).startCollecting());
        tableFiles.setDamageListener(
                addService(new RootScrubber(catalogs, roots, peerCalls).startScrubbing())::reportDamage);
        QueryHistory history = addService(QueryHistory.open(directory.resolve("query-history")));
        SqlService sql = addService(new SqlService(new SqlEnvironment(
                catalogs,
                propagator,
                queries,
                host.getWatermarks(),
                transport,
                resources,
                connectors,
                tableFiles,
                history,
                snapshots.getOpenSnapshots(),
                new ErasureService(catalogs, objectStore, storage, host, fileCollector, peerCalls),
                Clock.SYSTEM,
                security != null)));
        Warmup warmup = Warmup.start(catalogs.getCatalog(), sql);
        if (!config.node().gatewayOnly()) {
            new FlushWarmup(host, catalogs::getCatalog).startThread();
        }
        Supplier<LoadReport> loadReports = () -> host.callNode(
                node -> LoadReport.collect(node, metadataBudget.isMostlyUsed() || !diskSpace.hasRoomForReplica()));
        addService(Balancer.start(catalogs, transport, loadReports, new SilentSourceMonitor(host.getWatermarks())));
        PlannedRestarts restarts = new PlannedRestarts(catalogs, peerCalls, loadReports);
        addService(new CommitRecorder(
                        objectStore, transport.getLocalNodeId(), () -> host.callNode(SourceNode::listPartialCommits))
                .startPolling());

        SourceRecovery recovery =
                RecoveryService.start(catalogs, peerCalls, host, new StoredSnapshots(objectStore, storage));

        BackupService backups =
                addService(new BackupService(catalogs, objectStore, storage, peerCalls, host, tableFiles));
        Administration administration = new Administration(
                catalogs, recovery, putBacks, replacement, restarts, backups, host::discardUnreadableRows);
        startListeners(
                catalogs,
                propagator,
                host,
                sql,
                administration,
                new NodeMetrics(catalogs, host, storage, queries, sql, config.memoryBytes()));
        // A client that is refused tries another node. One that is accepted now would wait for seconds.
        if (waitUntilReady(host)) {
            warmup.finish();
            if (ReplicaShortage.isReturning(catalogs.getCatalog(), config.node().id())) {
                warmup.repeatQueryUntil(() -> hasAllReplicas(catalogs, host) && host.isWarm());
            }
        }
        addService(OperatorWarmup.start(sql, queries::countTasks));
        PgwireServer sqlServer = addService(new PgwireServer(
                sql,
                new PgwireOptions(
                        config.createListenAddress(config.node().sqlPort()),
                        createTls(SecurityDirectory::createJdkListenerTls),
                        security != null,
                        Math.min(
                                PgwireOptions.DEFAULT_MAX_CONNECTION_COUNT,
                                MemoryLayout.computeMaxConnectionCount(config.memoryBytes())))));
        shutdown = new NodeShutdown(restarts, host, sqlServer, propagator::isStoreUnavailable);
        acceptsSql = true;
        // Stops first, while the ingest port can still redirect senders to the new leaders.
        addService(host::transferLeaderships);
    }

    private CatalogService openCatalog(DataDirectory directory, ObjectStore objectStore) throws IOException {
        ConfiguredStoreLocation location = new ConfiguredStoreLocation(config);
        waitForCatalogDecision(directory, objectStore, location);
        return NodeRegistration.openCatalog(
                objectStore, directory.getCatalogFile(), config.node().id(), location);
    }

    private NodeRegistration waitForNodeId(
            DataDirectory directory, ObjectStore objectStore, CatalogService catalogs, NodeReplacement replacement)
            throws IOException {
        NodeRegistration registration = addService(new NodeRegistration(
                catalogs,
                objectStore,
                new NodeIdentity(
                        config.node(),
                        directory.assignDiskId(),
                        directory.hasLog(),
                        new ConfiguredStoreLocation(config))));
        directory.checkOwner(catalogs.getCatalog().clusterId(), config.node().id());
        new OperatorWait(config, security)
                .waitForDecision(
                        catalogs::getCatalog,
                        registration::findWaitReason,
                        "replace-node",
                        request ->
                                replacement.replaceNode(request.path("node_id").asInt()));
        if (directory.hasLog() && !registration.hasRegisteredDisk()) {
            IncompleteLogMarker.createMarker(Disk.LOCAL, directory.getLogDirectory());
        }
        return registration;
    }

    private void waitForCatalogDecision(
            DataDirectory directory, ObjectStore objectStore, ConfiguredStoreLocation location) throws IOException {
        Catalog known = CatalogService.readLocalCopy(directory.getCatalogFile());
        if (known == null) {
            return;
        }
        directory.checkOwner(known.clusterId(), config.node().id());
        StoreAdoption adoption = new StoreAdoption(
                objectStore,
                directory.getCatalogFile(),
                directory.getLogDirectory(),
                config.node().id(),
                location);
        new OperatorWait(config, security)
                .waitForDecision(
                        adoption::getStoredCatalog,
                        adoption::findWaitReason,
                        "adopt-store",
                        request ->
                                adoption.selectHistory(request.path("history").asText()));
    }

    private ObjectStore openObjectStore(DataDirectory directory) throws IOException {
        ConfiguredStore configured = new ConfiguredStore(config);
        Path cacheDirectory = config.dataDirectory().resolve("object-cache");
        ObjectStore objectStore = configured.openStore(cacheDirectory, diskSpace);
        deferredRegistration = DeferredRegistration.checkStore(configured, objectStore, directory);
        if (deferredRegistration != null) {
            addService(deferredRegistration);
        }
        if (!Files.exists(directory.getCatalogFile()) && !configured.hasCluster(objectStore)) {
            new OperatorWait(config, security)
                    .waitWithoutCatalog(() -> configured.hasCluster(objectStore)
                            ? null
                            : "object_store has no cluster. If the cluster exists, mount or correct object_store."
                                    + " For a new one, run `livemirror node --config FILE --create-cluster` once");
            // A directory may have been mounted since it was opened.
            objectStore.close();
            return openObjectStore(directory);
        }
        return objectStore;
    }

    private Transport startTransport(CatalogService catalogs) throws IOException {
        PeerSettings settings = new PeerSettings(
                catalogs.getCatalog().identity().incarnationId(),
                config.node().id(),
                config.createListenAddress(config.node().peerPort()),
                nodeId -> findPeerAddress(catalogs.getCatalog(), nodeId),
                createTls(SecurityDirectory::createPeerListenerTls),
                createTls(SecurityDirectory::createPeerConnectorTls));
        return addService(new TcpTransport(settings, networkThreadCount));
    }

    private @Nullable InetSocketAddress findPeerAddress(Catalog catalog, int nodeId) {
        NodeDefinition peer = catalog.nodes().get(nodeId);
        return config.peerAddresses()
                .getOrDefault(
                        nodeId, peer == null ? null : InetSocketAddress.createUnresolved(peer.host(), peer.peerPort()));
    }

    /** Gives the first superuser its first password, unless a superuser has one: then its absence is intended. */
    private void setFirstPassword(CatalogService catalogs) throws IOException {
        if (security == null || RoleStatements.hasAdministratorWithPassword(catalogs.getCatalog())) {
            return;
        }
        String verifier =
                ScramVerifier.fromPassword(security.readAdministratorPassword()).format();
        catalogs.update(editor -> {
            RoleDefinition administrator = editor.getCatalog().findRole(Catalog.DEFAULT_NAME);
            if (administrator != null
                    && administrator.scramVerifier() == null
                    && !RoleStatements.hasAdministratorWithPassword(editor.getCatalog())) {
                editor.putRole(administrator.withScramVerifier(verifier));
            }
        });
    }

    private Executor startStorageExecutor() {
        ThreadFactory factory = Thread.ofPlatform().name("storage-", 0).daemon().factory();
        // Half of these threads wait for the object store at any time.
        ThreadPoolExecutor background = (ThreadPoolExecutor) Executors.newFixedThreadPool(
                Math.clamp(coreCount, 4, 16),
                worker -> factory.newThread(() -> {
                    ThreadPriority.lowerCurrentThreadByHalf();
                    worker.run();
                }));
        // A thread that started on demand could inherit the low priority of a replica that is catching up.
        background.prestartAllCoreThreads();
        return background;
    }

    private void startListeners(
            CatalogService catalogs,
            CatalogPropagator propagator,
            SourceHost host,
            SqlService sql,
            Administration administration,
            NodeMetrics metrics)
            throws IOException {
        NodeDefinition node = config.node();
        Authenticator authenticator = new Authenticator(
                catalogs::getCatalog,
                security != null,
                (role, client) -> sql.getHistory().addRefusedLogin(role, client, SqlState.INVALID_PASSWORD));
        addService(new IngestServer(
                config.createListenAddress(node.ingestPort()),
                createTls(SecurityDirectory::createListenerTls),
                networkThreadCount,
                catalogs,
                authenticator,
                sql,
                host));
        addService(new HttpListener(
                config.createListenAddress(node.httpPort()),
                createTls(SecurityDirectory::createJdkListenerTls),
                node.host(),
                new HttpRoutes(
                        authenticator,
                        () -> checkHealth(catalogs, propagator, host),
                        metrics::scrape,
                        sql,
                        administration)));
    }

    /** A node stays warm while it receives replicas, because a move could otherwise take all nodes out of a load balancer. */
    private NodeHealth checkHealth(CatalogService catalogs, CatalogPropagator propagator, SourceHost host) {
        if (!acceptsSql || propagator.isOutdated(HEALTH_CONFIRMATION_TIMEOUT)) {
            return NodeHealth.NOT_READY;
        }
        boolean isReady = hasAllReplicas(catalogs, host);
        if (isReady && !hasWarmedUp && host.isWarm()) {
            hasWarmedUp = true;
        }
        return new NodeHealth(isReady && !host.isFailing(), hasWarmedUp && !host.isFailing());
    }

    /** A rolling restart stops the next node once this is true, so it also waits for replicas that have yet to be placed. */
    private boolean hasAllReplicas(CatalogService catalogs, SourceHost host) {
        return !ReplicaShortage.needsNode(catalogs.getCatalog(), config.node().id()) && host.isReady();
    }

    private static boolean waitUntilReady(SourceHost host) {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        while (!host.isReady()) {
            long nowNanos = System.nanoTime();
            progressNanos = host.isCatchingUp() ? nowNanos : progressNanos;
            if (nowNanos - startNanos > READINESS_TIMEOUT.toNanos()
                    || nowNanos - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                LOGGER.warn("Some replicas have not caught up; /health/ready shows when they have");
                return false;
            }
            LockSupport.parkNanos(READINESS_POLL_INTERVAL.toNanos());
        }
        return true;
    }

    private <T> @Nullable T createTls(Function<SecurityDirectory, T> factory) {
        return security == null ? null : factory.apply(security);
    }

    private <T extends AutoCloseable> T addService(T service) {
        services.add(service);
        return service;
    }
}
