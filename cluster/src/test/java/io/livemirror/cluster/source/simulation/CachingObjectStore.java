package io.livemirror.cluster.source.simulation;

import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** One node's view of the object store. Like the S3 store, it maps an object from {@code cache} if that has it. */
record CachingObjectStore(ObjectStore remote, MemoryObjectStore cache) implements ObjectStore {
    @Override
    public void put(String key, MemorySegment content) throws IOException {
        remote.put(key, content);
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        return remote.putIfAbsent(key, content);
    }

    @Override
    public byte[] get(String key) throws IOException {
        return remote.get(key);
    }

    @Override
    public MemorySegment map(String key, Arena arena) throws IOException {
        return (cache.list(key).contains(key) ? cache : remote).map(key, arena);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return remote.list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        remote.delete(key);
    }
}
