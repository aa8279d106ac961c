package io.livemirror.storage.index;

import io.livemirror.storage.memory.NativeMemory;
import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;

/**
 * Looks up a batch of codes in all runs of a table. Each stage first computes addresses and then reads them in a loop
 * without branches, so that a batch waits for three rounds of overlapping cache misses and not for one miss per step.
 * When the reads turn out to wait for the disk, each stage asks the kernel for all its pages at once. For one thread.
 */
public final class RunProber {
    /** A stage that takes this long per read has had major page faults. */
    private static final long DISK_READ_NANOS = 10_000;

    private static final long MIN_DISK_STALL_NANOS = 200_000;
    /** Covers a bucket that continues in the next page. */
    private static final int READ_AHEAD_BYTES = 128;

    private static final int READ_AHEAD_BATCH_COUNT = 2_000;
    /** Consecutive slow batches that turn read-ahead on. One alone is usually a descheduled thread. */
    private static final int SLOW_BATCH_THRESHOLD = 3;

    /** For each candidate, the index of its run above the index of its partition. */
    private long[] partitionIds = new long[64];

    private int[] codeIndexes = new int[64];
    private long[] addresses = new long[64];
    private long[] values = new long[64];
    private int[] bucketBounds = new int[64];
    private int[] selected = {};
    private int[] partitionIndexes = {};
    private int candidateCount;
    private int slowBatchCount;
    private int readAheadBatchCount;

    /** Adds a (code index, row id) pair to {@code matches} for each entry of one of {@code codes[indexes[0..count)]}. */
    public void findEntries(IndexRun[] runs, long[] codes, int[] indexes, int count, PairArray matches) {
        collectCandidates(runs, codes, indexes, count);
        if (candidateCount == 0) {
            return;
        }
        long startNanos = System.nanoTime();
        readAddresses();
        applyFilters(codes);
        for (int index = 0; index < candidateCount; index++) {
            RunPartition partition = getPartition(runs, index);
            addresses[index] = partition.getDirectoryAddress(partition.getBucket(codes[codeIndexes[index]]));
        }
        readAddresses();
        for (int index = 0; index < candidateCount; index++) {
            int bounds = (int) values[index];
            bucketBounds[index] = bounds;
            addresses[index] = getPartition(runs, index).getEntryAddress(bounds & 0xFFFF);
        }
        readAddresses();
        // The end of a bucket is often in the next cache line.
        for (int index = 0; index < candidateCount; index++) {
            values[index] =
                    NativeMemory.getLong(getPartition(runs, index).getEntryAddress(bucketBounds[index] >>> Short.SIZE));
        }
        updateReadAhead(System.nanoTime() - startNanos);
        collectMatches(runs, codes, matches);
    }

    /** Returns whether recent lookups have waited for the disk. */
    public boolean isReadingAhead() {
        return readAheadBatchCount > 0;
    }

    private void collectCandidates(IndexRun[] runs, long[] codes, int[] indexes, int count) {
        candidateCount = 0;
        if (selected.length < count) {
            selected = new int[count];
            partitionIndexes = new int[count];
        }
        for (int runIndex = 0; runIndex < runs.length; runIndex++) {
            IndexRun run = runs[runIndex];
            int selectedCount = run.selectInBounds(codes, indexes, count, selected);
            run.findPartitionIndexes(codes, selected, selectedCount, partitionIndexes);
            for (int index = 0; index < selectedCount; index++) {
                long code = codes[selected[index]];
                // Entries with one code can continue in the next partition.
                for (int partitionIndex = partitionIndexes[index];
                        run.startsAtOrBefore(partitionIndex, code);
                        partitionIndex++) {
                    long address = run.getFilterWordAddress(partitionIndex, CodeHashes.computeHash(code));
                    addCandidate((long) runIndex << Integer.SIZE | partitionIndex, selected[index], address);
                }
            }
        }
    }

    private void addCandidate(long partitionId, int codeIndex, long address) {
        if (candidateCount == partitionIds.length) {
            int capacity = 2 * candidateCount;
            partitionIds = Arrays.copyOf(partitionIds, capacity);
            codeIndexes = Arrays.copyOf(codeIndexes, capacity);
            addresses = Arrays.copyOf(addresses, capacity);
            values = new long[capacity];
            bucketBounds = new int[capacity];
        }
        partitionIds[candidateCount] = partitionId;
        codeIndexes[candidateCount] = codeIndex;
        addresses[candidateCount++] = address;
    }

    private RunPartition getPartition(IndexRun[] runs, int candidateIndex) {
        long partitionId = partitionIds[candidateIndex];
        return runs[(int) (partitionId >>> Integer.SIZE)].getPartitions()[(int) partitionId];
    }

    private void readAddresses() {
        for (int index = 0; readAheadBatchCount > 0 && index < candidateCount; index++) {
            NativeMemory.adviseRange(addresses[index], READ_AHEAD_BYTES, NativeMemory.Advice.WILL_NEED);
        }
        for (int index = 0; index < candidateCount; index++) {
            values[index] = NativeMemory.getLong(addresses[index]);
        }
    }

    private void applyFilters(long[] codes) {
        int keptCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            long missingBits =
                    CodeHashes.getFilterMask(CodeHashes.computeHash(codes[codeIndexes[index]])) & ~values[index];
            partitionIds[keptCount] = partitionIds[index];
            codeIndexes[keptCount] = codeIndexes[index];
            keptCount += Long.numberOfLeadingZeros(missingBits) / Long.SIZE;
        }
        candidateCount = keptCount;
    }

    private void collectMatches(IndexRun[] runs, long[] codes, PairArray matches) {
        for (int index = 0; index < candidateCount; index++) {
            RunPartition partition = getPartition(runs, index);
            long codeOffset = partition.getCodeOffset(codes[codeIndexes[index]]);
            int end = bucketBounds[index] >>> Short.SIZE;
            for (int entryIndex = partition.findFirstEntry(bucketBounds[index] & 0xFFFF, end, codeOffset);
                    entryIndex < end && partition.readCodeOffset(entryIndex) == codeOffset;
                    entryIndex++) {
                matches.addPair(codeIndexes[index], partition.readRowId(entryIndex));
            }
        }
    }

    /** Read-ahead costs a system call per read, so it lapses until reads are slow again. */
    private void updateReadAhead(long elapsedNanos) {
        boolean isSlow = elapsedNanos > Math.max(MIN_DISK_STALL_NANOS, candidateCount * DISK_READ_NANOS);
        slowBatchCount = isSlow ? slowBatchCount + 1 : 0;
        if (readAheadBatchCount > 0) {
            readAheadBatchCount--;
        } else if (slowBatchCount >= SLOW_BATCH_THRESHOLD) {
            readAheadBatchCount = READ_AHEAD_BATCH_COUNT;
        }
    }
}
