package io.livemirror.core.vector;

/**
 * A thread that counts its unusually large batches against a budget. Code that is about to allocate a vector of a size
 * that the data determines calls {@link #reserveForVector}, so that a query fails before it exhausts the heap. On other
 * threads that call does nothing.
 */
public interface BatchMemory {
    /** Ordinary batches stay below this size, and the part of the heap that no query can reserve holds them. */
    long MAX_UNRESERVED_BYTES = 4 << 20;

    /** Raises this thread's reservation to at least {@code byteCount}, or fails with SQLSTATE 53200. */
    void reserveBatchBytes(long byteCount);

    /** Makes every reservation fail, for a caller that can retry with fewer rows. Returns the previous setting. */
    boolean setRefusesReservations(boolean refuses);

    /** Reserves memory for a vector of {@code byteCount}, which exists {@code copyCount} times while it is built. */
    static void reserveForVector(long byteCount, int copyCount) {
        if (byteCount > MAX_UNRESERVED_BYTES && Thread.currentThread() instanceof BatchMemory thread) {
            thread.reserveBatchBytes(byteCount * copyCount);
        }
    }
}
