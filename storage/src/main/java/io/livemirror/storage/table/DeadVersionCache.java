package io.livemirror.storage.table;

import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.snapshot.TableVersion;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * For each key code with many dead versions in a table's runs, the row id below which all its rows are dead. Runs keep
 * every version above the horizon, and a dead row stays dead, so replay need not read those entries again. For the replay
 * thread.
 */
public final class DeadVersionCache {
    private static final int BYTES_PER_CODE = 64;

    private final SourceContext context;
    private @Nullable Long2LongHashMap deadEndRowIdsByCode;
    private long lastUseWatermark;
    private long readEntryCount;

    DeadVersionCache(SourceContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return deadEndRowIdsByCode == null;
    }

    boolean containsCode(long code) {
        return deadEndRowIdsByCode != null && deadEndRowIdsByCode.containsKey(code);
    }

    /** Returns how many entries of runs {@link #findLiveRowIds} has read. */
    public long getReadEntryCount() {
        return readEntryCount;
    }

    /** Returns the live rows that the runs of {@code table} have for {@code code}. */
    long[] findLiveRowIds(TableVersion table, long code) {
        long firstRowId = deadEndRowIdsByCode == null ? 0 : deadEndRowIdsByCode.get(code);
        long previousEntryCount = readEntryCount;
        LongArrayList liveRowIds = new LongArrayList();
        for (IndexRun run : table.runs()) {
            if (run.getEndRowId() > firstRowId) {
                readEntryCount += run.forEachRowId(code, rowId -> {
                    if (rowId >= firstRowId && table.isLive(rowId)) {
                        liveRowIds.addLong(rowId);
                    }
                });
            }
        }
        lastUseWatermark = context.snapshots().getWatermark();
        if (containsCode(code)
                || (readEntryCount - previousEntryCount > RunProber.MAX_LISTED_ENTRY_COUNT
                        && context.budget().hasRoomForRecords())) {
            putCode(code, liveRowIds.longStream().reduce(table.coveredEndRowId(), Math::min));
        }
        return liveRowIds.toLongArray();
    }

    private void putCode(long code, long deadEndRowId) {
        if (deadEndRowIdsByCode == null) {
            deadEndRowIdsByCode = new Long2LongHashMap(-1);
        }
        if (deadEndRowIdsByCode.put(code, deadEndRowId) < 0) {
            context.budget().getRecordAccount().addHeapBytes(BYTES_PER_CODE);
        }
    }

    /** Frees the entries once the horizon has passed their last use. */
    public void expireEntries() {
        if (context.snapshots().getHorizon() > lastUseWatermark) {
            clearEntries();
        }
    }

    void clearEntries() {
        if (deadEndRowIdsByCode != null) {
            MemoryBudget budget = context.budget();
            budget.getRecordAccount().addHeapBytes((long) -BYTES_PER_CODE * deadEndRowIdsByCode.size());
            deadEndRowIdsByCode = null;
        }
    }
}
