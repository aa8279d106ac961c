package io.livemirror.execution.memory;

import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Divides a few growing {@link NativeBuffer}s, which can use huge pages, among many blocks that are freed together. Not thread-safe. */
public final class NativeArena {
    /** A smaller arena allocates each block by itself, so that it reserves nothing that it does not use. */
    private static final long MIN_SHARED_BYTES = 4 << 20;

    private static final long MIN_BUFFER_BYTES = 8 << 20;
    private static final long MAX_BUFFER_BYTES = 24 << 20;

    private final MemoryReservation reservation;
    private MemorySegment remainder = MemorySegment.NULL;
    private long usedBytes;

    public NativeArena(MemoryReservation reservation) {
        this.reservation = reservation;
    }

    /** Returns uninitialized memory that is valid until the reservation is closed, or null if the caller should spill. */
    public @Nullable MemorySegment tryAllocate(long byteCount) {
        long alignedBytes = BitUtil.align(byteCount, BitUtil.CACHE_LINE_LENGTH);
        if (remainder.byteSize() < alignedBytes) {
            NativeBuffer buffer = reservation.createNativeBuffer();
            long bufferBytes =
                    usedBytes < MIN_SHARED_BYTES ? 0 : Math.clamp(usedBytes / 2, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
            if (!buffer.tryResizeUninitialized(Math.max(alignedBytes, bufferBytes))
                    && !buffer.tryResizeUninitialized(alignedBytes)) {
                return null;
            }
            remainder = buffer.getSegment();
            if (remainder.byteSize() >= MIN_BUFFER_BYTES) {
                NativeMemory.adviseRange(remainder.address(), remainder.byteSize(), NativeMemory.Advice.HUGE_PAGES);
            }
        }
        MemorySegment block = remainder.asSlice(0, byteCount);
        remainder = remainder.asSlice(alignedBytes);
        usedBytes += alignedBytes;
        return block;
    }
}
