package io.livemirror.storage.memory;

import java.util.concurrent.atomic.AtomicInteger;

/** A resource that is freed by the thread that releases its last reference. Its creator holds the first. */
public abstract class ReferenceCounted {
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Adds a reference, or returns false if the resource has been freed. */
    public final boolean tryAddReference() {
        return referenceCount.getAndUpdate(count -> count > 0 ? count + 1 : count) > 0;
    }

    public final void releaseReference() {
        int remainingCount = referenceCount.decrementAndGet();
        if (remainingCount == 0) {
            freeResources();
        } else if (remainingCount < 0) {
            throw new IllegalStateException("referenceCount=%d after a release".formatted(remainingCount));
        }
    }

    protected final boolean hasOneReference() {
        return referenceCount.get() == 1;
    }

    protected abstract void freeResources();
}
