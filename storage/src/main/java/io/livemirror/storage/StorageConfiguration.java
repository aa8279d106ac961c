package io.livemirror.storage;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of a node's storage.
 *
 * @param spillDirectory holds files that only this process reads; nothing in it is needed after a restart
 * @param memoryLimitBytes the off-heap budget of write buffers and primary indexes. Deletion history may use an eighth
 *     as much on the heap before it spills.
 * @param maxBufferRowCount the rows of a large table's write buffer; a power of two
 * @param maxFileRowCount the most rows that a merge puts in one row group
 * @param indexRunRowCount how many recent keys a table keeps in memory before they are written to an index run
 * @param indexMergeEntryCount how many entries one step of a merge of index runs reads
 * @param historyWindow how far below the horizon a pin keeps deletion timestamps, before they are collapsed
 * @param keyHashBits the width of hashed key codes. It is part of the stored format; only tests change it.
 */
public record StorageConfiguration(
        Path spillDirectory,
        long memoryLimitBytes,
        int maxBufferRowCount,
        int maxFileRowCount,
        int indexRunRowCount,
        int indexMergeEntryCount,
        Duration historyWindow,
        int keyHashBits) {
    public StorageConfiguration {
        if (Integer.bitCount(maxBufferRowCount) != 1) {
            throw new IllegalArgumentException(
                    "maxBufferRowCount=%d is not a power of two".formatted(maxBufferRowCount));
        }
    }

    /** Returns the fewest rows of a file with records. A smaller one is cheap to load, and is soon merged. */
    public int getMinRecordRowCount() {
        return maxBufferRowCount / 16;
    }

    public static StorageConfiguration createDefault(Path spillDirectory, long memoryLimitBytes) {
        // A hundred busy tables then keep their recent keys in under half of the budget.
        int indexRunRowCount = Math.clamp(memoryLimitBytes / 10_000, 1 << 14, 1 << 20);
        return new StorageConfiguration(
                spillDirectory,
                memoryLimitBytes,
                1 << 15,
                1 << 19,
                indexRunRowCount,
                1 << 22,
                Duration.ofMillis(2500),
                48);
    }
}
