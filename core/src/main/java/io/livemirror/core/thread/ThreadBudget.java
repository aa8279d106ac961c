package io.livemirror.core.thread;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The memory and the cancellation of the statement that a thread works for. Code that is about to allocate an amount that
 * its input decides reserves it here first, and a loop whose length the input decides calls {@link #checkCancellation}.
 * Both do nothing on a thread without a budget.
 *
 * <p>Temporary values are not released one by one. The reservation is the highest sum of the held bytes and one temporary
 * value, until the owner {@linkplain #restoreUsage restores} an earlier usage.
 */
public abstract class ThreadBudget {
    /** Ordinary batches stay below this size, and the heap's headroom holds one for each running thread. */
    private static final long MAX_UNRESERVED_BYTES = 256 << 10;

    /** A longer vector is refused if its producer can retry with fewer rows. */
    private static final long MAX_UNSLICED_BYTES = 2 << 20;

    /** A small boxed value, and its references in a list that grows by copying. */
    private static final int BYTES_PER_OBJECT = 96;

    private static final int CALLS_PER_CLOCK_READ = 32;
    private static final ThreadLocal<@Nullable ThreadBudget> CURRENT = new ThreadLocal<>();

    private long heldBytes;
    private long reservedBytes;
    private boolean refusesLongVectors;
    private int checkCount;

    public record Usage(long heldBytes, long reservedBytes) {
        public static final Usage NONE = new Usage(0, 0);
    }

    /** Sets the size of the thread's reservation, or fails with SQLSTATE 53200. */
    protected abstract void resizeReservation(long byteCount);

    protected abstract void throwIfCancelled();

    /** Lets more urgent work have the core or the free heap. The thread may hold locks, so any wait must be bounded. */
    protected abstract void yieldIfDue();

    /** Waits for the garbage collector if the heap is nearly full. A reservation does not bound the garbage of repeated values. */
    protected void waitForHeap(long valueBytes) {}

    public static @Nullable ThreadBudget findCurrent() {
        return CURRENT.get();
    }

    public static void setCurrent(@Nullable ThreadBudget budget) {
        CURRENT.set(budget);
    }

    /** Throws if the statement has been cancelled. A thread that has run for long may wait here. */
    public static void checkCancellation() {
        ThreadBudget budget = CURRENT.get();
        if (budget != null) {
            budget.throwIfCancelled();
            if (++budget.checkCount % CALLS_PER_CLOCK_READ == 0) {
                budget.yieldIfDue();
            }
        }
    }

    /** Like {@link #checkCancellation}, for a thread that has been waiting for {@code waitedNanos}. It accounts for no CPU time. */
    public void checkCancellationInWait(long waitedNanos) {
        throwIfCancelled();
    }

    /** Reserves a temporary vector or value of {@code byteCount}, which exists {@code copyCount} times while it is built. */
    public static void reserveForVector(long byteCount, int copyCount) {
        ThreadBudget budget = byteCount * copyCount > MAX_UNRESERVED_BYTES ? CURRENT.get() : null;
        if (budget == null) {
            return;
        }
        if (budget.refusesLongVectors && byteCount > MAX_UNSLICED_BYTES) {
            throw new LivemirrorException(SqlState.OUT_OF_MEMORY, "a batch needs %d bytes".formatted(byteCount));
        }
        budget.growReservation(byteCount * copyCount);
        budget.waitForHeap(byteCount);
        checkCancellation();
    }

    /** Reserves a temporary collection of {@code objectCount} boxed values. A loop calls it as the collection grows. */
    public static void reserveForObjects(long objectCount) {
        reserveForVector(objectCount * BYTES_PER_OBJECT, 1);
    }

    /** Reserves bytes that stay in use while further values are computed. A negative count ends that. */
    public static void holdBytes(long byteCount) {
        ThreadBudget budget = byteCount == 0 ? null : CURRENT.get();
        if (budget != null) {
            budget.growReservation(byteCount);
            budget.heldBytes += byteCount;
        }
    }

    /** Makes the reservation of a long vector fail, for a caller that can retry with fewer rows. Returns the old setting. */
    public final boolean setRefusesLongVectors(boolean refuses) {
        boolean previous = refusesLongVectors;
        refusesLongVectors = refuses;
        return previous;
    }

    public final Usage getUsage() {
        return new Usage(heldBytes, reservedBytes);
    }

    /** Releases what was reserved since {@link #getUsage} returned {@code usage}. */
    public final void restoreUsage(Usage usage) {
        heldBytes = usage.heldBytes;
        if (reservedBytes > usage.reservedBytes) {
            reservedBytes = usage.reservedBytes;
            resizeReservation(reservedBytes);
        }
    }

    private void growReservation(long temporaryBytes) {
        long requiredBytes = heldBytes + temporaryBytes;
        if (requiredBytes > Math.max(reservedBytes, MAX_UNRESERVED_BYTES)) {
            // Whole steps keep a loop that grows a collection off the shared counter.
            long roundedBytes = Math.ceilDiv(requiredBytes, MAX_UNRESERVED_BYTES) * MAX_UNRESERVED_BYTES;
            resizeReservation(roundedBytes);
            reservedBytes = roundedBytes;
        }
    }
}
