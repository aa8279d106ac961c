package io.livemirror.core.file;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A file's dictionary, symbols or block addresses. A JVM keeps those in a tenth of its heap. After its eviction, a value is still
 * found while a reader has it. Thread-safe.
 */
public final class CachedValue<T> implements FooterBudget.Entry {
    static final FooterBudget BUDGET = new FooterBudget(FooterBudget.SYSTEM.getLimitBytes());
    /** The objects of the value, of this and of its entry in the budget. */
    private static final int FIXED_BYTES = 400;

    private final WeakReference<FooterBudget.Entry> reference = new WeakReference<>(this);
    private final WeakReference<T> value;
    private final AtomicLong byteCount;
    private volatile @Nullable T retainedValue;
    private volatile boolean isReferenced;

    private CachedValue(T value, long byteCount) {
        this.value = new WeakReference<>(value);
        this.byteCount = new AtomicLong(byteCount);
        retainedValue = value;
    }

    public static <T> CachedValue<T> cacheValue(T value, long byteCount) {
        CachedValue<T> cached = new CachedValue<>(value, byteCount);
        BUDGET.updateEntry(cached);
        return cached;
    }

    public static <T> @Nullable T findValue(@Nullable CachedValue<T> cached) {
        if (cached == null) {
            return null;
        }
        if (!cached.isReferenced) {
            cached.isReferenced = true;
        }
        T retained = cached.retainedValue;
        return retained == null ? cached.value.get() : retained;
    }

    public static void releaseValue(@Nullable CachedValue<?> cached) {
        if (cached != null) {
            cached.retainedValue = null;
            BUDGET.removeEntry(cached);
        }
    }

    public void addBytes(long addedBytes) {
        byteCount.addAndGet(addedBytes);
        BUDGET.updateEntry(this);
    }

    @Override
    public WeakReference<FooterBudget.Entry> getReference() {
        return reference;
    }

    @Override
    public long estimateHeapBytes() {
        return FIXED_BYTES + byteCount.get();
    }

    @Override
    public boolean clearReferenced() {
        boolean wasReferenced = isReferenced;
        isReferenced = false;
        return wasReferenced;
    }

    @Override
    public boolean isDiscarded() {
        return retainedValue == null;
    }

    @Override
    public void evictFooter() {
        retainedValue = null;
    }
}
