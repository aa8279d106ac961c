package io.livemirror.core.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * Where the buffers of one column or one paged file are in the pool. Thread-safe.
 *
 * <p>A slot is one word, so that finding, pinning and evicting its buffer are each one atomic operation:
 *
 * <pre>
 * address / 64, or 0 if absent: 42 bits | version: 10 bits | pin count: 12 bits
 * </pre>
 *
 * A pinned buffer is neither moved nor evicted. A reader of a few bytes needs no pin: it reads them, and then checks that
 * the slot still has the same address and version.
 */
public class BufferTable {
    /** Every buffer starts at a multiple of this. */
    public static final int ALIGNMENT = 64;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long PIN_MASK = (1 << 12) - 1;
    private static final int VERSION_SHIFT = 12;
    private static final int ADDRESS_SHIFT = 22;
    private static final long VERSION_MASK = (1L << ADDRESS_SHIFT) - (1L << VERSION_SHIFT);

    private final long[] slots;
    /** The {@linkplain AccessScores score} of each buffer. Concurrent updates can lose an access. */
    private final int[] scores;

    private volatile boolean isClosed;

    public BufferTable(int slotCount) {
        slots = new long[slotCount];
        scores = new int[slotCount];
    }

    /** Returns the argument of {@link #getAddress} and {@link #isUnchanged}. */
    public long readSlot(int index) {
        return (long) SLOTS.getAcquire(slots, index);
    }

    /** Returns a meaningless value that depends on a slot, so that a batch can load it early. */
    public long touchSlot(int index) {
        return slots[index] + scores[index];
    }

    /** Returns the address in a slot, or 0 if its buffer is absent. */
    public static long getAddress(long slot) {
        return (slot >>> ADDRESS_SHIFT) * ALIGNMENT;
    }

    protected static long createSlot(long address) {
        return (address / ALIGNMENT) << ADDRESS_SHIFT;
    }

    /** Returns whether what has been read from the address in {@code slot} is valid. */
    public boolean isUnchanged(int index, long slot) {
        VarHandle.acquireFence();
        return (readSlot(index) ^ slot) >>> VERSION_SHIFT == 0;
    }

    /** Pins a buffer and returns its address, or returns 0 if it is absent. */
    public long tryPin(int index) {
        while (true) {
            long slot = readSlot(index);
            if (getAddress(slot) == 0) {
                return 0;
            }
            if ((slot & PIN_MASK) == PIN_MASK) {
                LockSupport.parkNanos(1);
            } else if (SLOTS.compareAndSet(slots, index, slot, slot + 1)) {
                return getAddress(slot);
            }
        }
    }

    public void releasePin(int index) {
        SLOTS.getAndAdd(slots, index, -1L);
    }

    /** States that nothing will read the buffers again, so that their memory is reused before any other. */
    public void markClosed() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isPinned(int index) {
        return (readSlot(index) & PIN_MASK) != 0;
    }

    int getScore(int index) {
        return scores[index];
    }

    /** Returns the previous score. */
    int addScore(int index, int addedScore) {
        int previousScore = scores[index];
        scores[index] = AccessScores.addScores(previousScore, addedScore);
        return previousScore;
    }

    /** Returns false if another thread has loaded the buffer. */
    boolean tryPublish(int index, long address, int pinCount) {
        long slot = readSlot(index);
        return getAddress(slot) == 0 && SLOTS.compareAndSet(slots, index, slot, createSlot(address) | slot | pinCount);
    }

    /** Makes a present buffer absent, unless it is pinned. */
    boolean tryRemove(int index) {
        while (true) {
            long slot = readSlot(index);
            if ((slot & PIN_MASK) != 0) {
                return false;
            }
            if (SLOTS.compareAndSet(slots, index, slot, (slot + (1L << VERSION_SHIFT)) & VERSION_MASK)) {
                onBufferRemoved(index);
                return true;
            }
        }
    }

    /** Runs when a buffer has become absent, before its memory is reused. */
    protected void onBufferRemoved(int index) {}
}
