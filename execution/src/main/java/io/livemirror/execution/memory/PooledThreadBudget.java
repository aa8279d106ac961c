package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.thread.ThreadBudget;

/** A thread's budget whose memory comes from a {@link MemoryPool}. */
public abstract class PooledThreadBudget extends ThreadBudget {
    private static final long MIN_GUARDED_BYTES = 2 << 20;

    private MemoryReservation reservation;

    protected PooledThreadBudget(MemoryPool pool) {
        reservation = pool.createReservation();
    }

    /** Makes later reservations in {@code pool}. Does nothing while the budget holds memory. */
    public final void setPool(MemoryPool pool) {
        if (reservation.getReservedBytes() == 0) {
            reservation = pool.createReservation();
        }
    }

    /** Runs the wait of any reservation that this thread resizes, and returns its result. */
    protected boolean runMemoryWait(MemoryWait wait) {
        return wait.waitUntilReserved(null, this::throwIfCancelled);
    }

    @Override
    protected final void waitForHeap(long valueBytes) {
        if (valueBytes > MIN_GUARDED_BYTES) {
            HeapGuard.SYSTEM.waitForFreeHeap(0);
        } else {
            HeapGuard.SYSTEM.waitIfNearlyFull();
        }
    }

    @Override
    protected final void resizeReservation(long byteCount) {
        long previousBytes = reservation.getReservedBytes();
        reservation.resize(byteCount, "a computation on long values");
        if (byteCount > Math.max(previousBytes, MIN_GUARDED_BYTES)) {
            try {
                HeapGuard.SYSTEM.waitForFreeHeap(byteCount - previousBytes);
            } catch (LivemirrorException e) {
                reservation.tryResize(previousBytes);
                throw e;
            }
        }
    }
}
