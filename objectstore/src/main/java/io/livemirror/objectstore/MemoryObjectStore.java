package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** An object store in the memory of one process, for simulations and tests. */
public final class MemoryObjectStore implements ObjectStore {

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
        return getRange(key, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        byte[] content = objects.get(key);
        if (content == null) {
            throw new NoSuchFileException(key);
        }
        return Arrays.copyOfRange(
                content, (int) Math.min(offset, content.length), (int) Math.min(offset + maxByteCount, content.length));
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
