package io.livemirror.core.io;

import io.livemirror.core.thread.ResourceShare;
import io.livemirror.core.thread.ThreadBudget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/** Runs transfers from a remote store on virtual threads, so that a statement never depends on the store's response to end. */
public final class DetachedTransfers {
    private static final long CANCELLATION_CHECK_MILLIS = 50;

    /** Until then, a transfer without a reader still fills the cache, or shows that the store has stalled. */
    private static final long ABANDONED_TIMEOUT_SECONDS = 30;

    private DetachedTransfers() {}

    /**
     * Calls {@code transfer}. A query waits for it without a slot, and throws as soon as it is cancelled. The transfer then continues, so it
     * must use none of the caller's buffers, and return nothing that has to be closed. Any other caller runs it on its own thread.
     */
    public static <T> T callTransfer(ScopedValue.CallableOp<T, IOException> transfer) throws IOException {
        ThreadBudget budget = ThreadBudget.findCurrent();
        if (budget == null || IoClass.getCurrent() == IoClass.REPLAY) {
            return transfer.call();
        }
        AtomicReference<Future<T>> task = new AtomicReference<>();
        IoClass.runBlocking(() -> {
            budget.checkCancellationInWait(0);
            Future<T> started = startTransfer(transfer);
            task.set(started);
            waitUntilDone(started, budget);
        });
        return waitForResult(Objects.requireNonNull(task.get()));
    }

    /** Starts {@code transfer} with the calling thread's class and share. */
    public static <T> Future<T> startTransfer(ScopedValue.CallableOp<T, IOException> transfer) {
        IoClass ioClass = IoClass.getCurrent();
        ResourceShare share = IoClass.getCurrentShare();
        FutureTask<T> task = new FutureTask<>(() -> ioClass.callAction(share, transfer));
        Thread.startVirtualThread(task);
        return task;
    }

    /** Throws the transfer's own exception, if it has failed. */
    public static <T> T waitForResult(Future<T> task) throws IOException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IOException(e);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a download was interrupted");
        }
    }

    /** Also returns if the thread is interrupted. */
    private static void waitUntilDone(Future<?> task, ThreadBudget budget) {
        long startNanos = System.nanoTime();
        try {
            while (!task.isDone()) {
                try {
                    task.get(CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    budget.checkCancellationInWait(System.nanoTime() - startNanos);
                }
            }
        } catch (ExecutionException _) {
            // The caller throws it once it has a slot again.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            if (!task.isDone()) {
                CompletableFuture.delayedExecutor(ABANDONED_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .execute(() -> task.cancel(true));
            }
        }
    }
}
