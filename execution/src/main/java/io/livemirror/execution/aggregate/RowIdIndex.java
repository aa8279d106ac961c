package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.storage.memory.PairArray;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The row ids of one table in one source by the hashes of their join keys, in native memory. A slot has the upper bits of a hash above a
 * row id's offset, so a lookup can also return rows of other keys. A hash of 0 is ignored. For one thread at a time.
 */
final class RowIdIndex implements AutoCloseable {
    /** Further rows of a key are in a set of their own, so that no probe sequence grows with a key's rows. */
    private static final int MAX_INLINE_ROW_COUNT =
            (int) Thresholds.chooseValue("RowIdIndex.MAX_INLINE_ROW_COUNT", 48, 2, 8);

    private static final int MIN_ROW_ID_BIT_COUNT = 30;
    private static final int BYTES_PER_OVERFLOW_ROW = 32;

    private final MemoryReservation reservation;
    private final NativeSlots slots;
    private final long firstRowId;
    private final long offsetMask;
    private final Long2ObjectHashMap<LongHashSet> overflowRows = new Long2ObjectHashMap<>();
    private long overflowRowCount;

    /** {@code idCount} is the width of the range of row ids so far. */
    RowIdIndex(long firstRowId, long idCount, JoinCacheMemory memory) {
        this.firstRowId = firstRowId;
        offsetMask = (Long.highestOneBit(Math.max(1L << (MIN_ROW_ID_BIT_COUNT - 2), idCount)) << 2) - 1;
        reservation = memory.heap().createReservation();
        slots = new NativeSlots(memory, false, ~offsetMask);
    }

    boolean tryReserveRows(long rowCount) {
        return slots.tryReserveEntries(rowCount);
    }

    /** Adds the first {@code rowIds.length} of {@code hashes}. If it returns false, the index is invalid. */
    boolean tryAddRows(long[] hashes, long[] rowIds) {
        if (rowIds.length > 0
                && (rowIds[rowIds.length - 1] - firstRowId >= offsetMask || !slots.tryReserveEntries(rowIds.length))) {
            return false;
        }
        slots.touchSlots(hashes, rowIds.length);
        for (int row = 0; row < rowIds.length; row++) {
            if (hashes[row] != 0) {
                addRow(hashes[row] & ~offsetMask, rowIds[row]);
            }
        }
        return reservation.tryResize(overflowRowCount * BYTES_PER_OVERFLOW_ROW);
    }

    private void addRow(long tag, long rowId) {
        long index = slots.findFirstIndex(tag);
        int equalCount = 0;
        for (long slot = slots.getSlot(index); slot != 0; slot = slots.getSlot(index)) {
            equalCount += (slot & ~offsetMask) == tag ? 1 : 0;
            index = slots.findNextIndex(index);
        }
        if (equalCount < MAX_INLINE_ROW_COUNT) {
            slots.addSlot(index, tag | (rowId - firstRowId + 1), 0);
        } else {
            overflowRows.computeIfAbsent(tag, (long _) -> new LongHashSet()).add(rowId);
            overflowRowCount++;
        }
    }

    void touchSlots(long[] hashes) {
        slots.touchSlots(hashes, hashes.length);
    }

    void removeRow(long hash, long rowId) {
        long tag = hash & ~offsetMask;
        long entry = tag | (rowId - firstRowId + 1);
        for (long index = slots.findFirstIndex(tag); slots.getSlot(index) != 0; index = slots.findNextIndex(index)) {
            if (slots.getSlot(index) == entry) {
                slots.removeSlot(index);
                return;
            }
        }
        LongHashSet rowIds = overflowRows.get(tag);
        if (rowIds != null && rowIds.remove(rowId)) {
            overflowRowCount--;
            if (rowIds.isEmpty()) {
                overflowRows.remove(tag);
            }
        }
    }

    /** Adds each row that may have one of {@code hashes} to the keys of {@code rowIds}. Returns false once those exceed {@code maxCount}. */
    boolean tryCollectRows(long[] hashes, PairArray rowIds, long value, int maxCount) {
        slots.touchSlots(hashes, hashes.length);
        LongHashSet visitedTags = new LongHashSet();
        for (int row = 0; row < hashes.length && rowIds.getSize() <= maxCount; row++) {
            long tag = hashes[row] & ~offsetMask;
            if (hashes[row] == 0) {
                continue;
            }
            long index = slots.findFirstIndex(tag);
            for (long slot = slots.getSlot(index); slot != 0; slot = slots.getSlot(index)) {
                rowIds.addPairUnless(firstRowId + (slot & offsetMask) - 1, value, (slot & ~offsetMask) == tag ? 0 : -1);
                index = slots.findNextIndex(index);
            }
            LongHashSet others = overflowRowCount == 0 ? null : overflowRows.get(tag);
            if (others != null && visitedTags.add(tag)) {
                if (others.size() > maxCount) {
                    return false;
                }
                others.forEachLong(rowId -> rowIds.addPair(rowId, value));
            }
        }
        return rowIds.getSize() <= maxCount;
    }

    @Override
    public void close() {
        slots.close();
        reservation.close();
    }
}
