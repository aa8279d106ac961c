package io.livemirror.execution.scheduler;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.execution.memory.MemoryHolder;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.MemoryWait;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's work on one node: its priority, its cancellation and its threads. Any thread may call {@link #start},
 * {@link #cancel} and {@link #signalWaiters}; the other methods are for the task's own threads, which must hold no lock.
 */
public final class QueryTask implements MemoryHolder {
    /** See {@link #computeStreamBufferBytes}. */
    public static final int MIN_STREAM_BUFFER_BYTES = 32 << 10;

    /** A task stays on one thread for this much CPU time, because waking helpers costs more than a tiny query does. */
    private static final long PARALLEL_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long ACCOUNTING_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** Less CPU time than this before a wait is not worth reading the clock. */
    private static final long MIN_ACCOUNTED_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final long DISPATCH_SLOT_RETENTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_COMPUTATION_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long COMPUTATION_SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_DEFERRED_CANCELLATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_SLOT_RETENTION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_SUSPENDED_THREADS = 64;
    /**
     * The unreserved heap that a thread retains while it waits for a client, as measured for a scan of 40 columns: the scan's
     * vectors and decoding arrays, the first window of two remote fragments, and the session's output buffer.
     */
    private static final long SUSPENDED_THREAD_BYTES = 320 << 10;

    private static final int STREAM_BUFFER_DIVISOR = 4;

    /** Foreground helpers compete with replay, so one query occupies at most this fraction of the slots. */
    private static final int FOREGROUND_SLOT_DIVISOR = 3;

    final long createdNanos = System.nanoTime();
    final TaskPriority priority;
    final WaitTimes waitTimes = new WaitTimes();
    private final QueryScheduler scheduler;
    private final boolean hasFreshnessLimit;
    private final QueryOwner owner;
    private final RoleMemories.RoleMemory roleMemory;
    private final MemoryPool memory;
    private final MemoryPool spillPool;
    private final AtomicLong runNanos = new AtomicLong();
    private final AtomicLong remoteCostNanos = new AtomicLong();
    private final Map<Integer, Long> completedNanosByNodeId = new ConcurrentHashMap<>();
    private final AtomicLong remoteHeldBytes = new AtomicLong();
    private final AtomicLong remoteCpuNanos = new AtomicLong();
    private final AtomicBoolean hasCostReport = new AtomicBoolean();
    private final AtomicLong scannedRowCount = new AtomicLong();
    private final AtomicLong queuedNanos = new AtomicLong();
    /** The threads that run the task's body or help with its loops. */
    final AtomicInteger threadCount = new AtomicInteger();

    private final List<Thread> waitingThreads = new ArrayList<>();
    // Only the task's first thread uses this list, before any other exists.
    private final List<ParallelLoop> serialLoops = new ArrayList<>();
    private volatile boolean hasClient;
    private volatile boolean isSuspended;
    private final AtomicInteger sharedWorkCount = new AtomicInteger();
    private volatile long predictedCostNanos;
    private volatile boolean isParallel;
    private volatile int gatewayNodeId = TaskTimes.GATEWAY_TASK;
    private volatile boolean isStreaming;

    private volatile boolean runsOnCaller;
    private volatile boolean hasAbandonedCaller;
    private volatile @Nullable LivemirrorException cancellation;
    private volatile @Nullable ReleaseHandler releaseHandler;
    private volatile @Nullable Preemption preemption;

    /** Carries out {@link #requestRelease}. */
    public interface ReleaseHandler {
        void requestRelease(boolean mayRestart);
    }

    private record Preemption(long firstRequestNanos, long lastRequestNanos) {}

    QueryTask(QueryScheduler scheduler, boolean hasFreshnessLimit, QueryOwner owner) {
        this.scheduler = scheduler;
        this.hasFreshnessLimit = hasFreshnessLimit;
        this.owner = owner;
        priority = new TaskPriority(hasFreshnessLimit, owner, runNanos::get);
        roleMemory = scheduler.getRoleMemory(owner);
        memory = roleMemory.getPool().createUnlimitedChild();
        spillPool = roleMemory.getSpillPool().createUnlimitedChild();
    }

    @Override
    public QueryOwner getOwner() {
        return owner;
    }

    /** Returns the part of its role's memory that the task holds. */
    @Override
    public MemoryPool getMemory() {
        return memory;
    }

    /** Returns whether the task's role holds so much memory on this node that more of its queries would only make them spill. */
    public boolean isRoleShortOfMemory() {
        MemoryPool pool = roleMemory.getPool();
        return Stream.of(pool, pool.getNativePool())
                .anyMatch(kind -> kind.getReservedBytes() > kind.getLimitBytes() / 2);
    }

    @Override
    public MemoryPool getSpillPool() {
        return spillPool;
    }

    /** States whether an unread result keeps the task's memory or spill space, so that it can be preempted after its threads have ended. */
    public void setHasUnreadResult(boolean hasUnreadResult) {
        if (hasUnreadResult) {
            scheduler.unreadTasks.add(this);
        } else {
            scheduler.unreadTasks.remove(this);
        }
    }

    /** Without a handler, a preempted task is cancelled. */
    public void setReleaseHandler(ReleaseHandler handler) {
        releaseHandler = handler;
    }

    @Override
    public void requestRelease(boolean mayRestart) {
        if (mayRestart) {
            long preemptedNanos = Math.max(0, getPreemptedNanos());
            long nowNanos = System.nanoTime();
            preemption = new Preemption(nowNanos - preemptedNanos, nowNanos);
        }
        ReleaseHandler handler = releaseHandler;
        if (handler != null) {
            handler.requestRelease(mayRestart);
        } else if (mayRestart) {
            cancel(MemoryWait.createPreemption());
        }
    }

    @Override
    public long getPreemptedNanos() {
        Preemption current = preemption;
        long nowNanos = System.nanoTime();
        return current == null || nowNanos - current.lastRequestNanos > MemoryWait.RELEASE_REQUEST_NANOS
                ? -1
                : nowNanos - current.firstRequestNanos;
    }

    @Override
    public boolean isCancelled() {
        return cancellation != null;
    }

    /** Returns the error that a user sees for a {@code failure} of query code. */
    public static LivemirrorException convertFailure(Throwable failure) {
        return switch (failure) {
            case LivemirrorException error -> error;
            case StackOverflowError _ ->
                new LivemirrorException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            case OutOfMemoryError _ ->
                new LivemirrorException(SqlState.OUT_OF_MEMORY, "out of memory: " + failure.getMessage(), failure);
            default -> new LivemirrorException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
        };
    }

    /** Runs {@code body} on a query thread, once per task. It runs even if the task is cancelled first. */
    public void start(Runnable body) {
        hasClient = true;
        isParallel = !priority.isShort();
        (isParallel ? scheduler.background : scheduler.foreground).submitBody(this, () -> runAndRecord(body));
    }

    private void runAndRecord(Runnable body) {
        try {
            body.run();
        } finally {
            long elapsedNanos = System.nanoTime() - createdNanos;
            if (elapsedNanos >= TaskHistory.MIN_ELAPSED_NANOS) {
                recordCpuTime();
                long startMicros = Clock.SYSTEM.getWallMicros() - TimeUnit.NANOSECONDS.toMicros(elapsedNanos);
                scheduler.getHistory().addTask(waitTimes.describeTask(this, gatewayNodeId, startMicros, elapsedNanos));
            }
        }
    }

    /** States that the task is a fragment of a query on that node. */
    public void setGatewayNodeId(int nodeId) {
        gatewayNodeId = nodeId;
    }

    /** States that the task's query takes at least {@code costNanos} of CPU time on a node, although the task may run only a part of it. */
    public void setExpectedCost(long costNanos) {
        priority.expectedCostNanos = costNanos;
    }

    /** Returns a thread for a session, on which {@link #runOnCaller} can run its short queries. */
    public static Thread createSessionThread(String name, Runnable body) {
        return new QueryThread(name, body);
    }

    public static boolean canRunOnCaller() {
        return Thread.currentThread() instanceof QueryThread thread
                && thread.belongsToSession()
                && thread.currentTask == null;
    }

    /**
     * Runs {@code body} on the calling session's thread, which saves two thread switches. The task is cancelled, and
     * {@link #hasAbandonedCallerThread} holds, if it would have to lower that thread's priority, or to wait for a disk or for its client.
     */
    public void runOnCaller(Runnable body) {
        hasClient = true;
        runsOnCaller = true;
        QueryThread.getCurrent().runBorrowed(scheduler, this, () -> runAndRecord(body));
    }

    /** Does nothing unless the task runs in {@link #runOnCaller}. */
    void abandonCallerThread() {
        if (runsOnCaller) {
            hasAbandonedCaller = true;
            cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the query needs a thread of its own"));
        }
    }

    public boolean hasAbandonedCallerThread() {
        return hasAbandonedCaller;
    }

    /** Like {@link #start}, for work that no client waits for. */
    public void startInBackground(Runnable body) {
        scheduler.background.submitBody(this, body);
    }

    /** Makes the task's threads throw {@code cause} when they next yield or wait. The first cause stays. */
    public void cancel(LivemirrorException cause) {
        synchronized (waitingThreads) {
            if (cancellation == null) {
                cancellation = cause;
            }
        }
        signalWaiters();
    }

    /** Makes the task's threads wait in {@link #yieldSlot}, with their memory, or lets them continue. It also signals the waiters. Thread-safe. */
    public void setSuspended(boolean suspends) {
        isSuspended = suspends;
        signalWaiters();
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    public boolean hasFreshnessLimit() {
        return hasFreshnessLimit;
    }

    /** States that the task reads few rows. It then stays in the foreground longer, which it needs while its code is cold. */
    public void markSmallInput() {
        priority.hasSmallInput = true;
    }

    /** Makes the task alternate with others that share their reads, whatever their age. */
    public void markSharedScan() {
        priority.sharesReads = true;
    }

    public boolean hasSmallInput() {
        return priority.hasSmallInput;
    }

    public int getParallelism() {
        return scheduler.getSlotCount();
    }

    /** Throws if the task is cancelled, or if a loop that the calling thread works for has failed. */
    public void throwIfCancelled() {
        RuntimeException cause = findStopCause();
        if (cause != null && runNanos.get() >= QueryThread.getCurrent().cancellableRunNanos) {
            throw cause;
        }
    }

    /**
     * Runs {@code action}, for which other queries may be waiting. A cancellation stops it only after the task has used 200 ms more of CPU
     * time. For its first 20 ms the thread never queues for a slot, which would give those queries the thread's priority.
     */
    public void runSharedWork(Runnable action) {
        throwIfCancelled();
        QueryThread thread = QueryThread.getCurrent();
        thread.cancellableRunNanos = runNanos.get() + MAX_DEFERRED_CANCELLATION_NANOS;
        thread.slotRetentionNanos = MAX_SLOT_RETENTION_NANOS;
        sharedWorkCount.incrementAndGet();
        try {
            action.run();
        } finally {
            sharedWorkCount.decrementAndGet();
            thread.cancellableRunNanos = 0;
            thread.slotRetentionNanos = 0;
        }
    }

    /** Lets the task's loops use idle slots from now on, because it is known not to be tiny. */
    public void enableHelpers() {
        if (!isParallel) {
            isParallel = true;
            serialLoops.forEach(ParallelLoop::requestHelpers);
            serialLoops.clear();
        }
    }

    /** Accounts for the time used, gives the slot to a more urgent request if there is one, and checks cancellation. */
    public void yieldSlot() {
        if (isSuspended && sharedWorkCount.get() == 0) {
            abandonCallerThread();
            waitUntil(() -> !isSuspended || sharedWorkCount.get() > 0);
        }
        yieldSlot(Long.MAX_VALUE);
    }

    /** Yields in a long computation on one batch. The thread may hold a lock that the slots' holders need, hence the timeout. */
    void yieldInsideComputation() {
        if (System.nanoTime() - QueryThread.getCurrent().accountedNanos >= MAX_COMPUTATION_SLICE_NANOS) {
            yieldSlot(COMPUTATION_SLOT_TIMEOUT_NANOS);
        }
    }

    private void yieldSlot(long timeoutNanos) {
        QueryThread thread = QueryThread.getCurrent();
        long nowNanos = System.nanoTime();
        if (nowNanos - thread.accountedNanos >= ACCOUNTING_INTERVAL_NANOS
                || (thread.hasDeferredYield && thread.slotRetentionNanos <= 0)) {
            long cpuNanos = thread.takeCpuNanos(nowNanos);
            long totalNanos = runNanos.addAndGet(cpuNanos);
            thread.slotRetentionNanos = Math.max(0, thread.slotRetentionNanos - cpuNanos);
            thread.hasDeferredYield = thread.slotRetentionNanos > 0;
            if (totalNanos >= PARALLEL_THRESHOLD_NANOS) {
                enableHelpers();
            }
            boolean mustMove = !thread.isInBackground() && !priority.isShort();
            if (mustMove && thread.belongsToSession()) {
                abandonCallerThread();
            } else if (!thread.hasSlot) {
                if (mustMove) {
                    thread.moveToBackground();
                }
            } else if (!thread.hasDeferredYield
                    && (mustMove || thread.getPool().isSlotRequested(this, thread, nowNanos))) {
                thread.getPool().releaseSlot();
                if (mustMove) {
                    thread.moveToBackground();
                }
                thread.getPool().acquireSlot(this, thread, timeoutNanos);
            }
            if (thread.isInBackground()) {
                HeapGuard.SYSTEM.waitForFreeHeap(0);
            } else if (isParallel) {
                HeapGuard.SYSTEM.waitIfNearlyFull();
            }
        }
        throwIfCancelled();
    }

    /**
     * Passes each index below {@code itemCount} to a worker, in ascending order of their start, and returns when all
     * workers have finished. The calling thread is one worker; idle slots add more. The first failure stops the loop and
     * is thrown.
     */
    public void runParallel(int itemCount, Supplier<? extends LoopWorker> workerFactory) {
        if (itemCount == 0) {
            return;
        }
        ParallelLoop loop = new ParallelLoop(scheduler, this, itemCount, workerFactory);
        if (isParallel) {
            loop.requestHelpers();
            loop.runToCompletion();
            return;
        }
        serialLoops.add(loop);
        try {
            loop.runToCompletion();
        } finally {
            serialLoops.remove(loop);
        }
    }

    /** Blocks without a slot until {@code condition} holds. Whoever makes it true then calls {@link #signalWaiters}. */
    public void waitUntil(BooleanSupplier condition) {
        waitUntil(condition, () -> Long.MAX_VALUE);
    }

    /** Like the above, for a {@code condition} that also becomes true without a signal, after {@code remainingNanos}. */
    public void waitUntil(BooleanSupplier condition, LongSupplier remainingNanos) {
        waitIgnoringCancellation(() -> findStopCause() != null || condition.getAsBoolean(), remainingNanos);
        QueryThread.getCurrent().cancellableRunNanos = 0;
        throwIfCancelled();
    }

    /** Like the above, for a thread that then hands out work. Other nodes would be idle while it queued for a slot, so it borrows one for a millisecond. */
    public void waitToDispatch(BooleanSupplier condition, LongSupplier remainingNanos) {
        QueryThread.getCurrent().slotRetentionNanos = DISPATCH_SLOT_RETENTION_NANOS;
        waitUntil(condition, remainingNanos);
    }

    /**
     * Like {@link #waitUntil}, for a thread that outputs rows and may wait for as long as a client does not read. Such a
     * thread keeps its stack and buffers, so a task that has called this gets no helpers while many of them wait.
     * They are reserved during the wait, with the {@code batchBytes} that the thread is about to output.
     */
    public void waitForConsumer(long batchBytes, BooleanSupplier condition) {
        markStreaming();
        if (condition.getAsBoolean()) {
            return;
        }
        abandonCallerThread();
        scheduler.suspendedThreadCount.incrementAndGet();
        try (MemoryReservation reservation = roleMemory.createSuspendedReservation(memory)) {
            reservation.resize(
                    SUSPENDED_THREAD_BYTES + batchBytes, "a query that waits for its client (close other cursors)");
            waitUntil(condition);
        } finally {
            scheduler.suspendedThreadCount.decrementAndGet();
        }
    }

    /** States that a client may set the pace of the task's pipelines from now on. */
    public void markStreaming() {
        if (!isStreaming) {
            isStreaming = true;
        }
    }

    /**
     * Returns how many bytes a stage may buffer after it has passed on {@code passedBytes}. A stream starts small, because
     * most cursors are left open after one page, and stays small while many threads wait for clients.
     */
    public long computeStreamBufferBytes(long passedBytes, long maxBytes) {
        if (!isStreaming) {
            return maxBytes;
        }
        return scheduler.suspendedThreadCount.get() >= MAX_SUSPENDED_THREADS
                ? MIN_STREAM_BUFFER_BYTES
                : Math.clamp(passedBytes / STREAM_BUFFER_DIVISOR, MIN_STREAM_BUFFER_BYTES, maxBytes);
    }

    /** Returns the CPU time of the task's threads, or that of its fragments on the busiest node if that is more. Thread-safe. */
    public long getCostNanos() {
        return Math.max(runNanos.get(), remoteCostNanos.get());
    }

    @Override
    public long getLocalCostNanos() {
        return runNanos.get();
    }

    /** Returns whether all threads of the task wait for a signal, and none for a slot or in a blocking call. Thread-safe. */
    public boolean isWaitingForSignal() {
        synchronized (waitingThreads) {
            return !waitingThreads.isEmpty() && waitingThreads.size() == threadCount.get();
        }
    }

    /** Returns the memory that the task holds, or the most that a remote fragment has reported if that is more. Thread-safe. */
    public long getHeldBytes() {
        return Math.max(memory.getReservedBytes() + memory.getNativePool().getReservedBytes(), remoteHeldBytes.get());
    }

    /** Takes the CPU time and the memory of a remote fragment that still runs. Thread-safe. */
    public void recordCostReport(int nodeId, long costNanos, long heldBytes) {
        remoteHeldBytes.accumulateAndGet(heldBytes, Math::max);
        remoteCostNanos.accumulateAndGet(completedNanosByNodeId.getOrDefault(nodeId, 0L) + costNanos, Math::max);
        hasCostReport.set(true);
    }

    /** Returns whether a remote fragment has reported more CPU time since the last call. Thread-safe. */
    public boolean takeCostReport() {
        return hasCostReport.getAndSet(false);
    }

    /** Sets the CPU time that the query is expected to take on its busiest node. */
    public void setPredictedCost(long costNanos) {
        predictedCostNanos = costNanos;
    }

    /** Returns what the query's next fragment passes to {@link #setExpectedCost}. */
    public long getExpectedFragmentCostNanos() {
        return priority.hasSmallInput ? 0 : Math.max(predictedCostNanos, remoteCostNanos.get());
    }

    public void recordRemoteCost(int nodeId, long costNanos) {
        remoteCostNanos.accumulateAndGet(completedNanosByNodeId.merge(nodeId, costNanos, Long::sum), Math::max);
        remoteCpuNanos.addAndGet(costNanos);
    }

    public void recordScannedRows(long rowCount) {
        scannedRowCount.addAndGet(rowCount);
    }

    public void recordQueuedTime(long nanos) {
        queuedNanos.addAndGet(nanos);
    }

    /** Accounts for the calling thread's CPU time, which would otherwise be added only after the last row has been read. */
    public void recordCpuTime() {
        if (Thread.currentThread() instanceof QueryThread thread) {
            runNanos.addAndGet(thread.takeCpuNanos(System.nanoTime()));
        }
    }

    /** Accounts for the CPU time of a thread that is about to give up its slot. */
    void recordRecentCpuTime(QueryThread thread) {
        long nowNanos = System.nanoTime();
        if (nowNanos - thread.accountedNanos >= MIN_ACCOUNTED_NANOS) {
            runNanos.addAndGet(thread.takeCpuNanos(nowNanos));
        }
    }

    /** Includes the remote fragments that have completed. Thread-safe. */
    public QueryUsage getUsage() {
        return new QueryUsage(queuedNanos.get(), runNanos.get() + remoteCpuNanos.get(), scannedRowCount.get());
    }

    /** Like {@link #callBlocking}, for code that does not know its task. */
    public static <T> T callBlockingInCurrentTask(Supplier<T> blockingCall) {
        return Thread.currentThread() instanceof QueryThread thread && thread.currentTask != null
                ? thread.currentTask.callBlocking(blockingCall)
                : blockingCall.get();
    }

    /** Like {@link #throwIfCancelled}, for code that does not know its task. It never blocks. */
    public static void throwIfCurrentTaskCancelled() {
        if (Thread.currentThread() instanceof QueryThread thread && thread.currentTask != null) {
            thread.currentTask.throwIfCancelled();
        }
    }

    /** Makes the threads in {@link #waitUntil} check their conditions again. */
    public void signalWaiters() {
        Thread[] threads;
        synchronized (waitingThreads) {
            threads = waitingThreads.toArray(Thread[]::new);
        }
        // A woken thread first takes that monitor.
        for (Thread thread : threads) {
            LockSupport.unpark(thread);
        }
    }

    /** Calls code that may block, without a slot. */
    public <T> T callBlocking(Supplier<T> blockingCall) {
        return callWithoutSlot(blockingCall, false, getSlotTimeoutNanos());
    }

    void waitForIo(Runnable action) {
        callWithoutSlot(
                () -> {
                    action.run();
                    return true;
                },
                true,
                getSlotTimeoutNanos());
    }

    private static long getSlotTimeoutNanos() {
        return QueryThread.getCurrent().slotRetentionNanos > 0 ? 0 : Long.MAX_VALUE;
    }

    private <T> T callWithoutSlot(Supplier<T> blockingCall, boolean isForIo, long slotTimeoutNanos) {
        QueryThread thread = QueryThread.getCurrent();
        if (!thread.hasSlot) {
            return blockingCall.get();
        }
        recordRecentCpuTime(thread);
        thread.hasSlot = false;
        thread.getPool().releaseSlot();
        long startNanos = System.nanoTime();
        try {
            return blockingCall.get();
        } finally {
            waitTimes.recordWait(isForIo, System.nanoTime() - startNanos);
            thread.getPool().acquireSlot(this, thread, slotTimeoutNanos);
            thread.hasSlot = true;
        }
    }

    private @Nullable RuntimeException findStopCause() {
        ParallelLoop loop = QueryThread.getCurrent().currentLoop;
        return cancellation != null || loop == null ? cancellation : loop.findFailure();
    }

    /** Returns whether the task is still on one thread, or reads only small tables and is short. */
    boolean isTiny() {
        return hasClient && (!isParallel || (priority.hasSmallInput && priority.isShort()));
    }

    /** Without a freshness limit, a task that needs helpers is about to become long. */
    SlotPool getHelperPool() {
        return hasFreshnessLimit && priority.isShort() ? scheduler.foreground : scheduler.background;
    }

    /** A helper adds no throughput while many scans wait for slots or memory, and has its own stack, buffers and hash table. */
    boolean mayAddHelper(int helperCount) {
        SlotPool pool = getHelperPool();
        boolean hasCapacity = pool == scheduler.foreground
                ? pool.getWaitingCount() == 0
                        && helperCount + 1 < Math.ceilDiv(scheduler.getSlotCount(), FOREGROUND_SLOT_DIVISOR)
                : hasFreshnessLimit || !pool.hasBacklog(this);
        return hasCapacity
                && !scheduler.memory.isUnderPressure()
                && (!isStreaming || scheduler.suspendedThreadCount.get() < MAX_SUSPENDED_THREADS);
    }

    /** The thread may hold a lock that the slots' holders need, so it takes a slot back without waiting for one. */
    boolean waitForMemory(MemoryWait wait) {
        abandonCallerThread();
        QueryThread.getCurrent().cancellableRunNanos = 0;
        scheduler.memoryWaiterCount.incrementAndGet();
        try {
            return callWithoutSlot(() -> wait.waitUntilReserved(this, this::throwIfCancelled), false, 0);
        } finally {
            scheduler.memoryWaiterCount.decrementAndGet();
        }
    }

    void waitIgnoringCancellation(BooleanSupplier condition) {
        waitIgnoringCancellation(condition, () -> Long.MAX_VALUE);
    }

    private void waitIgnoringCancellation(BooleanSupplier condition, LongSupplier remainingNanos) {
        if (condition.getAsBoolean()) {
            return;
        }
        QueryThread thread = QueryThread.getCurrent();
        synchronized (waitingThreads) {
            waitingThreads.add(thread);
        }
        callBlocking(() -> {
            try {
                while (!condition.getAsBoolean()) {
                    long timeoutNanos = remainingNanos.getAsLong();
                    if (timeoutNanos == Long.MAX_VALUE) {
                        LockSupport.park(this);
                    } else {
                        LockSupport.parkNanos(this, timeoutNanos);
                    }
                }
                return true;
            } finally {
                synchronized (waitingThreads) {
                    waitingThreads.remove(thread);
                }
            }
        });
    }
}
