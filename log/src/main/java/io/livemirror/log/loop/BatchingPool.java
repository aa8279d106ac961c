package io.livemirror.log.loop;

import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.time.ChangeStage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread pool in which one wake-up serves several tasks. All threads take from one queue, so a thread that waits for a
 * core holds up no task that it has not started.
 *
 * <p>A submission wakes a thread only if none is awake. The owner calls {@link #wakeThreads} after each batch of
 * submissions, and again while tasks are queued, which wakes enough threads to start them within
 * {@code targetWaitNanos}.
 */
public final class BatchingPool implements Executor, AutoCloseable {
    /** The mean task duration follows about this many recent tasks. */
    private static final int DURATION_SAMPLE_COUNT = 64;

    private final Deque<Task> tasks = new ConcurrentLinkedDeque<>();
    private final AtomicInteger queuedTaskCount = new AtomicInteger();
    private final AtomicInteger awakeWorkerCount;
    private final List<Worker> workers = new ArrayList<>();
    private final long targetWaitNanos;
    private volatile long meanTaskNanos;
    private volatile boolean closed;

    private record Task(Runnable action, long submitNanos) {}

    public BatchingPool(int threadCount, long targetWaitNanos, ThreadFactory threadFactory) {
        this.targetWaitNanos = targetWaitNanos;
        awakeWorkerCount = new AtomicInteger(threadCount);
        for (int index = 0; index < threadCount; index++) {
            workers.add(new Worker(threadFactory));
        }
        workers.forEach(worker -> worker.thread.start());
    }

    @Override
    public void execute(Runnable action) {
        submitTask(action, false);
    }

    /** Starts {@code action} at once if a thread is idle, and otherwise discards it. */
    public void offerTask(Runnable action) {
        if (awakeWorkerCount.get() < workers.size()) {
            submitTask(action, true);
            wakeWorkers(1);
        }
    }

    /** Queues {@code action} before all other tasks if {@code isFirst}, and else after them. */
    public void submitTask(Runnable action, boolean isFirst) {
        queuedTaskCount.incrementAndGet();
        Task task = new Task(action, System.nanoTime());
        if (isFirst) {
            tasks.addFirst(task);
        } else {
            tasks.addLast(task);
        }
        if (awakeWorkerCount.get() == 0) {
            wakeWorkers(1);
        }
    }

    /** Wakes the threads that the queued tasks need. Returns the nanoseconds until it must be called again. */
    public long wakeThreads() {
        Task oldest = tasks.peek();
        if (oldest == null) {
            return Long.MAX_VALUE;
        }
        long neededCount = 1 + queuedTaskCount.get() * meanTaskNanos / targetWaitNanos;
        // If a task is overdue, the threads that are awake are in long tasks or wait for cores.
        boolean isOverdue = System.nanoTime() - oldest.submitNanos() >= targetWaitNanos;
        wakeWorkers(
                Math.min(queuedTaskCount.get(), isOverdue ? neededCount : neededCount - awakeWorkerCount.get() / 2));
        return targetWaitNanos;
    }

    /** Returns the CPU time of all threads so far. */
    public long getCpuNanos() {
        return workers.stream()
                .mapToLong(worker -> ManagementFactory.getThreadMXBean().getThreadCpuTime(worker.thread.threadId()))
                .sum();
    }

    /** Stops the threads once the queue is empty. */
    @Override
    public void close() {
        closed = true;
        try {
            for (Worker worker : workers) {
                LockSupport.unpark(worker.thread);
                worker.thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Prefers the first threads, so that a light load keeps few of them in use. */
    private void wakeWorkers(long workerCount) {
        long remainingCount = workerCount;
        for (int index = 0; index < workers.size() && remainingCount > 0; index++) {
            Worker worker = workers.get(index);
            if (worker.markAwake()) {
                LockSupport.unpark(worker.thread);
                remainingCount--;
            }
        }
    }

    private final class Worker {
        final Thread thread;
        private final AtomicBoolean idle = new AtomicBoolean();

        Worker(ThreadFactory threadFactory) {
            thread = threadFactory.newThread(TimeSlice.PROCESSING.wrapThreadBody(this::runTasks));
        }

        /** Returns false if the thread is already awake. */
        boolean markAwake() {
            boolean wasIdle = idle.get() && idle.compareAndSet(true, false);
            if (wasIdle) {
                awakeWorkerCount.incrementAndGet();
            }
            return wasIdle;
        }

        private void runTasks() {
            while (!closed || !tasks.isEmpty()) {
                Task task = tasks.poll();
                if (task != null) {
                    runTask(task);
                    continue;
                }
                idle.set(true);
                awakeWorkerCount.decrementAndGet();
                if (tasks.isEmpty() && !closed) {
                    LockSupport.park();
                }
                markAwake();
            }
        }

        private void runTask(Task task) {
            queuedTaskCount.decrementAndGet();
            long startNanos = System.nanoTime();
            task.action().run();
            long durationNanos = System.nanoTime() - startNanos;
            ChangeStage.REPLAY_QUEUE.recordDelay(startNanos - task.submitNanos());
            ChangeStage.REPLAY_STEP.recordDelay(durationNanos);
            // A longer task needs one thread, however long it is. A lost update only drops a sample.
            long taskNanos = Math.min(durationNanos, targetWaitNanos);
            long previousNanos = meanTaskNanos;
            meanTaskNanos = previousNanos + (taskNanos - previousNanos) / DURATION_SAMPLE_COUNT;
        }
    }
}
