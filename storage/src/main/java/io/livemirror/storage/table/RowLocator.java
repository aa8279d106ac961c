package io.livemirror.storage.table;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.ValueGatherer;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live row of each key of a slice, as of the slice's start. Nearly every step is a cache miss, so each step is
 * taken for all keys before the next, and the misses overlap.
 */
final class RowLocator {
    private final RunProber runProber = new RunProber();
    private final ValueGatherer gatherer;
    /** For each row with a probe's code: twice the probe index, plus 1 if the row is known to have its key; and the row id. */
    private final PairArray candidates;

    private final long[] scratch;
    /** For each probe, the first row id that the hash table has for its code. */
    private final long[] recentRowIds;

    private final int[] missedProbeIndexes;
    /** The probes for which prefetch has searched the runs that existed then. */
    private final int[] settledProbeIndexes;
    /** The probes whose codes have too many versions in the runs to be listed. */
    private final BitSet hotProbeIndexes = new BitSet();
    /** (Probe index, row id) pairs of the older live rows of keys that were stored under another comparison. */
    private final PairArray duplicates = new PairArray(1);

    private final @Nullable RowGroup[] groups;
    private final int[] rowIndexes;
    private final long[] rowIds;
    private RowGroup[] candidateGroups = new RowGroup[0];
    private int[] candidateRowIndexes = {};
    private int[] candidateProbeIndexes = {};
    private long[] candidateRowIds = {};
    private long[] candidateWords = {};

    @SuppressWarnings("UnusedVariable") // See CacheLines.
    private long touchedBits;

    RowLocator(int maxProbeCount, ValueGatherer gatherer) {
        this.gatherer = gatherer;
        candidates = new PairArray(maxProbeCount);
        scratch = new long[3 * maxProbeCount];
        recentRowIds = new long[maxProbeCount];
        missedProbeIndexes = new int[maxProbeCount];
        settledProbeIndexes = new int[maxProbeCount];
        groups = new RowGroup[maxProbeCount];
        rowIndexes = new int[maxProbeCount];
        rowIds = new long[maxProbeCount];
    }

    /** Returns the row group of the probe's row, or null if its key has none. */
    @Nullable
    RowGroup getGroup(int probeIndex) {
        return groups[probeIndex];
    }

    int getRowIndex(int probeIndex) {
        return rowIndexes[probeIndex];
    }

    long getRowId(int probeIndex) {
        return rowIds[probeIndex];
    }

    void setLocation(int probeIndex, @Nullable RowGroup group, int rowIndex, long rowId) {
        groups[probeIndex] = group;
        rowIndexes[probeIndex] = rowIndex;
        rowIds[probeIndex] = rowId;
    }

    PairArray getDuplicates() {
        return duplicates;
    }

    void locateRows(TableStore table, KeyProbes probes) {
        Arrays.fill(groups, 0, probes.getProbeCount(), null);
        duplicates.clear();
        int missedCount = collectRecentCandidates(table.getRecentKeys(), probes);
        PrefetchedRows prefetched = probes.selectOwnRows(table.getPrefetchedRows());
        if (prefetched != null) {
            missedCount = usePrefetchedRows(prefetched, table, probes, missedCount);
        }
        searchRuns(table, probes, 0, missedProbeIndexes, missedCount);
        if (probes.hasHashedCodes()) {
            locateCollidingKeys(table, probes);
        }
    }

    /** Resolves the collected candidates, and those that the runs above {@code firstRowId} have for {@code probeIndexes[0..count)}. */
    private void searchRuns(TableStore table, KeyProbes probes, long firstRowId, int[] probeIndexes, int count) {
        TableVersion version = table.getVersion();
        DeadVersionCache deadVersions = table.getDeadVersions();
        long[] codes = probes.getCodes();
        hotProbeIndexes.clear();
        int batchedCount = deadVersions.isEmpty() ? count : 0;
        for (int index = batchedCount; index < count; index++) {
            int probeIndex = probeIndexes[index];
            if (deadVersions.containsCode(codes[probeIndex])) {
                hotProbeIndexes.set(probeIndex);
            } else {
                probeIndexes[batchedCount++] = probeIndex;
            }
        }
        runProber.startSearch(codes, probes);
        runProber.addCodes(
                version.runs(),
                firstRowId,
                probeIndexes,
                batchedCount,
                probeIndex -> probes.expectsRow(probeIndex) && probes.isExact(probeIndex));
        while (runProber.searchNextRuns()) {
            resolveMatches(table, probes);
        }
        hotProbeIndexes.or(runProber.getIncompleteCodeIndexes());
        if (!hotProbeIndexes.isEmpty()) {
            Map<Long, long[]> rowIdsByCode = new HashMap<>();
            hotProbeIndexes.stream().forEach(probeIndex -> {
                for (long rowId : rowIdsByCode.computeIfAbsent(
                        codes[probeIndex], code -> deadVersions.findLiveRowIds(version, code))) {
                    candidates.addPair(2L * probeIndex, rowId);
                }
            });
        }
        resolveCandidates(table, probes);
    }

    /** Resolves the matches of one round, and ends the search for each key whose row it has found. */
    private void resolveMatches(TableStore table, KeyProbes probes) {
        int matchCount = runProber.getMatchCount();
        for (int index = 0; index < matchCount; index++) {
            candidates.addPair(
                    2L * runProber.getCodeIndex(index) + (runProber.hasEqualKey(index) ? 1 : 0),
                    runProber.getRowId(index));
        }
        resolveCandidates(table, probes);
        boolean mayFindDuplicates = table.getVersion().keyCoder().mayFindDuplicates();
        for (int index = 0; !mayFindDuplicates && index < matchCount; index++) {
            if (groups[runProber.getCodeIndex(index)] != null) {
                runProber.finishCode(runProber.getCodeIndex(index));
            }
        }
    }

    /** Returns the number of probes whose code the hash table lacks, and stores them in {@code missedProbeIndexes}. */
    private int collectRecentCandidates(RecentKeyTable recentKeys, KeyProbes probes) {
        long[] codes = probes.getCodes();
        int probeCount = probes.getProbeCount();
        recentKeys.findRowIds(codes, probeCount, recentRowIds, scratch);
        candidates.clear();
        int missedCount = 0;
        for (int probeIndex = 0; probeIndex < probeCount; probeIndex++) {
            long missMask = recentRowIds[probeIndex] >> 63;
            candidates.addPairUnless(2L * probeIndex, recentRowIds[probeIndex], missMask);
            missedProbeIndexes[missedCount] = probeIndex;
            missedCount -= (int) missMask;
        }
        for (int probeIndex = 0; probes.hasHashedCodes() && probeIndex < probeCount; probeIndex++) {
            long rowId = recentRowIds[probeIndex];
            for (int skipCount = 1; rowId != RecentKeyTable.NO_ROW; skipCount++) {
                rowId = recentKeys.findRowId(codes[probeIndex], skipCount);
                candidates.addPairUnless(2L * probeIndex, rowId, rowId >> 63);
            }
        }
        return missedCount;
    }

    /** An unsettled row is treated like one of the hash table. Returns how many of the {@code missedCount} probes remain. */
    private int usePrefetchedRows(PrefetchedRows prefetched, TableStore table, KeyProbes probes, int missedCount) {
        for (int index = 0; probes.hasHashedCodes() && index < candidates.getSize(); index++) {
            int position = probes.getPosition((int) (candidates.getKey(index) / 2));
            if (prefetched.isSettled(position) && prefetched.getRowId(position) == candidates.getValue(index)) {
                candidates.setKey(index, candidates.getKey(index) + 1);
            }
        }
        int remainingCount = 0;
        int settledCount = 0;
        for (int index = 0; index < missedCount; index++) {
            int probeIndex = missedProbeIndexes[index];
            int position = findPrefetchedPosition(prefetched, probes, probeIndex);
            long rowId = prefetched.getRowId(position);
            if (prefetched.isSettled(position)) {
                candidates.addPairUnless(2L * probeIndex + 1, rowId, rowId >> 63);
                settledProbeIndexes[settledCount++] = probeIndex;
            } else if (rowId == RecentKeyTable.NO_ROW) {
                missedProbeIndexes[remainingCount++] = probeIndex;
            } else {
                recentRowIds[probeIndex] = rowId;
                candidates.addPair(2L * probeIndex, rowId);
            }
        }
        if (table.getVersion().coveredEndRowId() > prefetched.getCoveredEndRowId()) {
            searchRuns(table, probes, prefetched.getCoveredEndRowId(), settledProbeIndexes, settledCount);
        }
        return remainingCount;
    }

    /** Prefetch looks up only the first change of a key, whose row the hash table lacks if it is in the same slice. */
    private static int findPrefetchedPosition(PrefetchedRows prefetched, KeyProbes probes, int probeIndex) {
        int position = probes.getPosition(probeIndex);
        if (prefetched.isSettled(position)) {
            return position;
        }
        long[] codes = probes.getCodes();
        for (int otherIndex = 0; otherIndex < probes.getProbeCount(); otherIndex++) {
            if (codes[otherIndex] == codes[probeIndex]
                    && prefetched.isSettled(probes.getPosition(otherIndex))
                    && probes.matchesProbe(probeIndex, otherIndex)) {
                return probes.getPosition(otherIndex);
            }
        }
        return position;
    }

    /** Searches the runs for the keys whose matches in the hash table all belonged to other keys, or can have duplicates. */
    private void locateCollidingKeys(TableStore table, KeyProbes probes) {
        boolean mayFindDuplicates = table.getVersion().keyCoder().mayFindDuplicates();
        int missedCount = 0;
        for (int probeIndex = 0; probeIndex < probes.getProbeCount(); probeIndex++) {
            if ((groups[probeIndex] == null || mayFindDuplicates)
                    && recentRowIds[probeIndex] != RecentKeyTable.NO_ROW) {
                missedProbeIndexes[missedCount++] = probeIndex;
            }
        }
        searchRuns(table, probes, 0, missedProbeIndexes, missedCount);
    }

    /** Locates the keys at the candidates that are live and have the full key, and removes all candidates. */
    private void resolveCandidates(TableStore table, KeyProbes probes) {
        if (candidates.getSize() == 0) {
            return;
        }
        TableVersion version = table.getVersion();
        int count =
                findCandidateGroups(version.groups(), version.epochs().getLast().floorRowId());
        candidates.clear();
        findCandidateRows(count);
        int hashedCount = 0;
        for (int index = 0; index < count; index++) {
            RowGroup group = candidateGroups[index];
            int rowIndex = candidateRowIndexes[index];
            int probeIndex = candidateProbeIndexes[index] >>> 1;
            if ((candidateWords[index] >>> rowIndex & ~rowIndex >>> 31) == 0) {
                continue;
            }
            if (probes.isExact(probeIndex)) {
                setLocation(probeIndex, group, rowIndex, candidateRowIds[index]);
            } else if ((candidateProbeIndexes[index] & 1) != 0) {
                addHashedRow(probeIndex, index);
            } else {
                candidateGroups[hashedCount] = group;
                candidateRowIndexes[hashedCount] = rowIndex;
                candidateProbeIndexes[hashedCount] = probeIndex;
                candidateRowIds[hashedCount++] = candidateRowIds[index];
            }
        }
        if (hashedCount > 0) {
            confirmCandidates(version, probes, hashedCount);
            table.recordReplayedColumns(version.keyCoder().getColumns());
        }
    }

    /** Compares the stored keys of the first {@code count} candidates with their probes. */
    private void confirmCandidates(TableVersion version, KeyProbes probes, int count) {
        ColumnVector[] storedKeys = version.keyCoder().readKeys(candidateGroups, candidateRowIndexes, count, gatherer);
        for (int index = 0; index < count; index++) {
            int probeIndex = candidateProbeIndexes[index];
            if (probes.matchesStoredKey(probeIndex, storedKeys, index)) {
                addHashedRow(probeIndex, index);
            }
        }
    }

    /** Records that a live candidate has the probe's key. A key's location is its newest. */
    private void addHashedRow(int probeIndex, int candidateIndex) {
        long rowId = candidateRowIds[candidateIndex];
        boolean isFirst = groups[probeIndex] == null;
        if (!isFirst && rowId != rowIds[probeIndex]) {
            duplicates.addPair(probeIndex, Math.min(rowId, rowIds[probeIndex]));
        }
        if (isFirst || rowId > rowIds[probeIndex]) {
            setLocation(probeIndex, candidateGroups[candidateIndex], candidateRowIndexes[candidateIndex], rowId);
        }
    }

    /** Returns the number of candidates that are in a row group. */
    private int findCandidateGroups(RowGroupList groupList, long floorRowId) {
        if (candidateGroups.length < candidates.getSize()) {
            int capacity = 2 * candidates.getSize();
            candidateGroups = new RowGroup[capacity];
            candidateRowIndexes = new int[capacity];
            candidateProbeIndexes = new int[capacity];
            candidateRowIds = new long[capacity];
            candidateWords = new long[capacity];
        }
        int count = 0;
        for (int index = 0; index < candidates.getSize(); index++) {
            long rowId = candidates.getValue(index);
            RowGroup group = groupList.findGroup(rowId);
            if (group != null && rowId >= floorRowId) {
                candidateGroups[count] = group;
                candidateProbeIndexes[count] = (int) candidates.getKey(index);
                candidateRowIds[count++] = rowId;
            }
        }
        return count;
    }

    /**
     * Stores each candidate's row index, or -1, and its word of the bitmap, and loads what its deletion will write. No
     * loop follows more than one reference that an earlier loop has not loaded.
     */
    private void findCandidateRows(int count) {
        RowGroup[] rowGroups = candidateGroups;
        long[] words = candidateWords;
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += rowGroups[index].touchFields();
        }
        for (int index = 0; index < count; index++) {
            bits += rowGroups[index].getChain().touchFields();
        }
        for (int index = 0; index < count; index++) {
            bits += rowGroups[index].getRowIds().touchPageSlot(candidateRowIds[index]);
        }
        for (int index = 0; index < count; index++) {
            words[index] = rowGroups[index].getRowIds().getTouchAddress(candidateRowIds[index]);
        }
        CacheLines.loadAddresses(words, count, words);
        for (int index = 0; index < count; index++) {
            bits += rowGroups[index].getChain().touchTail();
        }
        for (int index = 0; index < count; index++) {
            candidateRowIndexes[index] = rowGroups[index].getRowIds().findRowIndex(candidateRowIds[index]);
        }
        for (int index = 0; index < count; index++) {
            words[index] = rowGroups[index].getLiveWord(Math.max(0, candidateRowIndexes[index]));
        }
        touchedBits = bits;
    }
}
