package io.livemirror.objectstore;

import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Immutable objects that all nodes share. Keys are slash-separated paths. An object is durable and complete when its
 * put returns, and absent before. All methods block and are thread-safe; a missing object is a
 * {@link java.nio.file.NoSuchFileException} whose file is the key.
 */
public interface ObjectStore extends AutoCloseable {
    /** Stores {@code content}, in small synced chunks so that it does not delay the log's writes to the same disk. */
    void put(String key, MemorySegment content) throws IOException;

    /** Returns whether {@link #tryMoveFile} is likely to succeed for the files in the local {@code directory}. */
    default boolean canMoveFilesFrom(Path directory) throws IOException {
        return false;
    }

    /** Like {@link #put}, but renames a synced local {@code file} instead of copying it. Returns false, with no effect, if it cannot. */
    default boolean tryMoveFile(String key, Path file) throws IOException {
        return false;
    }

    /** Stores {@code content} unless the key exists, atomically, and returns whether it did. */
    boolean putIfAbsent(String key, MemorySegment content) throws IOException;

    byte[] get(String key) throws IOException;

    /** Like {@link #get}, for an object that never changes. While the store is unavailable, it returns a local copy if there is one. */
    default byte[] getImmutable(String key) throws IOException {
        return get(key);
    }

    /** Reads {@code maxByteCount} bytes from {@code offset}, or fewer at the object's end. It bypasses any cache. */
    default byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        byte[] content = get(key);
        int start = (int) Math.min(offset, content.length);
        return Arrays.copyOfRange(content, start, start + Math.min(maxByteCount, content.length - start));
    }

    /** When a remote store copies the bytes of an open object that no reader has asked for to the local disk. */
    enum Caching {
        /** Before the object is opened, while the cache has room. */
        IMMEDIATE,
        /** Afterwards, while the cache has room. */
        BACKGROUND,
        /** Never, and reads ignore any local copy. */
        NONE
    }

    /** Opens an object for reads of ranges, which need it to exist. The default suits a store in memory. */
    default ReadableFile open(String key, Caching caching) throws IOException {
        long byteSize = get(key).length;
        return new ReadableFile() {
            @Override
            public long getByteSize() {
                return byteSize;
            }

            @Override
            public void readBytes(long position, MemorySegment target) throws IOException {
                ReadableFile.wrapSegment(
                                MemorySegment.ofArray(getRange(key, position, Math.toIntExact(target.byteSize()))))
                        .readBytes(0, target);
            }
        };
    }

    /** Makes the store count as unavailable while it lacks the object {@code key}, as an empty mount point does. */
    default void requireMarker(String key) {}

    /** Returns whether each request crosses a network. */
    default boolean isRemote() {
        return false;
    }

    /** Returns whether the local cache has had no room for all open objects, so that any read of one may be a download. */
    default boolean hasCacheOverflowed() {
        return false;
    }

    /** Discards any local copy of an object whose checksum failed, so that the next read fetches it again. */
    default void invalidate(String key) throws IOException {}

    /** Discards the local copies of all objects with {@code prefix}. */
    default void discardCopies(String prefix) throws IOException {}

    /** Discards the local copies of the objects with {@code prefix} that no longer exist. */
    default void discardDeletedCopies(String prefix) throws IOException {}

    /** Content that a put has written, and has not made an object yet. A crash leaves it behind. */
    interface IncompleteUpload {
        /** Does nothing if the put has ended. Otherwise that fails. */
        void deleteUpload() throws IOException;
    }

    /** Returns those of all processes. */
    default List<IncompleteUpload> listIncompleteUploads() throws IOException {
        return List.of();
    }

    /** Returns a test of whether all incomplete uploads that this process has now have ended. */
    default BooleanSupplier watchRunningUploads() {
        return () -> true;
    }

    /** Returns the keys that start with {@code prefix}, sorted. */
    List<String> list(String prefix) throws IOException;

    /** Returns the distinct next segments of the keys that start with {@code prefix}, which ends with a slash, and that have further segments. */
    default List<String> listDirectories(String prefix) throws IOException {
        return list(prefix).stream()
                .filter(key -> key.indexOf('/', prefix.length()) >= 0)
                .map(key -> key.substring(prefix.length(), key.indexOf('/', prefix.length())))
                .distinct()
                .toList();
    }

    /** Sorted keys, and whether further ones follow them. */
    record KeyPage(List<String> keys, boolean isTruncated) {}

    /** Returns the keys of {@link #list} after {@code startKey}, or as many as one request gives. */
    default KeyPage listPage(String prefix, String startKey) throws IOException {
        return new KeyPage(
                list(prefix).stream().filter(key -> key.compareTo(startKey) > 0).toList(), false);
    }

    /** Deletes an object if it exists. */
    void delete(String key) throws IOException;

    @Override
    default void close() {}
}
