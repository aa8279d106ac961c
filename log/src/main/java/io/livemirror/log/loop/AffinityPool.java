package io.livemirror.log.loop;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool in which each client's tasks stay on one thread, so that its data stays in that core's cache, and in
 * which clients share as few threads as the load allows, so that one wake-up serves several of them.
 *
 * <p>A client moves to another thread when its task has waited for {@code maximumWaitNanos}, and now and then to the
 * next lower thread. The pool has no timer: its owner calls {@link #wakeHelper} regularly.
 */
public final class AffinityPool implements AutoCloseable {
    /** How many tasks a client runs on one thread before it tries the next lower one. */
    private static final int TASKS_PER_DESCENT = 128;

    private final Worker[] workers;
    private final long maximumWaitNanos;
    private volatile boolean closed;

    private record Task(Runnable action, Client client, long submitNanos) {}

    public AffinityPool(int threadCount, long maximumWaitNanos, ThreadFactory threadFactory) {
        this.maximumWaitNanos = maximumWaitNanos;
        workers = new Worker[threadCount];
        Arrays.setAll(workers, index -> new Worker(index, threadFactory));
        for (Worker worker : workers) {
            worker.thread.start();
        }
    }

    /** Returns an executor that runs its tasks one at a time, in order. */
    public Executor createSerialExecutor() {
        return new SerialExecutor(new Client());
    }

    /** Wakes one idle thread for each thread whose next task has waited too long. */
    public void wakeHelper() {
        long nowNanos = System.nanoTime();
        int helperIndex = 0;
        for (Worker worker : workers) {
            if (worker.isOverdue(nowNanos)) {
                while (helperIndex < workers.length && !workers[helperIndex].wake()) {
                    helperIndex++;
                }
            }
        }
    }

    /** Stops the threads once their queues are empty. */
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

    /** Has at most one task in the pool, so the queues order the accesses to its fields. */
    private final class Client implements Executor {
        int workerIndex;
        int taskCount;

        @Override
        public void execute(Runnable action) {
            if (++taskCount % TASKS_PER_DESCENT == 0 && workerIndex > 0) {
                workerIndex--;
            }
            Worker worker = workers[workerIndex];
            worker.tasks.add(new Task(action, this, System.nanoTime()));
            worker.wake();
        }
    }

    private final class Worker {
        final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
        final Thread thread;

        private final int index;
        private final AtomicBoolean idle = new AtomicBoolean();

        Worker(int index, ThreadFactory threadFactory) {
            this.index = index;
            thread = threadFactory.newThread(this::runTasks);
        }

        /** Returns false if the thread is already awake. */
        boolean wake() {
            boolean wasIdle = idle.get() && idle.compareAndSet(true, false);
            if (wasIdle) {
                LockSupport.unpark(thread);
            }
            return wasIdle;
        }

        boolean isOverdue(long nowNanos) {
            Task next = tasks.peek();
            return next != null && nowNanos - next.submitNanos() > maximumWaitNanos;
        }

        private void runTasks() {
            while (!closed || !tasks.isEmpty()) {
                Task task = takeTask();
                if (task != null) {
                    task.client().workerIndex = index;
                    task.action().run();
                    continue;
                }
                idle.set(true);
                if (tasks.isEmpty() && !closed) {
                    LockSupport.park();
                }
                idle.set(false);
            }
        }

        private @Nullable Task takeTask() {
            Task task = tasks.poll();
            long nowNanos = System.nanoTime();
            for (int otherIndex = 0; task == null && otherIndex < workers.length; otherIndex++) {
                if (workers[otherIndex].isOverdue(nowNanos)) {
                    task = workers[otherIndex].tasks.poll();
                }
            }
            return task;
        }
    }
}
