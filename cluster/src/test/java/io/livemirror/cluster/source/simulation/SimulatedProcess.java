package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.CatalogExchange;
import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.placement.Balancer;
import io.livemirror.cluster.placement.LoadReport;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.CheckpointContents;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.TableSet;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.memory.MemoryUsage;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.storage.object.DroppedSources;
import io.livemirror.storage.object.ObjectReferences;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** One run of a node: the production {@link SourceNode} and storage engine on simulated threads. */
final class SimulatedProcess implements CatalogExchange.StoreReader {
    final SourceNode sourceNode;
    final Balancer balancer;
    final List<SnapshotPin> openPins = new ArrayList<>();
    final Map<Integer, Long> savedWatermarksAtStart = new HashMap<>();

    private final Scheduler scheduler;
    final SimulatedNode node;
    final CatalogService catalogs;
    final StorageEngine engine;
    private final List<SourceStore> openedStores = new ArrayList<>();
    private final Queue<Runnable> logTasks = new ArrayDeque<>();
    private final List<Runnable> pausedTasks = new ArrayList<>();
    private final Queue<Runnable> storageTasks = new ArrayDeque<>();
    private final FaultyObjectStore objectStore;
    final SimulatedReplayThreads replayThreads;
    private final CatalogExchange exchange;
    private boolean running = true;
    private boolean paused;
    private long cycleNanos = Long.MAX_VALUE;

    SimulatedProcess(SimulatedCluster cluster, SimulatedNode node) throws IOException {
        this.node = node;
        scheduler = cluster.scheduler;
        objectStore = cluster.objectStore;
        replayThreads = new SimulatedReplayThreads(scheduler, node, this::runTask);
        cluster.senders.forEach(sender -> savedWatermarksAtStart.put(sender.sourceId, sender.savedWatermarkMicros));
        catalogs = new CatalogService(cluster.objectStore.reliableStore);
        Executor backgroundExecutor =
                createExecutor(() -> node.addedBackgroundNanos, () -> node.maximumBackgroundNanos);
        engine = new LocalStorageEngine(
                new StorageConfiguration(
                        Path.of("spill"), node.storageMemoryBytes, 16, 64, 32, 48, Duration.ofMillis(200), 16),
                new MetadataBudget(node.metadataLimitBytes),
                node.disk,
                node.objectStore,
                node,
                task -> {
                    storageTasks.add(task);
                    backgroundExecutor.execute(() -> {
                        storageTasks.remove(task);
                        task.run();
                    });
                });
        WalEnvironment environment = new WalEnvironment(
                node.disk,
                cluster.options.logDirectory(),
                node,
                scheduler.random.split(),
                this::submitLogTask,
                createExecutor(() -> node.addedWriteNanos, () -> node.maximumWriteNanos),
                createExecutor(() -> Scheduler.MILLISECOND));
        Transport transport = cluster.network.connect(node.id, this::runTask);
        exchange = new CatalogExchange(catalogs, transport, backgroundExecutor, this);
        exchange.announceProcess();
        sourceNode = new SourceNode(
                cluster.options.withDiskNeverRollsBack(node.diskNeverRollsBack),
                environment,
                transport,
                catalogs,
                new TrackingEngine(),
                replayThreads,
                backgroundExecutor);
        balancer = new Balancer(catalogs, transport, () -> LoadReport.collect(sourceNode), this::submitLogTask);
        scheduleEviction();
        scheduleCycle(0);
    }

    /** Runs {@code task} now, after a pause ends, or never if the process has ended. */
    void runTask(Runnable task) {
        if (paused) {
            pausedTasks.add(task);
        } else if (running) {
            task.run();
        }
    }

    void refreshCatalog() {
        runTask(exchange::announceProcess);
        requestRead();
    }

    @Override
    public void requestRead() {
        if (!isStoreUnavailable()) {
            runTask(catalogs::refresh);
        }
    }

    private boolean isStoreUnavailable() {
        return node.objectStore.isUnreachable;
    }

    boolean isResponsive() {
        return running && !paused;
    }

    void pause() {
        paused = running;
    }

    void resume() {
        paused = false;
        List<Runnable> tasks = List.copyOf(pausedTasks);
        pausedTasks.clear();
        tasks.forEach(this::runTask);
    }

    /** Ends the process, and frees its native memory. */
    void end() {
        running = false;
        paused = false;
        openPins.forEach(SnapshotPin::close);
        catalogs.getCatalog().sources().keySet().forEach(sourceNode.getPins()::removeReplica);
        openedStores.forEach(SourceStore::close);
        // Pending jobs hold memory until they have run, but must have no effect on the object store any more.
        objectStore.runDisconnected(() -> {
            while (!storageTasks.isEmpty()) {
                storageTasks.remove().run();
            }
        });
        engine.close();
    }

    /** The data of a simulation fits the smallest pool, which would then never read an object twice. */
    private void scheduleEviction() {
        scheduler.schedule(
                scheduler.random.nextLong(Scheduler.SECOND),
                () -> runTask(() -> {
                    engine.getBufferPool().evictAllBuffers();
                    scheduleEviction();
                }));
    }

    private Executor createExecutor(LongSupplier maximumDelayNanos) {
        return createExecutor(() -> 0, maximumDelayNanos);
    }

    private Executor createExecutor(LongSupplier addedDelayNanos, LongSupplier maximumDelayNanos) {
        return task -> scheduler.schedule(
                addedDelayNanos.getAsLong() + scheduler.random.nextLong(maximumDelayNanos.getAsLong()),
                () -> runTask(task));
    }

    private void submitLogTask(Runnable task) {
        logTasks.add(task);
        scheduleCycle(scheduler.random.nextLong(Scheduler.MILLISECOND / 2));
    }

    private void scheduleCycle(long delayNanos) {
        long dueNanos = scheduler.getNowNanos() + Math.max(1, delayNanos);
        if (dueNanos < cycleNanos) {
            cycleNanos = dueNanos;
            scheduler.schedule(dueNanos - scheduler.getNowNanos(), () -> {
                if (cycleNanos == dueNanos) {
                    runTask(this::runCycle);
                }
            });
        }
    }

    private void runCycle() {
        cycleNanos = Long.MAX_VALUE;
        try {
            for (Runnable task = logTasks.poll(); task != null; task = logTasks.poll()) {
                task.run();
            }
            scheduleCycle(sourceNode.runCycle());
        } catch (LivemirrorException e) {
            node.onFatalError(e);
            return;
        }
        node.onCycleEnded();
    }

    /** Remembers the stores, which a killed process does not close by itself. */
    private final class TrackingEngine implements StorageEngine {
        @Override
        public SourceStore openStore(int sourceId, String checkpointName, StoreListener listener) throws IOException {
            SourceStore store = engine.openStore(sourceId, checkpointName, listener);
            node.restoreCount += checkpointName == null ? 0 : 1;
            openedStores.add(store);
            node.restoreListener.run();
            return replayThreads.addReplayCost(store);
        }

        @Override
        public SnapshotPin pinCheckpoint(int sourceId, long timestamp, TableSet tables) throws IOException {
            return engine.pinCheckpoint(sourceId, timestamp, tables);
        }

        @Override
        public StoredCheckpoint findNewestCheckpoint(int sourceId) throws IOException {
            return engine.findNewestCheckpoint(sourceId);
        }

        @Override
        public CheckpointContents describeCheckpoint(int sourceId, String checkpointName) throws IOException {
            return engine.describeCheckpoint(sourceId, checkpointName);
        }

        @Override
        public ObjectStore getObjectStore() {
            return engine.getObjectStore();
        }

        @Override
        public ObjectInventory getInventory(int sourceId) {
            return engine.getInventory(sourceId);
        }

        @Override
        public ObjectReferences getReferences() {
            return engine.getReferences();
        }

        @Override
        public DroppedSources getDroppedSources() {
            return engine.getDroppedSources();
        }

        @Override
        public BufferPool getBufferPool() {
            return engine.getBufferPool();
        }

        @Override
        public MemoryUsage getMemoryUsage() {
            return engine.getMemoryUsage();
        }

        @Override
        public void close() {
            engine.close();
        }
    }
}
