package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The heap bytes that one data structure holds, counted against a {@link MemoryPool}. One thread at a time uses it. */
public final class MemoryReservation implements AutoCloseable {
    /** Operators that can spill do so at this share of a limit, which leaves the rest to those that cannot. */
    private static final double SPILL_FRACTION = 0.7;

    /** Larger reservations stop at this share of the node's budget, so that cheap queries still run. */
    private static final double LARGE_RESERVATION_FRACTION = 0.9;

    private static final long MAX_SMALL_BYTES = 1 << 20;

    private final MemoryPool pool;
    private final List<NativeBuffer> nativeBuffers = new ArrayList<>(0);
    private long reservedBytes;

    MemoryReservation(MemoryPool pool) {
        this.pool = pool;
    }

    /** Sets the size, or returns false and changes nothing if the caller should spill. Shrinking always succeeds. */
    public boolean tryResize(long byteCount) {
        return resizeWithin(byteCount, SPILL_FRACTION);
    }

    /** Sets the size of a structure that cannot spill, or fails with SQLSTATE 53200 and names the {@code purpose}. */
    public void resize(long byteCount, String purpose) {
        if (!resizeWithin(byteCount, 1)) {
            throw new LivemirrorException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: %s needs %d bytes, with %s".formatted(purpose, byteCount, pool.describeUsage()));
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
        resizeWithin(0, 1);
    }

    private boolean resizeWithin(long byteCount, double limitFraction) {
        if (byteCount < reservedBytes) {
            pool.release(reservedBytes - byteCount);
        } else if (byteCount > reservedBytes
                && !pool.tryReserve(
                        byteCount - reservedBytes,
                        limitFraction,
                        byteCount > MAX_SMALL_BYTES ? LARGE_RESERVATION_FRACTION : 1)) {
            return false;
        }
        reservedBytes = byteCount;
        return true;
    }
}
