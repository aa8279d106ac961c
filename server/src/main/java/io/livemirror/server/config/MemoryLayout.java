package io.livemirror.server.config;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.HeapShare;

/**
 * Divides a node's memory bound. What the fields leave is for the JVM itself: code, metadata, stacks and the collector.
 *
 * @param heapBytes the Java heap, which {@link HeapShare} divides
 * @param networkBytes direct buffers of the network and the write-ahead log
 * @param storageBytes write buffers, the hash tables of primary indexes and the buffer pool
 * @param queryBytes the native buffers of queries
 */
public record MemoryLayout(long heapBytes, long networkBytes, long storageBytes, long queryBytes) {
    /** Below this, the heap has too little headroom for a burst of catching up. */
    public static final long MIN_TOTAL_BYTES = 1L << 30;

    /** What a loaded JVM was measured to need for compiled code, metadata, stacks and compiler arenas. */
    private static final long JVM_BASE_BYTES = 336L << 20;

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
        long usableBytes = totalBytes - JVM_BASE_BYTES - totalBytes / 20;
        long networkBytes = Math.min(usableBytes / 10, 512L << 20);
        long heapBytes = Math.max(Math.min(usableBytes / 2, (usableBytes + LARGE_NODE_BYTES) / 4), MIN_HEAP_BYTES);
        long nativeBytes = usableBytes - networkBytes - heapBytes;
        long queryBytes = nativeBytes / 5;
        return new MemoryLayout(heapBytes, networkBytes, nativeBytes - queryBytes, queryBytes);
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
