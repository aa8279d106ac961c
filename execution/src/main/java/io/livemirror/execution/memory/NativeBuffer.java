package io.livemirror.execution.memory;

import java.lang.foreign.MemorySegment;
import org.agrona.UnsafeApi;

/**
 * A resizable array outside the heap, for the large state of an operator. The garbage collector neither copies it nor
 * needs headroom for it, so it cannot stall replay's allocations. Each size is reserved before it is allocated. One thread
 * at a time resizes it; a resize or a close invalidates earlier addresses and segments, and nothing checks that.
 */
public final class NativeBuffer implements AutoCloseable {
    /** A longer fill would delay safepoints. */
    private static final long FILL_STEP_BYTES = 256 << 10;

    private final MemoryReservation reservation;
    private MemorySegment segment = MemorySegment.NULL;

    NativeBuffer(MemoryReservation reservation) {
        this.reservation = reservation;
    }

    /** Sets the size, or returns false and changes nothing if the caller should spill. Added bytes are zero. */
    public boolean tryResize(long byteCount) {
        long previousBytes = segment.byteSize();
        boolean isResized = tryResizeUninitialized(byteCount);
        clearBytesFrom(previousBytes);
        return isResized;
    }

    /** Like {@link #tryResize}, but added bytes have any value. */
    public boolean tryResizeUninitialized(long byteCount) {
        if (!reservation.tryResize(byteCount)) {
            return false;
        }
        reallocateSegment(byteCount);
        return true;
    }

    /** Like {@link #tryResize}, for a structure that cannot spill. It fails with SQLSTATE 53200 and names the {@code purpose}. */
    public void resize(long byteCount, String purpose) {
        reservation.resize(byteCount, purpose);
        long previousBytes = segment.byteSize();
        reallocateSegment(byteCount);
        clearBytesFrom(previousBytes);
    }

    public MemorySegment getSegment() {
        return segment;
    }

    /** Frees the memory. The buffer can be resized again. */
    @Override
    public void close() {
        tryResize(0);
    }

    private void reallocateSegment(long byteCount) {
        segment = MemorySegment.ofAddress(UnsafeApi.reallocateMemory(segment.address(), byteCount))
                .reinterpret(byteCount);
    }

    private void clearBytesFrom(long start) {
        long byteCount = segment.byteSize();
        for (long offset = start; offset < byteCount; offset += FILL_STEP_BYTES) {
            segment.asSlice(offset, Math.min(FILL_STEP_BYTES, byteCount - offset))
                    .fill((byte) 0);
        }
    }
}
