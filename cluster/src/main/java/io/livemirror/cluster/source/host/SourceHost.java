package io.livemirror.cluster.source.host;

import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderLink;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.replay.ReplayThreads;
import io.livemirror.cluster.source.watermark.LagAnalyzer;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.time.Clock;
import io.livemirror.log.loop.BatchingPool;
import io.livemirror.log.loop.EventLoop;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.log.wal.WriteAheadLog;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's replicas of all sources, following the catalog's placement. Thread-safe.
 *
 * <p>One log thread owns all replication state, one thread writes the write-ahead log, a pool replays, another
 * replays backlogs, and two more make the blocking reads of the log and the object store.
 */
public final class SourceHost implements IngestService, ServingStores, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceHost.class);
    /** A backlog takes one read per entry. At 1 ms a read, this is well above the 12,000 entries a second of the peak. */
    private static final int LOG_READ_THREAD_COUNT = 32;

    private static final int MIN_RESTORE_THREAD_COUNT = 4;
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TARGET_REPLAY_WAIT = Duration.ofNanos(500_000);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final ExecutorService writeExecutor;
    private final ExecutorService readExecutor;
    private final ExecutorService restoreExecutor;
    private final ExecutorService catchUpExecutor;
    private final BatchingPool replayPool;
    private final SourceNode node;
    private final StorageEngine storage;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    private SourceHost(
            SourceHostOptions options,
            Transport transport,
            CatalogService catalogs,
            StorageEngine storage,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.storage = storage;
        Consumer<Throwable> onFailure = cause -> {
            if (!closed.get() && failure.complete(cause)) {
                fatalErrorHandler.accept(cause);
            }
        };
        loop = new EventLoop("log", onFailure);
        transport.assignChannel(Channel.LOG, loop.getPoller());
        transport.assignChannel(Channel.CONTROL, loop.getPoller());
        writeExecutor = createPool("log-write-", 1, onFailure);
        writeExecutor.execute(TimeSlice.FORWARDING::applyToCurrentThread);
        ThreadFactory readThreads = createThreadFactory("log-read-", onFailure);
        // Replay waits for the prefetch of its keys, which these threads run too.
        readExecutor = Executors.newFixedThreadPool(
                LOG_READ_THREAD_COUNT, worker -> readThreads.newThread(TimeSlice.PROCESSING.wrapThreadBody(worker)));
        // Unlike replay, a running restore cannot move to another pool once it has starved.
        restoreExecutor = createLowPriorityPool(
                "restore-",
                Math.max(MIN_RESTORE_THREAD_COUNT, options.replayThreadCount()),
                ThreadPriority::lowerCurrentThreadByHalf,
                onFailure);
        catchUpExecutor = createLowPriorityPool(
                "catch-up-", options.replayThreadCount(), ThreadPriority::lowerCurrentThread, onFailure);
        replayPool = new BatchingPool(
                options.replayThreadCount(), TARGET_REPLAY_WAIT.toNanos(), createThreadFactory("replay-", onFailure));
        WalEnvironment environment = new WalEnvironment(
                Disk.LOCAL,
                options.logDirectory(),
                Clock.SYSTEM,
                new SecureRandom(),
                loop,
                writeExecutor,
                readExecutor);
        node = new SourceNode(
                options,
                environment,
                transport,
                catalogs,
                storage,
                new ReplayPools(replayPool, catchUpExecutor),
                restoreExecutor);
    }

    private record ReplayPools(BatchingPool replayPool, ExecutorService catchUpExecutor) implements ReplayThreads {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        @Override
        public void executeTask(Priority priority, Runnable task) {
            if (priority == Priority.CATCH_UP) {
                catchUpExecutor.execute(task);
            } else {
                replayPool.submitTask(task, priority == Priority.OLDEST);
            }
        }

        @Override
        public void offerTask(Runnable task) {
            replayPool.offerTask(task);
        }

        @Override
        public long measureTask(Runnable task, boolean isExact) {
            long startNanos = readClock(isExact);
            task.run();
            return readClock(isExact) - startNanos;
        }

        private static long readClock(boolean isExact) {
            return isExact ? THREADS.getCurrentThreadCpuTime() : System.nanoTime();
        }
    }

    /**
     * Recovers the log and starts the threads.
     *
     * @param catalogs must have loaded the object store's newest catalog after this process started
     * @param fatalErrorHandler is called once if the log cannot continue, as after a failed write; it stops the node
     */
    public static SourceHost start(
            SourceHostOptions options,
            Transport transport,
            CatalogService catalogs,
            StorageEngine storage,
            Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        SourceHost host = new SourceHost(options, transport, catalogs, storage, fatalErrorHandler);
        LOGGER.info("Recovered {} MiB of log", host.node.getLog().getLiveBytes() >> 20);
        host.loop.start(host::runCycle);
        return host;
    }

    @Override
    public IngestStream openStream(int sourceId, IngestListener listener) {
        return node.openStream(sourceId, listener);
    }

    @Override
    public SenderPosition getSavedPosition(int sourceId) {
        return callNode(current -> current.getSavedPosition(sourceId));
    }

    /** See {@link SourceNode#receiveFrame}. */
    public void receiveFrame(SenderLink link, IngestMessage.Frame frame, Runnable handledListener) {
        node.receiveFrame(link, frame, handledListener);
    }

    public LagAnalyzer getLagAnalyzer() {
        return node.getWatermarks().getLagAnalyzer();
    }

    public int getNodeId() {
        return node.getNodeId();
    }

    /** Returns the time between two small batches of one source that this node can afford. */
    public long getBatchIntervalMicros() {
        return node.getBatchInterval().getMicros();
    }

    public long getSteadyMicros() {
        return node.getClock().getMicros();
    }

    @Override
    public @Nullable SourceStore findStore(int sourceId) {
        return node.findStore(sourceId);
    }

    @Override
    public SortedMap<Integer, SourceStore> getStores() {
        return node.getStores();
    }

    /** Makes senders wait while {@code check}, which must not block, finds no room on the disk for the live log's bytes. */
    public void setDiskSpaceCheck(LongPredicate check) {
        WriteAheadLog wal = node.getLog().getWal();
        loop.execute(() -> node.getLog().setDiskSpaceCheck(() -> {
            boolean hasRoom = check.test(wal.getLiveBytes());
            wal.setDiskLow(!hasRoom);
            return hasRoom;
        }));
    }

    /** See {@link SourceNode#setWarmUpMeter}. */
    public void setWarmUpMeter(Supplier<WarmUpWork> meter) {
        loop.execute(() -> node.setWarmUpMeter(meter));
    }

    /** Returns whether this node has been unable to save for some seconds. */
    public boolean isFailing() {
        return node.isFailing();
    }

    public WatermarkTable getWatermarks() {
        return node.getWatermarks();
    }

    public ClusterPins getPins() {
        return node.getPins();
    }

    /** Returns the status of every source in the cluster, by id. */
    public List<SourceStatus> getSourceStatuses() {
        return node.getWatermarks().getStatuses();
    }

    /** Returns the status of each source that this node serves, without causing any traffic. */
    public List<SourceStatus> getLocalSourceStatuses() {
        return node.getWatermarks().getLocalStatuses(node.getNodeId());
    }

    /** Returns whether every replica here has the placement's voters, counts in its quorum and has caught up. */
    public boolean isReady() {
        return !failure.isDone() && !closed.get() && checkCondition(node::isReady);
    }

    /** Returns whether every replica here runs at full speed. */
    public boolean isWarm() {
        return checkCondition(node::isWarm);
    }

    /** Returns whether a replica here is behind and can catch up. */
    public boolean isCatchingUp() {
        return checkCondition(node::isCatchingUp);
    }

    /** Returns the size of the write-ahead log that checkpoints have not released. */
    public long getLogBytes() {
        return call(() -> node.getLog().getLiveBytes());
    }

    /** Returns the bytes of all records that this process has made durable in the write-ahead log. */
    public long getLogWrittenBytes() {
        return call(() -> node.getLog().getWrittenBytes());
    }

    /** Returns the total duration of the log writes that took 20 ms or more. */
    public Duration getLogStallTime() {
        return Duration.ofNanos(call(() -> node.getLog().getStallNanos()));
    }

    /** Lets a source write checkpoints again, without its rows of the tables that its leader cannot read. */
    public void discardUnreadableRows(int sourceId) {
        if (!call(() -> node.discardUnreadableRows(sourceId))) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "node %d does not lead the source, or can read all its tables; system.sources has its leader_node_id and its error"
                            .formatted(node.getNodeId()));
        }
    }

    /** Runs {@code operation} on the log thread, and returns its result. */
    public <T> T callNode(Function<SourceNode, T> operation) {
        return call(() -> operation.apply(node));
    }

    /** Transfers this node's leaderships, and returns when it has none or after 2 s. It still answers queries. */
    public void transferLeaderships() {
        long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        loop.execute(() -> node.getLog().beginStopping());
        while (call(node::hasTransferableLeadership) && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    @Override
    public long getReplayCpuNanos() {
        return replayPool.getCpuNanos();
    }

    @Override
    public boolean mayHaveUncachedData() {
        return storage.getObjectStore().hasCacheOverflowed();
    }

    /** Transfers leaderships, closes the stores and stops the threads. The transport must still be open. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        try {
            if (!failure.isDone()) {
                transferLeaderships();
            }
        } catch (LivemirrorException e) {
            LOGGER.warn("Stopping without a transfer of leadership: {}", e.getMessage());
        }
        loop.close();
        try {
            waitForResult(node.closeStores());
        } catch (LivemirrorException e) {
            LOGGER.warn("Stopping before all stores have closed: {}", e.getMessage());
        }
        node.getLog().getWal().stopWaitingForSpace();
        List.of(restoreExecutor, readExecutor, writeExecutor).forEach(ExecutorService::close);
        replayPool.close();
        catchUpExecutor.close();
        try {
            node.getLog().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long runCycle() {
        long delayNanos = node.runCycle();
        return Math.min(delayNanos, replayPool.wakeThreads());
    }

    /** Returns false if the log thread does not respond, which must not end a start. */
    private boolean checkCondition(Supplier<Boolean> condition) {
        return CompletableFuture.supplyAsync(condition, loop)
                .completeOnTimeout(false, CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private <T> T call(Supplier<T> query) {
        return waitForResult(CompletableFuture.supplyAsync(query, loop));
    }

    private static <T> T waitForResult(CompletableFuture<T> result) {
        try {
            return result.get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LivemirrorException(SqlState.QUERY_CANCELED, "interrupted while waiting for the log thread", e);
        } catch (ExecutionException | TimeoutException e) {
            throw new LivemirrorException(SqlState.INTERNAL_ERROR, "the log thread did not respond: " + e, e);
        }
    }

    private static ExecutorService createPool(String namePrefix, int threadCount, Consumer<Throwable> onFailure) {
        return Executors.newFixedThreadPool(threadCount, createThreadFactory(namePrefix, onFailure));
    }

    /** Rebuilding a replica takes every core that it can get, which must not delay the replicas that are serving. */
    private static ExecutorService createLowPriorityPool(
            String namePrefix, int threadCount, Runnable priorityChange, Consumer<Throwable> onFailure) {
        ThreadFactory factory = createThreadFactory(namePrefix, onFailure);
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                worker -> factory.newThread(() -> {
                    priorityChange.run();
                    worker.run();
                }),
                // A store's background job can end after the host has closed.
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private static ThreadFactory createThreadFactory(String namePrefix, Consumer<Throwable> onFailure) {
        return Thread.ofPlatform()
                .name(namePrefix, 1)
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> onFailure.accept(cause))
                .factory();
    }
}
