package io.livemirror.execution.aggregate;

import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.NativeBuffer;
import org.agrona.UnsafeApi;

/**
 * The slots of a hash table with linear probing, in native memory. An entry is a long other than 0, optionally with a short value. Its
 * upper bits determine its first slot, so a resize reads and writes sequentially. For one thread at a time.
 */
final class NativeSlots implements AutoCloseable {
    private static final double MAX_LOAD_FACTOR = 0.8;
    private static final double RESIZED_LOAD_FACTOR = 0.6;
    private static final int MIN_SLOT_COUNT = 64;

    private final JoinCacheMemory memory;
    private final boolean hasValues;
    private final long hashMask;
    private MemoryReservation reservation;
    private long address;
    private long slotCount;
    private long entryCount;
    /** Keeps the loads of {@link #touchSlots} from being removed. */
    @SuppressWarnings("UnusedVariable")
    private long touchedBits;

    /** {@code hashMask} selects the bits of an entry that are a hash. There are no slots until entries are reserved. */
    NativeSlots(JoinCacheMemory memory, boolean hasValues, long hashMask) {
        this.memory = memory;
        this.hasValues = hasValues;
        this.hashMask = hashMask;
        reservation = memory.nativeMemory().createReservation();
    }

    /** Makes room for {@code addedCount} more entries, which invalidates all indexes. Returns false if there is no memory. */
    boolean tryReserveEntries(long addedCount) {
        if (entryCount + addedCount < MAX_LOAD_FACTOR * (double) slotCount) {
            return true;
        }
        long newSlotCount = MIN_SLOT_COUNT + (long) ((double) (entryCount + addedCount) / RESIZED_LOAD_FACTOR);
        MemoryReservation newReservation = memory.nativeMemory().createReservation();
        NativeBuffer buffer = newReservation.createNativeBuffer();
        long byteCount = newSlotCount * (Long.BYTES + (hasValues ? Short.BYTES : 0));
        if (!buffer.tryResize(byteCount)) {
            return false;
        }
        long oldAddress = address;
        long oldSlotCount = slotCount;
        address = buffer.getSegment().address();
        slotCount = newSlotCount;
        entryCount = 0;
        for (long oldIndex = 0; oldIndex < oldSlotCount; oldIndex++) {
            long entry = UnsafeApi.getLong(oldAddress + oldIndex * Long.BYTES);
            if (entry != 0) {
                long index = findFirstIndex(entry & hashMask);
                while (getSlot(index) != 0) {
                    index = findNextIndex(index);
                }
                addSlot(
                        index,
                        entry,
                        hasValues
                                ? UnsafeApi.getShort(oldAddress + oldSlotCount * Long.BYTES + oldIndex * Short.BYTES)
                                : 0);
            }
        }
        reservation.close();
        reservation = newReservation;
        return true;
    }

    long findFirstIndex(long hash) {
        return Math.unsignedMultiplyHigh(hash, slotCount);
    }

    long findNextIndex(long index) {
        return index + 1 == slotCount ? 0 : index + 1;
    }

    long getSlot(long index) {
        return UnsafeApi.getLong(address + index * Long.BYTES);
    }

    int getValue(long index) {
        return UnsafeApi.getShort(address + slotCount * Long.BYTES + index * Short.BYTES);
    }

    /** Loads the first slots of {@code count} hashes in a loop without branches, in which their cache misses overlap. */
    void touchSlots(long[] hashes, int count) {
        for (int row = 0; row < count; row++) {
            touchSlot(hashes[row]);
        }
    }

    void touchSlot(long hash) {
        long index = findFirstIndex(hash & hashMask);
        touchedBits += getSlot(index) + (hasValues ? getValue(index) : 0);
    }

    void addSlot(long emptyIndex, long entry, int value) {
        UnsafeApi.putLong(address + emptyIndex * Long.BYTES, entry);
        if (hasValues) {
            UnsafeApi.putShort(address + slotCount * Long.BYTES + emptyIndex * Short.BYTES, (short) value);
        }
        entryCount++;
    }

    /** Removes an entry without a value, and moves later ones into the gap so that their probe sequences stay unbroken. */
    void removeSlot(long removedIndex) {
        long gapIndex = removedIndex;
        for (long index = findNextIndex(gapIndex); getSlot(index) != 0; index = findNextIndex(index)) {
            long entry = getSlot(index);
            if (measureDistance(findFirstIndex(entry & hashMask), index) >= measureDistance(gapIndex, index)) {
                UnsafeApi.putLong(address + gapIndex * Long.BYTES, entry);
                gapIndex = index;
            }
        }
        UnsafeApi.putLong(address + gapIndex * Long.BYTES, 0);
        entryCount--;
    }

    private long measureDistance(long fromIndex, long toIndex) {
        return toIndex >= fromIndex ? toIndex - fromIndex : toIndex + slotCount - fromIndex;
    }

    @Override
    public void close() {
        reservation.close();
        slotCount = 0;
        entryCount = 0;
    }
}
