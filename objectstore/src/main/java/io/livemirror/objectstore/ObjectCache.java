package io.livemirror.objectstore;

import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.libc.FileCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Local copies of remote objects, within a size bound. To make room it frees, each in order of least recent use: copies
 * that
 * are not open; chunks of open copies that no reader has asked for; and the other chunks of copies that have no
 * reader at the moment. Complete copies survive a restart. Thread-safe.
 */
final class ObjectCache {
    private static final String PARTIAL_DIRECTORY_NAME = ".partial";
    /** An eviction sorts all copies, so it frees more than is needed, but not so much that it delays the log's writes. */
    private static final long MAX_SLACK_BYTES = 16 << 20;

    private static final int SLACK_DIVISOR = 128;

    private final Path directory;
    private final long maxBytes;
    private final Map<String, CachedObject> objects = new HashMap<>();
    /** Deleted copies occupy the disk until they are closed. */
    private final List<CachedObject> deletedObjects = new ArrayList<>();

    private final AtomicLong partialFileCount = new AtomicLong();
    /** Advances with each reservation, which is the only time that the order of uses matters. */
    private final AtomicLong time = new AtomicLong();

    private final DiskSpace diskSpace;
    private long usedBytes;
    private long measuredFreeBytes = -1;
    private long diskLimitBytes;
    private volatile boolean hasOverflowed;

    private record Candidate(CachedObject object, long lastUseTime) {}

    ObjectCache(Path directory, long maxBytes, DiskSpace diskSpace) throws IOException {
        this.diskSpace = diskSpace;
        this.directory = directory.toAbsolutePath().normalize();
        this.maxBytes = maxBytes;
        Path partialDirectory = this.directory.resolve(PARTIAL_DIRECTORY_NAME);
        IoUtil.delete(partialDirectory.toFile(), false);
        Files.createDirectories(partialDirectory);
        try (Stream<Path> paths = Files.walk(this.directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                String key = this.directory.relativize(path).toString();
                objects.put(
                        key,
                        new CachedObject(key, Files.size(path), new CacheFile(path, createPartialPath(), true), 0));
                usedBytes += Files.size(path);
            }
        }
    }

    private Path createPartialPath() {
        return directory.resolve(PARTIAL_DIRECTORY_NAME).resolve(Long.toString(partialFileCount.getAndIncrement()));
    }

    /** Creates an empty file, which the caller passes to {@link #addObject} or deletes. */
    CacheFile createFile(String key) throws IOException {
        return new CacheFile(
                DirectoryObjectStore.resolveKey(directory, key), Files.createFile(createPartialPath()), false);
    }

    /** Adds a copy whose present bytes have been reserved, unless another thread has added one. */
    synchronized void addObject(CachedObject object) throws IOException {
        if (objects.putIfAbsent(object.key, object) == null) {
            recordUse(object);
            object.markFileIfComplete();
        } else {
            usedBytes -= object.countPresentBytes();
            object.file.deleteFile();
        }
    }

    /** Adds a copy like {@link #addObject}, and opens it before it can be evicted. */
    synchronized @Nullable CachedObject addAndOpenObject(CachedObject object, ReadableFile handle) throws IOException {
        addObject(object);
        return openObject(object.key, handle);
    }

    /** Returns a copy, which {@code handle} then has open, or null if there is none. */
    synchronized @Nullable CachedObject openObject(String key, ReadableFile handle) {
        CachedObject object = objects.get(key);
        if (object != null) {
            object.putHandle(handle, object.size);
            recordUse(object);
        }
        return object;
    }

    /** Removes a copy that cannot be read, unless it has been replaced. */
    synchronized void removeCopy(CachedObject object) throws IOException {
        if (object.equals(objects.get(object.key))) {
            removeObject(object.key);
        }
    }

    /** The cache also gives way when the disk is short of space, whatever has filled it. */
    private long computeLimitBytes() {
        if (diskSpace.getFreeBytes() != measuredFreeBytes) {
            measuredFreeBytes = diskSpace.getFreeBytes();
            diskLimitBytes = usedBytes + Math.min(maxBytes, diskSpace.getAvailableBytes(DiskSpace.Use.TEMPORARY_FILES));
        }
        return Math.min(maxBytes, diskLimitBytes);
    }

    void recordUse(CachedObject object) {
        object.recordUse(time.get());
    }

    synchronized boolean containsObject(String key) {
        return objects.containsKey(key);
    }

    synchronized Set<String> listKeys(String prefix) {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .collect(Collectors.toCollection(HashSet::new));
    }

    synchronized void removeObject(String key) throws IOException {
        CachedObject object = objects.remove(key);
        if (object != null) {
            deletedObjects.add(object);
            object.file.deleteFile();
        }
        releaseDeletedObjects();
    }

    /** Makes room for bytes that are needed. The bound is exceeded if nothing more can be evicted. */
    synchronized void reserveBytes(long byteCount) throws IOException {
        if (!tryReserveBytes(byteCount)) {
            List<CachedObject> candidates = FileCalls.supportsHoles() ? sortByLastUse(true) : List.of();
            evictChunks(candidates, false, byteCount);
            if (usedBytes + byteCount > computeLimitBytes()) {
                evictChunks(candidates, true, byteCount);
            }
            usedBytes += byteCount;
        }
    }

    /** Reserves room if that takes nothing from an open copy, and returns whether it did. */
    synchronized boolean tryReserveBytes(long byteCount) throws IOException {
        time.incrementAndGet();
        if (usedBytes + byteCount > computeLimitBytes()) {
            releaseDeletedObjects();
            for (CachedObject object : sortByLastUse(false)) {
                if (!hasSlack(byteCount)) {
                    removeObject(object.key);
                }
            }
        }
        boolean fits = usedBytes + byteCount <= computeLimitBytes();
        usedBytes += fits ? byteCount : 0;
        hasOverflowed |= !fits;
        return fits;
    }

    /** Returns whether the open copies have ever exceeded the cache, so that some may lack chunks. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    /** Returns reserved room that was not filled. */
    synchronized void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    private boolean hasSlack(long byteCount) {
        return usedBytes + byteCount <= computeLimitBytes() - Math.min(maxBytes / SLACK_DIVISOR, MAX_SLACK_BYTES);
    }

    private void evictChunks(List<CachedObject> candidates, boolean includesRequested, long byteCount)
            throws IOException {
        for (int index = 0; index < candidates.size() && !hasSlack(byteCount); index++) {
            usedBytes -= candidates.get(index).evictChunks(includesRequested);
        }
    }

    private List<CachedObject> sortByLastUse(boolean isOpen) {
        // Readers change the times during the sort, so it uses a copy.
        return objects.values().stream()
                .filter(object -> object.isOpen() == isOpen)
                .map(object -> new Candidate(object, object.getLastUseTime()))
                .sorted(Comparator.comparingLong(Candidate::lastUseTime))
                .map(Candidate::object)
                .toList();
    }

    private void releaseDeletedObjects() {
        for (int index = deletedObjects.size() - 1; index >= 0; index--) {
            if (!deletedObjects.get(index).isInUse()) {
                usedBytes -= deletedObjects.remove(index).countPresentBytes();
            }
        }
    }
}
