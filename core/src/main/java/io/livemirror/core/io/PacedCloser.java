package io.livemirror.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Closes the last references to deleted files in the background, one at a time and within the {@link WriteBudget}.
 *
 * <p>The file system frees a file's blocks at that moment. If it also discards them, a burst of such closes occupies the
 * device and delays the log's fsync; see journal/decisions/paced-deletion.md.
 */
public final class PacedCloser {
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

    public void scheduleClose(Closeable resource) {
        executor.execute(() -> closeAndPause(resource));
    }

    private void closeAndPause(Closeable resource) {
        long startNanos = System.nanoTime();
        try {
            resource.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (executor.getQueue().size() <= maxPacedCount) {
            IoScheduler.WRITE_BUDGET.acquireBytes(
                    Math.min(MAX_CLOSE_BYTES, (long) (BYTES_PER_CLOSE_NANO * (System.nanoTime() - startNanos))));
        }
    }
}
