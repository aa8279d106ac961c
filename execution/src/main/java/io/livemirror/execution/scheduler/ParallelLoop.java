package io.livemirror.execution.scheduler;

import io.livemirror.core.thread.ThreadBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of {@link QueryTask#runParallel}: the calling thread and its helpers take items from a shared counter. */
final class ParallelLoop {
    /** Each thread wakes this many more, so that no single thread pays for all the wake-ups. */
    private static final int HELPER_FAN_OUT = 3;

    private final QueryScheduler scheduler;
    private final QueryTask task;
    private final @Nullable ParallelLoop enclosingLoop = QueryThread.getCurrent().currentLoop;
    private final int itemCount;
    private final Supplier<? extends LoopWorker> workerFactory;
    private final AtomicInteger nextItemIndex = new AtomicInteger();
    private final AtomicInteger runningHelperCount = new AtomicInteger();
    private final List<SlotRequest> helperRequests = new ArrayList<>(0);
    private int requestedHelperCount;
    private boolean isClosed;
    private volatile boolean hasPostponedHelpers;
    private volatile @Nullable RuntimeException failure;

    ParallelLoop(
            QueryScheduler scheduler, QueryTask task, int itemCount, Supplier<? extends LoopWorker> workerFactory) {
        this.scheduler = scheduler;
        this.task = task;
        this.itemCount = itemCount;
        this.workerFactory = workerFactory;
    }

    void requestHelpers() {
        for (int count = 0; count < HELPER_FAN_OUT && reserveHelper(); count++) {
            SlotRequest request = task.getHelperPool().submitBody(task, this::runHelper);
            synchronized (this) {
                helperRequests.add(request);
            }
        }
    }

    void runToCompletion() {
        processItems();
        synchronized (this) {
            isClosed = true;
            helperRequests.forEach(request -> request.pool.withdrawRequest(request));
        }
        // Helpers use the caller's buffers and pins, so they must end before it returns, even after a cancellation.
        task.waitIgnoringCancellation(() -> runningHelperCount.get() == 0);
        if (failure != null) {
            throw failure;
        }
    }

    /** Returns the failure of this loop or an enclosing one, which makes the remaining work of its items useless. */
    @Nullable
    RuntimeException findFailure() {
        return failure != null || enclosingLoop == null ? failure : enclosingLoop.findFailure();
    }

    private synchronized boolean reserveHelper() {
        int helperLimit = Math.min(scheduler.getSlotCount(), itemCount) - 1;
        boolean needsHelper = !isClosed && requestedHelperCount < helperLimit && nextItemIndex.get() < itemCount;
        hasPostponedHelpers = needsHelper && !task.mayAddHelper(requestedHelperCount);
        if (!needsHelper || hasPostponedHelpers) {
            return false;
        }
        requestedHelperCount++;
        return true;
    }

    private void runHelper() {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            runningHelperCount.incrementAndGet();
        }
        try {
            requestHelpers();
            processItems();
        } finally {
            if (runningHelperCount.decrementAndGet() == 0) {
                task.signalWaiters();
            }
        }
    }

    private void processItems() {
        QueryThread thread = QueryThread.getCurrent();
        ParallelLoop previousLoop = thread.currentLoop;
        ThreadBudget.Usage previousUsage = thread.getBudget().getUsage();
        thread.currentLoop = this;
        try {
            LoopWorker worker = null;
            while (true) {
                // Yielding before taking an item leaves that item to the threads that still run.
                task.yieldSlot();
                if (hasPostponedHelpers) {
                    requestHelpers();
                }
                int itemIndex = nextItemIndex.getAndIncrement();
                if (itemIndex >= itemCount) {
                    break;
                }
                if (worker == null) {
                    worker = workerFactory.get();
                }
                worker.processItem(itemIndex);
            }
            if (worker != null) {
                worker.finish();
            }
        } catch (RuntimeException e) {
            recordFailure(e);
        } catch (Error e) {
            recordFailure(QueryTask.convertFailure(e));
        } finally {
            thread.currentLoop = previousLoop;
            thread.getBudget().restoreUsage(previousUsage);
        }
    }

    private void recordFailure(RuntimeException cause) {
        synchronized (this) {
            if (failure == null) {
                failure = cause;
            }
        }
        task.signalWaiters();
    }
}
