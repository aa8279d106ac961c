package io.livemirror.query;

import io.livemirror.catalog.GatewayCatalogs;
import io.livemirror.cluster.snapshot.NamedSnapshotPins;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.execution.scheduler.TaskTimes;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in distributed queries: the gateway of its own sessions, and the worker of all gateways. */
public final class QueryService implements QueryGateway, AutoCloseable {
    static final int TICK_MILLIS = 100;
    static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;

    private static final Logger LOGGER = LoggerFactory.getLogger(QueryService.class);

    /** A younger snapshot retains too little to be worth a failed query. */
    private static final Duration MIN_REVOKED_PIN_AGE = Duration.ofSeconds(10);

    /** The gateway's part of a query cannot move, so it waits longer for its disk than a fragment does. */
    private static final int STALLED_DISK_TICKS = 8 * TICKS_PER_SECOND;

    private final QueryNode node;
    private final DiskProbe diskProbe;
    private int stalledDiskTickCount;
    private final ServingStores stores;
    private int fullDiskTickCount;
    private final GatewayQuery.Services services;
    private final FragmentWorker worker;
    private final PermitCoordinator permitCoordinator;
    private final PinClient pinClient;
    private final PinServer pinServer;
    private final IndexMaintainer indexMaintainer;

    private final Set<GatewayQuery> queries = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("query-timer").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    private QueryService(
            QueryServiceOptions options,
            Transport transport,
            GatewayCatalogs catalogs,
            ClusterWatermarks watermarks,
            ServingStores stores,
            ClusterPins leases) {
        this.stores = stores;
        diskProbe = new DiskProbe(options.spillSpace().getDirectory());
        MemoryPool memory = new MemoryPool(options.memoryBytes(), options.nativeMemoryBytes());
        node = new QueryNode(
                options,
                new LoopbackTransport(transport, timer),
                catalogs,
                watermarks,
                new QueryScheduler(
                        options.threadCount(), memory, options.spillSpace().getPool()),
                memory,
                new PinRegistry(transport.getLocalNodeId(), leases),
                new FragmentCodec(),
                new NodeCover(transport.getLocalNodeId()),
                new CacheRefresher(stores, timer),
                new DownloadMonitor(stores, catalogs));
        RemoteFragments remoteFragments = new RemoteFragments(node);
        QueryCosts costs = new QueryCosts();
        services = new GatewayQuery.Services(
                node,
                remoteFragments,
                new SnapshotChooser(node, Clock.SYSTEM),
                new GatewaySnapshots(node),
                costs,
                new CostPredictor(node, stores, costs),
                new GatewayAdmission(node),
                new ScanWorkers(catalogs, remoteFragments));
        permitCoordinator = new PermitCoordinator(node.transport());
        pinClient = new PinClient(node.transport());
        pinServer = new PinServer(node);
        worker = new FragmentWorker(node, pinClient);
        indexMaintainer = new IndexMaintainer(catalogs, stores);
    }

    /** Starts the service and makes it the receiver of {@link Channel#QUERY}. */
    public static QueryService start(
            QueryServiceOptions options,
            Transport transport,
            GatewayCatalogs catalogs,
            ClusterWatermarks watermarks,
            ServingStores stores,
            ClusterPins leases) {
        QueryService service = new QueryService(options, transport, catalogs, watermarks, stores, leases);
        service.timer.execute(TimeSlice.FORWARDING::applyToCurrentThread);
        service.node.transport().register(Channel.QUERY, service.new Receiver());
        var _ = service.timer.scheduleWithFixedDelay(service::onTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        return service;
    }

    @Override
    public QueryResult startQuery(QueryRequest request) {
        AtomicLong reachedCostNanos = new AtomicLong();
        return new PreemptibleResult(
                request.owner(),
                owner -> startAttempt(request, () -> new GatewayQuery(services, request, owner, reachedCostNanos)));
    }

    private QueryResult startAttempt(QueryRequest request, Supplier<GatewayQuery> queryFactory) {
        return QueryTask.canRunOnCaller()
                        && request.transactionSnapshot() == null
                        && services.costs().mayRunOnCaller(request.plan(), request.isAggregateCacheEnabled())
                ? new CallerRunResult(queryFactory.get(), queries, () -> startOnQueryThread(queryFactory.get()))
                : startOnQueryThread(queryFactory.get());
    }

    private QueryResult startOnQueryThread(GatewayQuery query) {
        queries.add(query);
        query.start(() -> queries.remove(query));
        return query.getResult();
    }

    public void setNamedSnapshots(NamedSnapshotPins pins) {
        node.pins().setNamedSnapshots(pins);
    }

    /** Lets this node run fragments as a scan worker. */
    public void setWorkerCache(WorkerCache cache) {
        worker.setWorkerCache(cache);
    }

    int getExportedPinCount() {
        return pinServer.getSessionCount();
    }

    QueryNode getNode() {
        return node;
    }

    @Override
    public OptionalLong findLeasedDefinitionVersion(long timestampMicros) {
        return node.pins().getLeases().findDefinitionVersion(timestampMicros);
    }

    @Override
    public TransactionSnapshot createTransactionSnapshot() {
        return services.snapshots().createTransaction();
    }

    @Override
    public boolean hasSentNothing(int sourceId) {
        SourceWatermark watermark = node.watermarks().getView().findSource(sourceId);
        return watermark != null
                && watermark.watermarkMicros() == SourceWatermark.NO_WATERMARK
                && !node.watermarks().hasSavedTransaction(sourceId);
    }

    @Override
    public List<PinStatus> listPins() {
        return node.pins().getLeases().listPins();
    }

    @Override
    public List<TaskTimes> listTasks() {
        return node.scheduler().getHistory().listTasks();
    }

    /** Returns how many queries and fragments this node has started. */
    public long countTasks() {
        return node.scheduler().countTasks();
    }

    @Override
    public MemoryPool getMemoryPool() {
        return node.memory();
    }

    @Override
    public RoleMemories.RoleMemory getRoleMemory(QueryOwner owner) {
        return node.scheduler().getRoleMemory(owner);
    }

    @Override
    public Map<Integer, GroupLoad> measureGroupLoads() {
        return queries.stream()
                .collect(Collectors.toMap(GatewayQuery::getGroupId, GatewayQuery::measureLoad, GroupLoad::addLoad));
    }

    /** Returns the heap bytes that the queries and fragments on this node have reserved. */
    public long getReservedMemoryBytes() {
        return node.memory().getReservedBytes();
    }

    /** Returns how many queries of this gateway wait for admission. */
    public int getQueuedQueryCount() {
        return measureGroupLoads().values().stream()
                .mapToInt(GroupLoad::queuedCount)
                .sum();
    }

    public long getSpilledBytes() {
        return node.options().spillSpace().getUsedBytes();
    }

    /** Cancels this gateway's queries. Other gateways move this node's fragments to other replicas. */
    @Override
    public void close() {
        timer.shutdownNow();
        indexMaintainer.close();
        queries.forEach(query -> query.getResult()
                .cancel(new LivemirrorException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down")));
        worker.cancelAllFragments();
        pinServer.close();

        node.scheduler().close();
    }

    private void onTick() {
        try {
            services.snapshots().onTick();
            services.remoteFragments().onTick();
            services.workers().onTick();
            node.downloads().onTick();
            worker.onTick();
            pinClient.onTick();
            pinServer.onTick();
            failQueriesOnStalledDisk();
            queries.forEach(GatewayQuery::onTick);
            services.admission().onTick();
            permitCoordinator.onTick();

            node.scheduler().adjustSlotCounts(stores.getReplayCpuNanos());
            revokePinIfDiskIsFull();
        } catch (RuntimeException | OutOfMemoryError e) {
            // Escaping would end the schedule, and with it every lease and timeout.
            LOGGER.error("the query timer failed", e);
        }
    }

    private void failQueriesOnStalledDisk() {
        List<GatewayQuery> blockedQueries = queries.stream()
                .filter(query -> query.sampleBlockedTickCount() >= 2 * TICKS_PER_SECOND)
                .toList();
        stalledDiskTickCount = diskProbe.onTick(!blockedQueries.isEmpty()) ? stalledDiskTickCount + 1 : 0;
        if (stalledDiskTickCount >= STALLED_DISK_TICKS
                && node.catalogs().getCatalog().sources().values().stream()
                        .noneMatch(source -> source.placement().servingNodeIds().equals(List.of(node.getId())))) {
            blockedQueries.forEach(query -> query.abandonQuery(new LivemirrorException(
                    SqlState.IO_ERROR,
                    "the disk of node %d has stalled; run the statement on another node".formatted(node.getId()))));
        }
    }

    /** Gives up one old snapshot at a time, and then waits for the files that only it kept to be deleted. */
    private void revokePinIfDiskIsFull() {
        boolean hasRoom = node.options().spillSpace().getDisk().hasRoomFor(DiskSpace.Use.PINS)
                && !node.pins().getLeases().hasExcessPinnedMemory();
        fullDiskTickCount = hasRoom ? 0 : fullDiskTickCount + 1;
        if (fullDiskTickCount % TICKS_PER_SECOND == 1) {
            node.pins().revokeOldestPin(MIN_REVOKED_PIN_AGE);
        }
    }

    private final class Receiver implements MessageReceiver {
        @Override
        public void onMessage(int senderNodeId, ByteBuffer message) {
            MessageType type = MessageType.readFrom(message);
            long id = message.getLong();
            switch (type) {
                case START, START_CACHED -> worker.onStart(type, senderNodeId, id, message);
                case CHUNK, CREDIT, POLL, CANCEL, SUSPEND -> worker.onMessage(type, senderNodeId, id, message);
                case EXCHANGE_STATUS, EXCHANGE_DATA, EXCHANGE_END ->
                    worker.onExchangeMessage(type, senderNodeId, id, message);
                case PERMITS -> permitCoordinator.onPermits(senderNodeId, message);
                case GRANTS -> services.admission().groupPermits.onGrants(senderNodeId, message);
                case COST_PERMITS -> services.admission().coordinator.onPermits(senderNodeId, id, message);
                case COST_GRANTS -> services.admission().cluster.onGrants(senderNodeId, id, message);
                case PIN_OPEN, PIN_LIST, PIN_READ, PIN_RENEW, PIN_CLOSE ->
                    pinServer.onMessage(type, senderNodeId, id, message);
                case PIN_REPLY, PIN_FAILURE -> pinClient.onMessage(type, senderNodeId, id, message);
                case RESULT, FAILURE, CHUNK_REQUEST, RELEASE_REQUEST, COST_REPORT ->
                    services.remoteFragments().onMessage(type, senderNodeId, id, message);
            }
        }

        @Override
        public void onDisconnected(int nodeId) {
            services.workers().onDisconnected(nodeId);
            services.remoteFragments().onDisconnected(nodeId);
            pinClient.onDisconnected(nodeId);
            pinServer.onDisconnected(nodeId);
        }
    }
}
