package io.livemirror.execution.scheduler;

import io.livemirror.core.thread.ResourceShare;
import org.jspecify.annotations.Nullable;

/** A request for a slot of {@code pool}: to start {@code body}, or to resume {@code thread}. The more urgent one compares lower. */
final class SlotRequest implements Comparable<SlotRequest> {
    final SlotPool pool;
    final QueryTask task;
    final ResourceShare share;
    final @Nullable Runnable body;
    final @Nullable QueryThread thread;
    final long createdNanos = System.nanoTime();

    /** The task's {@linkplain TaskPriority#getRank rank} in the background. In the foreground, the arrival time plus its delay. */
    final long rank;

    /** When the request left the queue. The grant publishes this field and the next. */
    long grantedNanos = createdNanos;

    /** Whether it got its slot out of order, because it had waited too long. */
    boolean isOverdue;

    SlotRequest(SlotPool pool, QueryTask task, @Nullable Runnable body, @Nullable QueryThread thread) {
        this.pool = pool;
        this.task = task;
        share = pool.getShare(task);
        this.body = body;
        this.thread = thread;
        rank = pool.isBackground()
                ? task.priority.getQueueRank()
                : createdNanos + task.priority.getForegroundDelayNanos();
    }

    @Override
    public int compareTo(SlotRequest other) {
        return Long.signum(rank != other.rank ? rank - other.rank : task.createdNanos - other.task.createdNanos);
    }
}
