package io.livemirror.storage.table;

import io.livemirror.storage.history.DeletionLog;
import io.livemirror.storage.history.HistoryChunk;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayQueue;

/**
 * The totals and the subsets of a table's row groups that recurring work needs, so that it never visits all of them. For
 * the replay thread, unless stated otherwise.
 */
public final class GroupTracker {
    private final DeletionLog deletions;

    /** The row groups that are new or have history, and the heap bytes of each one's history at its last visit. */
    private final Queue<RowGroup> watchedGroups = new ArrayDeque<>(4);

    private final LongArrayQueue watchedHistoryBytes = new LongArrayQueue();

    /** Includes every row group whose object a checkpoint may not reference. */
    private final Set<RowGroup> unverifiedGroups = new TreeSet<>(RowGroupList.ORDER);

    private volatile Totals totals = new Totals(RowGroupList.EMPTY, 0, 0, 0);
    private long uploadedDeadRowCount;
    private long historyBytes;
    private long verifiedGeneration;

    /** The row groups without an uploaded object, and sums over the others. */
    public record Totals(RowGroupList localGroups, int uploadedFileCount, long uploadedRowCount, long uploadedBytes) {}

    GroupTracker(DeletionLog deletions) {
        this.deletions = deletions;
    }

    /** Thread-safe. */
    public Totals getTotals() {
        return totals;
    }

    /** Returns the write buffers, local files and parts of files. Thread-safe. */
    public List<RowGroup> listLocalGroups() {
        return totals.localGroups.listGroups();
    }

    /** On another thread, the result can be out of date. */
    long getUploadedDeadRowCount() {
        return uploadedDeadRowCount;
    }

    public DeletionLog getDeletions() {
        return deletions;
    }

    void recordReplacement(List<RowGroup> removed, List<RowGroup> added) {
        Totals next = totals;
        for (RowGroup group : removed) {
            group.markRetired();
            unverifiedGroups.remove(group);
            next = addToTotals(next, group, -1);
        }
        for (RowGroup group : added) {
            watchGroup(group, 0);
            unverifiedGroups.add(group);
            next = addToTotals(next, group, 1);
        }
        totals = next;
    }

    private Totals addToTotals(Totals previous, RowGroup group, int sign) {
        if (group.getObject() == null) {
            RowGroupList localGroups = sign < 0
                    ? previous.localGroups.replaceGroups(List.of(group), List.of())
                    : previous.localGroups.replaceGroups(List.of(), List.of(group));
            return new Totals(
                    localGroups, previous.uploadedFileCount, previous.uploadedRowCount, previous.uploadedBytes);
        }
        uploadedDeadRowCount += (long) sign * (group.getStoredRowCount() - group.getLiveRowCount());
        return new Totals(
                previous.localGroups,
                previous.uploadedFileCount + sign,
                previous.uploadedRowCount + (long) sign * group.getStoredRowCount(),
                previous.uploadedBytes + sign * group.getData().getByteSize());
    }

    /** Deletes a live row of an installed row group. */
    public void deleteRow(RowGroup group, int rowIndex, long rowId, long timestamp) {
        group.deleteRow(rowIndex, timestamp);
        deletions.appendDeletion(timestamp, rowId);
        countDeletion(group);
    }

    /** Deletes a live row of an installed row group from every readable snapshot. */
    public void clearRow(RowGroup group, int rowIndex) {
        group.clearRow(rowIndex);
        countDeletion(group);
    }

    /** Counts rows of an installed row group that other threads have cleared during a restore. Thread-safe until that ends. */
    public synchronized void countClearedRows(RowGroup group, int rowCount) {
        uploadedDeadRowCount += group.getObject() == null ? 0 : rowCount;
        if (!group.isWatched()) {
            watchGroup(group, 0);
        }
    }

    private void countDeletion(RowGroup group) {
        uploadedDeadRowCount += group.getObject() == null ? 0 : 1;
        if (!group.isWatched()) {
            watchGroup(group, 0);
        }
    }

    /** Queues a row group, whose history takes {@code heapBytes}, for garbage collection. */
    public void watchGroup(RowGroup group, long heapBytes) {
        group.setWatched(true);
        watchedGroups.add(group);
        watchedHistoryBytes.addLong(heapBytes);
        historyBytes += heapBytes;
    }

    public int getWatchedCount() {
        return watchedGroups.size();
    }

    /** Removes the row group that has waited longest. It may have been retired meanwhile. */
    public RowGroup removeWatchedGroup() {
        RowGroup group = watchedGroups.remove();
        group.setWatched(false);
        historyBytes -= watchedHistoryBytes.removeLong();
        return group;
    }

    public long getHistoryBytes() {
        return historyBytes + deletions.getHeapBytes();
    }

    /** Adds the chunks of deletion history that are on the heap to {@code target}, and stops counting their bytes. */
    public void collectHeapChunks(List<HistoryChunk> target) {
        deletions.collectHeapChunks(target);
        for (int count = getWatchedCount(); count > 0; count--) {
            RowGroup group = removeWatchedGroup();
            if (!group.isRetired()) {
                group.getChain().collectHeapChunks(target);
                watchGroup(group, 0);
            }
        }
    }

    /** Returns the number of rows in uploaded files that are deleted at {@code horizon}. */
    public long countUploadedDeadRows(long horizon) {
        long count = uploadedDeadRowCount - countNewerDeletions(horizon);
        for (RowGroup group : listLocalGroups()) {
            count += group.countUndeletedRows(horizon) - group.getLiveRowCount();
        }
        return count;
    }

    /** Returns the number of the table's rows that are not deleted at {@code horizon}. */
    public long countUndeletedRows(long horizon) {
        long count = totals.uploadedRowCount - uploadedDeadRowCount + countNewerDeletions(horizon);
        for (RowGroup group : listLocalGroups()) {
            count += group.getLiveRowCount();
        }
        return count;
    }

    private int countNewerDeletions(long timestamp) {
        try (HistorySnapshot entries = deletions.openSnapshot()) {
            return entries.countNewerEntries(timestamp);
        }
    }

    List<RowGroup> listUnreferenceableGroups(
            RowGroupList groups, long generation, Predicate<RowGroup> isReferenceable) {
        if (generation != verifiedGeneration && unverifiedGroups.size() < groups.getSize()) {
            groups.listGroups().stream().filter(isReferenceable.negate()).forEach(unverifiedGroups::add);
        }
        verifiedGeneration = generation;
        unverifiedGroups.removeIf(isReferenceable);
        return new ArrayList<>(unverifiedGroups);
    }
}
