package io.livemirror.core.file;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** Bounds the heap of the footers that open data files keep. It evicts those that have not been used lately, which their files then read again. Thread-safe. */
public final class FooterBudget {
    private static final int HEAP_DIVISOR = 10;

    /** The budget of this JVM's heap. */
    public static final FooterBudget SYSTEM =
            new FooterBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    private final long limitBytes;
    /** In the order of a clock sweep. */
    private final SequencedMap<Entry, Long> bytesByEntry = new LinkedHashMap<>();

    private long usedBytes;

    /** A loaded footer. The budget calls these methods under its lock. */
    interface Entry {
        long estimateHeapBytes();

        /** Returns whether the footer has been used since the last call. */
        boolean clearReferenced();

        /** Returns whether the footer has been evicted, or its file closed. */
        boolean isDiscarded();

        void evictFooter();
    }

    public FooterBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Counts the current size of {@code entry}, and evicts others until all fit. */
    synchronized void updateEntry(Entry entry) {
        if (entry.isDiscarded()) {
            return;
        }
        removeEntry(entry);
        long byteCount = entry.estimateHeapBytes();
        int skippableCount = bytesByEntry.size();
        while (usedBytes + byteCount > limitBytes && !bytesByEntry.isEmpty()) {
            Map.Entry<Entry, Long> oldest = bytesByEntry.firstEntry();
            if (oldest.getKey().clearReferenced() && skippableCount-- > 0) {
                bytesByEntry.putLast(oldest.getKey(), oldest.getValue());
            } else {
                removeEntry(oldest.getKey());
                oldest.getKey().evictFooter();
            }
        }
        bytesByEntry.put(entry, byteCount);
        usedBytes += byteCount;
    }

    synchronized void removeEntry(Entry entry) {
        usedBytes -= Objects.requireNonNullElse(bytesByEntry.remove(entry), 0L);
    }
}
