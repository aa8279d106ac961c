package io.livemirror.server.config;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.HeapShare;

/**
 * The limits of the users of a node's memory. All can be at their limits at once, beside the JVM's code, metadata and
 * stacks. The buffer pool has whatever they do not use at the moment.
 *
 * @param totalBytes the bound on the node's anonymous memory
 * @param heapBytes the largest Java heap, which {@link HeapShare} divides
 * @param networkBytes direct buffers of the network and the write-ahead log
 * @param storageBytes replay's reserve: write buffers, the hash tables of primary indexes and the smallest buffer pool
 * @param queryBytes the native buffers of queries
 */
public record MemoryLayout(long totalBytes, long heapBytes, long networkBytes, long storageBytes, long queryBytes) {
    /** Below this, the heap has too little headroom for a burst of catching up. */
    public static final long MIN_TOTAL_BYTES = 1L << 30;

    /** What a loaded JVM was measured to need for compiled code, metadata, stacks and compiler arenas. */
    public static final long JVM_BASE_BYTES = 336L << 20;

    /** This fraction of the bound stays free, for what the JVM allocates without a reservation. */
    private static final int MARGIN_DIVISOR = 20;

    private static final long MIN_INITIAL_HEAP_BYTES = 512L << 20;
    private static final long MAX_INITIAL_HEAP_BYTES = 4L << 30;

    /** In a smaller heap, the shares are too small for the write buffers and the log of a few dozen sources. */
    private static final long MIN_HEAP_BYTES = 384L << 20;
    /** Beyond this much usable memory, the heap gets a quarter instead of a half, because the buffer pool gains more from it. */
    private static final long LARGE_NODE_BYTES = 12L << 30;

    private static final int CONNECTIONS_PER_GIBIBYTE = 700;

    public static MemoryLayout divide(long totalBytes) {
        if (totalBytes < MIN_TOTAL_BYTES) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%dm of memory is below the minimum of %dm".formatted(totalBytes >> 20, MIN_TOTAL_BYTES >> 20));
        }
        long usableBytes = totalBytes - JVM_BASE_BYTES - totalBytes / MARGIN_DIVISOR;
        long networkBytes = Math.min(usableBytes / 10, 512L << 20);
        long heapBytes = Math.max(Math.min(usableBytes / 2, (usableBytes + LARGE_NODE_BYTES) / 4), MIN_HEAP_BYTES);
        long nativeBytes = usableBytes - networkBytes - heapBytes;
        long queryBytes = nativeBytes / 5;
        return new MemoryLayout(totalBytes, heapBytes, networkBytes, nativeBytes - queryBytes, queryBytes);
    }

    /** Returns what the heap, storage, queries and the JVM share. */
    public long getBudgetBytes() {
        return totalBytes - totalBytes / MARGIN_DIVISOR;
    }

    /** Returns storage's memory while the heap and the JVM are at their minimums, and no query runs. */
    public long getMaxStorageBytes() {
        return getBudgetBytes() - getInitialHeapBytes() - JVM_BASE_BYTES;
    }

    /** Returns the part of the heap that is committed at the start, and is never given to the buffer pool. */
    public long getInitialHeapBytes() {
        return Math.min(heapBytes, Math.clamp(totalBytes / 4, MIN_INITIAL_HEAP_BYTES, MAX_INITIAL_HEAP_BYTES));
    }

    /** Returns the heap for {@code survivorBytes} of live objects, and for the garbage between two collections. */
    public long computeHeapTargetBytes(long survivorBytes) {
        long garbageBytes = Math.max(getInitialHeapBytes() / 2, survivorBytes / 2);
        return Math.clamp(survivorBytes + survivorBytes / 4 + garbageBytes, getInitialHeapBytes(), heapBytes);
    }

    /** Returns the size from which freed native memory goes back to the system at once. Reuse is faster, but needs room. */
    public static int computeReleaseThresholdBytes(long totalBytes) {
        return Math.clamp(totalBytes / 2048, 128 << 10, 32 << 20);
    }

    /** Returns how many SQL connections the JVM's part holds, with the stacks of their threads and of their open cursors. */
    public static int computeMaxConnectionCount(long totalBytes) {
        return (int) ((totalBytes * CONNECTIONS_PER_GIBIBYTE) >> 30);
    }

    /** Refuses a bound that the machine or the process's cgroup, which has {@code availableBytes}, cannot hold. */
    public static void checkAvailable(long totalBytes, long availableBytes) {
        if (totalBytes > availableBytes) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "memory: %dm is more than the %dm that this machine or container has; lower it, and leave a fifth to the operating system"
                            .formatted(totalBytes >> 20, availableBytes >> 20));
        }
    }
}
