package io.livemirror.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The storage of one node: it opens the stores of its sources, which share one memory budget. Thread-safe. */
public interface StorageEngine extends AutoCloseable {
    /**
     * Opens a store with the state of a committed checkpoint, or an empty one if {@code checkpointName} is null.
     * Restoring blocks, so call this off the replay thread and then hand the store over.
     *
     * @throws java.nio.file.NoSuchFileException if a later checkpoint has replaced this one; restore that one instead
     */
    SourceStore openStore(int sourceId, @Nullable String checkpointName, StoreListener listener) throws IOException;

    /** Deletes all objects of a dropped source. Blocks. */
    void deleteSourceObjects(int sourceId) throws IOException;

    MemoryUsage getMemoryUsage();

    /** Frees the engine's memory. All stores and pins must be closed. */
    @Override
    void close();
}
