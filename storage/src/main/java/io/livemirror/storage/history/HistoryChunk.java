package io.livemirror.storage.history;

import io.livemirror.core.file.CheckedFile;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A contiguous array of (timestamp, value) entries in timestamp order, on the heap or spilled to a local file. */
public final class HistoryChunk {
    private static final VarHandle ENTRY_COUNT =
            FieldHandles.findField(MethodHandles.lookup(), "entryCount", int.class);

    private final long firstTimestamp;
    private volatile long @Nullable [] heapEntries;
    private @Nullable SpilledEntries spilledEntries;

    @SuppressWarnings("UnusedVariable") // It is accessed through ENTRY_COUNT.
    private int entryCount;

    private record SpilledEntries(CheckedFile file, long position, int checksum, long lastTimestamp) {
        long[] readEntries(int count) {
            long[] entries = new long[2 * count];
            try {
                file.readRange(position, entries.length * Long.BYTES, checksum, "a chunk")
                        .asLongBuffer()
                        .get(entries);
            } finally {
                // The file is deleted once it is unreachable.
                Reference.reachabilityFence(file);
            }
            return entries;
        }
    }

    HistoryChunk(long firstTimestamp, long[] entries) {
        this.firstTimestamp = firstTimestamp;
        heapEntries = entries;
    }

    long getFirstTimestamp() {
        return firstTimestamp;
    }

    int getEntryCount() {
        return (int) ENTRY_COUNT.getAcquire(this);
    }

    /** Publishes the entries that the writer has stored. */
    void setEntryCount(int count) {
        ENTRY_COUNT.setRelease(this, count);
    }

    /** Returns the entries, interleaved. Those of a spilled chunk are a copy. */
    long[] loadEntries() {
        long[] entries = heapEntries;
        return entries != null
                ? entries
                : Objects.requireNonNull(spilledEntries).readEntries(getEntryCount());
    }

    long getLastTimestamp() {
        long[] entries = heapEntries;
        int index = 2 * (getEntryCount() - 1);
        return entries != null ? entries[index] : Objects.requireNonNull(spilledEntries).lastTimestamp;
    }

    public long getHeapBytes() {
        long[] entries = heapEntries;
        return entries == null ? 0 : (long) entries.length * Long.BYTES;
    }

    /** Gives up the array, which no reader may be using. */
    void recycleArray() {
        long[] entries = heapEntries;
        if (entries != null) {
            ChunkArrayPool.releaseArray(entries);
        }
    }

    /** Returns the bytes to spill. The chunk must no longer be appended to. */
    public MemorySegment getContent() {
        return MemorySegment.ofArray(loadEntries()).asSlice(0, 2L * Long.BYTES * getEntryCount());
    }

    /** Replaces the heap array with the copy of {@link #getContent} in {@code file}. Concurrent readers may use either. */
    public void moveTo(CheckedFile file, long position, int checksum) {
        spilledEntries = new SpilledEntries(file, position, checksum, getLastTimestamp());
        heapEntries = null;
    }

    /** Returns the index of the first of {@code count} entries that is newer than {@code timestamp}, or {@code count}. */
    static int findFirstNewer(long[] entries, int count, long timestamp) {
        int low = 0;
        int high = count;
        // Fresh snapshots end near the tail, so the search starts there.
        for (int step = 1; step <= count; step *= 4) {
            if (entries[2 * (count - step)] <= timestamp) {
                low = count - step + 1;
                break;
            }
            high = count - step;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries[2 * middle] <= timestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
