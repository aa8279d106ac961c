package io.livemirror.storage;

import io.livemirror.storage.object.ObjectName;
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

    /** Returns the newest checkpoint in the object store that records its log position, or null. Blocks. */
    @Nullable
    StoredCheckpoint findNewestCheckpoint(int sourceId) throws IOException;

    /**
     * Replaces a corrupt object with this node's cached copy, if that is valid. Returns whether the stored object is now
     * valid. Blocks.
     */
    boolean repairObject(int sourceId, ObjectName name) throws IOException;

    /** Deletes all objects of a dropped source. Blocks. */
    void deleteSourceObjects(int sourceId) throws IOException;

    MemoryUsage getMemoryUsage();

    /** Frees the engine's memory. All stores and pins must be closed. */
    @Override
    void close();
}
