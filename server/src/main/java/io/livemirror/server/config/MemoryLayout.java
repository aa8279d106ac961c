package io.livemirror.server.config;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/**
 * Divides a node's memory bound. What the fields leave is for the JVM itself: code, metadata, stacks and the collector.
 *
 * @param heapBytes the Java heap, which holds queries and batches in flight
 * @param networkBytes direct buffers of the network and the write-ahead log
 * @param storageBytes write buffers, primary indexes, bitmaps and deletion chains
 */
public record MemoryLayout(long heapBytes, long networkBytes, long storageBytes) {
    /** Below this, the heap has too little headroom for a burst of catching up. */
    public static final long MIN_TOTAL_BYTES = 1L << 30;

    /** What a loaded JVM was measured to need for compiled code, metadata, stacks and compiler arenas. */
    private static final long JVM_BASE_BYTES = 336L << 20;

    /** A busy node keeps about 100 MiB alive, and the concurrent collector needs room beside that during a catch-up. */
    private static final long MIN_HEAP_BYTES = 256L << 20;

    public static MemoryLayout divide(long totalBytes) {
        if (totalBytes < MIN_TOTAL_BYTES) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%dm of memory is below the minimum of %dm".formatted(totalBytes >> 20, MIN_TOTAL_BYTES >> 20));
        }
        long usableBytes = totalBytes - JVM_BASE_BYTES - totalBytes / 20;
        long networkBytes = Math.min(usableBytes / 8, 512L << 20);
        long heapBytes = Math.max(usableBytes * 3 / 8, MIN_HEAP_BYTES);
        return new MemoryLayout(heapBytes, networkBytes, usableBytes - networkBytes - heapBytes);
    }

    /** Returns the part of the heap that queries may reserve. The rest holds batches, history and garbage. */
    public long getQueryBytes() {
        return heapBytes * 2 / 5;
    }
}
