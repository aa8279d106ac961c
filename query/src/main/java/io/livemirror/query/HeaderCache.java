package io.livemirror.query;

import io.livemirror.core.memory.HeapShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Recent fragment headers, bounded by their encoded size. A full cache is emptied, so a lookup takes no lock. Thread-safe. */
final class HeaderCache<K, V> {
    static final int MAX_HEADER_BYTES = 8 << 10;

    /** A decoded header takes about 4 times its encoded size, and a node's two caches together may equal its plan cache. */
    private static final long MAX_TOTAL_BYTES = HeapShare.PLAN_CACHE.getBytes() / 8;

    private final Map<K, V> values = new ConcurrentHashMap<>();
    private long totalBytes;

    @Nullable
    V findValue(K key) {
        return values.get(key);
    }

    synchronized void putValue(K key, V value, int encodedBytes) {
        if (encodedBytes > MAX_HEADER_BYTES) {
            return;
        }
        if (totalBytes + encodedBytes > MAX_TOTAL_BYTES) {
            values.clear();
            totalBytes = 0;
        }
        // A plan that runs again with other parameters replaces its header with one of about the same size.
        totalBytes += values.put(key, value) == null ? encodedBytes : 0;
    }
}
