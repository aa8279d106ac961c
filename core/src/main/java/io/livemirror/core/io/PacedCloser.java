package io.livemirror.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the last references to deleted files in the background, one at a time and within the {@link WriteBudget}.
 *
 * <p>The file system frees a file's blocks at that moment. If it also discards them, a burst of such closes occupies the
 * device and delays the log's fsync; see journal/decisions/paced-deletion.md.
 */
public final class PacedCloser {
    private static final Logger LOGGER = LoggerFactory.getLogger(PacedCloser.class);
    private static final int MAX_DELAY_DOUBLINGS = 6;

    /** A close counts as the bytes that a typical device writes in its duration, so one that frees quickly costs little. */
    private static final double BYTES_PER_CLOSE_NANO = 0.5;

    private static final long MAX_CLOSE_BYTES = 4 << 20;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 10;

    private final ThreadPoolExecutor executor;
    private final int maxPacedCount;

    /** Creates a closer that ignores the budget while more than {@code maxPacedCount} resources wait. It never blocks a caller. */
    public PacedCloser(String threadName, int maxPacedCount) {
        this.maxPacedCount = maxPacedCount;
        executor = new ThreadPoolExecutor(
                0,
                1,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName).daemon().factory());
    }

    /** A close that fails is repeated later, since a full copy-on-write file system can refuse even a deletion. */
    public void scheduleClose(Closeable resource) {
        executor.execute(() -> closeAndPause(resource, 0));
    }

    private void closeAndPause(Closeable resource, int failureCount) {
        long startNanos = System.nanoTime();
        try {
            resource.close();
        } catch (IOException e) {
            if (failureCount == 0) {
                LOGGER.warn("Cannot delete a file, and will retry: {}", e.toString());
            }
            CompletableFuture.delayedExecutor(
                            1L << Math.min(failureCount, MAX_DELAY_DOUBLINGS), TimeUnit.SECONDS, executor)
                    .execute(() -> closeAndPause(resource, failureCount + 1));
        }
        if (executor.getQueue().size() <= maxPacedCount) {
            IoScheduler.WRITE_BUDGET.acquireBytes(
                    Math.min(MAX_CLOSE_BYTES, (long) (BYTES_PER_CLOSE_NANO * (System.nanoTime() - startNanos))));
        }
    }
}
