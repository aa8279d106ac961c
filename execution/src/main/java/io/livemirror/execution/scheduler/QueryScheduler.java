package io.livemirror.execution.scheduler;

import io.livemirror.core.time.ChangeStage;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Shares a node's cores among queries. Query code is ordinary blocking code on a {@link QueryThread}, which runs only
 * while it holds a slot of its {@link SlotPool}. It gives the slot up while it blocks, and between morsels if a more
 * urgent request waits.
 *
 * <p>A query runs in the foreground pool, at normal OS priority, while it is {@linkplain TaskPriority#isShort short}, so it
 * never waits for a scan. It then moves to the background pool, which has low OS priority. Each pool has only as
 * many slots as its {@link SlotThrottle} finds idle cores for.
 */
public final class QueryScheduler implements AutoCloseable {
    /** The share of the cores that a pool leaves idle while replay is delayed. The background leaves more, so it shrinks first. */
    private static final double FOREGROUND_HEADROOM = 0.17;

    private static final double BACKGROUND_HEADROOM = 0.22;

    /** At any load, a pool gets this share of the cores, and at least its minimum below. */
    private static final double GUARANTEED_SHARE = 1.0 / 16;

    private static final double MIN_FOREGROUND_CORES = 2;
    private static final double MIN_BACKGROUND_CORES = 1.5;
    /** Less replay than this needs no idle core. Throttling for it would only make nodes that share a machine yield to each other's scans. */
    private static final double MIN_PROTECTED_REPLAY_CORES = 0.05;

    /** Queries that use a smaller share of the cores do not delay replay. */
    private static final double MIN_SCANNING_SHARE = 0.125;

    private static final long MIN_IDLE_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The threads that are in {@link QueryTask#waitForConsumer}. */
    final AtomicInteger suspendedThreadCount = new AtomicInteger();

    /** The node's budget for all queries, against which threads reserve their large batches. */
    final MemoryPool memory;

    private final RoleMemories roleMemories;

    /** The scheduler's own threads. */
    final Set<QueryThread> threads = ConcurrentHashMap.newKeySet();

    /** See {@link QueryTask#setHasUnreadResult}. */
    final Set<QueryTask> unreadTasks = ConcurrentHashMap.newKeySet();

    final AtomicInteger memoryWaiterCount = new AtomicInteger();

    final SlotPool foreground;
    final SlotPool background;

    private final int slotCount;
    private final TaskHistory history = new TaskHistory();
    private final LongAdder taskCount = new LongAdder();
    private final IdleCores idleCores = new IdleCores();
    private final ReplayHeadroom headroom = new ReplayHeadroom();
    private long previousReplayCpuNanos;
    private long idleReplayNanos;
    private long adjustedNanos = System.nanoTime();
    private final AtomicInteger createdThreadCount = new AtomicInteger();
    // A new thread inherits the OS priority of the thread that starts it, and starting one must not stall a network
    // thread. After this executor is shut down, the caller starts the thread.
    private final ThreadPoolExecutor threadStarter = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("query-starter").daemon().factory(),
            (action, _) -> action.run());

    /** Creates a scheduler without a limit on spill files. */
    public QueryScheduler(int slotCount, MemoryPool memory) {
        this(slotCount, memory, new MemoryPool(Long.MAX_VALUE));
    }

    public QueryScheduler(int slotCount, MemoryPool memory, MemoryPool spillPool) {
        this.memory = memory;
        this.slotCount = slotCount;
        foreground = createPool(MIN_FOREGROUND_CORES, FOREGROUND_HEADROOM, false);
        background = createPool(MIN_BACKGROUND_CORES, BACKGROUND_HEADROOM, true);
        roleMemories = new RoleMemories(memory, spillPool);
        spillPool.setHolderLister(this::listRunningTasks);
        memory.setHolderLister(this::listRunningTasks);
        threadStarter.prestartCoreThread();
    }

    private SlotPool createPool(double minCores, double headroomShare, boolean isBackground) {
        int coreCount = idleCores.getCoreCount();
        SlotThrottle throttle = new SlotThrottle(
                slotCount, Math.max(minCores, GUARANTEED_SHARE * coreCount), headroomShare * coreCount);
        return new SlotPool(slotCount, isBackground, throttle, this::startThread);
    }

    /** Returns the scheduling state of new work that belongs to no role. */
    public QueryTask createTask(boolean hasFreshnessLimit) {
        return createTask(hasFreshnessLimit, QueryOwner.SYSTEM);
    }

    /** Returns the scheduling state of a new query or fragment. */
    public QueryTask createTask(boolean hasFreshnessLimit, QueryOwner owner) {
        taskCount.increment();
        return new QueryTask(this, hasFreshnessLimit, owner);
    }

    public RoleMemories.RoleMemory getRoleMemory(QueryOwner owner) {
        return roleMemories.getMemory(owner);
    }

    public TaskHistory getHistory() {
        return history;
    }

    public long countTasks() {
        return taskCount.sum();
    }

    public int getSlotCount() {
        return slotCount;
    }

    /** Adapts the pools to the machine's load. One thread calls it about ten times a second, with replay's total CPU time. */
    public void adjustSlotCounts(long replayCpuNanos) {
        long elapsedNanos = System.nanoTime() - adjustedNanos;
        adjustedNanos += elapsedNanos;
        double idleCoreCount = idleCores.measureIdleCores(elapsedNanos);
        boolean isReplaying =
                replayCpuNanos - previousReplayCpuNanos > MIN_PROTECTED_REPLAY_CORES * (double) elapsedNanos;
        previousReplayCpuNanos = replayCpuNanos;
        idleReplayNanos = isReplaying ? 0 : idleReplayNanos + elapsedNanos;
        double headroomFraction = headroom.updateFraction(
                ChangeStage.REPLAY_QUEUE.getDelayCount(),
                ChangeStage.REPLAY_QUEUE.getSlowDelayCount(),
                background.throttle.getUsedCores() + foreground.throttle.getUsedCores()
                        >= MIN_SCANNING_SHARE * idleCores.getCoreCount());
        boolean isReplayIdle = idleReplayNanos >= MIN_IDLE_REPLAY_NANOS;
        for (SlotPool pool : List.of(foreground, background)) {
            int throttledCount = pool.throttle.computeSlotCount(
                    pool.getSlotCount(),
                    pool.getWaitingCount() > 0,
                    elapsedNanos,
                    idleCoreCount,
                    isReplayIdle ? 0 : headroomFraction);
            pool.setSlotCount(isReplayIdle ? Math.max(slotCount, throttledCount) : throttledCount);
            // A lock's holder can wait for memory, a device or a slot. Other queries get the slots of those that it
            // blocks.
            pool.setBlockedCount((int) threads.stream()
                    .filter(thread -> thread.sampleIsBlockedInSlot(pool))
                    .count());
        }
        background.grantOverdueRequest();
    }

    /** Ends idle threads, and the others when their work is done. */
    @Override
    public void close() {
        threadStarter.shutdown();
        foreground.close();
        background.close();
    }

    private List<QueryTask> listRunningTasks() {
        return Stream.concat(
                        threads.stream().flatMap(thread -> Stream.ofNullable(thread.currentTask)), unreadTasks.stream())
                .distinct()
                .toList();
    }

    private void startThread(SlotRequest request) {
        threadStarter.execute(new QueryThread(this, "query-" + createdThreadCount.incrementAndGet(), request)::start);
    }
}
