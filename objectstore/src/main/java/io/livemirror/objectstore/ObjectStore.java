package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * Immutable objects that all nodes share. Keys are slash-separated paths. An object is durable and complete when its
 * put returns, and absent before. All methods block and are thread-safe; a missing object is a
 * {@link java.nio.file.NoSuchFileException} whose file is the key.
 */
public interface ObjectStore extends AutoCloseable {
    /** Stores {@code content}, in small synced chunks so that it does not delay the log's writes to the same disk. */
    void put(String key, MemorySegment content) throws IOException;

    /** Stores {@code content} unless the key exists, atomically, and returns whether it did. */
    boolean putIfAbsent(String key, MemorySegment content) throws IOException;

    byte[] get(String key) throws IOException;

    /** Reads {@code maxByteCount} bytes from {@code offset}, or fewer at the object's end. It bypasses any cache. */
    default byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        byte[] content = get(key);
        int start = (int) Math.min(offset, content.length);
        return Arrays.copyOfRange(content, start, start + Math.min(maxByteCount, content.length - start));
    }

    /** Maps an object read-only until {@code arena} closes. The mapping outlives the object's deletion. */
    MemorySegment map(String key, Arena arena) throws IOException;

    /**
     * Maps an object like {@link #map}, but a remote store fetches its bytes as they are loaded, and needs the object to
     * exist for that.
     */
    default PartialMapping mapOnDemand(String key, Arena arena, PartialMapping.Download download) throws IOException {
        return PartialMapping.wrapComplete(map(key, arena));
    }

    /** Returns whether each request crosses a network, and mappings can be partial. */
    default boolean isRemote() {
        return false;
    }

    /** Discards any local copy of an object whose checksum failed, so that the next read fetches it again. */
    default void invalidate(String key) throws IOException {}

    /** Returns the keys that start with {@code prefix}, sorted. */
    List<String> list(String prefix) throws IOException;

    /** Deletes an object if it exists. */
    void delete(String key) throws IOException;

    @Override
    default void close() {}
}
