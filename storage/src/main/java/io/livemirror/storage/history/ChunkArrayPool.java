package io.livemirror.storage.history;

import io.livemirror.core.memory.HeapShare;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;

/**
 * Reuses the arrays of full-size chunks. History lives for a few seconds, so new arrays would be copied by several young
 * collections and then promoted just before they die. Thread-safe.
 */
final class ChunkArrayPool {
    static final int MAX_ENTRY_COUNT = 1024;

    private static final int MAX_POOLED_ARRAY_COUNT =
            Math.clamp(HeapShare.HISTORY_ARRAY_POOL.getBytes() / (2 * MAX_ENTRY_COUNT * Long.BYTES), 16, 1024);

    private static final ManyToManyConcurrentArrayQueue<long[]> ARRAYS =
            new ManyToManyConcurrentArrayQueue<>(MAX_POOLED_ARRAY_COUNT);

    private ChunkArrayPool() {}

    /** Returns an array with unspecified contents. */
    static long[] acquireArray(int entryCount) {
        long[] pooled = entryCount == MAX_ENTRY_COUNT ? ARRAYS.poll() : null;
        return pooled != null ? pooled : new long[2 * entryCount];
    }

    static void releaseArray(long[] entries) {
        if (entries.length == 2 * MAX_ENTRY_COUNT) {
            ARRAYS.offer(entries);
        }
    }
}
