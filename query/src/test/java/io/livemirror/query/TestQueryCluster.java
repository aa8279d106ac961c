package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.GatewayCatalogs;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.storage.IndexedColumns;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.engine.LocalStorageEngine;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Three query services over real stores, without a log: a test applies changes to both serving replicas itself. Source
 * {@code i}, from 1 to 3, is served by node {@code i} and the next one.
 */
final class TestQueryCluster implements ClusterWatermarks, GatewayCatalogs, AutoCloseable {
    static final List<Integer> IDS = List.of(1, 2, 3);
    static final TableSchema TABLE = new TableSchema(
            100,
            1,
            "public",
            "item",
            List.of(
                    new ColumnSchema(0, "id", DataType.BIGINT, false, null),
                    new ColumnSchema(1, "payload", DataType.TEXT, true, null)),
            List.of(0));

    final AtomicLong freeDiskBytes = new AtomicLong(1L << 40);
    final DiskSpace disk = new DiskSpace(1L << 40, freeDiskBytes::get);
    final TestNetwork network = new TestNetwork();
    final Map<Integer, QueryService> services = new TreeMap<>();
    final Set<Integer> unreachableNodeIds = ConcurrentHashMap.newKeySet();
    volatile boolean hasUncachedData;
    volatile boolean isStoreUnavailable;
    final Set<Integer> warmingNodeIds = ConcurrentHashMap.newKeySet();
    volatile Runnable waitListener = () -> {};
    final Map<Integer, Integer> scanCounts = new ConcurrentHashMap<>();
    volatile long sourceClockMicros;
    volatile long horizonMicros = SourceWatermark.NO_WATERMARK;

    private final Map<Integer, SortedMap<Integer, SourceStore>> storesByNode = new TreeMap<>();
    private final Map<Integer, QueryServiceOptions> serviceOptions = new TreeMap<>();
    private final Map<Integer, ClusterPins> pinsByNode = new ConcurrentSkipListMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final List<WorkerCache> workerCaches = new ArrayList<>();
    private final List<StorageEngine> engines = new ArrayList<>();
    private volatile Catalog catalog = Catalog.createInitial("test");
    volatile long savedCatalogVersion;
    volatile boolean hasSavedTransactions;
    volatile long clockSkewMicros;
    volatile Runnable confirmationListener = () -> {};

    TestQueryCluster(Path directory, int maxRunningQueries) throws IOException {
        for (int sourceId : IDS) {
            Placement placement = new Placement(IDS, IDS, getServingNodeIds(sourceId), sourceId);
            updateCatalog(editor -> editor.putSource(
                    new SourceDefinition(sourceId, "source_" + sourceId, false, false, placement, null)));
        }
        for (int nodeId : IDS) {
            Path nodeDirectory = directory.resolve("node_" + nodeId);
            StorageEngine engine = new LocalStorageEngine(
                    StorageConfiguration.createDefault(nodeDirectory.resolve("storage"), 1L << 30),
                    Disk.LOCAL,
                    new MemoryObjectStore(),
                    Clock.SYSTEM,
                    Runnable::run);
            engines.add(engine);
            SortedMap<Integer, SourceStore> stores = new TreeMap<>();
            for (int sourceId : IDS) {
                if (getServingNodeIds(sourceId).contains(nodeId)) {
                    stores.put(sourceId, engine.openStore(sourceId, null, StoreListener.NONE));
                    stores.get(sourceId).defineTable(TABLE);
                }
            }
            storesByNode.put(nodeId, stores);
            ClusterPins pins = new ClusterPins(
                    network.connectNode(nodeId),
                    new SteadyClock(Clock.SYSTEM),
                    Set.copyOf(IDS),
                    new FixedStores(stores),
                    engine,
                    timer);
            stores.forEach((sourceId, store) -> pins.limitHorizon(sourceId, store, 0));
            pinsByNode.put(nodeId, pins);
            serviceOptions.put(
                    nodeId,
                    new QueryServiceOptions(
                            new SpillSpace(nodeDirectory.resolve("spill"), Long.MAX_VALUE, disk),
                            1L << 30,
                            1L << 30,
                            1L << 29,
                            3,
                            maxRunningQueries,
                            QueryServiceOptions.DEFAULT_MAX_HELD_BYTES));
            startService(nodeId);
        }
        spreadLeases();
        var _ = timer.scheduleWithFixedDelay(this::spreadLeases, 20, 20, TimeUnit.MILLISECONDS);
    }

    private void spreadLeases() {
        pinsByNode.values().forEach(ClusterPins::applyChanges);
        pinsByNode.forEach((senderId, sender) -> pinsByNode.forEach(
                (receiverId, receiver) -> receiver.mergeLeases(senderId, sender.encodeLeases(receiverId))));
    }

    /** Replaces a node's query service, which loses its caches and keeps its stores. */
    void restartService(int nodeId) {
        services.get(nodeId).close();
        startService(nodeId);
    }

    /** The replicas upload nothing, so the worker gets all rows from them. */
    void addScanWorker(int nodeId) {

        storesByNode.put(nodeId, new TreeMap<>());
        pinsByNode.put(
                nodeId,
                new ClusterPins(
                        network.connectNode(nodeId),
                        new SteadyClock(Clock.SYSTEM),
                        Set.of(nodeId),
                        new FixedStores(new TreeMap<>()),
                        engines.getFirst(),
                        timer));
        serviceOptions.put(nodeId, serviceOptions.get(1));
        workerCaches.add(
                WorkerCache.start(new MemoryObjectStore(), engines.getFirst().getBufferPool()));
        startService(nodeId);
        services.get(nodeId).setWorkerCache(workerCaches.getLast());
        updateCatalog(
                editor -> editor.putNode(new NodeDefinition(nodeId, "localhost", 0, 0, 0, 0, "", false, false, true)));
    }

    void setMaxHeldBytes(int nodeId, long maxHeldBytes) {
        QueryServiceOptions options = serviceOptions.get(nodeId);
        serviceOptions.put(
                nodeId,
                new QueryServiceOptions(
                        options.spillSpace(),
                        options.memoryBytes(),
                        options.nativeMemoryBytes(),
                        options.queryMemoryBytes(),
                        options.threadCount(),
                        options.maxRunningQueries(),
                        maxHeldBytes));
        restartService(nodeId);
    }

    private void startService(int nodeId) {
        services.put(
                nodeId,
                QueryService.start(
                        serviceOptions.get(nodeId),
                        network.connectNode(nodeId),
                        this,
                        this,
                        new FixedStores(storesByNode.get(nodeId)),
                        pinsByNode.get(nodeId)));
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public Catalog confirmCatalog() {
        confirmationListener.run();
        return catalog;
    }

    @Override
    public boolean isStoreUnavailable() {
        return isStoreUnavailable;
    }

    private synchronized void updateCatalog(Consumer<CatalogEditor> edit) {
        CatalogEditor editor = new CatalogEditor(catalog);
        edit.accept(editor);
        catalog = editor.build();
    }

    void raiseFeatureLevel() {
        updateCatalog(editor -> IDS.forEach(nodeId -> editor.registerFeatures(nodeId, FeatureRange.SUPPORTED)));
    }

    /** Indexes the column {@code payload}, and returns it. The replicas build the index in the background. */
    IndexedColumns createPayloadIndex() {
        updateCatalog(editor -> {
            editor.putTable(
                    new TableDefinition(TABLE, List.of(), TABLE.columns().size()));
            editor.setIndexes(TABLE.id(), List.of(new WritableTable.Index("item_payload", List.of(1), false)));
        });
        return catalog.indexes().getFirst().resolveColumns(catalog);
    }

    void dropSource(int sourceId) {
        updateCatalog(editor -> editor.removeObject(sourceId));
        getServingNodeIds(sourceId)
                .forEach(nodeId -> storesByNode.get(nodeId).computeIfPresent(sourceId, (_, store) -> {
                    store.close();
                    return null;
                }));
    }

    void setStaged(int sourceId, boolean staged) {
        updateCatalog(
                editor -> editor.putSource(getCatalog().sources().get(sourceId).withStaged(staged)));
    }

    SourceStore getStore(int nodeId, int sourceId) {
        return storesByNode.get(nodeId).get(sourceId);
    }

    /** Makes every scan of one replica fail as if its files were corrupt. */
    void corruptReplica(int nodeId, int sourceId) {
        interceptScans(nodeId, sourceId, _ -> {
            throw new LivemirrorException(SqlState.DATA_CORRUPTED, "wrong checksum");
        });
    }

    Path getSpillDirectory(int nodeId) {
        return serviceOptions.get(nodeId).spillSpace().getDirectory();
    }

    /** Passes the row groups of every scan of one replica through {@code interceptor}. */
    void interceptScans(int nodeId, int sourceId, UnaryOperator<Object> interceptor) {
        storesByNode
                .get(nodeId)
                .compute(
                        sourceId,
                        (_, store) -> mapResults(
                                SourceStore.class,
                                store,
                                "pinSnapshot",
                                pin -> mapResults(SnapshotPin.class, (SnapshotPin) pin, "getRowGroups", interceptor)));
    }

    private static <T> T mapResults(Class<T> type, T target, String methodName, UnaryOperator<Object> mapper) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(target, arguments);
                    return method.getName().equals(methodName) ? mapper.apply(result) : result;
                }));
    }

    /** Applies one transaction to both replicas of a source, and makes it visible. */
    void commitTransaction(int sourceId, long timestampMicros, Consumer<ChangeBatchBuilder> changes) {
        ChangeBatchBuilder builder = new ChangeBatchBuilder(
                0,
                (_, encoded) -> getServingNodeIds(sourceId)
                        .forEach(nodeId -> getStore(nodeId, sourceId)
                                .applyBatch(ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (_, _) -> TABLE))));
        builder.beginTransaction(1, timestampMicros);
        changes.accept(builder);
        builder.commit();
        builder.flush();
        advanceWatermark(sourceId, timestampMicros);
    }

    /** Inserts, in each source, the ids below {@code 3 * rowCount} that are congruent to it. */
    void insertRows(long timestampMicros, int rowCount, int payloadLength) {
        ChangeRow row = new ChangeRow(TABLE);
        for (int sourceId : IDS) {
            commitTransaction(sourceId, timestampMicros, builder -> {
                for (long index = 0; index < rowCount; index++) {
                    row.setLong(0, 3 * index + sourceId - 1);
                    row.setText(1, "p".repeat(payloadLength) + index);
                    builder.insert(row);
                }
            });
        }
    }

    void advanceWatermark(int sourceId, long watermarkMicros) {
        getServingNodeIds(sourceId).forEach(nodeId -> getStore(nodeId, sourceId).advanceWatermark(watermarkMicros));
    }

    /** Truncates the table everywhere, and moves every horizon past all earlier snapshots. */
    void discardHistory(long timestampMicros) {
        IDS.forEach(sourceId -> commitTransaction(sourceId, timestampMicros, builder -> builder.truncate(TABLE)));
        storesByNode
                .values()
                .forEach(stores -> stores.values().forEach(store -> {
                    store.advanceHorizon(timestampMicros);
                    store.doWork();
                }));
    }

    @Override
    public boolean hasSavedTransaction(int sourceId) {
        return hasSavedTransactions;
    }

    @Override
    public WatermarkView getView() {
        return new View();
    }

    @Override
    public WatermarkView getCurrentView() {
        return getView();
    }

    @Override
    public AtomicInteger getLocalScanCount() {
        return new AtomicInteger();
    }

    @Override
    public long getSavedCatalogVersion(int sourceId) {
        return savedCatalogVersion;
    }

    @Override
    public WatermarkView waitForAdvance(WatermarkView previousView, long timeoutNanos) throws InterruptedException {
        waitListener.run();
        TimeUnit.NANOSECONDS.sleep(Math.min(timeoutNanos, 1_000_000));
        return getView();
    }

    @Override
    public void close() {
        services.values().forEach(QueryService::close);
        network.close();
        timer.close();
        pinsByNode.values().forEach(pins -> IDS.forEach(pins::removeReplica));
        storesByNode.values().forEach(stores -> stores.values().forEach(SourceStore::close));
        workerCaches.forEach(WorkerCache::close);
        engines.forEach(StorageEngine::close);
    }

    private static List<Integer> getServingNodeIds(int sourceId) {
        return List.of(sourceId, sourceId % 3 + 1);
    }

    private final class View implements WatermarkView {
        @Override
        public SourceWatermark findSource(int sourceId) {
            if (!getCatalog().sources().containsKey(sourceId)) {
                return null;
            }
            List<SourceWatermark.Replica> replicas = getServingNodeIds(sourceId).stream()
                    .filter(nodeId -> !unreachableNodeIds.contains(nodeId))
                    .map(nodeId -> new SourceWatermark.Replica(
                            nodeId, getStore(nodeId, sourceId).getWatermark(), warmingNodeIds.contains(nodeId)))
                    .sorted(Comparator.comparingLong(SourceWatermark.Replica::watermarkMicros)
                            .reversed())
                    .toList();
            long watermark = replicas.getFirst().watermarkMicros();
            return new SourceWatermark(
                    sourceId, watermark, watermark == SourceWatermark.FINISHED_WATERMARK, 0, replicas);
        }

        @Override
        public long getHorizonMicros() {
            return horizonMicros;
        }

        @Override
        public long getCatalogVersion() {
            return savedCatalogVersion;
        }

        @Override
        public long getClusterMicros() {
            return sourceClockMicros;
        }

        @Override
        public int getScanCount(int nodeId) {
            return scanCounts.getOrDefault(nodeId, 0);
        }

        @Override
        public Lag computeLag(int[] sourceIds, long snapshotMicros) {
            int slowestSourceId = Arrays.stream(sourceIds)
                    .boxed()
                    .min(Comparator.comparingLong(id -> findSource(id).watermarkMicros()))
                    .orElseThrow();
            return new Lag(
                    Math.max(0, sourceClockMicros - snapshotMicros), slowestSourceId, clockSkewMicros, slowestSourceId);
        }
    }

    private final class FixedStores implements ServingStores {
        private final SortedMap<Integer, SourceStore> stores;

        FixedStores(SortedMap<Integer, SourceStore> stores) {
            this.stores = stores;
        }

        @Override
        public boolean mayHaveUncachedData() {
            return hasUncachedData;
        }

        @Override
        public SourceStore findStore(int sourceId) {
            return stores.get(sourceId);
        }

        @Override
        public SortedMap<Integer, SourceStore> getStores() {
            return stores;
        }
    }
}
