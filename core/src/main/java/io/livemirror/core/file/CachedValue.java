package io.livemirror.core.file;

import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** A column's dictionary or symbols, of which a JVM keeps a tenth of its heap. After its eviction, it lasts while a reader has it. Thread-safe. */
final class CachedValue<T> implements FooterBudget.Entry {
    private static final FooterBudget BUDGET = new FooterBudget(FooterBudget.SYSTEM.getLimitBytes());
    /** The objects of the value, of this and of its entry in the budget. */
    private static final int FIXED_BYTES = 400;

    private final WeakReference<FooterBudget.Entry> reference = new WeakReference<>(this);
    private final WeakReference<T> value;
    private final long byteCount;
    private volatile @Nullable T retainedValue;
    private volatile boolean isReferenced;

    private CachedValue(T value, long byteCount) {
        this.value = new WeakReference<>(value);
        this.byteCount = byteCount;
        retainedValue = value;
    }

    static <T> CachedValue<T> cacheValue(T value, long byteCount) {
        CachedValue<T> cached = new CachedValue<>(value, byteCount);
        BUDGET.updateEntry(cached);
        return cached;
    }

    @Nullable
    T findValue() {
        if (!isReferenced) {
            isReferenced = true;
        }
        T retained = retainedValue;
        return retained == null ? value.get() : retained;
    }

    void releaseValue() {
        retainedValue = null;
        BUDGET.removeEntry(this);
    }

    @Override
    public WeakReference<FooterBudget.Entry> getReference() {
        return reference;
    }

    @Override
    public long estimateHeapBytes() {
        return FIXED_BYTES + byteCount;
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
