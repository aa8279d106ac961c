package io.livemirror.execution.scheduler;

import io.livemirror.core.thread.ResourceShare;
import org.jspecify.annotations.Nullable;

/** A request for a slot of {@code pool}: to start {@code body}, or to resume {@code thread}. */
final class SlotRequest {
    final SlotPool pool;
    final QueryTask task;
    final ResourceShare share;
    final @Nullable Runnable body;
    final @Nullable QueryThread thread;
    final long delayNanos;
    /** The arrival time plus the task's {@linkplain QueryTask#getDelayNanos(SlotPool, long) delay}, on {@link System#nanoTime}. */
    final long deadlineNanos;

    SlotRequest(SlotPool pool, QueryTask task, @Nullable Runnable body, @Nullable QueryThread thread) {
        this.pool = pool;
        this.task = task;
        share = pool.getShare(task);
        this.body = body;
        this.thread = thread;
        long nowNanos = System.nanoTime();
        delayNanos = task.getDelayNanos(pool, nowNanos);
        deadlineNanos = nowNanos + delayNanos;
    }
}
