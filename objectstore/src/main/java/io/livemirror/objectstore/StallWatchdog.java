package io.livemirror.objectstore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails a request while the store answers nothing. The request's own duration depends on its size, so a small probe
 * decides. Thread-safe.
 */
final class StallWatchdog {
    private static final int POLLS_PER_TIMEOUT = 5;
    private static final long INTERRUPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final long minTimeoutNanos;
    private final BooleanSupplier probe;
    private volatile long responseNanos = System.nanoTime();
    private volatile long probeLatencyNanos;
    private @Nullable Thread probeThread;
    private long probeStartNanos;

    /** {@code probe} sends one small request, and returns whether the store has answered it. */
    StallWatchdog(Duration minTimeout, BooleanSupplier probe) {
        minTimeoutNanos = minTimeout.toNanos();
        this.probe = probe;
    }

    void recordResponse() {
        responseNanos = System.nanoTime();
    }

    /** Runs {@code request} on a virtual thread, whose interruption closes its socket. That thread ends before this returns. */
    <T> T callRequest(ScopedValue.CallableOp<T, IOException> request) throws IOException {
        FutureTask<T> task = new FutureTask<>(request::call);
        Thread thread = Thread.startVirtualThread(task);
        try {
            do {
                try {
                    return task.get(minTimeoutNanos / POLLS_PER_TIMEOUT, TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    startProbe();
                }
            } while (!isStalled());
            throw new IOException("the object store has answered no request for %d ms"
                    .formatted(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - responseNanos)));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("an upload was interrupted");
        } finally {
            while (!task.isDone()) {
                thread.interrupt();
                LockSupport.parkNanos(INTERRUPT_INTERVAL_NANOS);
            }
        }
    }

    private synchronized void startProbe() {
        if (probeThread == null || !probeThread.isAlive()) {
            long startNanos = System.nanoTime();
            probeStartNanos = startNanos;
            probeThread = Thread.startVirtualThread(
                    () -> probeLatencyNanos = probe.getAsBoolean() ? System.nanoTime() - startNanos : 0);
        }
    }

    /** The timeout follows the last probe's latency, so that a store which is always slow still gets its uploads. */
    private synchronized boolean isStalled() {
        long nowNanos = System.nanoTime();
        return probeThread != null
                && probeThread.isAlive()
                && Math.min(nowNanos - probeStartNanos, nowNanos - responseNanos) > minTimeoutNanos + probeLatencyNanos;
    }
}
