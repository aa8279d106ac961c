package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;

/**
 * Up to {@link #MAX_ENTRY_COUNT} consecutive entries of an index run.
 *
 * <pre>
 * filter     a {@link CodeFilter}
 * directory  for each bucket, and one more: the 16-bit index of its first entry
 * entries    the bits of the code's offset within its bucket and of the row id's offset, in whole bytes; the {@link InlineKey}
 * </pre>
 *
 * A bucket is a fixed range of codes that holds 8 to 16 entries on average, so finding a code costs one cache miss in
 * each of the three parts, and one disk read if only the entries are not in memory.
 */
final class RunPartition {
    static final int MAX_ENTRY_COUNT = 1 << 15;

    /** A row id's offset can start inside a byte, and is read with one load. */
    static final int MAX_ROW_ID_BITS = Long.SIZE - Byte.SIZE;

    private static final int LEGACY_FILTER_BITS_PER_ENTRY = 12;
    private static final int ENTRIES_PER_BUCKET_SHIFT = 3;

    final long minCode;
    final long maxCode;
    final long minRowId;
    final int entryCount;
    final int filterBlockCount;
    final int bucketShift;
    final int codeBits;
    final int rowIdBits;
    final int keyBytes;
    final int entryBytes;

    // The offsets in the file, which RunFile sets.
    long filterOffset;
    long directoryOffset;
    long entriesOffset;

    private RunPartition(
            long minCode,
            long maxCode,
            int entryCount,
            long minRowId,
            int rowIdBits,
            int keyBytes,
            int filterBlockCount,
            int alignmentBits) {
        this.minCode = minCode;
        this.maxCode = maxCode;
        this.entryCount = entryCount;
        this.minRowId = minRowId;
        this.rowIdBits = Math.ceilDiv(rowIdBits, alignmentBits) * alignmentBits;
        this.keyBytes = keyBytes;
        this.filterBlockCount = filterBlockCount;
        int bucketBits = Math.max(1, countBits(entryCount - 1) - ENTRIES_PER_BUCKET_SHIFT);
        bucketShift = Math.max(1, countBits(maxCode - minCode) - bucketBits);
        codeBits = Math.ceilDiv(bucketShift, alignmentBits) * alignmentBits;
        entryBytes = Math.ceilDiv(codeBits + this.rowIdBits, Byte.SIZE) + keyBytes;
    }

    RunPartition(
            long minCode,
            long maxCode,
            int entryCount,
            long minRowId,
            int rowIdBits,
            int keyBytes,
            int filterBlockCount) {
        this(minCode, maxCode, entryCount, minRowId, rowIdBits, keyBytes, filterBlockCount, 1);
    }

    /** Creates a partition of a file below {@link RunFile#VERSION}, whose fields take whole bytes. */
    static RunPartition createLegacy(long minCode, long maxCode, int entryCount, long firstRowId, long endRowId) {
        int filterWordCount = Math.ceilDiv(entryCount * LEGACY_FILTER_BITS_PER_ENTRY, Long.SIZE);
        return new RunPartition(
                minCode,
                maxCode,
                entryCount,
                firstRowId,
                countBits(endRowId - firstRowId),
                0,
                filterWordCount,
                Byte.SIZE);
    }

    static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    int getBucketCount() {
        return getBucket(maxCode) + 1;
    }

    int getBucket(long code) {
        return (int) ((code - minCode) >>> bucketShift);
    }

    long getCodeOffset(long code) {
        return truncateInteger(code - minCode, bucketShift);
    }

    int getDirectoryBytes() {
        return (getBucketCount() + 1) * Short.BYTES;
    }

    /** The 32 bits at this offset are the indexes of the bucket's first entry and of the next bucket's. */
    long getDirectoryOffset(int bucket) {
        return directoryOffset + (long) bucket * Short.BYTES;
    }

    long getEntryOffset(int entryIndex) {
        return entriesOffset + (long) entryIndex * entryBytes;
    }

    /** See {@link PagedRange#readLong(long, long)} for {@code origin}. Each read of an entry can take 7 bytes beyond it. */
    long readCodeOffset(PagedRange content, long origin, int entryIndex) {
        return truncateInteger(content.readLong(origin, getEntryOffset(entryIndex)), bucketShift);
    }

    long readRowId(PagedRange content, long origin, int entryIndex) {
        long word = content.readLong(origin, getEntryOffset(entryIndex) + (codeBits >>> 3));
        return minRowId + truncateInteger(word >>> (codeBits & 7), rowIdBits);
    }

    int getKeyWordCount() {
        return (keyBytes + Long.BYTES - 1) >>> 3;
    }

    long readKeyWord(PagedRange content, long origin, int entryIndex, int wordIndex) {
        int remainingBytes = keyBytes - wordIndex * Long.BYTES;
        long word = content.readLong(origin, getEntryOffset(entryIndex + 1) - remainingBytes);
        return truncateInteger(word, Math.min(Long.SIZE, remainingBytes * Byte.SIZE));
    }

    /** Returns whether an entry stores {@code key}, which must not be absent. */
    boolean hasKey(PagedRange content, long origin, int entryIndex, InlineKey key) {
        long difference = key.getWordCount() > getKeyWordCount() ? 1 : 0;
        for (int wordIndex = 0; wordIndex < getKeyWordCount(); wordIndex++) {
            difference |= key.getWord(wordIndex) ^ readKeyWord(content, origin, entryIndex, wordIndex);
        }
        return difference == 0;
    }

    private static long truncateInteger(long word, int bitCount) {
        return word & (-1L >>> (Long.SIZE - bitCount));
    }

    /** Returns the index of the first entry from {@code start} to {@code end} whose offset is at least {@code codeOffset}. */
    int findFirstEntry(PagedRange content, long origin, int start, int end, long codeOffset) {
        int low = start;
        for (int length = end - start + 1; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            // Offsets have at most 63 bits, so the sign of their difference selects the half without a branch.
            low += half & (int) ((readCodeOffset(content, origin, low + half - 1) - codeOffset) >> 63);
        }
        return low;
    }
}
