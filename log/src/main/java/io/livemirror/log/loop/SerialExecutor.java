package io.livemirror.log.loop;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Runs tasks one at a time, in order, on a shared executor. A running task sees the writes of all earlier ones. */
public final class SerialExecutor implements Executor {
    /** Bounds how long other users of the shared executor wait. */
    private static final int MAX_TASKS_PER_TURN = 2;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Executor sharedExecutor;

    public SerialExecutor(Executor sharedExecutor) {
        this.sharedExecutor = sharedExecutor;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        schedule();
    }

    /** Runs {@code task} on the calling thread and returns its result, or returns false if another task is queued or running. */
    public boolean tryRunInline(BooleanSupplier task) {
        if (!tasks.isEmpty() || !scheduled.compareAndSet(false, true)) {
            return false;
        }
        try {
            return task.getAsBoolean();
        } finally {
            endTurn();
        }
    }

    private void schedule() {
        if (scheduled.compareAndSet(false, true)) {
            sharedExecutor.execute(this::runTasks);
        }
    }

    private void runTasks() {
        for (int taskCount = 0; taskCount < MAX_TASKS_PER_TURN; taskCount++) {
            Runnable task = tasks.poll();
            if (task == null) {
                break;
            }
            task.run();
        }
        endTurn();
    }

    private void endTurn() {
        scheduled.set(false);
        if (!tasks.isEmpty()) {
            schedule();
        }
    }
}
