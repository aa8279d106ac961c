package io.livemirror.core.io;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The bytes that this process has written outside the write-ahead log, by kind. Thread-safe. */
public final class WriteCounters {
    private static final Map<String, Long> BYTES_BY_KIND = new ConcurrentHashMap<>();

    private WriteCounters() {}

    public static void addBytes(String kind, long byteCount) {
        BYTES_BY_KIND.merge(kind, byteCount, Long::sum);
    }

    public static Map<String, Long> getBytesByKind() {
        return Map.copyOf(BYTES_BY_KIND);
    }
}
