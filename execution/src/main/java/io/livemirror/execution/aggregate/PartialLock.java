package io.livemirror.execution.aggregate;

import io.livemirror.execution.operator.OperatorContext;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The lock of a cached partial. Its holder is doing what a waiter would otherwise repeat, so waiters give up their slots. */
final class PartialLock {
    private static final long CANCELLATION_CHECK_MILLIS = 50;

    /** Runs that arrive in order then mostly correct the partial forward. */
    private final Semaphore permit = new Semaphore(1, true);

    /** Runs {@code action} with the lock, unless that takes over {@code timeoutMillis}, and returns whether it has. */
    boolean tryRunLocked(long timeoutMillis, OperatorContext context, Runnable action) {
        // The loser of a hedge is cancelled, and stopping in the middle would discard the partial.
        return tryRunExclusively(timeoutMillis, context, () -> context.runSharedWork(action));
    }

    /** Like {@link #tryRunLocked}, for an action that may be cancelled at any time. */
    boolean tryRunExclusively(long timeoutMillis, OperatorContext context, Runnable action) {
        boolean isLocked = permit.tryAcquire();
        for (long remainingMillis = timeoutMillis;
                !isLocked && remainingMillis > 0;
                remainingMillis -= CANCELLATION_CHECK_MILLIS) {
            context.yieldToScheduler();
            long waitMillis = Math.min(remainingMillis, CANCELLATION_CHECK_MILLIS);
            AtomicBoolean isAcquired = new AtomicBoolean();
            // The new holder must not queue for a slot.
            context.runSharedWork(() -> isAcquired.set(context.callBlocking(() -> tryAcquire(waitMillis))));
            isLocked = isAcquired.get();
        }
        if (isLocked) {
            try {
                action.run();
            } finally {
                permit.release();
            }
        }
        return isLocked;
    }

    /** Runs {@code action} with the lock if that is free, and returns whether it has. */
    boolean tryRunNow(Runnable action) {
        if (!permit.tryAcquire()) {
            return false;
        }
        try {
            action.run();
        } finally {
            permit.release();
        }
        return true;
    }

    private boolean tryAcquire(long waitMillis) {
        try {
            return permit.tryAcquire(waitMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
