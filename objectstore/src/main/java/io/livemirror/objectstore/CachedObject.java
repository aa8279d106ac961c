package io.livemirror.objectstore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Which chunks of one object are in its local file, and which of them its mappings need. Thread-safe. */
final class CachedObject {
    static final int CHUNK_BYTES = 1 << 16;

    final String key;
    final long size;
    final CacheFile file;
    private final BitSet presentChunks = new BitSet();
    private final BitSet fetchingChunks = new BitSet();
    /** The chunks that a reader may have verified, and may be reading. */
    private final BitSet requestedChunks = new BitSet();

    private final List<Use> uses = new ArrayList<>();
    private volatile int generation;
    private volatile long lastUseTime;

    /** The byte range of consecutive chunks. */
    record Range(long start, long end) {
        long getByteCount() {
            return end - start;
        }
    }

    /** One mapping, which lasts as long as its scope. Its bytes from {@code evictableEnd} on are never evicted. */
    private record Use(MemorySegment.Scope scope, long evictableEnd, BooleanSupplier hasReaders) {}

    /** The file has the bytes from {@code presentStart} on. */
    CachedObject(String key, long size, CacheFile file, long presentStart) {
        this.key = key;
        this.size = size;
        this.file = file;
        presentChunks.set(countChunks(presentStart), countChunks(size));
    }

    private static int countChunks(long byteCount) {
        return (int) Math.ceilDiv(byteCount, CHUNK_BYTES);
    }

    private Range toRange(int startChunk, int endChunk) {
        return new Range((long) startChunk * CHUNK_BYTES, Math.min(size, (long) endChunk * CHUNK_BYTES));
    }

    int getGeneration() {
        return generation;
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

    /** Records what the mapping in {@code scope} needs, in place of what it needed before. */
    synchronized void putUse(MemorySegment.Scope scope, long evictableEnd, BooleanSupplier hasReaders) {
        uses.removeIf(use -> use.scope().equals(scope) || !use.scope().isAlive());
        uses.add(new Use(scope, evictableEnd, hasReaders));
    }

    synchronized void removeEndedUses() {
        uses.removeIf(use -> !use.scope().isAlive());
    }

    synchronized boolean isMapped() {
        removeEndedUses();
        return !uses.isEmpty();
    }

    /** Returns whether the object is mapped, or a fetch for a mapping that has ended can still add chunks. */
    synchronized boolean isInUse() {
        return isMapped() || !fetchingChunks.isEmpty();
    }

    /**
     * Returns the next absent ranges that a reader of the bytes from {@code start} to {@code end} must fetch, or none once
     * all are present. It waits for the chunks that other threads are fetching. Each range is passed to {@link #endFetch}.
     */
    synchronized List<Range> beginRead(long start, long end, long readAheadEnd, int maxRangeBytes, int maxRangeCount)
            throws InterruptedIOException {
        int startChunk = (int) (start / CHUNK_BYTES);
        requestedChunks.set(startChunk, countChunks(end));
        while (presentChunks.nextClearBit(startChunk) < countChunks(end)) {
            List<Range> ranges = claimRanges(start, end, readAheadEnd, maxRangeBytes, maxRangeCount);
            if (!ranges.isEmpty()) {
                requestedChunks.set(startChunk, countChunks(ranges.getLast().end()));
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
    synchronized List<Range> claimRanges(
            long start, long end, long readAheadEnd, int maxRangeBytes, int maxRangeCount) {
        BitSet takenChunks = (BitSet) presentChunks.clone();
        takenChunks.or(fetchingChunks);
        takenChunks.set(countChunks(Math.max(end, readAheadEnd)));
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
     * Frees the chunks that all mappings allow to be evicted, and returns their bytes. Those that have been requested are
     * freed only if {@code includesRequested} is true and the object has no reader.
     */
    synchronized long evictChunks(boolean includesRequested) throws IOException {
        long evictableEnd =
                isMapped() ? uses.stream().mapToLong(Use::evictableEnd).min().orElseThrow() : 0;
        int endChunk = (int) (evictableEnd / CHUNK_BYTES);
        BitSet victims = presentChunks.get(0, endChunk);
        if (includesRequested && !victims.isEmpty() && excludeReaders()) {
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

    /**
     * A reader announces itself and then reads the generation; this changes the generation and then looks for readers. So
     * a reader is either seen here, or loads its ranges again, for which it needs the lock.
     */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the lock.
    private boolean excludeReaders() {
        if (hasReaders()) {
            return false;
        }
        generation++;
        return !hasReaders();
    }

    private boolean hasReaders() {
        return uses.stream().anyMatch(use -> use.hasReaders().getAsBoolean());
    }
}
