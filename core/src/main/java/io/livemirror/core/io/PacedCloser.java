package io.livemirror.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Closes the last references to deleted files in the background, one at a time and with pauses.
 *
 * <p>The file system frees a file's blocks at that moment. If it also discards them, a burst of such closes occupies the
 * device and delays the log's fsync; see journal/decisions/paced-deletion.md.
 */
public final class PacedCloser {
    /** A pause is this many times as long as the preceding close, so a device that frees quickly is not slowed down. */
    private static final int PAUSE_FACTOR = 2;

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 10;

    private final ThreadPoolExecutor executor;
    private final int maxPacedCount;

    /** Creates a closer that omits the pauses while more than {@code maxPacedCount} resources wait. It never blocks a caller. */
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
            LockSupport.parkNanos(Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * (System.nanoTime() - startNanos)));
        }
    }
}
