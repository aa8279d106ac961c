package io.livemirror.storage.index;

import io.livemirror.core.memory.NativeMemory;

/**
 * The buckets of a {@link RecentKeyTable}. A bucket is a header of two words and 15 entries of a code and a row id.
 * The header has one tag byte per entry, which is 0 if the entry is free, and an overflow byte. A lookup therefore
 * reads the header and one entry, and needs no loop.
 *
 * <p>A <em>slot set</em> has the bit {@code 8 * byteIndex + wordIndex} for each selected tag.
 */
final class KeyBuckets {
    static final int BUCKET_BYTES = 256;
    static final int ENTRY_COUNT = 15;

    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int HEADER_BYTES = 2 * Long.BYTES;
    private static final int OVERFLOW_OFFSET = HEADER_BYTES - 1;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;
    private static final long ALL_SLOTS = 0x0103_0303_0303_0303L;

    private KeyBuckets() {}

    static void clearBucket(long bucket) {
        NativeMemory.putLong(bucket, 0);
        NativeMemory.putLong(bucket + Long.BYTES, 0);
    }

    /** Returns the slot set of the entries that can have {@code hash}. */
    static long matchSlots(long bucket, long hash) {
        return matchTags(bucket, computeTag(hash) * LOW_BITS);
    }

    static long findFreeSlots(long bucket) {
        return matchTags(bucket, 0);
    }

    static long findUsedSlots(long bucket) {
        return findFreeSlots(bucket) ^ ALL_SLOTS;
    }

    private static long matchTags(long bucket, long repeatedTag) {
        long first = markZeroBytes(NativeMemory.getLong(bucket) ^ repeatedTag);
        long second = markZeroBytes(NativeMemory.getLong(bucket + Long.BYTES) ^ repeatedTag);
        return (first >>> 7 | second >>> 6) & ALL_SLOTS;
    }

    /** Returns the top bit of each byte of {@code word} that is zero. */
    private static long markZeroBytes(long word) {
        return ~(((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | word | LOW_SEVEN_BITS);
    }

    private static int computeTag(long hash) {
        return Math.max(1, (int) hash >>> 24);
    }

    /** Returns the address of the first entry of {@code slots}, or of the bucket's first entry if the set is empty. */
    static long getEntryAddress(long bucket, long slots) {
        int bit = Long.numberOfTrailingZeros(slots) & (Long.SIZE - 1);
        return bucket + HEADER_BYTES + (long) ((bit >>> 2) + (bit & 1)) * ENTRY_BYTES;
    }

    static long readCode(long entry) {
        return NativeMemory.getLong(entry);
    }

    static long readRowId(long entry) {
        return NativeMemory.getLong(entry + Long.BYTES);
    }

    static void writeRowId(long entry, long rowId) {
        NativeMemory.putLong(entry + Long.BYTES, rowId);
    }

    /** Fills the first entry of {@code slots}. */
    static void fillSlot(long bucket, long slots, long hash, long code, long rowId) {
        writeTag(bucket, slots, computeTag(hash));
        long entry = getEntryAddress(bucket, slots);
        NativeMemory.putLong(entry, code);
        writeRowId(entry, rowId);
    }

    /** Frees the first entry of {@code slots}. */
    static void freeSlot(long bucket, long slots) {
        writeTag(bucket, slots, 0);
    }

    private static void writeTag(long bucket, long slots, int tag) {
        int bit = Long.numberOfTrailingZeros(slots);
        NativeMemory.putByte(bucket + (long) (bit & 1) * Long.BYTES + (bit >>> 3), (byte) tag);
    }

    /** Returns a nonzero value if an entry with {@code hash} may have moved on to the next bucket. */
    static int testOverflow(long bucket, long hash) {
        return NativeMemory.getByte(bucket + OVERFLOW_OFFSET) & getOverflowBit(hash);
    }

    static boolean hasAnyOverflow(long bucket) {
        return NativeMemory.getByte(bucket + OVERFLOW_OFFSET) != 0;
    }

    static void markOverflow(long bucket, long hash) {
        long address = bucket + OVERFLOW_OFFSET;
        NativeMemory.putByte(address, (byte) (NativeMemory.getByte(address) | getOverflowBit(hash)));
    }

    private static int getOverflowBit(long hash) {
        return 1 << ((int) hash >>> 16 & 7);
    }
}
