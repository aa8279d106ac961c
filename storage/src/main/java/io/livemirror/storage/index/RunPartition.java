package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;
import io.livemirror.core.file.SequentialReader;
import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;

/**
 * Up to {@link #MAX_ENTRY_COUNT} consecutive entries of an index run.
 *
 * <pre>
 * filter     12 bits per entry, in 64-bit words
 * directory  for each bucket, and one more: the 16-bit index of its first entry
 * entries    the code's offset within its bucket, then the row id's offset within the run, each in the fewest bytes
 * </pre>
 *
 * A bucket is a fixed range of codes that holds 8 to 16 entries on average, so finding a code costs one cache miss in
 * each of the three parts.
 */
final class RunPartition {
    static final int MAX_ENTRY_COUNT = 1 << 15;

    private static final int FILTER_BITS_PER_ENTRY = 12;
    private static final int ENTRIES_PER_BUCKET_SHIFT = 3;

    final long minCode;
    final long maxCode;
    final int entryCount;
    final int filterWordCount;
    final int bucketShift;
    final int codeBytes;
    final int rowIdBytes;
    private final long firstRowId;

    private final long directoryOffset;
    private final long entriesOffset;

    RunPartition(long minCode, long maxCode, int entryCount, long firstRowId, long endRowId, long offset) {
        this.minCode = minCode;
        this.maxCode = maxCode;
        this.entryCount = entryCount;
        this.firstRowId = firstRowId;
        filterWordCount = Math.ceilDiv(entryCount * FILTER_BITS_PER_ENTRY, Long.SIZE);
        int bucketBits = Math.max(1, countBits(entryCount - 1) - ENTRIES_PER_BUCKET_SHIFT);
        bucketShift = Math.max(1, countBits(maxCode - minCode) - bucketBits);
        codeBytes = Math.ceilDiv(bucketShift, Byte.SIZE);
        rowIdBytes = Math.ceilDiv(countBits(endRowId - firstRowId), Byte.SIZE);

        directoryOffset = offset + (long) filterWordCount * Long.BYTES;
        entriesOffset = directoryOffset + (getBucketCount() + 1L) * Short.BYTES;
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    int getBucketCount() {
        return getBucket(maxCode) + 1;
    }

    int getBucket(long code) {
        return (int) ((code - minCode) >>> bucketShift);
    }

    long getCodeOffset(long code) {
        return (code - minCode) & ((1L << bucketShift) - 1);
    }

    long getEndOffset() {
        return getEntryOffset(entryCount);
    }

    long getFilterWordOffset(long hash) {
        return directoryOffset
                - (long) (filterWordCount - CodeHashes.getFilterWordIndex(hash, filterWordCount)) * Long.BYTES;
    }

    /** The 32 bits at this offset are the indexes of the bucket's first entry and of the next bucket's. */
    long getDirectoryOffset(int bucket) {
        return directoryOffset + (long) bucket * Short.BYTES;
    }

    long getEntryOffset(int entryIndex) {
        return entriesOffset + (long) entryIndex * (codeBytes + rowIdBytes);
    }

    /** See {@link PagedRange#readLong(long, long)} for {@code slot}. */
    long readCodeOffset(PagedRange content, long slot, int entryIndex) {
        return truncateInteger(content.readLong(slot, getEntryOffset(entryIndex)), codeBytes);
    }

    long readRowId(PagedRange content, long slot, int entryIndex) {
        return firstRowId + truncateInteger(content.readLong(slot, getEntryOffset(entryIndex) + codeBytes), rowIdBytes);
    }

    private static long truncateInteger(long word, int byteCount) {
        return word & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
    }

    /** Returns the index of the first entry from {@code start} to {@code end} whose offset is at least {@code codeOffset}. */
    int findFirstEntry(PagedRange content, long slot, int start, int end, long codeOffset) {
        int low = start;
        for (int length = end - start + 1; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            // Offsets have at most 63 bits, so the sign of their difference selects the half without a branch.
            low += half & (int) ((readCodeOffset(content, slot, low + half - 1) - codeOffset) >> 63);
        }
        return low;
    }

    void decodeEntries(SequentialReader reader, PairArray target) {
        int[] bucketBounds = new int[getBucketCount()];
        Arrays.setAll(bucketBounds, bucket -> (int) reader.readLong(getDirectoryOffset(bucket)));
        for (int bucket = 0; bucket < bucketBounds.length; bucket++) {
            long bucketCode = minCode + ((long) bucket << bucketShift);
            for (int entryIndex = bucketBounds[bucket] & 0xFFFF;
                    entryIndex < bucketBounds[bucket] >>> Short.SIZE;
                    entryIndex++) {
                long offset = getEntryOffset(entryIndex);
                target.addPair(
                        bucketCode + truncateInteger(reader.readLong(offset), codeBytes),
                        firstRowId + truncateInteger(reader.readLong(offset + codeBytes), rowIdBytes));
            }
        }
    }
}
