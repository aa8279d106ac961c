package io.livemirror.core.encoding;

/** Linear-probing tables in which a slot is 0, or holds 32 hash bits above the number of an entry plus one. */
public final class HashSlots {
    /** A table of more slots exceeds the L2 cache, so its slots are loaded ahead of the probes. */
    private static final int MIN_PREFETCH_SLOT_COUNT = 1 << 16;

    private HashSlots() {}

    /** Returns a table of twice the size with the same entries. */
    public static long[] growSlots(long[] slots) {
        long[] grown = new long[slots.length * 2];
        for (long slot : slots) {
            if (slot != 0) {
                int slotIndex = (int) (slot >>> Integer.SIZE) & (grown.length - 1);
                while (grown[slotIndex] != 0) {
                    slotIndex = (slotIndex + 1) & (grown.length - 1);
                }
                grown[slotIndex] = slot;
            }
        }
        return grown;
    }

    /**
     * Gives each row the first entry with its hash, or a new one from {@code entryCount} on, and returns how many are new.
     * The caller adds the keys of {@code newRows}, and then checks the others, a column at a time. The table must have room.
     */
    public static int assignByHash(
            long[] slots, int entryCount, long[] hashes, int rowCount, int[] entries, int[] newRows) {
        int mask = slots.length - 1;
        for (int rowIndex = 0; slots.length >= MIN_PREFETCH_SLOT_COUNT && rowIndex < rowCount; rowIndex++) {
            entries[rowIndex] = (int) slots[(int) hashes[rowIndex] & mask];
        }
        int newCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long tag = hashes[rowIndex] << Integer.SIZE;
            int slotIndex = (int) hashes[rowIndex] & mask;
            long slot = slots[slotIndex];
            // The product is 0 for an empty slot and for one with this hash, so no branch depends on which it is.
            while (((slot ^ tag) >>> Integer.SIZE) * (int) slot != 0) {
                slotIndex = (slotIndex + 1) & mask;
                slot = slots[slotIndex];
            }
            int newMask = ((int) slot - 1) >> (Integer.SIZE - 1);
            newRows[newCount] = rowIndex;
            newCount -= newMask;
            int number = (int) slot | ((entryCount + newCount) & newMask);
            slots[slotIndex] = tag | number;
            entries[rowIndex] = number - 1;
        }
        return newCount;
    }
}
