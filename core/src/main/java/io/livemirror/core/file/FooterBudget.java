package io.livemirror.core.file;

import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** Bounds the heap of the footers that open data files keep. It evicts those that have not been used lately, which their files then read again. Thread-safe. */
public final class FooterBudget {
    private static final int HEAP_DIVISOR = 10;
    private static final int SHORTAGE_DIVISOR = 4;
    private static final long SHORTAGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** The budget of this JVM's heap. */
    public static final FooterBudget SYSTEM =
            new FooterBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    private final long limitBytes;
    /** In the order of a clock sweep. Weak, so that a file that is never closed does not keep its whole store reachable. */
    private final SequencedMap<WeakReference<Entry>, Long> bytesByEntry = new LinkedHashMap<>();

    private volatile long usedBytes;
    private volatile long shortageEndNanos = System.nanoTime();

    /** A loaded footer. The budget calls these methods under its lock. */
    interface Entry {
        /** Returns the same reference to this entry at each call. */
        WeakReference<Entry> getReference();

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

    public long getLimitBytes() {
        return limitBytes;
    }

    boolean isMostlyUsed() {
        return usedBytes > getCurrentLimitBytes() / 2;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Counts the current size of {@code entry}, and evicts others until all fit. */
    synchronized void updateEntry(Entry entry) {
        if (entry.isDiscarded()) {
            return;
        }
        removeEntry(entry);
        long byteCount = entry.estimateHeapBytes();
        evictEntries(getCurrentLimitBytes() - byteCount);
        bytesByEntry.put(entry.getReference(), byteCount);
        usedBytes += byteCount;
    }

    /** Calls {@link #shrinkLimit} on this JVM's budgets of footers and of {@link CachedValue}s. Returns whether that has evicted any. */
    public static boolean shrinkSystemLimits() {
        boolean hasEvictedFooters = SYSTEM.shrinkLimit();
        return CachedValue.BUDGET.shrinkLimit() || hasEvictedFooters;
    }

    /** Lowers the limit for a while, because users that cannot evict need the heap. Returns whether that has evicted an entry. */
    synchronized boolean shrinkLimit() {
        long previousBytes = usedBytes;
        shortageEndNanos = System.nanoTime() + SHORTAGE_NANOS;
        evictEntries(getCurrentLimitBytes());
        return usedBytes < previousBytes;
    }

    private long getCurrentLimitBytes() {
        return shortageEndNanos - System.nanoTime() > 0 ? limitBytes / SHORTAGE_DIVISOR : limitBytes;
    }

    private synchronized void evictEntries(long maxUsedBytes) {
        int skippableCount = bytesByEntry.size();
        while (usedBytes > maxUsedBytes && !bytesByEntry.isEmpty()) {
            Map.Entry<WeakReference<Entry>, Long> oldest = bytesByEntry.pollFirstEntry();
            Entry victim = oldest.getKey().get();
            if (victim != null && victim.clearReferenced() && skippableCount-- > 0) {
                bytesByEntry.putLast(oldest.getKey(), oldest.getValue());
                continue;
            }
            usedBytes -= oldest.getValue();
            if (victim != null) {
                victim.evictFooter();
            }
        }
    }

    synchronized void removeEntry(Entry entry) {
        usedBytes -= Objects.requireNonNullElse(bytesByEntry.remove(entry.getReference()), 0L);
    }
}
