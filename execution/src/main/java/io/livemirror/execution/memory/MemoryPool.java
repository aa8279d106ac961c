package io.livemirror.execution.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on reserved heap bytes: a node's budget for all queries, or one query's share of it. It has a second pool of the
 * same kind for native memory. Thread-safe.
 */
public final class MemoryPool {
    private final @Nullable MemoryPool parent;
    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    /** Null in a pool that itself counts native memory. */
    private final @Nullable MemoryPool nativePool;

    private volatile Runnable growthListener = () -> {};

    public MemoryPool(long limitBytes) {
        this(limitBytes, limitBytes);
    }

    public MemoryPool(long limitBytes, long nativeLimitBytes) {
        this(null, limitBytes, new MemoryPool(null, nativeLimitBytes, null));
    }

    private MemoryPool(@Nullable MemoryPool parent, long limitBytes, @Nullable MemoryPool nativePool) {
        this.nativePool = nativePool;
        this.parent = parent;
        this.limitBytes = limitBytes;
    }

    /** Returns a pool whose reservations also count against this one. It gets the same share of native memory. */
    public MemoryPool createChild(long childLimitBytes) {
        long childBytes = Math.min(childLimitBytes, limitBytes);
        return new MemoryPool(
                this,
                childBytes,
                nativePool == null
                        ? null
                        : nativePool.createChild((long) ((double) childBytes / limitBytes * nativePool.limitBytes)));
    }

    public MemoryPool getNativePool() {
        return nativePool == null ? this : nativePool;
    }

    /** {@code listener} runs after each successful reservation, before its owner allocates the memory. */
    public void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    public MemoryReservation createReservation() {
        return new MemoryReservation(this);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Reserves {@code byteCount} if each pool then stays within {@code limitFraction} of its limit, and the node's within both. */
    boolean tryReserve(long byteCount, double limitFraction, double nodeLimitFraction) {
        double maxBytes = limitBytes * (parent == null ? Math.min(limitFraction, nodeLimitFraction) : limitFraction);
        // A refused request must never be counted, even briefly, or it would make small ones fail too.
        if (reservedBytes.getAndUpdate(reserved -> reserved + byteCount > maxBytes ? reserved : reserved + byteCount)
                        + byteCount
                > maxBytes) {
            return false;
        }
        if (parent != null && !parent.tryReserve(byteCount, limitFraction, nodeLimitFraction)) {
            reservedBytes.addAndGet(-byteCount);
            return false;
        }
        growthListener.run();
        return true;
    }

    void release(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
        if (parent != null) {
            parent.release(byteCount);
        }
    }

    String describeUsage() {
        String usage = "reserved_bytes=%d of limit_bytes=%d".formatted(getReservedBytes(), limitBytes);
        return parent == null ? usage + " on the node" : usage + " in its share, " + parent.describeUsage();
    }
}
