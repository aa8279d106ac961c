package io.livemirror.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A contiguous array of (timestamp, value) entries in timestamp order, on the heap or spilled to a local file. */
public final class HistoryChunk {
    private static final VarHandle ENTRY_COUNT =
            FieldHandles.findField(MethodHandles.lookup(), "entryCount", int.class);

    private final long firstTimestamp;
    private volatile long @Nullable [] heapEntries;
    private @Nullable SpilledEntries spilledEntries;
    private boolean isReleased;

    @SuppressWarnings("UnusedVariable") // It is accessed through ENTRY_COUNT.
    private int entryCount;

    private record SpilledEntries(HistoryFile.Range range, long lastTimestamp) {}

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
                : PackedEntries.unpackEntries(
                        Objects.requireNonNull(spilledEntries).range.readBytes(), getEntryCount(), firstTimestamp);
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

    /**
     * Sets, for each of the first {@code count} entries that is newer than {@code timestamp}, the bit {@code value - firstBit}
     * if it is below {@code bitCount}.
     */
    void setBitsOfNewerEntries(int count, long timestamp, int firstBit, int bitCount, long[] words) {
        long[] entries = heapEntries;
        if (entries == null) {
            SpilledEntries spilled = Objects.requireNonNull(spilledEntries);
            if (firstTimestamp > timestamp) {
                PackedEntries.setBits(spilled.range.readBytes(), count, firstBit, bitCount, words);
            }
            if (firstTimestamp > timestamp || spilled.lastTimestamp <= timestamp) {
                return;
            }
            entries = loadEntries();
        }
        for (int index = count - 1; index >= 0 && entries[2 * index] > timestamp; index--) {
            setBit((int) entries[2 * index + 1] - firstBit, bitCount, words);
        }
    }

    static void setBit(int bit, int bitCount, long[] words) {
        if (Integer.compareUnsigned(bit, bitCount) < 0) {
            words[bit >>> 6] |= 1L << bit;
        }
    }

    /** Returns whether the chunk is spilled, and has no entry newer than {@code timestamp}. */
    boolean isSpilledThrough(long timestamp) {
        return heapEntries == null && getLastTimestamp() <= timestamp;
    }

    /** Gives up the array or the spilled copy, which no reader may be using. */
    synchronized void releaseEntries() {
        isReleased = true;
        if (spilledEntries != null) {
            spilledEntries.range.releaseRange();
        } else {
            ChunkArrayPool.releaseArray(Objects.requireNonNull(heapEntries));
        }
    }

    /** Replaces the heap array with its copy in {@code range}. Concurrent readers may use either. */
    public synchronized void moveTo(HistoryFile.Range range) {
        if (isReleased || spilledEntries != null) {
            range.releaseRange();
        } else {
            spilledEntries = new SpilledEntries(range, getLastTimestamp());
            heapEntries = null;
        }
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
