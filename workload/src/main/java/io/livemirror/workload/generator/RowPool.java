package io.livemirror.workload.generator;

import io.livemirror.workload.model.Hashing;

/**
 * The states of one table's live rows in one source, at 8 bytes per row, with constant-time random selection.
 *
 * <p>The newest {@link #RECENT_ROW_COUNT} rows are in a ring, in insertion order. The others are in a dense array, in
 * no order. Neither has holes: a delete moves the ring's oldest row, or the array's last row, into the vacated slot. A
 * slot is a ring position, or the complement of an array index.
 */
final class RowPool {
    static final int RECENT_ROW_COUNT = 500_000;

    private static final int RING_MASK = (1 << 19) - 1;

    private final ChunkedLongArray recentRows = new ChunkedLongArray();
    private final ChunkedLongArray olderRows = new ChunkedLongArray();
    /** The first rows that are inserted stay at the start of the array and are never deleted. */
    private final int hotRowCount;

    private int ringStart;
    private int ringEnd;
    private int olderRowCount;

    RowPool(int hotRowCount) {
        this.hotRowCount = hotRowCount;
    }

    int getRecentRowCount() {
        return ringEnd - ringStart;
    }

    void addRow(long state) {
        if (olderRowCount < hotRowCount) {
            olderRows.setValue(olderRowCount++, state);
            return;
        }
        recentRows.setValue(ringEnd++ & RING_MASK, state);
        if (getRecentRowCount() > RECENT_ROW_COUNT) {
            olderRows.setValue(olderRowCount++, getState(ringStart++));
        }
    }

    /** Returns the slot of the recent row with {@code rank}, where the newest row has rank 1. */
    int findRecentSlot(int rank) {
        return ringEnd - rank;
    }

    int chooseRecentSlot(long randomBits) {
        return ringStart + (int) Hashing.toUniform(randomBits, getRecentRowCount());
    }

    int chooseAnySlot(long randomBits) {
        int index =
                hotRowCount + (int) Hashing.toUniform(randomBits, olderRowCount - hotRowCount + getRecentRowCount());
        return index < olderRowCount ? ~index : ringStart + index - olderRowCount;
    }

    int chooseHotSlot(long randomBits) {
        return ~(int) Hashing.toUniform(randomBits, hotRowCount);
    }

    /** Returns {@code slot}, or the oldest recent row's slot if changes since its selection have vacated it. */
    int revalidateSlot(int slot) {
        boolean isOccupied = slot < 0 ? ~slot < olderRowCount : slot >= ringStart;
        return isOccupied ? slot : ringStart;
    }

    long getState(int slot) {
        return slot < 0 ? olderRows.getValue(~slot) : recentRows.getValue(slot & RING_MASK);
    }

    void setState(int slot, long state) {
        if (slot < 0) {
            olderRows.setValue(~slot, state);
        } else {
            recentRows.setValue(slot & RING_MASK, state);
        }
    }

    void removeRow(int slot) {
        setState(slot, slot < 0 ? olderRows.getValue(--olderRowCount) : getState(ringStart++));
    }

    int getRowCount() {
        return olderRowCount + getRecentRowCount();
    }

    /** Returns the slot of the row with {@code rowIndex}, which is below {@link #getRowCount}. */
    int findSlot(int rowIndex) {
        return rowIndex < olderRowCount ? rowIndex - olderRowCount : ringStart + rowIndex - olderRowCount;
    }
}
