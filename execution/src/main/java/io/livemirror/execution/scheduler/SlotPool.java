package io.livemirror.execution.scheduler;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The slots and threads of one OS priority. The foreground's slots go to the requests with the earliest deadlines. The background is shared by role,
 * through a {@link FairQueue} of CPU time, and within a role by {@linkplain TaskPriority#getRank rank}. Each pool has its own lock, which a
 * descheduled thread of the other pool therefore cannot hold.
 *
 * <p>A slot is unused from its grant until the next thread runs, which takes milliseconds on a virtual machine under steal. Threads therefore
 * keep their slots unless a more urgent request waits.
 */
final class SlotPool {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long CHARGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Scans that share their reads alternate this often, so that each finds the other's blocks in the buffer pool. */
    private static final long SHARED_SCAN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long OVERDUE_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** The CPU time for which a role that has been idle goes first. */
    private static final long MAX_ROLE_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_IDLE_THREADS_PER_SLOT = 4;
    private static final long IDLE_THREAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A throttled pool lends this many more slots to tiny tasks, so that they never wait for the end of a morsel. */
    private static final int TINY_TASK_SLOT_COUNT = 4;

    final SlotThrottle throttle;
    private final int maxSlotCount;
    private final boolean isBackground;

    private final int maxIdleThreadCount;
    private final Consumer<SlotRequest> threadFactory;
    private final FairQueue<SlotRequest> requests = new FairQueue<>(MAX_ROLE_CREDIT_NANOS, PriorityQueue::new);
    private final SequencedSet<SlotRequest> requestsByArrival = new LinkedHashSet<>();
    private final Map<ResourceShare, Integer> waitingCounts = new ConcurrentHashMap<>();
    // Last in, first out: the most recently used thread has the warmest cache, and surplus threads time out.
    private final Deque<QueryThread> idleThreads = new ArrayDeque<>();
    private volatile int slotCount;
    /** Negative after the slot count was lowered or a slot was lent, until enough threads have yielded. */
    private volatile int freeSlotCount;

    private volatile @Nullable SlotRequest firstRequest;
    private volatile int waitingCount;
    private volatile boolean isClosed;
    private int blockedCount;

    /** {@code threadFactory} starts a thread for a request that has a slot. */
    SlotPool(int slotCount, boolean isBackground, SlotThrottle throttle, Consumer<SlotRequest> threadFactory) {
        this.isBackground = isBackground;
        this.slotCount = slotCount;
        this.threadFactory = threadFactory;
        freeSlotCount = slotCount;
        this.throttle = throttle;
        maxSlotCount = slotCount;
        maxIdleThreadCount = MAX_IDLE_THREADS_PER_SLOT * slotCount;
    }

    int getSlotCount() {
        return slotCount;
    }

    int getWaitingCount() {
        return waitingCount;
    }

    boolean isBackground() {
        return isBackground;
    }

    ResourceShare getShare(QueryTask task) {
        return isBackground ? task.priority.getCpuShare() : ResourceShare.SYSTEM;
    }

    /** Returns whether the task's role has enough waiting requests to use every slot that it can get, and the task does not precede them. */
    boolean hasBacklog(QueryTask task) {
        ResourceShare share = getShare(task);
        SlotRequest first = firstRequest;
        return waitingCounts.getOrDefault(share, 0) * waitingCounts.size() >= 2 * slotCount
                && !(first != null && first.share.equals(share) && task.priority.getRank() < first.rank);
    }

    /** Lends a slot to the request that has waited longest, if more urgent ones starve it. For the thread that adjusts the pools. */
    void grantOverdueRequest() {
        SlotRequest request;
        synchronized (this) {
            request = requestsByArrival.isEmpty() ? null : requestsByArrival.getFirst();
            if (request == null || System.nanoTime() - request.createdNanos < MAX_WAIT_NANOS) {
                return;
            }
            request.isOverdue = takeExtraSlot(request);
        }
        grantSlot(request);
    }

    /** For the thread that adjusts the pools. */
    void setSlotCount(int newSlotCount) {
        int addedCount = newSlotCount - slotCount;
        slotCount = newSlotCount;
        addFreeSlots(addedCount);
    }

    /** Replaces the slots of {@code threadCount} threads that cannot use them. For the thread that adjusts the pools. */
    void setBlockedCount(int threadCount) {
        addFreeSlots(threadCount - blockedCount);
        blockedCount = threadCount;
    }

    private void addFreeSlots(int addedCount) {
        if (addedCount < 0) {
            synchronized (this) {
                freeSlotCount = freeSlotCount + addedCount;
            }
        }
        for (int index = 0; index < addedCount; index++) {
            releaseSlot();
        }
    }

    /** Runs {@code body} on one of the pool's threads once a slot is free. */
    SlotRequest submitBody(QueryTask task, Runnable body) {
        SlotRequest request = new SlotRequest(this, task, body, null);
        if (takeSlotOrEnqueue(request)) {
            grantSlot(request);
        }
        return request;
    }

    /** Returns false if the request has already been granted. */
    synchronized boolean withdrawRequest(SlotRequest request) {
        boolean wasWaiting = requests.removeElement(request.share, request);
        if (wasWaiting) {
            publishQueue(request, -1);
        }
        return wasWaiting;
    }

    void acquireSlot(QueryTask task, QueryThread thread) {
        acquireSlot(task, thread, Long.MAX_VALUE);
    }

    /** After {@code timeoutNanos} without a free slot, the thread takes one beyond the pool's count. */
    void acquireSlot(QueryTask task, QueryThread thread, long timeoutNanos) {
        SlotRequest request = new SlotRequest(this, task, null, thread);
        if (!takeSlotOrEnqueue(request)) {
            long startNanos = System.nanoTime();
            while (thread.takeGrant() == null
                    && !(System.nanoTime() - startNanos >= timeoutNanos && takeExtraSlot(request))) {
                LockSupport.parkNanos(this, timeoutNanos);
            }
        }
        thread.startTimeSlice(request);
    }

    private synchronized boolean takeExtraSlot(SlotRequest request) {
        boolean wasWaiting = withdrawRequest(request);
        freeSlotCount = freeSlotCount - (wasWaiting ? 1 : 0);
        return wasWaiting;
    }

    void releaseSlot() {
        SlotRequest next = pollRequestOrFreeSlot();
        if (next != null) {
            grantSlot(next);
        }
    }

    /** Returns whether {@code thread} must give up its slot, because it was removed or a more urgent request waits. */
    boolean isSlotRequested(QueryTask task, QueryThread thread, long nowNanos) {
        long sliceNanos = nowNanos - thread.sliceStartNanos;
        if (thread.wasOverdue && sliceNanos < OVERDUE_SLICE_NANOS) {
            return false;
        }
        if (countFreeSlots(task) < 0) {
            return true;
        }
        return isBackground
                ? isRequestedInBackground(task, thread, sliceNanos)
                : isRequestedInForeground(task, sliceNanos, nowNanos);
    }

    private boolean isRequestedInForeground(QueryTask task, long sliceNanos, long nowNanos) {
        SlotRequest first = firstRequest;
        if (first == null || first.task == task) {
            return false;
        }
        long delayNanos = task.priority.getForegroundDelayNanos();
        return (first.rank - first.createdNanos < delayNanos || sliceNanos > TIME_SLICE_NANOS)
                && first.rank - nowNanos < delayNanos;
    }

    private boolean isRequestedInBackground(QueryTask task, QueryThread thread, long sliceNanos) {
        ResourceShare share = getShare(task);
        boolean isOtherRolesTurn = thread.unchargedNanos >= CHARGE_INTERVAL_NANOS && chargeCpuTime(share, thread);
        SlotRequest first = firstRequest;
        if (first == null || first.task == task) {
            return false;
        }
        TaskPriority waiting = first.task.priority;
        boolean alternates = task.priority.sharesReads && waiting.sharesReads;
        if (first.share.equals(share)) {
            return alternates ? sliceNanos >= SHARED_SCAN_SLICE_NANOS : first.rank < task.priority.getRank();
        }
        return isOtherRolesTurn
                && (sliceNanos >= TIME_SLICE_NANOS
                        || alternates
                        || first.task.hasFreshnessLimit()
                        || waiting.getLevel() < task.priority.getLevel());
    }

    /** Charges the CPU time that {@code thread} has used, unless nothing waits. Returns whether it is now another role's turn. */
    boolean chargeCpuTime(ResourceShare share, QueryThread thread) {
        long cpuNanos = thread.unchargedNanos;
        thread.unchargedNanos = 0;
        if (!isBackground || waitingCount == 0) {
            return false;
        }
        synchronized (this) {
            requests.chargeCost(share, cpuNanos);
            SlotRequest first = requests.peekFirst();
            firstRequest = first;
            return first != null && requests.precedesShare(first.share, share);
        }
    }

    /** Gives up the slot of a thread whose body has returned, and returns its next request, or null if it must end. */
    @Nullable
    SlotRequest waitForNextRequest(QueryThread thread) {
        SlotRequest next;
        boolean isSurplus;
        synchronized (this) {
            next = pollRequestOrFreeSlot();
            if (next != null && next.thread == null) {
                return next;
            }
            // Each long query moves a thread to the background pool, from which it cannot return.
            isSurplus = idleThreads.size() >= maxIdleThreadCount;
            if (!isSurplus) {
                idleThreads.push(thread);
            }
        }
        if (next != null) {
            grantSlot(next);
        }
        return isSurplus ? null : waitForGrant(thread);
    }

    /** Ends idle threads, and the others when their work is done. */
    synchronized void close() {
        isClosed = true;
        idleThreads.forEach(LockSupport::unpark);
    }

    private @Nullable SlotRequest waitForGrant(QueryThread thread) {
        long idleStartNanos = System.nanoTime();
        while (true) {
            SlotRequest granted = thread.takeGrant();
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

    private synchronized @Nullable QueryThread pollIdleThread() {
        return idleThreads.poll();
    }

    private synchronized boolean takeSlotOrEnqueue(SlotRequest request) {
        if (countFreeSlots(request.task) > 0) {
            freeSlotCount = freeSlotCount - 1;
            return true;
        }
        requests.addElement(request.share, request);
        publishQueue(request, 1);
        return false;
    }

    private synchronized @Nullable SlotRequest pollRequestOrFreeSlot() {
        SlotRequest next = requests.peekFirst();
        if (next == null || countFreeSlots(next.task) < 0) {
            freeSlotCount = freeSlotCount + 1;
            return null;
        }
        requests.pollFirst();
        publishQueue(next, -1);
        return next;
    }

    private int countFreeSlots(QueryTask task) {
        return freeSlotCount + (task.isTiny() ? Math.clamp(maxSlotCount - slotCount, 0, TINY_TASK_SLOT_COUNT) : 0);
    }

    private void publishQueue(SlotRequest changedRequest, int addedCount) {
        if (addedCount > 0) {
            requestsByArrival.add(changedRequest);
        } else {
            requestsByArrival.remove(changedRequest);
            changedRequest.grantedNanos = System.nanoTime();
        }
        waitingCounts.merge(
                changedRequest.share, addedCount, (count, _) -> count + addedCount == 0 ? null : count + addedCount);
        firstRequest = requests.peekFirst();
        waitingCount = requests.getSize();
    }

    private void grantSlot(SlotRequest request) {
        QueryThread thread = request.thread == null ? pollIdleThread() : request.thread;
        if (thread == null) {
            threadFactory.accept(request);
        } else {
            thread.grantSlot(request);
        }
    }
}
