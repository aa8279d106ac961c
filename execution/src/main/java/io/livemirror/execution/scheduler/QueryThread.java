package io.livemirror.execution.scheduler;

import io.livemirror.core.file.BlockReadCounter;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.thread.ResourceShare;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryWait;
import io.livemirror.execution.memory.PooledThreadBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread of the {@link QueryScheduler}. Its OS priority can be lowered, so that replay preempts it, but not raised.
 * A session's thread is one too, but belongs to the scheduler only during {@link #runBorrowed}.
 */
final class QueryThread extends Thread implements IoClass.Provider, BlockReadCounter {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryThread.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    // The parser, the planner and operators recurse over the plan and its expressions. Untouched stack pages cost
    // nothing.
    private static final long STACK_BYTES = 8 << 20;

    /** Shared work defers a cancellation by CPU time, which does not pass while the thread waits. */
    private static final long MAX_UNCANCELLABLE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The pool whose slot this thread holds or waits for. */
    private @Nullable SlotPool pool;

    /** False inside a blocking call or a wait, whose code must neither release nor acquire a slot. */
    boolean hasSlot = true;

    long sliceStartNanos;
    boolean wasOverdue;
    long accountedNanos;
    /** The CPU time that the pool has yet to charge to the task's role. */
    long unchargedNanos;

    /** The thread ignores its task's cancellation until the task has used this much CPU time. */
    long cancellableRunNanos;

    /** The CPU time for which the thread still keeps its slot, because other queries may be waiting for its work. */
    long slotRetentionNanos;

    /** Whether the thread has skipped a check for more urgent requests since its last one. */
    boolean hasDeferredYield;

    private long sampledAccountedNanos;
    private long readBytes;

    private long accountedCpuNanos;

    /** The innermost loop whose item this thread is processing. */
    @Nullable
    ParallelLoop currentLoop;

    /** The task whose request this thread is running. */
    volatile @Nullable QueryTask currentTask;

    private @Nullable TaskBudget budget;

    /** What a session's thread runs; null for the scheduler's own threads. */
    private final @Nullable Runnable sessionBody;

    private @Nullable QueryScheduler scheduler;

    private volatile @Nullable SlotRequest grant;

    QueryThread(QueryScheduler scheduler, String name, SlotRequest firstRequest) {
        super(null, null, name, STACK_BYTES, false);
        this.scheduler = scheduler;
        budget = new TaskBudget(scheduler.memory);
        pool = scheduler.foreground;
        grant = firstRequest;
        sessionBody = null;
        setDaemon(true);
    }

    QueryThread(String name, Runnable sessionBody) {
        super(null, null, name, STACK_BYTES, false);
        this.sessionBody = sessionBody;
        setDaemon(true);
    }

    SlotPool getPool() {
        return Objects.requireNonNull(pool);
    }

    PooledThreadBudget getBudget() {
        return Objects.requireNonNull(budget);
    }

    boolean belongsToSession() {
        return sessionBody != null;
    }

    /** Runs a task's body on this session's thread. It needs a slot only while the pool is throttled. */
    void runBorrowed(QueryScheduler owner, QueryTask task, Runnable body) {
        if (scheduler != owner) {
            scheduler = owner;
            pool = owner.foreground;
            budget = new TaskBudget(owner.memory);
        }
        ThreadBudget sessionBudget = ThreadBudget.findCurrent();
        ThreadBudget.setCurrent(budget);
        hasSlot = owner.foreground.getSlotCount() < owner.getSlotCount();
        if (hasSlot) {
            owner.foreground.acquireSlot(task, this);
        } else {
            accountedNanos = System.nanoTime();
        }
        try {
            runBody(task, body);
        } finally {
            if (hasSlot) {
                owner.foreground.releaseSlot();
            }
            ThreadBudget.setCurrent(sessionBudget);
        }
    }

    static QueryThread getCurrent() {
        return (QueryThread) Thread.currentThread();
    }

    @Override
    public void run() {

        TimeSlice.INTERACTIVE.applyToCurrentThread();
        if (sessionBody != null) {
            sessionBody.run();
            return;
        }
        ThreadBudget.setCurrent(budget);
        Set<QueryThread> threads = Objects.requireNonNull(scheduler).threads;
        threads.add(this);
        try {
            boolean hasRun = runRequest(takeGrant());
            while (hasRun) {
                hasRun = runRequest(getPool().waitForNextRequest(this));
            }
        } finally {
            threads.remove(this);
        }
    }

    @Override
    public IoClass getIoClass() {
        if (currentTask == null && belongsToSession()) {
            return IoClass.REPLAY;
        }
        return currentTask != null && currentTask.hasFreshnessLimit() ? IoClass.FRESH_QUERY : IoClass.SCAN;
    }

    @Override
    public ResourceShare getShare() {
        QueryTask task = currentTask;
        return task == null ? ResourceShare.SYSTEM : task.getOwner().share();
    }

    @Override
    public void runBlocking(Runnable action) {
        QueryTask task = currentTask;
        if (task == null) {
            action.run();
            return;
        }
        if (belongsToSession()) {
            // A session must be able to leave a query whose disk has stalled.
            task.abandonCallerThread();
            task.throwIfCancelled();
        }
        task.waitForIo(action);
    }

    /**
     * Returns whether the thread holds a slot of {@code slotPool} while it waits for a monitor or a lock, and has not yielded since the previous
     * sample that found it so. For the thread that adjusts the pools.
     */
    boolean sampleIsBlockedInSlot(SlotPool slotPool) {
        if (pool != slotPool
                || currentTask == null
                || !hasSlot
                || !(getState() == State.BLOCKED
                        || LockSupport.getBlocker(this) instanceof AbstractOwnableSynchronizer)) {
            return false;
        }
        long previousNanos = sampledAccountedNanos;
        sampledAccountedNanos = accountedNanos;
        return sampledAccountedNanos == previousNanos;
    }

    boolean isInBackground() {
        return pool == Objects.requireNonNull(scheduler).background;
    }

    void moveToBackground() {
        pool = Objects.requireNonNull(scheduler).background;
        TimeSlice.DEFAULT.applyToCurrentThread();
        ThreadPriority.lowerCurrentThread();
    }

    void startTimeSlice(SlotRequest request) {
        sliceStartNanos = System.nanoTime();
        accountedNanos = sliceStartNanos;
        wasOverdue = request.isOverdue;
        request.task.waitTimes.recordGrant(request, sliceStartNanos);
    }

    /**
     * Returns the CPU time since the last call. Elapsed time would make a preempted tiny query look like a long one, but
     * it bounds the share of earlier requests, which were too short to read the CPU clock.
     */
    long takeCpuNanos(long nowNanos) {
        long elapsedNanos = nowNanos - accountedNanos;
        accountedNanos = nowNanos;
        long previousNanos = accountedCpuNanos;
        accountedCpuNanos = THREADS.getCurrentThreadCpuTime();
        getPool().throttle.recordUsage(accountedCpuNanos - previousNanos);
        long cpuNanos = Math.min(elapsedNanos, accountedCpuNanos - previousNanos);
        unchargedNanos += cpuNanos;
        QueryTask task = currentTask;
        if (task != null && hasSlot) {
            task.waitTimes.recordOffCpuTime(elapsedNanos - cpuNanos);
        }
        return cpuNanos;
    }

    void grantSlot(SlotRequest request) {
        grant = request;
        LockSupport.unpark(this);
    }

    @Nullable
    SlotRequest takeGrant() {
        SlotRequest request = grant;
        if (request != null) {
            grant = null;
        }
        return request;
    }

    /** A separate method, so that an idle thread's stack does not keep its last query's data reachable. */
    private boolean runRequest(@Nullable SlotRequest request) {
        if (request == null) {
            return false;
        }
        if (request.pool != pool) {
            moveToBackground();
        }
        startTimeSlice(request);
        runBody(request.task, Objects.requireNonNull(request.body));
        return true;
    }

    private void runBody(QueryTask task, Runnable body) {
        currentTask = task;
        getBudget().setPool(task.getMemory());
        task.threadCount.incrementAndGet();
        try {
            body.run();
        } catch (RuntimeException | Error e) {
            LOGGER.error("query thread {} has an unhandled failure", getName(), e);
        } finally {
            task.recordRecentCpuTime(this);
            slotRetentionNanos = 0;
            getBudget().restoreUsage(ThreadBudget.Usage.NONE);
            task.threadCount.decrementAndGet();
            getPool().chargeCpuTime(getPool().getShare(task), this);
        }
        currentTask = null;
    }

    private final class TaskBudget extends PooledThreadBudget {
        TaskBudget(MemoryPool memory) {
            super(memory);
        }

        @Override
        protected void throwIfCancelled() {
            if (currentTask != null) {
                currentTask.throwIfCancelled();
            }
        }

        @Override
        public void checkCancellationInWait(long waitedNanos) {
            if (waitedNanos >= MAX_UNCANCELLABLE_WAIT_NANOS) {
                cancellableRunNanos = 0;
            }
            throwIfCancelled();
        }

        @Override
        protected boolean runMemoryWait(MemoryWait wait) {
            return Objects.requireNonNull(currentTask).waitForMemory(wait);
        }

        @Override
        protected void yieldIfDue() {
            if (currentTask != null) {
                currentTask.yieldInsideComputation();
            }
        }
    }

    @Override
    public void addReadBytes(int byteCount) {
        readBytes += byteCount;
    }

    @Override
    public long getReadBytes() {
        return readBytes;
    }
}
