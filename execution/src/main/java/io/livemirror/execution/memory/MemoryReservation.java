package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The heap bytes that one data structure holds, counted against a {@link MemoryPool}. One thread at a time uses it. */
public final class MemoryReservation implements AutoCloseable {

    static final long MAX_SMALL_BYTES = 1 << 20;

    /** A role's quota is large from this fraction of its limit, so that the end of the total stays for roles that hold little. */
    private static final int SMALL_QUOTA_DIVISOR = 50;

    private final MemoryPool pool;
    private final boolean isQuota;
    /** The same bytes in a pool outside the tree, which limits one use of memory for all roles together. */
    private final @Nullable MemoryReservation quota;

    private final List<NativeBuffer> nativeBuffers = new ArrayList<>(0);
    private long reservedBytes;

    MemoryReservation(MemoryPool pool, @Nullable MemoryPool quotaPool) {
        this(pool, quotaPool == null ? null : new MemoryReservation(quotaPool, null, true), false);
    }

    private MemoryReservation(MemoryPool pool, @Nullable MemoryReservation quota, boolean isQuota) {
        this.quota = quota;
        this.isQuota = isQuota;
        this.pool = pool;
    }

    /** Sets the size, or returns false and changes nothing if the caller should spill. Shrinking always succeeds. */
    public boolean tryResize(long byteCount) {
        try {
            if (quota != null && !quota.tryResize(byteCount)) {
                return false;
            }
            if (byteCount < reservedBytes) {
                pool.release(reservedBytes - byteCount);
            } else if (byteCount > reservedBytes && pool.tryReserve(createRequest(byteCount, true)) != null) {
                return false;
            }
            reservedBytes = byteCount;
            return true;
        } finally {
            releaseUnusedQuota();
        }
    }

    /**
     * Sets the size of a structure that cannot spill. If other roles hold the memory, it {@linkplain MemoryWait waits}. If it would not
     * fit without them and without the cache either, it fails with SQLSTATE 53200 and names the {@code purpose}.
     */
    public void resize(long byteCount, String purpose) {
        if (byteCount <= reservedBytes) {
            tryResize(byteCount);
            return;
        }
        try {
            if (quota != null) {
                quota.resize(byteCount, purpose);
            }
            MemoryPool.Request request = createRequest(byteCount, false);
            while (pool.tryReserve(request) != null && !MemoryWait.waitForReservation(pool, request)) {
                if (!pool.tryEvictCache(request)) {
                    throw new LivemirrorException(
                            SqlState.OUT_OF_MEMORY,
                            "out of memory: %s needs %d bytes, with %s"
                                    .formatted(purpose, byteCount, pool.describeUsage()));
                }
            }
            reservedBytes = byteCount;
        } finally {
            releaseUnusedQuota();
        }
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns the query's memory limit on this node. */
    public long getLimitBytes() {
        return pool.getLimitBytes();
    }

    /** Returns an empty buffer in the query's native memory. Closing this reservation frees it too. */
    public NativeBuffer createNativeBuffer() {
        NativeBuffer buffer = new NativeBuffer(pool.getNativePool().createReservation());
        nativeBuffers.add(buffer);
        return buffer;
    }

    @Override
    public void close() {
        nativeBuffers.forEach(NativeBuffer::close);
        tryResize(0);
    }

    private MemoryPool.Request createRequest(long byteCount, boolean canSpill) {
        long addedBytes = byteCount - reservedBytes;
        boolean isLarge = isQuota
                ? pool.getReservedBytes() + addedBytes
                        > Math.max(MAX_SMALL_BYTES, pool.getLimitBytes() / SMALL_QUOTA_DIVISOR)
                : byteCount > MAX_SMALL_BYTES;
        return new MemoryPool.Request(addedBytes, canSpill, isLarge, MemoryPool.Claim.NONE);
    }

    private void releaseUnusedQuota() {
        if (quota != null) {
            quota.tryResize(reservedBytes);
        }
    }
}
