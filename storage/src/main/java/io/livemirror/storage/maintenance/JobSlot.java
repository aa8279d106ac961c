package io.livemirror.storage.maintenance;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs one job at a time, and pauses after a failure. */
final class JobSlot {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MaintenanceContext context;
    private final Runnable onFinished;
    private boolean isRunning;
    private boolean hasFailed;
    private long finishedNanos;

    JobSlot(MaintenanceContext context, Runnable onFinished) {
        this.context = context;
        this.onFinished = onFinished;
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Returns whether the last job failed. */
    boolean hasFailed() {
        return hasFailed;
    }

    boolean isReady(long nowNanos) {
        return !isRunning && !(hasFailed && nowNanos - finishedNanos < RETRY_DELAY_NANOS);
    }

    void submitTask(@Nullable Task task) {
        if (task == null) {
            return;
        }
        isRunning = true;
        if ((task instanceof FileAdoptionTask adoption && adoption.isPacked())
                || (task instanceof RowGroupReplacement && context.jobs().hasBacklog())) {
            context.jobs().submitBatchedTask(task, this::finishJob);
        } else {
            context.jobs().submitTask(task, this::finishJob);
        }
    }

    /** Submits a small flush, which can share a pack with those of other tables. */
    void submitBatchedFlush(FileWriteTask flush) {
        isRunning = true;
        context.jobs().submitBatchedTask(flush, this::finishJob);
    }

    private void finishJob(@Nullable Exception failure) {
        isRunning = false;
        hasFailed = failure != null;
        finishedNanos = context.source().clock().getMonotonicNanos();
        onFinished.run();
    }

    /** Submits {@code task}, whose rewrite permit the caller has acquired. The permit is returned with the task. */
    void submitRewrite(Task task) {
        submitTask(new Task() {
            @Override
            public void prepare() throws IOException {
                task.prepare();
            }

            @Override
            public void install() {
                task.install();
            }

            @Override
            public void release() {
                task.release();
                context.rewritePermits().release();
            }
        });
    }
}
