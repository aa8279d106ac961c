package io.livemirror.core.file;

import java.io.IOException;

/** Fills a mapped file whose bytes are fetched on demand. The defaults describe a complete file. Thread-safe. */
public interface RangeLoader {
    RangeLoader COMPLETE = new RangeLoader() {};

    /** Returns a number that changes when loaded ranges may have been evicted, so that they must be loaded again. */
    default int getGeneration() {
        return 0;
    }

    /** Makes the bytes from {@code start} to {@code end} readable. A fetch may continue up to {@code readAheadEnd}. */
    default void loadRange(long start, long end, long readAheadEnd) throws IOException {}

    /** Fetches a loaded range again because its checksum failed, or returns false if there is no other copy. */
    default boolean reloadRange(long start, long end) throws IOException {
        return false;
    }
}
