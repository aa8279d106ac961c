package io.livemirror.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * (Timestamp, value) entries in timestamp order. One thread appends and trims; any thread may take a snapshot without a
 * lock. Entries are never moved: the log grows by adding a chunk, and is trimmed by dropping whole chunks. Their
 * arrays are reused if no snapshot is open.
 */
public abstract class HistoryLog {
    private static final int MIN_CHUNK_ENTRY_COUNT = 16;
    private static final VarHandle READER_COUNT =
            FieldHandles.findField(MethodHandles.lookup(), "readerCount", int.class);
    private static final HistoryChunk[] NO_CHUNKS = {};
    private static final long[] NO_ENTRIES = {};

    private volatile HistoryChunk[] chunks = NO_CHUNKS;
    private volatile int readerCount;

    /** Dropped chunks that are spilled, and that an open snapshot may still read. Changed with this monitor. */
    private volatile @Nullable List<HistoryChunk> droppedChunks;

    private @Nullable HistoryChunk tail;
    private long[] tailEntries = NO_ENTRIES;
    private int tailEntryCount;
    private long lastTimestamp = Long.MIN_VALUE;

    public final HistorySnapshot openSnapshot() {
        // Counted before the chunks are read, while a trim replaces the chunks before it reads the count.
        READER_COUNT.getAndAdd(this, 1);
        return new HistorySnapshot(this, chunks);
    }

    /** Opens chunks of {@link #findExpiredChunks}. */
    protected final HistorySnapshot openChunks(HistoryChunk[] expired) {
        READER_COUNT.getAndAdd(this, 1);
        return new HistorySnapshot(this, expired);
    }

    final void removeReader() {
        if ((int) READER_COUNT.getAndAdd(this, -1) == 1 && droppedChunks != null) {
            releaseChunks(List.of());
        }
    }

    /** Frees {@code removed} and the earlier dropped chunks, or keeps the spilled ones until no snapshot is open. */
    private synchronized void releaseChunks(List<HistoryChunk> removed) {
        List<HistoryChunk> dropped = droppedChunks == null ? new ArrayList<>() : droppedChunks;
        // Published before the count is read, while the last reader changes the count before it reads the list.
        droppedChunks = dropped;
        if (readerCount == 0) {
            dropped.forEach(HistoryChunk::releaseEntries);
            removed.forEach(HistoryChunk::releaseEntries);
            droppedChunks = null;
        } else {
            removed.stream().filter(chunk -> chunk.getHeapBytes() == 0).forEach(dropped::add);
        }
    }

    /** Returns a meaningless value that depends on the cache lines of this object that {@link #touchTail} reads. */
    public final long touchFields() {
        return lastTimestamp + (tail == null ? 0 : tailEntryCount);
    }

    /** Returns a value that depends on the cache lines that the next append starts in, so that a batch can load them early. */
    public final long touchTail() {
        HistoryChunk chunk = tail;
        return chunk == null ? 0 : chunk.getFirstTimestamp() + tailEntries[2 * tailEntryCount - 1];
    }

    /** Drops all entries. */
    public final void clearEntries() {
        replaceLeadingChunks(chunks.length, null);
    }

    /** Returns the timestamp of the last entry ever appended. For the writer only. */
    public final long getLastTimestamp() {
        return lastTimestamp;
    }

    protected final boolean hasEntries() {
        return chunks.length > 0;
    }

    protected final void appendEntry(long timestamp, long value) {
        if (timestamp < lastTimestamp) {
            throw new IllegalStateException(
                    "timestamp=%d is before lastTimestamp=%d".formatted(timestamp, lastTimestamp));
        }
        lastTimestamp = timestamp;
        HistoryChunk chunk = tail;
        if (chunk == null || 2 * tailEntryCount == tailEntries.length) {
            appendChunk(timestamp, value);
            return;
        }
        tailEntries[2 * tailEntryCount] = timestamp;
        tailEntries[2 * tailEntryCount + 1] = value;
        chunk.setEntryCount(++tailEntryCount);
    }

    private void appendChunk(long timestamp, long value) {
        tailEntries = ChunkArrayPool.acquireArray(
                Math.clamp(4L * tailEntryCount, MIN_CHUNK_ENTRY_COUNT, ChunkArrayPool.MAX_ENTRY_COUNT));
        tailEntries[0] = timestamp;
        tailEntries[1] = value;
        tailEntryCount = 1;
        tail = new HistoryChunk(timestamp, tailEntries);
        tail.setEntryCount(1);
        HistoryChunk[] extended = Arrays.copyOf(chunks, chunks.length + 1);
        extended[extended.length - 1] = tail;
        chunks = extended;
    }

    /** Returns the leading chunks that hold no entry newer than {@code timestamp}, at most {@code maxCount}. */
    protected final HistoryChunk[] findExpiredChunks(long timestamp, int maxCount) {
        HistoryChunk[] current = chunks;
        int count = 0;
        while (count < Math.min(maxCount, current.length) && current[count].getLastTimestamp() <= timestamp) {
            count++;
        }
        return count == 0 ? NO_CHUNKS : Arrays.copyOf(current, count);
    }

    /** Replaces the first {@code count} chunks with {@code replacement}, if there is one, in one step. */
    protected final void replaceLeadingChunks(int count, @Nullable HistoryChunk replacement) {
        if (count == chunks.length) {
            closeTail();
        }
        HistoryChunk[] remaining = Arrays.copyOfRange(chunks, replacement == null ? count : count - 1, chunks.length);
        if (replacement != null) {
            remaining[0] = replacement;
        }
        HistoryChunk[] previous = chunks;
        chunks = remaining;
        releaseChunks(Arrays.asList(previous).subList(0, count));
    }

    /** Adds the chunks that are on the heap to {@code target}. None of them is appended to afterwards. */
    public final void collectHeapChunks(List<HistoryChunk> target) {
        closeTail();
        for (HistoryChunk chunk : chunks) {
            if (chunk.getHeapBytes() > 0) {
                target.add(chunk);
            }
        }
    }

    /** Like {@link #collectHeapChunks}, for the full chunks that hold no entry newer than {@code timestamp}. */
    public final void collectOldHeapChunks(long timestamp, List<HistoryChunk> target) {
        for (HistoryChunk chunk : findExpiredChunks(timestamp, chunks.length - 1)) {
            if (chunk.getHeapBytes() > 0) {
                target.add(chunk);
            }
        }
    }

    /** Returns the heap bytes of the chunks after the last spilled one. Chunks are spilled oldest first. */
    public final long getHeapBytes() {
        HistoryChunk[] current = chunks;
        long byteCount = 0;
        for (int index = current.length - 1; index >= 0 && current[index].getHeapBytes() > 0; index--) {
            byteCount += current[index].getHeapBytes();
        }
        return byteCount;
    }

    private void closeTail() {
        tail = null;
        tailEntries = NO_ENTRIES;
        tailEntryCount = 0;
    }
}
