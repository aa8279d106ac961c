package io.livemirror.storage.table;

import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live row of each key of a slice, as of the slice's start. Nearly every step is a cache miss, so each step is
 * taken for all keys before the next, and the misses overlap.
 */
final class RowLocator {
    private final RunProber runProber = new RunProber();
    /** (Probe index, row id) pairs that have the probe's code. */
    private final PairArray candidates;

    /** Receives the results of loads that only fill the cache. */
    private final long[] scratch;

    private final int[] missedProbeIndexes;
    private final @Nullable RowGroup[] groups;
    private final int[] rowIndexes;
    private final long[] rowIds;
    private @Nullable RowGroup[] candidateGroups = new RowGroup[0];
    private int[] candidateRowIndexes = {};
    private long[] candidateWords = {};

    RowLocator(int maxProbeCount) {
        candidates = new PairArray(maxProbeCount);
        scratch = new long[2 * maxProbeCount];
        missedProbeIndexes = new int[maxProbeCount];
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

    void locateRows(TableStore table, KeyProbes probes) {
        TableVersion version = table.getVersion();
        long floorRowId = version.epochs().getLast().floorRowId();
        int probeCount = probes.getProbeCount();
        Arrays.fill(groups, 0, probeCount, null);
        collectRecentCandidates(table.getRecentKeys(), probes);
        resolveCandidates(version.groups(), floorRowId, probes);
        if (version.runs().length > 0) {
            locateOlderRows(version, floorRowId, probes);
        }
        for (int probeIndex = 0; probeIndex < probeCount; probeIndex++) {
            RowGroup group = groups[probeIndex];
            scratch[probeIndex] = group == null ? 0 : group.getChain().touchTail();
        }
    }

    private void locateOlderRows(TableVersion version, long floorRowId, KeyProbes probes) {
        int probeCount = probes.getProbeCount();
        int missedCount = 0;
        for (int probeIndex = 0; probeIndex < probeCount; probeIndex++) {
            missedProbeIndexes[missedCount] = probeIndex;
            missedCount += groups[probeIndex] == null ? 1 : 0;
        }
        candidates.clear();
        runProber.findEntries(version.runs(), probes.getCodes(), missedProbeIndexes, missedCount, candidates);
        resolveCandidates(version.groups(), floorRowId, probes);
    }

    private void collectRecentCandidates(RecentKeyTable recentKeys, KeyProbes probes) {
        long[] codes = probes.getCodes();
        recentKeys.prefetchSlots(codes, probes.getProbeCount(), scratch);
        candidates.clear();
        for (int probeIndex = 0; probeIndex < probes.getProbeCount(); probeIndex++) {
            for (int skipCount = 0; ; skipCount++) {
                long rowId = recentKeys.findRowId(codes[probeIndex], skipCount);
                if (rowId == RecentKeyTable.NO_ROW) {
                    break;
                }
                candidates.addPair(probeIndex, rowId);
                if (probes.isExact(probeIndex)) {
                    break;
                }
            }
        }
    }

    /** Keeps the candidates that are live and have the full key. A key has at most one. */
    private void resolveCandidates(RowGroupList groupList, long floorRowId, KeyProbes probes) {
        int count = candidates.getSize();
        if (candidateGroups.length < count) {
            candidateGroups = new RowGroup[2 * count];
            candidateRowIndexes = new int[2 * count];
            candidateWords = new long[2 * count];
        }
        for (int index = 0; index < count; index++) {
            long rowId = candidates.getValue(index);
            candidateGroups[index] = rowId < floorRowId ? null : groupList.findGroup(rowId);
        }
        for (int index = 0; runProber.isReadingAhead() && index < count; index++) {
            RowGroup group = candidateGroups[index];
            if (group != null) {
                group.getRowIds().requestPage(candidates.getValue(index));
            }
        }
        for (int index = 0; index < count; index++) {
            RowGroup group = candidateGroups[index];
            candidateRowIndexes[index] =
                    group == null ? -1 : group.getRowIds().findRowIndex(candidates.getValue(index));
        }
        for (int index = 0; index < count; index++) {
            RowGroup group = candidateGroups[index];
            int rowIndex = candidateRowIndexes[index];
            candidateWords[index] = group == null || rowIndex < 0 ? 0 : group.getLiveWord(rowIndex);
        }
        for (int index = 0; index < count; index++) {
            RowGroup group = candidateGroups[index];
            int rowIndex = candidateRowIndexes[index];
            int probeIndex = (int) candidates.getKey(index);
            if (group != null
                    && (candidateWords[index] >>> rowIndex & 1) != 0
                    && (probes.isExact(probeIndex) || probes.matchesStoredRow(probeIndex, group.getData(), rowIndex))) {
                setLocation(probeIndex, group, rowIndex, candidates.getValue(index));
            }
        }
    }
}
