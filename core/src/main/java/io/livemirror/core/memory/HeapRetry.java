package io.livemirror.core.memory;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Lets the large allocations of ingest outlast a statement that has exhausted the heap, which fails and frees it. */
public final class HeapRetry {
    private static final int MAX_ATTEMPT_COUNT = 30;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private HeapRetry() {}

    /** Repeats {@code allocation}, which must have no side effect, while it throws {@link OutOfMemoryError}. */
    public static <T> T retryAllocation(Supplier<T> allocation) {
        for (int attemptCount = 1; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            try {
                return allocation.get();
            } catch (OutOfMemoryError _) {
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
        return allocation.get();
    }
}
