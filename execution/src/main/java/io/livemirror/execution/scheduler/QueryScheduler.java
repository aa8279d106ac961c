package io.livemirror.execution.scheduler;

import io.livemirror.execution.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node's cores among queries. Query code is ordinary blocking code on a {@link QueryThread}, which runs only
 * while it holds one of the slots. It gives the slot up while it blocks, and between morsels if a request with an
 * earlier deadline waits.
 *
 * <p>A request's deadline is its arrival time plus its task's {@linkplain QueryTask#getDelayNanos delay}. Urgent queries
 * therefore go first, and a long one still gets a time slice once it has waited for its delay.
 *
 * <p>The first thread of a query that is still {@linkplain QueryTask#isShort short} has normal OS priority and may take an
 * extra slot, so it never waits for a scan that the OS has descheduled. All other threads have low OS priority.
 */
public final class QueryScheduler implements AutoCloseable {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_IDLE_THREADS_PER_SLOT = 4;
    private static final long IDLE_THREAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The threads that are in {@link QueryTask#waitForConsumer}. */
    final AtomicInteger suspendedThreadCount = new AtomicInteger();

    /** The node's budget for all queries, against which threads reserve their large batches. */
    final MemoryPool memory;

    private final int slotCount;
    // After it is shut down, the caller starts the thread.
    private final ThreadPoolExecutor threadStarter = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("query-starter").daemon().factory(),
            (action, _) -> action.run());
    private final long originNanos = System.nanoTime();
    private final PriorityQueue<Request> requests =
            new PriorityQueue<>(Comparator.comparingLong(request -> request.deadlineNanos));
    // Last in, first out: the most recently used thread has the warmest cache, and surplus threads time out.
    private final Deque<QueryThread> idleNormalThreads = new ArrayDeque<>();
    private final Deque<QueryThread> idleLowThreads = new ArrayDeque<>();
    /** Negative while short queries hold extra slots. */
    private int freeSlotCount;

    private int createdThreadCount;
    private volatile @Nullable Request firstRequest;
    private volatile boolean isClosed;

    /** A request for a slot: to start {@code body}, or to resume {@code thread}. */
    static final class Request {
        final QueryTask task;
        final @Nullable Runnable body;
        final @Nullable QueryThread thread;
        final boolean hasNormalPriority;
        final long delayNanos;
        final long deadlineNanos;

        private Request(
                QueryTask task,
                @Nullable Runnable body,
                @Nullable QueryThread thread,
                boolean hasNormalPriority,
                long arrivalNanos) {
            this.hasNormalPriority = hasNormalPriority;
            this.task = task;
            this.body = body;
            this.thread = thread;
            delayNanos = task.getDelayNanos();
            deadlineNanos = arrivalNanos + delayNanos;
        }
    }

    public QueryScheduler(int slotCount, MemoryPool memory) {
        this.memory = memory;
        this.slotCount = slotCount;
        freeSlotCount = slotCount;
        threadStarter.prestartCoreThread();
    }

    /** Returns the scheduling state of a new query or fragment. */
    public QueryTask createTask(boolean hasFreshnessLimit) {
        return new QueryTask(this, hasFreshnessLimit);
    }

    public int getSlotCount() {
        return slotCount;
    }

    /** Ends idle threads, and the others when their work is done. */
    @Override
    public synchronized void close() {
        isClosed = true;
        threadStarter.shutdown();
        idleNormalThreads.forEach(LockSupport::unpark);
        idleLowThreads.forEach(LockSupport::unpark);
    }

    /** Runs {@code body} on a query thread once a slot is free. */
    Request submitBody(QueryTask task, Runnable body, boolean hasNormalPriority) {
        Request request = new Request(task, body, null, hasNormalPriority, System.nanoTime() - originNanos);
        if (takeSlotOrEnqueue(request)) {
            grantSlot(request);
        }
        return request;
    }

    synchronized void withdrawRequest(Request request) {
        if (requests.remove(request)) {
            firstRequest = requests.peek();
        }
    }

    void acquireSlot(QueryTask task, QueryThread thread) {
        if (!takeSlotOrEnqueue(
                new Request(task, null, thread, thread.hasNormalPriority, System.nanoTime() - originNanos))) {
            while (thread.takeGrant() == null) {
                LockSupport.park(this);
            }
        }
        thread.startTimeSlice();
    }

    void releaseSlot() {
        Request next = pollRequestOrFreeSlot();
        if (next != null) {
            grantSlot(next);
        }
    }

    void yieldSlotIfRequested(QueryTask task, QueryThread thread, long nowNanos) {
        if (thread.hasNormalPriority && !task.isShort()) {
            thread.lowerPriority();
            releaseSlot();
            acquireSlot(task, thread);
            return;
        }
        Request first = firstRequest;
        if (first == null || first.task == task || (thread.hasNormalPriority && !first.hasNormalPriority)) {
            return;
        }
        long delayNanos = task.getDelayNanos();
        boolean mayPreempt = first.delayNanos < delayNanos || nowNanos - thread.sliceStartNanos > TIME_SLICE_NANOS;
        if (mayPreempt && first.deadlineNanos < nowNanos - originNanos + delayNanos) {
            releaseSlot();
            acquireSlot(task, thread);
        }
    }

    /** Gives up the slot of a thread whose body has returned, and returns its next request, or null if it must end. */
    @Nullable
    Request waitForNextRequest(QueryThread thread) {
        Request next;
        boolean isSurplus;
        synchronized (this) {
            next = pollRequestOrFreeSlot();
            if (next != null && next.thread == null && next.hasNormalPriority == thread.hasNormalPriority) {
                return next;
            }
            // Each long query turns a normal thread into a low one, which cannot be turned back.
            Deque<QueryThread> idleThreads = getIdleThreads(thread.hasNormalPriority);
            isSurplus = idleThreads.size() >= MAX_IDLE_THREADS_PER_SLOT * slotCount;
            if (!isSurplus) {
                idleThreads.push(thread);
            }
        }
        if (next != null) {
            grantSlot(next);
        }
        if (isSurplus) {
            return null;
        }
        long idleStartNanos = System.nanoTime();
        while (true) {
            Request granted = thread.takeGrant();
            if (granted != null) {
                return granted;
            }
            if ((isClosed || System.nanoTime() - idleStartNanos >= IDLE_THREAD_TIMEOUT_NANOS)
                    && removeIdleThread(thread)) {
                return null;
            }
            LockSupport.parkNanos(this, IDLE_THREAD_TIMEOUT_NANOS);
        }
    }

    private synchronized boolean removeIdleThread(QueryThread thread) {
        return getIdleThreads(thread.hasNormalPriority).remove(thread);
    }

    private Deque<QueryThread> getIdleThreads(boolean hasNormalPriority) {
        return hasNormalPriority ? idleNormalThreads : idleLowThreads;
    }

    private synchronized boolean takeSlotOrEnqueue(Request request) {
        if (freeSlotCount > getMinFreeSlotCount(request)) {
            freeSlotCount--;
            return true;
        }
        requests.add(request);
        firstRequest = requests.peek();
        return false;
    }

    private synchronized @Nullable Request pollRequestOrFreeSlot() {
        Request next = requests.peek();
        if (next == null || freeSlotCount < getMinFreeSlotCount(next)) {
            freeSlotCount++;
            return null;
        }
        requests.poll();
        firstRequest = requests.peek();
        return next;
    }

    private int getMinFreeSlotCount(Request request) {
        return request.hasNormalPriority ? -slotCount : 0;
    }

    private void startThread(QueryThread thread, Request request) {
        // A new thread inherits the OS priority of the thread that starts it.
        if (request.hasNormalPriority
                && Thread.currentThread() instanceof QueryThread starter
                && !starter.hasNormalPriority) {
            threadStarter.execute(thread::start);
        } else {
            thread.start();
        }
    }

    private void grantSlot(Request request) {
        QueryThread thread = request.thread;
        int threadNumber = 0;
        if (thread == null) {
            synchronized (this) {
                thread = getIdleThreads(request.hasNormalPriority).poll();
                threadNumber = thread == null ? ++createdThreadCount : 0;
            }
        }
        if (thread == null) {
            startThread(new QueryThread(this, "query-" + threadNumber, request), request);
        } else {
            thread.grantSlot(request);
        }
    }
}
