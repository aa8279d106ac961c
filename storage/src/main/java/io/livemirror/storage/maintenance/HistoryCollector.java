package io.livemirror.storage.maintenance;

import io.livemirror.storage.history.DeletionChain;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.PinSet;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One step of garbage collection. It keeps exactly the snapshots from the horizon on and those of older pins, plus a
 * window of deletion timestamps for the aggregate cache.
 */
final class HistoryCollector {
    /** Bounds the step's time when pins make it collapse entries into sets. */
    private static final int MAX_COLLAPSED_CHUNK_COUNT = 24;

    private final long horizon;
    private final long windowStart;
    private final PinSet pins;
    private int collapsedChunkCount;
    private boolean hasRemovedFile;

    /** {@code pins} must have been captured after the horizon last advanced. */
    HistoryCollector(SourceContext context, PinSet pins) {
        this.pins = pins;
        horizon = context.snapshots().getHorizon();
        long windowMicros =
                TimeUnit.MICROSECONDS.convert(context.configuration().historyWindow());
        windowStart = Math.max(horizon, Long.MIN_VALUE + windowMicros) - windowMicros;
    }

    /** Returns whether the step has stopped before collecting everything that it could. */
    boolean isExhausted() {
        return collapsedChunkCount >= MAX_COLLAPSED_CHUNK_COUNT;
    }

    boolean hasRemovedFile() {
        return hasRemovedFile;
    }

    /** Collects a table's garbage, and returns the heap bytes of its remaining history. */
    long collectTable(TableStore table) {
        dropExpiredEpochs(table);
        table.getTimeline().trimEntries(horizon, pins.listTimestamps(horizon, 0, Long.MAX_VALUE));
        long heapBytes = table.getTimeline().getHeapBytes();
        long floorRowId = table.getVersion().epochs().getFirst().floorRowId();
        List<RowGroup> emptyGroups = new ArrayList<>();
        for (RowGroup group : table.getGroups()) {
            if (!group.isReserved()) {
                if (group.getEndRowId() <= floorRowId || isEmptyAtHorizon(table, group)) {
                    emptyGroups.add(group);
                    hasRemovedFile |= group.getObject() != null;
                    continue;
                }
                trimChain(group, windowStart, Long.MAX_VALUE);
            }
            heapBytes += group.getChain().getHeapBytes();
        }
        if (!emptyGroups.isEmpty()) {
            table.replaceGroups(emptyGroups, List.of());
        }
        return heapBytes;
    }

    /** Collapses the chains of replaced row groups, and returns the heap bytes that remain in them. */
    long collectRetiredGroups(List<RetiredGroup> retiredGroups) {
        long heapBytes = 0;
        for (RetiredGroup retired : retiredGroups) {
            if (!retired.group().isReserved()) {
                trimChain(retired.group(), windowStart, retired.endVersionNumber());
            }
            heapBytes += retired.group().getChain().getHeapBytes();
        }
        return heapBytes;
    }

    private boolean isEmptyAtHorizon(TableStore table, RowGroup group) {
        return group.getLiveRowCount() == 0 && group.getChain().getLastTimestamp() <= horizon && table.isSealed(group);
    }

    private void trimChain(RowGroup group, long timestamp, long endVersionNumber) {
        DeletionChain chain = group.getChain();
        if (!isExhausted() && !chain.isEmpty()) {
            long[] pinTimestamps = pins.listTimestamps(timestamp, group.getFirstVersionNumber(), endVersionNumber);
            int droppedChunkCount = chain.trimEntries(timestamp, pinTimestamps);
            collapsedChunkCount += pinTimestamps.length == 0 ? 0 : droppedChunkCount;
        }
    }

    private void dropExpiredEpochs(TableStore table) {
        List<TableEpoch> epochs = table.getVersion().epochs();
        int firstIndex = epochs.lastIndexOf(table.getVersion().findEpoch(horizon));
        if (firstIndex > 0) {
            table.setEpochs(epochs.subList(firstIndex, epochs.size()));
        }
    }
}
