package io.livemirror.storage.maintenance;

import io.livemirror.storage.history.DeletionChain;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.PinSet;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.GroupTracker;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One step of garbage collection. It keeps exactly the snapshots from the horizon on and those of older pins, plus the
 * deletions that cached aggregates have asked for.
 */
final class HistoryCollector {
    /** Bounds the step's time when pins make it collapse entries into sets. */
    private static final int MAX_COLLAPSED_CHUNK_COUNT = 24;

    private static final int MAX_VISITED_GROUP_COUNT = 256;

    /** A removal copies a chunk of the row group list. */
    private static final int MAX_REMOVED_GROUP_COUNT = 32;

    private final long horizon;

    /** History is trimmed up to the horizon, or a recent pin, whose entries would otherwise have to be collapsed. */
    private final long chainTrimTimestamp;

    private final PinSet pins;
    private final PinSet.Prefix oldPins;
    private int collapsedChunkCount;
    private int removedGroupCount;
    private boolean hasRemainingDeletions;
    private boolean hasRemovedFile;

    /** {@code pins} must have been captured after the horizon last advanced. */
    HistoryCollector(SourceContext context, PinSet pins) {
        this.pins = pins;
        horizon = context.snapshots().getHorizon();
        long windowMicros =
                TimeUnit.MICROSECONDS.convert(context.configuration().historyWindow());
        long windowStart = Math.max(horizon, Long.MIN_VALUE + windowMicros) - windowMicros;
        chainTrimTimestamp = Arrays.stream(pins.listTimestamps(horizon, 0, Long.MAX_VALUE))
                .filter(timestamp -> timestamp >= windowStart)
                .findFirst()
                .orElse(horizon);
        oldPins = pins.new Prefix(chainTrimTimestamp);
    }

    /** Returns whether the step has stopped before collecting everything that it could. */
    boolean isExhausted() {
        return collapsedChunkCount >= MAX_COLLAPSED_CHUNK_COUNT
                || removedGroupCount >= MAX_REMOVED_GROUP_COUNT
                || hasRemainingDeletions;
    }

    boolean hasRemovedFile() {
        return hasRemovedFile;
    }

    /** Returns how many row groups a round visits. History lives for many rounds, so a long queue takes four. */
    static int countDueGroups(TableStore table) {
        int watchedCount = table.getTracker().getWatchedCount();
        return Math.max(Math.min(watchedCount, MAX_VISITED_GROUP_COUNT), watchedCount / 4);
    }

    /**
     * Collects a table's garbage, and returns how many of {@code dueGroupCount} row groups are left for later steps. The
     * ids of the rows deleted after {@code checkpointTimestamp} are kept for the next checkpoint.
     */
    int collectTable(TableStore table, int dueGroupCount, long checkpointTimestamp) {
        dropExpiredEpochs(table);
        table.getDeadVersions().expireEntries();
        table.getTimeline().trimEntries(horizon, pins.listTimestamps(horizon, 0, Long.MAX_VALUE));
        removeTruncatedGroups(table);
        GroupTracker tracker = table.getTracker();
        long retainedTimestamp =
                Math.min(chainTrimTimestamp, table.getVersion().changes().getRetainedTimestamp());
        int dueCount = Math.min(dueGroupCount, tracker.getWatchedCount());
        int visitedCount = 0;
        for (; visitedCount < Math.min(dueCount, MAX_VISITED_GROUP_COUNT) && !isExhausted(); visitedCount++) {
            collectGroup(table, tracker.removeWatchedGroup(), chainTrimTimestamp);
        }
        hasRemainingDeletions = tracker.getDeletions().trimEntries(retainedTimestamp, checkpointTimestamp);
        return dueCount - visitedCount;
    }

    private void removeTruncatedGroups(TableStore table) {
        RowGroupList groups = table.getVersion().groups();
        long floorRowId = table.getVersion().epochs().getFirst().floorRowId();
        for (int index = 0; index < groups.getSize() && !isExhausted(); index++) {
            RowGroup group = groups.getGroup(index);
            if (group.getEndRowId() > floorRowId) {
                return;
            }
            if (!group.isReserved()) {
                removeGroup(table, group);
            }
        }
    }

    private void collectGroup(TableStore table, RowGroup group, long trimTimestamp) {
        if (group.isRetired()) {
            return;
        }
        if (!group.isReserved()) {
            if (isEmptyAtHorizon(table, group)) {
                removeGroup(table, group);
                return;
            }
            trimChain(group, trimTimestamp, Long.MAX_VALUE);
        }
        if (!group.getChain().isEmpty() || group.getLiveRowCount() == 0) {
            table.getTracker().watchGroup(group, group.getChain().getHeapBytes());
        }
    }

    private void removeGroup(TableStore table, RowGroup group) {
        removedGroupCount++;
        hasRemovedFile |= group.getObject() != null;
        table.replaceGroups(List.of(group), List.of());
    }

    /** Collapses the chains of replaced row groups, and returns the heap bytes that remain in them. */
    long collectRetiredGroups(List<RetiredGroup> retiredGroups) {
        long heapBytes = 0;
        for (RetiredGroup retired : retiredGroups) {
            if (!retired.group().isReserved()) {
                trimChain(retired.group(), chainTrimTimestamp, retired.endVersionNumber());
            }
            heapBytes += retired.group().getChain().getHeapBytes();
        }
        return heapBytes;
    }

    private boolean isEmptyAtHorizon(TableStore table, RowGroup group) {
        return group.getLiveRowCount() == 0 && group.getChain().getLastTimestamp() <= horizon && table.isSealed(group);
    }

    private void trimChain(RowGroup group, long trimTimestamp, long endVersionNumber) {
        DeletionChain chain = group.getChain();
        if (!isExhausted() && !chain.isEmpty()) {
            long[] pinTimestamps = oldPins.listTimestamps(group.getFirstVersionNumber(), endVersionNumber);
            int droppedChunkCount = chain.trimEntries(trimTimestamp, pinTimestamps);
            collapsedChunkCount += pinTimestamps.length == 0 ? 0 : droppedChunkCount;
        }
    }

    private void dropExpiredEpochs(TableStore table) {
        List<TableEpoch> epochs = table.getVersion().epochs();
        int firstIndex = table.getVersion().findEpochIndex(horizon);
        if (firstIndex > 0) {
            table.setEpochs(epochs.subList(firstIndex, epochs.size()));
        }
    }
}
