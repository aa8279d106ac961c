package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;
import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Looks up a batch of codes in all runs of a table. Each stage first computes addresses and then reads them in a loop
 * without branches, so that a batch waits for three rounds of overlapping cache misses and not for one miss per step.
 * For one thread.
 */
public final class RunProber {
    /** Bounds the entries that {@link #findBoundedEntries} lists for one code in one partition. */
    public static final int MAX_LISTED_ENTRY_COUNT = 32;

    /** A range of this many entries is in about two cache lines. */
    private static final int MAX_SEARCHED_ENTRY_COUNT = 16;

    /** For each candidate, the index of its run above the index of its partition. */
    private long[] partitionIds = new long[64];

    private int[] codeIndexes = new int[64];
    /** For each candidate, the offset in its run that the stage reads. */
    private long[] offsets = new long[64];

    /** For each candidate, the slot of the page at its offset. */
    private long[] slots = new long[64];

    private PagedRange[] payloads = new PagedRange[64];
    /** A stage reads up to two addresses per candidate. */
    private long[] addresses = new long[128];

    private long[] values = new long[128];
    /** For each candidate, the end of its bucket above the start of the range that has its first entry, if any. */
    private int[] bucketBounds = new int[64];

    private int[] rangeLengths = new int[64];
    private int[] longRangeIndexes = new int[64];
    private int[] selected = {};
    private int[] partitionIndexes = {};
    /** By code index. */
    private long[] hashes = {};

    private long[] filterMasks = {};
    private int candidateCount;
    private int maxListedCount;
    private final BitSet incompleteCodeIndexes = new BitSet();

    @SuppressWarnings("UnusedVariable") // See CacheLines.
    private long touchedBits;

    /** Adds a (code index, row id) pair to {@code matches} for each entry of one of {@code codes[indexes[0..count)]}. */
    public void findEntries(IndexRun[] runs, long[] codes, int[] indexes, int count, PairArray matches) {
        probeRuns(runs, codes, indexes, count, Integer.MAX_VALUE, matches);
    }

    /**
     * Like {@link #findEntries}, but lists only some entries of a code with many versions. Returns the indexes of those
     * codes, for {@link IndexRun#forEachRowId}. The set is valid until the next call.
     */
    public BitSet findBoundedEntries(IndexRun[] runs, long[] codes, int[] indexes, int count, PairArray matches) {
        probeRuns(runs, codes, indexes, count, MAX_LISTED_ENTRY_COUNT, matches);
        return incompleteCodeIndexes;
    }

    private void probeRuns(
            IndexRun[] runs, long[] codes, int[] indexes, int count, int maxEntryCount, PairArray matches) {
        incompleteCodeIndexes.clear();
        maxListedCount = maxEntryCount;
        if (count == 0 || runs.length == 0) {
            return;
        }
        touchRuns(runs);
        computeHashes(codes, indexes, count);
        candidateCount = 0;
        for (int runIndex = 0; runIndex < runs.length; runIndex++) {
            collectCandidates(runs[runIndex], runIndex, codes, indexes, count);
        }
        applyFilters();
        readBucketBounds(runs, codes);
        narrowBuckets(runs, codes);
        loadBuckets(runs);
        collectMatches(runs, codes, matches);
    }

    private void touchRuns(IndexRun[] runs) {
        long bits = 0;
        for (IndexRun run : runs) {
            bits += run.touchArrayLengths();
        }
        for (IndexRun run : runs) {
            bits += run.touchSummaries();
        }
        touchedBits = bits;
    }

    private void computeHashes(long[] codes, int[] indexes, int count) {
        if (hashes.length < codes.length) {
            selected = new int[codes.length];
            partitionIndexes = new int[codes.length];
            hashes = new long[codes.length];
            filterMasks = new long[codes.length];
        }
        for (int index = 0; index < count; index++) {
            long hash = CodeHashes.computeHash(codes[indexes[index]]);
            hashes[indexes[index]] = hash;
            filterMasks[indexes[index]] = CodeHashes.getFilterMask(hash);
        }
    }

    private void collectCandidates(IndexRun run, int runIndex, long[] codes, int[] indexes, int count) {
        int selectedCount = run.selectInBounds(codes, indexes, count, selected);
        run.findPartitionIndexes(codes, selected, selectedCount, partitionIndexes);
        for (int index = 0; index < selectedCount; index++) {
            int codeIndex = selected[index];
            // Entries with one code can continue in the next partition.
            for (int partitionIndex = partitionIndexes[index];
                    run.startsAtOrBefore(partitionIndex, codes[codeIndex]);
                    partitionIndex++) {
                long offset = run.getFilterWordOffset(partitionIndex, hashes[codeIndex]);
                addCandidate(
                        (long) runIndex << Integer.SIZE | partitionIndex,
                        codeIndex,
                        run.getPayload(partitionIndex),
                        offset);
            }
        }
    }

    private void addCandidate(long partitionId, int codeIndex, PagedRange payload, long offset) {
        if (candidateCount == partitionIds.length) {
            int capacity = 2 * candidateCount;
            partitionIds = Arrays.copyOf(partitionIds, capacity);
            codeIndexes = Arrays.copyOf(codeIndexes, capacity);
            offsets = Arrays.copyOf(offsets, capacity);
            payloads = Arrays.copyOf(payloads, capacity);
            slots = new long[capacity];
            addresses = new long[2 * capacity];
            values = new long[2 * capacity];
            bucketBounds = new int[capacity];
            rangeLengths = new int[capacity];
            longRangeIndexes = new int[capacity];
        }
        partitionIds[candidateCount] = partitionId;
        codeIndexes[candidateCount] = codeIndex;
        payloads[candidateCount] = payload;
        offsets[candidateCount++] = offset;
    }

    private IndexRun getRun(IndexRun[] runs, int candidateIndex) {
        return runs[(int) (partitionIds[candidateIndex] >>> Integer.SIZE)];
    }

    private RunPartition getPartition(IndexRun[] runs, int candidateIndex) {
        return getRun(runs, candidateIndex).getPartitions()[(int) partitionIds[candidateIndex]];
    }

    /** Reads the value at each candidate's offset. */
    private void readValues() {
        referencePages();
        CacheLines.loadAddresses(addresses, candidateCount, values);
        for (int index = 0; index < candidateCount; index++) {
            if (!payloads[index].isReadValid(slots[index], offsets[index])) {
                values[index] = payloads[index].readLong(offsets[index]);
            }
        }
    }

    /** Stores the slot and the address of each candidate's offset. */
    private void referencePages() {
        for (int index = 0; index < candidateCount; index++) {
            slots[index] = payloads[index].touchPageSlot(offsets[index]);
        }
        for (int index = 0; index < candidateCount; index++) {
            slots[index] = payloads[index].referencePage(offsets[index]);
            addresses[index] = PagedRange.getTouchAddress(slots[index], offsets[index]);
        }
    }

    private void applyFilters() {
        readValues();
        int keptCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            long missingBits = filterMasks[codeIndexes[index]] & ~values[index];
            partitionIds[keptCount] = partitionIds[index];
            codeIndexes[keptCount] = codeIndexes[index];
            keptCount += Long.numberOfLeadingZeros(missingBits) / Long.SIZE;
        }
        candidateCount = keptCount;
    }

    private void readBucketBounds(IndexRun[] runs, long[] codes) {
        for (int index = 0; index < candidateCount; index++) {
            values[index] = getPartition(runs, index).getEntryOffset(0);
        }
        for (int index = 0; index < candidateCount; index++) {
            RunPartition partition = getPartition(runs, index);
            offsets[index] = partition.getDirectoryOffset(partition.getBucket(codes[codeIndexes[index]]));
            payloads[index] = getRun(runs, index).getPayload((int) partitionIds[index]);
        }
        readValues();
    }

    /** Skewed keys fill some buckets with thousands of entries, so the searches of those advance together. */
    private void narrowBuckets(IndexRun[] runs, long[] codes) {
        for (int index = 0; index < candidateCount; index++) {
            int bounds = (int) values[index];
            bucketBounds[index] = bounds;
            rangeLengths[index] = (bounds >>> Short.SIZE) - (bounds & 0xFFFF);
            longRangeIndexes[index] = index;
        }
        for (int count = selectLongRanges(candidateCount); count > 0; count = selectLongRanges(count)) {
            for (int position = 0; position < count; position++) {
                int index = longRangeIndexes[position];
                addresses[position] = payloads[index].getTouchAddress(
                        getPartition(runs, index).getEntryOffset(getMiddleEntryIndex(index)));
            }
            CacheLines.loadAddresses(addresses, count, values);
            for (int position = 0; position < count; position++) {
                int index = longRangeIndexes[position];
                RunPartition partition = getPartition(runs, index);
                long difference =
                        partition.readCodeOffset(payloads[index], PagedRange.NO_SLOT, getMiddleEntryIndex(index))
                                - partition.getCodeOffset(codes[codeIndexes[index]]);
                int half = rangeLengths[index] >>> 1;
                bucketBounds[index] += half & (int) (difference >> 63);
                rangeLengths[index] -= half;
            }
        }
    }

    private int getMiddleEntryIndex(int candidateIndex) {
        return (bucketBounds[candidateIndex] & 0xFFFF) + (rangeLengths[candidateIndex] >>> 1) - 1;
    }

    /** Keeps those of the first {@code count} of {@code longRangeIndexes} that are still long, and returns how many. */
    private int selectLongRanges(int count) {
        int keptCount = 0;
        for (int position = 0; position < count; position++) {
            int index = longRangeIndexes[position];
            longRangeIndexes[keptCount] = index;
            keptCount += (MAX_SEARCHED_ENTRY_COUNT - rangeLengths[index]) >>> 31;
        }
        return keptCount;
    }

    /** Loads both ends of each range, which are often in different cache lines. */
    private void loadBuckets(IndexRun[] runs) {
        for (int index = 0; index < candidateCount; index++) {
            offsets[index] = getPartition(runs, index).getEntryOffset(bucketBounds[index] & 0xFFFF);
        }
        referencePages();
        for (int index = 0; index < candidateCount; index++) {
            long lastOffset =
                    getPartition(runs, index).getEntryOffset((bucketBounds[index] & 0xFFFF) + rangeLengths[index]);
            addresses[candidateCount + index] = payloads[index].getTouchAddress(lastOffset);
        }
        CacheLines.loadAddresses(addresses, 2 * candidateCount, values);
    }

    /** A bucket in one page is searched through that page's slot, which is then checked once. */
    private void collectMatches(IndexRun[] runs, long[] codes, PairArray matches) {
        for (int index = 0; index < candidateCount; index++) {
            if (incompleteCodeIndexes.get(codeIndexes[index])) {
                continue;
            }
            RunPartition partition = getPartition(runs, index);
            long codeOffset = partition.getCodeOffset(codes[codeIndexes[index]]);
            long byteCount = partition.getEntryOffset(bucketBounds[index] >>> Short.SIZE) + Long.BYTES - offsets[index];
            if (PagedRange.containsRange(slots[index], offsets[index], byteCount)) {
                int previousCount = matches.getSize();
                searchBucket(index, partition, slots[index], codeOffset, matches);
                if (payloads[index].isReadValid(slots[index], offsets[index])) {
                    continue;
                }
                matches.truncatePairs(previousCount);
            }
            searchBucket(index, partition, PagedRange.NO_SLOT, codeOffset, matches);
        }
    }

    private void searchBucket(
            int candidateIndex, RunPartition partition, long slot, long codeOffset, PairArray matches) {
        PagedRange payload = payloads[candidateIndex];
        int start = bucketBounds[candidateIndex] & 0xFFFF;
        int end = bucketBounds[candidateIndex] >>> Short.SIZE;
        int listedCount = 0;
        for (int entryIndex = partition.findFirstEntry(
                        payload, slot, start, start + rangeLengths[candidateIndex], codeOffset);
                entryIndex < end && partition.readCodeOffset(payload, slot, entryIndex) == codeOffset;
                entryIndex++) {
            if (listedCount++ == maxListedCount) {
                incompleteCodeIndexes.set(codeIndexes[candidateIndex]);
                return;
            }
            matches.addPair(codeIndexes[candidateIndex], partition.readRowId(payload, slot, entryIndex));
        }
    }
}
