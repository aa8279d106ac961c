package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** An object store in the memory of one process, for simulations and tests. */
public final class MemoryObjectStore implements ObjectStore {
    private static final int MAPPING_ALIGNMENT = 64;

    private final ConcurrentNavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    @Override
    public void put(String key, MemorySegment content) {
        objects.put(key, content.toArray(ValueLayout.JAVA_BYTE));
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) {
        return objects.putIfAbsent(key, content.toArray(ValueLayout.JAVA_BYTE)) == null;
    }

    @Override
    public byte[] get(String key) throws IOException {
        byte[] content = objects.get(key);
        if (content == null) {
            throw new NoSuchFileException(key);
        }
        return content.clone();
    }

    @Override
    public MemorySegment map(String key, Arena arena) throws IOException {
        MemorySegment content = MemorySegment.ofArray(get(key));
        return arena.allocate(content.byteSize(), MAPPING_ALIGNMENT)
                .copyFrom(content)
                .asReadOnly();
    }

    @Override
    public List<String> list(String prefix) {
        return objects.tailMap(prefix).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .toList();
    }

    @Override
    public void delete(String key) {
        objects.remove(key);
    }
}
