package io.livemirror.storage.prefetch;

import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableVersion;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live rows of the keys of several batches and tables among those that runs cover. All keys advance in rounds,
 * so that the disk reads of a round are in flight together. The replay thread deletes rows meanwhile, so a row that is
 * read as live may be dead, but not the reverse. It holds only scratch space, for one thread.
 */
final class KeySearch {
    private final RunProber prober = new RunProber();
    private final PageLoader pages = new PageLoader();

    // By code index.
    private long[] codes = {};
    private int[] ownerIndexes = {};
    private boolean[] expectsRow = {};

    private int[] selectedIndexes = {};

    @SuppressWarnings("UnusedVariable") // See CacheLines.
    private long touchedBits;

    /** Fills the results of {@code owners}, whose code indexes are consecutive, and adds what replay will read to {@code values}. */
    void findRows(List<TableLookups> owners, int codeCount, RecentCodeFilter recentCodes, ValueLoader values) {
        if (codes.length < codeCount) {
            codes = new long[codeCount + codeCount / 2];
            ownerIndexes = new int[codes.length];
            expectsRow = new boolean[codes.length];
            selectedIndexes = new int[codes.length];
        }
        pages.discardRequests();
        prober.startSearch(codes, (codeIndex, key) -> {
            TableLookups owner = owners.get(ownerIndexes[codeIndex]);
            owner.probes.encodeKey(codeIndex - owner.firstCodeIndex, key);
        });
        for (int ownerIndex = 0; ownerIndex < owners.size(); ownerIndex++) {
            addKeys(owners.get(ownerIndex), ownerIndex, recentCodes);
        }
        while (prober.searchNextRuns()) {
            @Nullable RowGroup[] groups = loadRowIdMaps(owners);
            int[] rowIndexes = findRowIndexes(groups);
            for (int matchIndex = 0; matchIndex < groups.length; matchIndex++) {
                recordMatch(
                        getOwner(owners, matchIndex), matchIndex, groups[matchIndex], rowIndexes[matchIndex], values);
            }
        }
        prober.getIncompleteCodeIndexes().stream().forEach(codeIndex -> {
            TableLookups owner = owners.get(ownerIndexes[codeIndex]);
            owner.results.setResult(codeIndex - owner.firstCodeIndex, RecentKeyTable.NO_ROW, false);
        });
    }

    private void addKeys(TableLookups owner, int ownerIndex, RecentCodeFilter recentCodes) {
        int first = owner.firstCodeIndex;
        int probeCount = owner.probes.getProbeCount();
        System.arraycopy(owner.probes.getCodes(), 0, codes, first, probeCount);
        Arrays.fill(ownerIndexes, first, first + probeCount, ownerIndex);
        touchedBits = recentCodes.touchEntries(owner.changes.schema().id(), owner.probes.getCodes(), probeCount);
        int count = owner.selectKeys(recentCodes, selectedIndexes, expectsRow);
        for (int index = 0; index < count; index++) {
            owner.results.setResult(selectedIndexes[index] - first, RecentKeyTable.NO_ROW, true);
        }
        // Insertions keep the filters of hashed codes in memory, and those save a read if the hash table has the row.
        prober.addCodes(
                owner.table.runs(),
                0,
                selectedIndexes,
                count,
                codeIndex -> expectsRow[codeIndex] && owner.probes.isExact(codeIndex - first));
    }

    private TableLookups getOwner(List<TableLookups> owners, int matchIndex) {
        return owners.get(ownerIndexes[prober.getCodeIndex(matchIndex)]);
    }

    /** Returns the row group of each match, or null if its row is truncated or no longer stored. */
    private @Nullable RowGroup[] loadRowIdMaps(List<TableLookups> owners) {
        @Nullable RowGroup[] groups = new RowGroup[prober.getMatchCount()];
        for (int matchIndex = 0; matchIndex < groups.length; matchIndex++) {
            TableVersion table = getOwner(owners, matchIndex).table;
            long rowId = prober.getRowId(matchIndex);
            groups[matchIndex] = rowId < table.epochs().getLast().floorRowId()
                    ? null
                    : table.groups().findGroup(rowId);
        }
        for (int matchIndex = 0; matchIndex < groups.length; matchIndex++) {
            RowGroup group = groups[matchIndex];
            if (group != null) {
                group.getRowIds().requestPage(prober.getRowId(matchIndex), pages);
            }
        }
        pages.waitForRanges();
        return groups;
    }

    /** Returns the row index of each match, or -1, and loads its word of the bitmap. */
    private int[] findRowIndexes(@Nullable RowGroup[] groups) {
        int[] rowIndexes = new int[groups.length];
        for (int matchIndex = 0; matchIndex < groups.length; matchIndex++) {
            RowGroup group = groups[matchIndex];
            rowIndexes[matchIndex] = group == null ? -1 : group.getRowIds().findRowIndex(prober.getRowId(matchIndex));
        }
        long bits = 0;
        for (int matchIndex = 0; matchIndex < groups.length; matchIndex++) {
            RowGroup group = groups[matchIndex];
            bits += group == null ? 0 : group.getLiveWord(Math.max(0, rowIndexes[matchIndex]));
        }
        touchedBits = bits;
        return rowIndexes;
    }

    private void recordMatch(
            TableLookups owner, int matchIndex, @Nullable RowGroup group, int rowIndex, ValueLoader values) {
        int codeIndex = prober.getCodeIndex(matchIndex);
        int position = codeIndex - owner.firstCodeIndex;
        boolean hasKey = prober.hasEqualKey(matchIndex) || owner.probes.isExact(position);
        if (group != null && rowIndex >= 0 && group.isLive(rowIndex)) {
            owner.results.setResult(
                    position,
                    prober.getRowId(matchIndex),
                    hasKey && !owner.table.keyCoder().mayFindDuplicates());
            owner.collectValues(position, group, rowIndex, hasKey, values);
            prober.finishCode(codeIndex);
        } else if (hasKey && expectsRow[codeIndex] && owner.results.getRowId(position) == RecentKeyTable.NO_ROW) {
            // The hash table nearly always has the row that has replaced this one. Otherwise replay searches the runs.
            owner.results.setResult(position, RecentKeyTable.NO_ROW, false);
            prober.finishCode(codeIndex);
        }
    }
}
