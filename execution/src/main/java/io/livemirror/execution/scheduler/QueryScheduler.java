package io.livemirror.execution.scheduler;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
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
 */
public final class QueryScheduler implements AutoCloseable {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long IDLE_THREAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The threads that are in {@link QueryTask#waitForConsumer}. */
    final AtomicInteger suspendedThreadCount = new AtomicInteger();

    private final int slotCount;
    private final long originNanos = System.nanoTime();
    private final PriorityQueue<Request> requests =
            new PriorityQueue<>(Comparator.comparingLong(request -> request.deadlineNanos));
    // Last in, first out: the most recently used thread has the warmest cache, and surplus threads time out.
    private final Deque<QueryThread> idleThreads = new ArrayDeque<>();
    private int freeSlotCount;
    private int createdThreadCount;
    private volatile @Nullable Request firstRequest;
    private volatile boolean isClosed;

    /** A request for a slot: to start {@code body}, or to resume {@code thread}. */
    static final class Request {
        final QueryTask task;
        final @Nullable Runnable body;
        final @Nullable QueryThread thread;
        final long delayNanos;
        final long deadlineNanos;

        private Request(QueryTask task, @Nullable Runnable body, @Nullable QueryThread thread, long arrivalNanos) {
            this.task = task;
            this.body = body;
            this.thread = thread;
            delayNanos = task.getDelayNanos();
            deadlineNanos = arrivalNanos + delayNanos;
        }
    }

    public QueryScheduler(int slotCount) {
        this.slotCount = slotCount;
        freeSlotCount = slotCount;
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
        idleThreads.forEach(LockSupport::unpark);
    }

    /** Runs {@code body} on a query thread once a slot is free. */
    Request submitBody(QueryTask task, Runnable body) {
        Request request = new Request(task, body, null, System.nanoTime() - originNanos);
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
        if (!takeSlotOrEnqueue(new Request(task, null, thread, System.nanoTime() - originNanos))) {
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
        Request first = firstRequest;
        if (first == null || first.task == task) {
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
        synchronized (this) {
            next = pollRequestOrFreeSlot();
            if (next != null && next.thread == null) {
                return next;
            }
            idleThreads.push(thread);
        }
        if (next != null) {
            grantSlot(next);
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
        return idleThreads.remove(thread);
    }

    private synchronized boolean takeSlotOrEnqueue(Request request) {
        if (freeSlotCount > 0) {
            freeSlotCount--;
            return true;
        }
        requests.add(request);
        firstRequest = requests.peek();
        return false;
    }

    private synchronized @Nullable Request pollRequestOrFreeSlot() {
        Request next = requests.poll();
        if (next == null) {
            freeSlotCount++;
        } else {
            firstRequest = requests.peek();
        }
        return next;
    }

    private void grantSlot(Request request) {
        QueryThread thread = request.thread;
        int threadNumber = 0;
        if (thread == null) {
            synchronized (this) {
                thread = idleThreads.poll();
                threadNumber = thread == null ? ++createdThreadCount : 0;
            }
        }
        if (thread == null) {
            new QueryThread(this, "query-" + threadNumber, request).start();
        } else {
            thread.grantSlot(request);
        }
    }
}
