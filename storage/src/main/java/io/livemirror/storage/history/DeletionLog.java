package io.livemirror.storage.history;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent deletions of one table, as (timestamp, row id) entries. It repeats the entries of the row groups' chains, so
 * that a checkpoint or a cached aggregate finds them without visiting the row groups.
 */
public final class DeletionLog extends HistoryLog {
    private static final int MAX_TRIMMED_CHUNK_COUNT = 32;

    /** Beyond this many row ids, the next checkpoint reads the table's bitmaps instead. */
    private static final int MAX_RETAINED_COUNT = 1 << 21;

    private volatile long completeAfterTimestamp = Long.MIN_VALUE;
    private List<long[]> retainedRowIds = new ArrayList<>();
    private long retainedCount;

    /**
     * The deletions at a checkpoint's cut.
     *
     * @param trimmedRowIds those since the previous cut that {@code entries} lacks, or null if they were too many
     */
    public record Cut(HistorySnapshot entries, @Nullable List<long[]> trimmedRowIds) {}

    public void appendDeletion(long timestamp, long rowId) {
        appendEntry(timestamp, rowId);
    }

    /**
     * Drops entries at or below {@code timestamp}, and keeps the row ids of those above {@code checkpointTimestamp} for
     * the next cut. Returns whether more can be dropped.
     */
    public boolean trimEntries(long timestamp, long checkpointTimestamp) {
        HistoryChunk[] expired = findExpiredChunks(timestamp, MAX_TRIMMED_CHUNK_COUNT);
        if (expired.length > 0) {
            completeAfterTimestamp = expired[expired.length - 1].getLastTimestamp();
            if (completeAfterTimestamp > checkpointTimestamp) {
                retainRowIds(expired, checkpointTimestamp);
            }
            replaceLeadingChunks(expired.length, null);
        }
        if (checkpointTimestamp == Long.MAX_VALUE || retainedCount > MAX_RETAINED_COUNT) {
            retainedRowIds.clear();
        }
        return expired.length == MAX_TRIMMED_CHUNK_COUNT;
    }

    private void retainRowIds(HistoryChunk[] expired, long checkpointTimestamp) {
        try (HistorySnapshot dropped = openChunks(expired)) {
            LongBuffer rowIds = LongBuffer.allocate(dropped.countNewerEntries(checkpointTimestamp));
            dropped.forEachEntry(checkpointTimestamp, Long.MAX_VALUE, (_, rowId) -> rowIds.put(rowId));
            retainedRowIds.add(rowIds.array());
            retainedCount += rowIds.capacity();
        }
    }

    /** Takes over the retained row ids. For the writer only. */
    public Cut openCut() {
        Cut cut = new Cut(openSnapshot(), retainedCount > MAX_RETAINED_COUNT ? null : retainedRowIds);
        retainedRowIds = new ArrayList<>();
        retainedCount = 0;
        return cut;
    }

    /** Visits the deletions in an interval, unless some have been trimmed, and returns whether it has. Thread-safe. */
    public boolean tryVisitEntries(long afterTimestamp, long throughTimestamp, HistorySnapshot.EntryConsumer consumer) {
        try (HistorySnapshot entries = openSnapshot()) {
            if (afterTimestamp < completeAfterTimestamp) {
                return false;
            }
            entries.forEachEntry(afterTimestamp, throughTimestamp, consumer);
            return true;
        }
    }
}
