package io.livemirror.core.file;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap of the footers that open data files keep. A file without a share reads its footer again. Thread-safe. */
public final class FooterBudget {
    private static final int HEAP_DIVISOR = 10;

    /** The budget of this JVM's heap. */
    public static final FooterBudget SYSTEM =
            new FooterBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public FooterBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    boolean tryReserve(long byteCount) {
        return usedBytes.getAndUpdate(used -> used + byteCount > limitBytes ? used : used + byteCount) + byteCount
                <= limitBytes;
    }

    void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }
}
