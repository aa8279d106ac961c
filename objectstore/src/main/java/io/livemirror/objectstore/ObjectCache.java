package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Local copies of remote objects, which survive a restart. Above its size bound it deletes the least recently used copies
 * that nothing maps; a mapped copy occupies the disk whether or not it is deleted.
 */
final class ObjectCache {
    private record Entry(long byteCount, List<MemorySegment.Scope> mappings) {
        boolean isMapped() {
            mappings.removeIf(scope -> !scope.isAlive());
            return !mappings.isEmpty();
        }
    }

    private final DirectoryObjectStore files;
    private final long maxBytes;
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long totalBytes;

    ObjectCache(Path directory, long maxBytes) throws IOException {
        files = new DirectoryObjectStore(directory);
        this.maxBytes = maxBytes;
        for (String key : files.list("")) {
            addEntry(key, Files.size(directory.resolve(key)));
        }
    }

    /** Stores a copy whose bytes {@code writer} supplies. */
    void put(String key, DirectoryObjectStore.ContentWriter writer) throws IOException {
        long byteCount = files.put(key, writer);
        synchronized (this) {
            evictUnmapped(maxBytes - byteCount, key);
            addEntry(key, byteCount);
        }
    }

    /** Returns null if there is no copy. */
    synchronized @Nullable MemorySegment map(String key, Arena arena) throws IOException {
        Entry entry = entries.get(key);
        if (entry == null) {
            return null;
        }
        try {
            MemorySegment mapping = files.map(key, arena);
            entry.mappings().removeIf(scope -> !scope.isAlive());
            entry.mappings().add(arena.scope());
            return mapping;
        } catch (NoSuchFileException e) {
            remove(key);
            return null;
        }
    }

    synchronized void remove(String key) throws IOException {
        Entry entry = entries.remove(key);
        totalBytes -= entry == null ? 0 : entry.byteCount();
        files.delete(key);
    }

    private void addEntry(String key, long byteCount) {
        Entry replaced = entries.put(key, new Entry(byteCount, new ArrayList<>()));
        totalBytes += byteCount - (replaced == null ? 0 : replaced.byteCount());
    }

    private void evictUnmapped(long targetBytes, String keptKey) throws IOException {
        Iterator<Map.Entry<String, Entry>> iterator = entries.entrySet().iterator();
        while (totalBytes > targetBytes && iterator.hasNext()) {
            Map.Entry<String, Entry> candidate = iterator.next();
            if (!candidate.getValue().isMapped() && !candidate.getKey().equals(keptKey)) {
                files.delete(candidate.getKey());
                totalBytes -= candidate.getValue().byteCount();
                iterator.remove();
            }
        }
    }
}
