package io.livemirror.storage.secondary;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.memory.PairArray;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/**
 * The runs of one index on one replica. Their ranges of row ids are consecutive. A row never changes and keeps its id, so flushes and
 * rewrites do not affect them. An index only prunes: its reader scans the rows that it does not cover, and checks the others. Thread-safe.
 */
public final class LocalIndex {
    /** The result of a search that has too many matches. */
    public static final long NOT_SELECTIVE = -1;

    private final RowCoder coder;
    private volatile List<EntryRun> runs = List.of();
    private volatile boolean isClosed;
    private volatile boolean hasBeenRead;

    public LocalIndex(RowCoder coder) {
        this.coder = coder;
    }

    public RowCoder getCoder() {
        return coder;
    }

    public List<EntryRun> getRuns() {
        return runs;
    }

    /**
     * Adds the row ids of the codes in {@code codeRanges}, which has inclusive pairs of bounds. Returns the end of the rows from
     * {@code firstRowId} on that it covers at {@code timestamp}, or {@link #NOT_SELECTIVE} if {@code rowIds} would exceed {@code maxCount}.
     */
    public long collectRowIds(
            PairArray codeRanges, long firstRowId, long timestamp, LongArrayList rowIds, int maxCount) {
        if (!hasBeenRead) {
            hasBeenRead = true;
        }
        long endRowId = firstRowId;
        for (EntryRun run : runs) {
            EntryRun.Extent extent = run.getExtent();
            if (extent.endRowId() <= endRowId) {
                continue;
            }
            if (extent.firstRowId() > endRowId || extent.minTimestamp() > timestamp) {
                break;
            }
            if (!run.tryAddReference()) {
                // Its replacement has been published.
                return collectRowIds(codeRanges, endRowId, timestamp, rowIds, maxCount);
            }
            try {
                for (int index = 0; index < codeRanges.getSize(); index++) {
                    if (!run.collectRowIds(codeRanges.getKey(index), codeRanges.getValue(index), rowIds, maxCount)) {
                        return NOT_SELECTIVE;
                    }
                }
            } catch (UnreadableFileException _) {
                // A closed index is built again.
                close();
                break;
            } finally {
                run.releaseReference();
            }
            endRowId = extent.endRowId();
        }
        return endRowId;
    }

    /** Returns whether a search has begun since the last call. */
    public boolean takeReadFlag() {
        boolean wasRead = hasBeenRead;
        hasBeenRead = false;
        return wasRead;
    }

    /** Takes over {@code added}. */
    public synchronized void replaceRuns(List<EntryRun> removed, List<EntryRun> added) {
        if (isClosed) {
            added.forEach(EntryRun::releaseReference);
            return;
        }
        runs = Stream.concat(runs.stream().filter(run -> !removed.contains(run)), added.stream())
                .sorted(Comparator.comparingLong(run -> run.getExtent().firstRowId()))
                .toList();
        removed.forEach(EntryRun::releaseReference);
    }

    public boolean isClosed() {
        return isClosed;
    }

    public synchronized void close() {
        replaceRuns(runs, List.of());
        isClosed = true;
    }
}
