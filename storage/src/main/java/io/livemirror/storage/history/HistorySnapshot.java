package io.livemirror.storage.history;

/** The entries that a {@link HistoryLog} had at one moment. Until it is closed, appends and trims do not change it. */
public final class HistorySnapshot implements AutoCloseable {
    private final HistoryLog log;
    private final HistoryChunk[] chunks;
    private final int tailEntryCount;

    /** Receives entries in log order. */
    public interface EntryConsumer extends RangeConsumer {
        void acceptEntry(long timestamp, long value);

        @Override
        default void acceptRange(long[] entries, int fromIndex, int toIndex) {
            for (int index = fromIndex; index < toIndex; index++) {
                acceptEntry(entries[2 * index], entries[2 * index + 1]);
            }
        }
    }

    HistorySnapshot(HistoryLog log, HistoryChunk[] chunks) {
        this.log = log;
        this.chunks = chunks;
        tailEntryCount = chunks.length == 0 ? 0 : chunks[chunks.length - 1].getEntryCount();
    }

    /** Receives the interleaved entries of one chunk from {@code fromIndex} to {@code toIndex}, exclusive. */
    public interface RangeConsumer {
        void acceptRange(long[] entries, int fromIndex, int toIndex);
    }

    /** Visits the entries in ({@code afterTimestamp}, {@code throughTimestamp}]. */
    public void forEachEntry(long afterTimestamp, long throughTimestamp, EntryConsumer consumer) {
        forEachRange(afterTimestamp, throughTimestamp, consumer);
    }

    /** Like {@link #forEachEntry}, without a call per entry. */
    void forEachRange(long afterTimestamp, long throughTimestamp, RangeConsumer consumer) {
        for (int chunkIndex = findChunk(afterTimestamp);
                chunkIndex < chunks.length && chunks[chunkIndex].getFirstTimestamp() <= throughTimestamp;
                chunkIndex++) {
            long[] entries = chunks[chunkIndex].loadEntries();
            int count = getEntryCount(chunkIndex);
            consumer.acceptRange(
                    entries,
                    chunks[chunkIndex].getFirstTimestamp() > afterTimestamp
                            ? 0
                            : HistoryChunk.findFirstNewer(entries, count, afterTimestamp),
                    HistoryChunk.findFirstNewer(entries, count, throughTimestamp));
        }
    }

    /** Sets, for each entry newer than {@code timestamp}, the bit {@code value - firstBit} if it is below {@code bitCount}. */
    void setBitsOfNewerEntries(long timestamp, int firstBit, int bitCount, long[] words) {
        for (int chunkIndex = chunks.length - 1; chunkIndex >= 0; chunkIndex--) {
            chunks[chunkIndex].setBitsOfNewerEntries(getEntryCount(chunkIndex), timestamp, firstBit, bitCount, words);
            if (chunks[chunkIndex].getFirstTimestamp() <= timestamp) {
                return;
            }
        }
    }

    public int countNewerEntries(long timestamp) {
        int firstChunkIndex = findChunk(timestamp);
        int newerCount = 0;
        for (int chunkIndex = firstChunkIndex; chunkIndex < chunks.length; chunkIndex++) {
            int count = getEntryCount(chunkIndex);
            newerCount += chunks[chunkIndex].getFirstTimestamp() > timestamp
                    ? count
                    : count - HistoryChunk.findFirstNewer(chunks[chunkIndex].loadEntries(), count, timestamp);
        }
        return newerCount;
    }

    /** Returns the value of the first entry that is newer than {@code timestamp}, or {@code defaultValue}. */
    long findFirstNewerValue(long timestamp, long defaultValue) {
        for (int chunkIndex = findChunk(timestamp); chunkIndex < chunks.length; chunkIndex++) {
            long[] entries = chunks[chunkIndex].loadEntries();
            int count = getEntryCount(chunkIndex);
            int index = HistoryChunk.findFirstNewer(entries, count, timestamp);
            if (index < count) {
                return entries[2 * index + 1];
            }
        }
        return defaultValue;
    }

    /** Returns the index of the first chunk that may have an entry newer than {@code timestamp}, without reading a file. */
    private int findChunk(long timestamp) {
        int chunkIndex = Math.max(0, chunks.length - 1);
        // Fresh snapshots end near the tail, so the step starts small.
        for (int step = 1; chunkIndex > 0 && chunks[chunkIndex].getFirstTimestamp() > timestamp; ) {
            boolean canSkip = step < chunkIndex && chunks[chunkIndex - step].getFirstTimestamp() > timestamp;
            chunkIndex -= canSkip ? step : 1;
            step = canSkip ? 2 * step : 1;
        }
        return chunks.length > 0 && chunks[chunkIndex].isSpilledThrough(timestamp) ? chunkIndex + 1 : chunkIndex;
    }

    @Override
    public void close() {
        log.removeReader();
    }

    private int getEntryCount(int chunkIndex) {
        return chunkIndex == chunks.length - 1 ? tailEntryCount : chunks[chunkIndex].getEntryCount();
    }
}
