package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Local copies of remote objects, within a size bound. To make room it frees, each in order of least recent use: copies
 * that nothing maps; chunks of mapped copies that no reader has asked for; and the other chunks of copies that have no
 * reader at the moment. Complete copies survive a restart. Thread-safe.
 */
final class ObjectCache {
    private static final String PARTIAL_DIRECTORY_NAME = ".partial";
    /** An eviction sorts all copies, so it frees more than is needed, but not so much that it delays the log's writes. */
    private static final long MAX_SLACK_BYTES = 16 << 20;

    private static final int SLACK_DIVISOR = 128;

    /** The record of a mapping that has ended keeps its owner on the heap until it is removed. */
    private static final int SWEEP_INTERVAL = 256;

    private final Path directory;
    private final long maxBytes;
    private final Map<String, CachedObject> objects = new HashMap<>();
    /** Deleted copies occupy the disk until they are unmapped. */
    private final List<CachedObject> deletedObjects = new ArrayList<>();

    private final AtomicLong partialFileCount = new AtomicLong();
    /** Advances with each reservation, which is the only time that the order of uses matters. */
    private final AtomicLong time = new AtomicLong();

    private long usedBytes;

    record MappedObject(CachedObject object, MemorySegment segment) {}

    private record Candidate(CachedObject object, long lastUseTime) {}

    ObjectCache(Path directory, long maxBytes) throws IOException {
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

    /** Adds a copy like {@link #addObject}, and maps it before it can be evicted. */
    synchronized @Nullable MappedObject addAndMapObject(CachedObject object, Arena arena) throws IOException {
        addObject(object);
        return mapObject(object.key, arena);
    }

    /** Maps a copy, of which nothing is evicted until that is allowed. Returns null if there is none. */
    synchronized @Nullable MappedObject mapObject(String key, Arena arena) throws IOException {
        CachedObject object = objects.get(key);
        if (object == null) {
            return null;
        }
        try {
            MemorySegment segment = object.file.mapFile(arena);
            object.putUse(arena.scope(), 0, () -> true);
            recordUse(object);
            return new MappedObject(object, segment);
        } catch (NoSuchFileException e) {
            removeObject(key);
            return null;
        }
    }

    void recordUse(CachedObject object) {
        object.recordUse(time.get());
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
            List<CachedObject> candidates = CacheFile.SUPPORTS_HOLES ? sortByLastUse(true) : List.of();
            evictChunks(candidates, false, byteCount);
            if (usedBytes + byteCount > maxBytes) {
                evictChunks(candidates, true, byteCount);
            }
            usedBytes += byteCount;
        }
    }

    /** Reserves room if that takes nothing from a mapped copy, and returns whether it did. */
    synchronized boolean tryReserveBytes(long byteCount) throws IOException {
        if (time.incrementAndGet() % SWEEP_INTERVAL == 0) {
            objects.values().forEach(CachedObject::removeEndedUses);
        }
        if (usedBytes + byteCount > maxBytes) {
            releaseDeletedObjects();
            for (CachedObject object : sortByLastUse(false)) {
                if (!hasSlack(byteCount)) {
                    removeObject(object.key);
                }
            }
        }
        boolean fits = usedBytes + byteCount <= maxBytes;
        usedBytes += fits ? byteCount : 0;
        return fits;
    }

    /** Returns reserved room that was not filled. */
    synchronized void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    private boolean hasSlack(long byteCount) {
        return usedBytes + byteCount <= maxBytes - Math.min(maxBytes / SLACK_DIVISOR, MAX_SLACK_BYTES);
    }

    private void evictChunks(List<CachedObject> candidates, boolean includesRequested, long byteCount)
            throws IOException {
        for (int index = 0; index < candidates.size() && !hasSlack(byteCount); index++) {
            usedBytes -= candidates.get(index).evictChunks(includesRequested);
        }
    }

    private List<CachedObject> sortByLastUse(boolean isMapped) {
        // Readers change the times during the sort, so it uses a copy.
        return objects.values().stream()
                .filter(object -> object.isMapped() == isMapped)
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
