package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;
import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of codes in the runs of their tables. The filters leave some <em>candidate</em> partitions for each
 * code. Each <em>round</em> then searches the newest candidate of every code, so that a code whose row has been found costs
 * no read of its older entries. Each stage first computes addresses and then reads them, so that its cache misses overlap,
 * and so do its disk reads. For one thread.
 */
public final class RunProber {
    /** Bounds the entries that are listed for one code in one partition. */
    public static final int MAX_LISTED_ENTRY_COUNT = 32;

    /** A range of this many entries without keys is in about two cache lines. */
    private static final int MAX_SEARCHED_ENTRY_COUNT = 16;

    /** A range of up to this many entries is read from the disk at once. */
    private static final int MAX_READ_ENTRY_COUNT = 64;

    /** The filter tests that are collected before they run. */
    private static final int MAX_TEST_COUNT = 1024;

    private static final int NO_CANDIDATE = -1;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_TOUCHED_LINE_COUNT = 7;

    private final PageLoader pageLoader = new PageLoader();
    private final InlineKey key = new InlineKey();
    private final List<IndexRun> runs = new ArrayList<>();
    private InlineKey.@Nullable Source keySource;

    // By code index.
    private long[] codes = {};
    private long[] hashes = {};
    private int[] newestCandidates = {};
    private boolean[] skipsFilter = {};
    private final BitSet incompleteCodeIndexes = new BitSet();

    /** The indexes of the codes that may have candidates. A code's position in it is its position in the round. */
    private int[] activeIndexes = {};

    private int activeCount;

    /** For each candidate, its partition id, and the code's next older candidate. */
    private final PairArray candidates = new PairArray(64);

    /** For each match, twice the code index, plus 1 if the entry has the code's key; and the row id. */
    private final PairArray matches = new PairArray(64);

    // By filter test, or by position in the round.
    /** The index of a run above the index of its partition. */
    private long[] partitionIds = {};

    private int[] testedIndexes = {};
    private PagedRange[] payloads = {};
    /** The offset in the payload that the stage reads, and the slot of its page. */
    private long[] offsets = {};

    private long[] slots = {};
    private long[] addresses = {};
    private long[] values = {};
    /** The range that has the code's first entry, if any, and the end of its bucket. */
    private int[] rangeStarts = {};

    private int[] rangeLengths = {};
    private int[] bucketEnds = {};
    private int[] selected = {};
    private int[] partitionIndexes = {};
    private int testCount;

    @SuppressWarnings("UnusedVariable") // See CacheLines.
    private long touchedBits;

    /**
     * Adds a (code index, row id) pair to {@code target} for each entry of one of {@code newCodes[indexes[0..count)]}, but only for some
     * entries of a code with many versions. Returns the indexes of those codes, for {@link IndexRun#forEachRowId}. The set is
     * valid until the next search.
     */
    public BitSet findBoundedEntries(
            IndexRun[] tableRuns, long[] newCodes, int[] indexes, int count, PairArray target) {
        startSearch(newCodes, null);
        addCodes(tableRuns, 0, indexes, count, _ -> false);
        while (searchNextRuns()) {
            for (int matchIndex = 0; matchIndex < getMatchCount(); matchIndex++) {
                target.addPair(getCodeIndex(matchIndex), getRowId(matchIndex));
            }
        }
        return incompleteCodeIndexes;
    }

    /** Without {@code newKeySource}, no match {@linkplain #hasEqualKey has an equal key}. */
    public void startSearch(long[] newCodes, InlineKey.@Nullable Source newKeySource) {
        codes = newCodes;
        keySource = newKeySource;
        runs.clear();
        candidates.clear();
        incompleteCodeIndexes.clear();
        pageLoader.discardRequests();
        activeCount = 0;
        testCount = 0;
        if (hashes.length < codes.length) {
            hashes = new long[codes.length];
            newestCandidates = new int[codes.length];
            skipsFilter = new boolean[codes.length];
            activeIndexes = new int[codes.length];
            rangeStarts = new int[codes.length];
            rangeLengths = new int[codes.length];
            bucketEnds = new int[codes.length];
            selected = new int[codes.length];
            partitionIndexes = new int[codes.length];
            int capacity = codes.length + Math.min(MAX_TEST_COUNT, 16 * codes.length);
            partitionIds = new long[capacity];
            testedIndexes = new int[capacity];
            payloads = new PagedRange[capacity];
            offsets = new long[capacity];
            slots = new long[capacity];
            addresses = new long[Math.max(capacity, MAX_TOUCHED_LINE_COUNT * codes.length)];
            values = new long[addresses.length];
        }
    }

    /**
     * Adds the codes at the first {@code count} of {@code indexes} to the search, and applies the filters. No index may be added twice.
     *
     * @param firstRowId the runs that end at or before it are left out
     * @param expectsEntry selects the code indexes for which the filter of the oldest run with the code in its bounds is
     *     not read. That run is searched last, so the filter would save a read only if no run had the row.
     */
    public void addCodes(IndexRun[] tableRuns, long firstRowId, int[] indexes, int count, IntPredicate expectsEntry) {
        if (count == 0 || tableRuns.length == 0) {
            return;
        }
        touchRuns(tableRuns);
        for (int index = 0; index < count; index++) {
            int codeIndex = indexes[index];
            hashes[codeIndex] = CodeHashes.computeHash(codes[codeIndex]);
            newestCandidates[codeIndex] = NO_CANDIDATE;
            skipsFilter[codeIndex] = expectsEntry.test(codeIndex);
            activeIndexes[activeCount++] = codeIndex;
        }
        for (IndexRun run : tableRuns) {
            if (run.getEndRowId() > firstRowId) {
                runs.add(run);
                collectTests(run, (runs.size() - 1L) << Integer.SIZE, indexes, count);
            }
        }
        applyFilters();
    }

    /** Searches the next candidate of each code that has one, and replaces the matches. Returns false if no code had one. */
    public boolean searchNextRuns() {
        int count = 0;
        for (int position = 0; position < activeCount; position++) {
            activeIndexes[count] = activeIndexes[position];
            count += ~newestCandidates[activeIndexes[position]] >>> 31;
        }
        activeCount = count;
        matches.clear();
        if (count == 0) {
            runs.clear();
            keySource = null;
            return false;
        }
        for (int position = 0; position < count; position++) {
            int candidate = newestCandidates[activeIndexes[position]];
            partitionIds[position] = candidates.getKey(candidate);
            newestCandidates[activeIndexes[position]] = (int) candidates.getValue(candidate);
        }
        readBucketBounds();
        narrowBuckets();
        loadBuckets();
        collectMatches();
        return true;
    }

    /** Leaves a code out of the following rounds. */
    public void finishCode(int codeIndex) {
        newestCandidates[codeIndex] = NO_CANDIDATE;
    }

    public int getMatchCount() {
        return matches.getSize();
    }

    public int getCodeIndex(int matchIndex) {
        return (int) (matches.getKey(matchIndex) >>> 1);
    }

    public long getRowId(int matchIndex) {
        return matches.getValue(matchIndex);
    }

    /** Returns whether the entry stores the code's key. Otherwise only the row can confirm a hashed code. */
    public boolean hasEqualKey(int matchIndex) {
        return (matches.getKey(matchIndex) & 1) != 0;
    }

    /** Returns the indexes of the codes whose search has ended at a partition with too many of their entries. */
    public BitSet getIncompleteCodeIndexes() {
        return incompleteCodeIndexes;
    }

    private void touchRuns(IndexRun[] tableRuns) {
        long bits = 0;
        for (IndexRun run : tableRuns) {
            bits += run.touchArrayLengths();
        }
        for (IndexRun run : tableRuns) {
            bits += run.touchSummaries();
        }
        touchedBits = bits;
    }

    private void collectTests(IndexRun run, long firstPartitionId, int[] indexes, int count) {
        int selectedCount = run.selectInBounds(codes, indexes, count, selected);
        run.findPartitionIndexes(codes, selected, selectedCount, partitionIndexes);
        for (int index = 0; index < selectedCount; index++) {
            int codeIndex = selected[index];
            // Entries with one code can continue in the next partition.
            for (int partitionIndex = partitionIndexes[index];
                    run.startsAtOrBefore(partitionIndex, codes[codeIndex]);
                    partitionIndex++) {
                if (skipsFilter[codeIndex]) {
                    skipsFilter[codeIndex] = false;
                    addCandidate(codeIndex, firstPartitionId + partitionIndex);
                    continue;
                }
                if (testCount == offsets.length) {
                    applyFilters();
                }
                partitionIds[testCount] = firstPartitionId + partitionIndex;
                testedIndexes[testCount] = codeIndex;
                payloads[testCount] = run.getPayload(partitionIndex);
                offsets[testCount++] = run.getFilterBlockOffset(partitionIndex, hashes[codeIndex]);
            }
        }
    }

    private void addCandidate(int codeIndex, long partitionId) {
        candidates.addPair(partitionId, newestCandidates[codeIndex]);
        newestCandidates[codeIndex] = candidates.getSize() - 1;
    }

    private IndexRun getRun(int position) {
        return runs.get((int) (partitionIds[position] >>> Integer.SIZE));
    }

    private RunPartition getPartition(int position) {
        return getRun(position).getPartitions()[(int) partitionIds[position]];
    }

    /** Stores the slots of the first {@code count} offsets, and loads them into the pool and into the processor's cache. */
    private void loadOffsets(int count) {
        for (int position = 0; position < count; position++) {
            slots[position] = payloads[position].touchPageSlot(offsets[position]);
        }
        for (int position = 0; position < count; position++) {
            slots[position] = payloads[position].referencePage(offsets[position]);
            addresses[position] = PagedRange.getTouchAddress(slots[position], offsets[position]);
            if (!PagedRange.containsRange(slots[position], offsets[position], 1)) {
                pageLoader.requestRange(payloads[position], offsets[position], 1);
            }
        }
        CacheLines.loadAddresses(addresses, count, values);
        pageLoader.waitForRanges();
    }

    private void applyFilters() {
        loadOffsets(testCount);
        int passedCount = 0;
        for (int position = 0; position < testCount; position++) {
            int passed = testFilter(position);
            partitionIds[passedCount] = partitionIds[position];
            testedIndexes[passedCount] = testedIndexes[position];
            passedCount += passed;
        }
        for (int position = 0; position < passedCount; position++) {
            addCandidate(testedIndexes[position], partitionIds[position]);
        }
        testCount = 0;
    }

    private int testFilter(int position) {
        CodeFilter filter = getRun(position).getFilter((int) partitionIds[position]);
        PagedRange payload = payloads[position];
        long offset = offsets[position];
        long hash = hashes[testedIndexes[position]];
        if (PagedRange.containsRange(slots[position], offset, filter.getBlockBytes())) {
            int passed = filter.testHash(payload, PagedRange.getOrigin(slots[position], offset), offset, hash);
            if (payload.isReadValid(slots[position], offset)) {
                return passed;
            }
        }
        return filter.testHash(payload, PagedRange.NO_ORIGIN, offset, hash);
    }

    private void readBucketBounds() {
        for (int position = 0; position < activeCount; position++) {
            values[position] = getPartition(position).getEntryOffset(0);
        }
        for (int position = 0; position < activeCount; position++) {
            RunPartition partition = getPartition(position);
            offsets[position] = partition.getDirectoryOffset(partition.getBucket(codes[activeIndexes[position]]));
            payloads[position] = getRun(position).getPayload((int) partitionIds[position]);
        }
        loadOffsets(activeCount);
        for (int position = 0; position < activeCount; position++) {
            boolean isValid = payloads[position].isReadValid(slots[position], offsets[position]);
            int bounds = (int) (isValid ? values[position] : payloads[position].readLong(offsets[position]));
            rangeStarts[position] = bounds & 0xFFFF;
            bucketEnds[position] = bounds >>> Short.SIZE;
            rangeLengths[position] = bucketEnds[position] - rangeStarts[position];
            selected[position] = position;
        }
    }

    /** Skewed keys fill some buckets with thousands of entries, so the searches of those advance together. */
    private void narrowBuckets() {
        for (int count = selectLongRanges(activeCount); count > 0; count = selectLongRanges(count)) {
            count = loadMiddleEntries(count);
            for (int index = 0; index < count; index++) {
                int position = selected[index];
                RunPartition partition = getPartition(position);
                long difference = partition.readCodeOffset(
                                payloads[position], PagedRange.NO_ORIGIN, getMiddleEntryIndex(position))
                        - partition.getCodeOffset(codes[activeIndexes[position]]);
                int half = rangeLengths[position] >>> 1;
                rangeStarts[position] += half & (int) (difference >> 63);
                rangeLengths[position] -= half;
            }
        }
    }

    /** Keeps those of the first {@code count} of {@code selected} that one disk read would not cover, and returns how many. */
    private int loadMiddleEntries(int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int position = selected[index];
            long offset = getPartition(position).getEntryOffset(getMiddleEntryIndex(position));
            long slot = payloads[position].findPage(offset);
            if (!PagedRange.containsRange(slot, offset, 1)) {
                if (rangeLengths[position] <= MAX_READ_ENTRY_COUNT) {
                    continue;
                }
                pageLoader.requestRange(payloads[position], offset, Long.BYTES);
            }
            addresses[keptCount] = PagedRange.getTouchAddress(slot, offset);
            selected[keptCount++] = position;
        }
        CacheLines.loadAddresses(addresses, keptCount, values);
        pageLoader.waitForRanges();
        return keptCount;
    }

    private int getMiddleEntryIndex(int position) {
        return rangeStarts[position] + (rangeLengths[position] >>> 1) - 1;
    }

    /** Keeps those of the first {@code count} of {@code selected} whose ranges are still long, and returns how many. */
    private int selectLongRanges(int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int position = selected[index];
            selected[keptCount] = position;
            keptCount += (MAX_SEARCHED_ENTRY_COUNT - rangeLengths[position]) >>> 31;
        }
        return keptCount;
    }

    /** Loads the cache lines of each range that is in the pool. */
    private void loadBuckets() {
        for (int position = 0; position < activeCount; position++) {
            offsets[position] = getPartition(position).getEntryOffset(rangeStarts[position]);
        }
        for (int position = 0; position < activeCount; position++) {
            slots[position] = payloads[position].touchPageSlot(offsets[position]);
        }
        int addressCount = 0;
        for (int position = 0; position < activeCount; position++) {
            RunPartition partition = getPartition(position);
            long offset = offsets[position];
            long slot = payloads[position].findPage(offset);
            long lastOffset = Math.min(
                    offset | (PagedRange.PAGE_BYTES - 1),
                    partition.getEntryOffset(rangeStarts[position] + rangeLengths[position]));
            slots[position] = slot;
            addresses[addressCount++] = PagedRange.getTouchAddress(slot, offset);
            addresses[addressCount++] = PagedRange.getTouchAddress(slot, lastOffset);
            for (int line = 1; partition.keyBytes > 0 && line < MAX_TOUCHED_LINE_COUNT - 1; line++) {
                addresses[addressCount++] =
                        PagedRange.getTouchAddress(slot, Math.min(lastOffset, offset + (long) line * CACHE_LINE_BYTES));
            }
        }
        CacheLines.loadAddresses(addresses, addressCount, values);
    }

    /** A bucket in one page is searched through that page's slot, which is then checked once. */
    private void collectMatches() {
        for (int position = 0; position < activeCount; position++) {
            bucketEnds[position] = Math.min(
                    bucketEnds[position], rangeStarts[position] + rangeLengths[position] + MAX_LISTED_ENTRY_COUNT + 1);
            if (bucketEnds[position] <= rangeStarts[position]) {
                continue;
            }
            PagedRange payload = payloads[position];
            long offset = offsets[position];
            long byteCount = getPartition(position).getEntryOffset(bucketEnds[position]) + Long.BYTES - 1 - offset;
            if (PagedRange.containsRange(slots[position], offset, byteCount)) {
                int previousCount = matches.getSize();
                boolean isComplete = tryListEntries(position, PagedRange.getOrigin(slots[position], offset));
                if (isComplete && payload.isReadValid(slots[position], offset)) {
                    continue;
                }
                matches.truncatePairs(previousCount);
            }
            requestBucket(position, byteCount);
        }
        pageLoader.waitForRanges();
    }

    private void requestBucket(int position, long byteCount) {
        pageLoader.readRange(payloads[position], offsets[position], byteCount, origin -> {
            if (!tryListEntries(position, origin)) {
                incompleteCodeIndexes.set(activeIndexes[position]);
                finishCode(activeIndexes[position]);
            }
        });
    }

    /** Adds the matches in a bucket, and returns false if it has too many. */
    private boolean tryListEntries(int position, long origin) {
        RunPartition partition = getPartition(position);
        PagedRange payload = payloads[position];
        int codeIndex = activeIndexes[position];
        long codeOffset = partition.getCodeOffset(codes[codeIndex]);
        int start = rangeStarts[position];
        int firstIndex = partition.findFirstEntry(payload, origin, start, start + rangeLengths[position], codeOffset);
        for (int entryIndex = firstIndex;
                entryIndex < bucketEnds[position]
                        && partition.readCodeOffset(payload, origin, entryIndex) == codeOffset;
                entryIndex++) {
            if (entryIndex - firstIndex == MAX_LISTED_ENTRY_COUNT) {
                return false;
            }
            boolean hasEqualKey = false;
            if (partition.keyBytes > 0 && keySource != null) {
                keySource.encodeKey(codeIndex, key);
                hasEqualKey = key.getWordCount() > 0 && partition.hasKey(payload, origin, entryIndex, key);
            }
            matches.addPair(2L * codeIndex + (hasEqualKey ? 1 : 0), partition.readRowId(payload, origin, entryIndex));
        }
        return true;
    }
}
