package io.livemirror.storage.history;

import io.livemirror.storage.memory.PairArray;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Maps a timestamp to the row ids that a table had assigned by then. Rows are inserted in timestamp order, so those are
 * a prefix. Each entry holds a timestamp and the first row id that was inserted at it.
 */
public final class InsertionTimeline extends HistoryLog {
    private static final int MAX_TRIMMED_CHUNK_COUNT = 256;
    private static final VarHandle NEXT_ROW_ID =
            FieldHandles.findField(MethodHandles.lookup(), "nextRowId", long.class);

    private volatile long nextRowId;

    public long getNextRowId() {
        return nextRowId;
    }

    /** Records an insertion. Rows are recorded in order, and before {@link #setNextRowId} passes them. */
    public void recordInsertion(long timestamp, long rowId) {
        if (timestamp != getLastTimestamp()) {
            appendEntry(timestamp, rowId);
        }
    }

    public void setNextRowId(long rowId) {
        // A volatile store would wait for the cache misses of all the appended rows.
        NEXT_ROW_ID.setRelease(this, rowId);
    }

    /** Returns the first row id that was inserted after {@code timestamp}, which is readable. Thread-safe. */
    public long findEndRowId(long timestamp) {
        // Read first: if it includes rows that are newer than the timestamp, the snapshot has their entries.
        long endRowId = nextRowId;
        try (HistorySnapshot entries = openSnapshot()) {
            return entries.findFirstNewerValue(timestamp, endRowId);
        }
    }

    /** Drops entries at or below {@code timestamp}, but keeps the answer for each of the ascending {@code pinTimestamps}. */
    public void trimEntries(long timestamp, long[] pinTimestamps) {
        HistoryChunk[] expired = findExpiredChunks(timestamp, MAX_TRIMMED_CHUNK_COUNT);
        if (expired.length == 0) {
            return;
        }
        PairArray kept = new PairArray(pinTimestamps.length);
        try (HistorySnapshot dropped = openChunks(expired)) {
            for (long pinTimestamp : pinTimestamps) {
                long endRowId = dropped.findFirstNewerValue(pinTimestamp, -1);
                if (endRowId >= 0) {
                    kept.addPair(pinTimestamp + 1, endRowId);
                }
            }
        }
        replaceLeadingChunks(expired.length, kept.getSize() == 0 ? null : createChunk(kept));
    }

    private static HistoryChunk createChunk(PairArray pairs) {
        long[] entries = new long[2 * pairs.getSize()];
        for (int index = 0; index < pairs.getSize(); index++) {
            entries[2 * index] = pairs.getKey(index);
            entries[2 * index + 1] = pairs.getValue(index);
        }
        HistoryChunk chunk = new HistoryChunk(entries[0], entries);
        chunk.setEntryCount(pairs.getSize());
        return chunk;
    }
}
