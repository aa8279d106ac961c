package io.livemirror.objectstore;

import io.livemirror.core.io.LocalFile;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which chunks of one object are in its local file, and which of them its readers need. Thread-safe. */
final class CachedObject {
    static final int CHUNK_BYTES = 1 << 16;

    final String key;
    final long size;
    final CacheFile file;
    final LocalFile reader;
    private final BitSet presentChunks = new BitSet();
    private final BitSet fetchingChunks = new BitSet();
    /** The chunks that a reader has asked for. */
    private final BitSet requestedChunks = new BitSet();

    private final Map<ReadableFile, Long> retainedStarts = new HashMap<>(2);
    private int readCount;

    private volatile long lastUseTime;

    /** The byte range of consecutive chunks. */
    record Range(long start, long end) {
        long getByteCount() {
            return end - start;
        }
    }

    /** The file has the bytes from {@code presentStart} on. */
    CachedObject(String key, long size, CacheFile file, long presentStart) {
        this.key = key;
        this.size = size;
        this.file = file;
        reader = new LocalFile(file::getPath, size, () -> {});
        presentChunks.set(countChunks(presentStart), countChunks(size));
    }

    private static int countChunks(long byteCount) {
        return (int) Math.ceilDiv(byteCount, CHUNK_BYTES);
    }

    private Range toRange(int startChunk, int endChunk) {
        return new Range((long) startChunk * CHUNK_BYTES, Math.min(size, (long) endChunk * CHUNK_BYTES));
    }

    long getLastUseTime() {
        return lastUseTime;
    }

    void recordUse(long time) {
        // Scans of one file on many cores would otherwise contend for the cache line.
        if (lastUseTime != time) {
            lastUseTime = time;
        }
    }

    synchronized long countPresentBytes() {
        int lastChunk = countChunks(size) - 1;
        long paddingBytes = lastChunk >= 0 && presentChunks.get(lastChunk) ? -size & (CHUNK_BYTES - 1) : 0;
        return (long) presentChunks.cardinality() * CHUNK_BYTES - paddingBytes;
    }

    /** Records an open handle, which keeps the bytes from {@code retainedStart} on from being evicted. */
    synchronized void putHandle(ReadableFile handle, long retainedStart) {
        retainedStarts.put(handle, retainedStart);
    }

    synchronized void removeHandle(ReadableFile handle) {
        retainedStarts.remove(handle);
        if (retainedStarts.isEmpty()) {
            reader.closeDescriptor();
        }
    }

    /** No requested chunk is evicted while a read is in progress. */
    synchronized void addReads(int count) {
        readCount += count;
    }

    synchronized boolean isOpen() {
        return !retainedStarts.isEmpty();
    }

    /** Returns whether the object is open, or a fetch for a closed handle can still add chunks. */
    synchronized boolean isInUse() {
        return isOpen() || !fetchingChunks.isEmpty();
    }

    /**
     * Returns the next absent ranges that a reader of the bytes from {@code start} to {@code end} must fetch, or none once
     * all are present. It waits for the chunks that other threads are fetching. Each range is passed to {@link #endFetch}.
     */
    synchronized List<Range> beginRead(long start, long end, int maxRangeBytes, int maxRangeCount)
            throws InterruptedIOException {
        while (!requestChunks(start, end)) {
            List<Range> ranges = claimRanges(start, end, maxRangeBytes, maxRangeCount);
            if (!ranges.isEmpty()) {

                return ranges;
            }
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("a read of %s was interrupted".formatted(key));
            }
        }
        return List.of();
    }

    /** Like {@link #beginRead}, but for bytes that nobody needs yet, and without waiting. */
    synchronized List<Range> claimRanges(long start, long end, int maxRangeBytes, int maxRangeCount) {
        BitSet takenChunks = (BitSet) presentChunks.clone();
        takenChunks.or(fetchingChunks);
        takenChunks.set(countChunks(end));
        List<Range> ranges = new ArrayList<>();
        int chunk = takenChunks.nextClearBit((int) (start / CHUNK_BYTES));
        while (chunk < countChunks(end) && ranges.size() < maxRangeCount) {
            int endChunk = Math.min(takenChunks.nextSetBit(chunk), chunk + maxRangeBytes / CHUNK_BYTES);
            fetchingChunks.set(chunk, endChunk);
            ranges.add(toRange(chunk, endChunk));
            chunk = takenChunks.nextClearBit(endChunk);
        }
        return ranges;
    }

    synchronized void endFetch(Range range, boolean isFetched) {
        int startChunk = (int) (range.start() / CHUNK_BYTES);
        fetchingChunks.clear(startChunk, countChunks(range.end()));
        presentChunks.set(startChunk, countChunks(range.end()), isFetched);
        notifyAll();
    }

    synchronized void markFileIfComplete() throws IOException {
        if (presentChunks.cardinality() == countChunks(size)) {
            file.markComplete();
        }
    }

    /**
     * Frees the chunks that all handles allow to be evicted, and returns their bytes. Those that have been requested are
     * freed only if {@code includesRequested} is true and the object has no reader.
     */
    synchronized long evictChunks(boolean includesRequested) throws IOException {
        long evictableEnd = retainedStarts.values().stream()
                .mapToLong(Long::longValue)
                .min()
                .orElse(0);
        int endChunk = (int) (evictableEnd / CHUNK_BYTES);
        BitSet victims = presentChunks.get(0, endChunk);
        if (includesRequested && readCount == 0) {
            requestedChunks.clear(0, endChunk);
        }
        victims.andNot(requestedChunks);
        long freedBytes = 0;
        for (int chunk = victims.nextSetBit(0); chunk >= 0; chunk = victims.nextSetBit(victims.nextClearBit(chunk))) {
            Range range = toRange(chunk, victims.nextClearBit(chunk));
            file.punchHole(range.start(), range.end());
            presentChunks.clear(chunk, victims.nextClearBit(chunk));
            freedBytes += range.getByteCount();
        }
        return freedBytes;
    }

    /** Records that a reader needs a range, and returns whether all of it is present. */
    synchronized boolean requestChunks(long start, long end) {
        requestedChunks.set((int) (start / CHUNK_BYTES), countChunks(end));
        return presentChunks.nextClearBit((int) (start / CHUNK_BYTES)) >= countChunks(end);
    }
}
