package io.livemirror.cluster.source.simulation;

import io.livemirror.core.io.ReadableFile;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStore.Caching;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Predicate;

/** One node's connection to the object store. It reads data files on demand, and can fail or return zeros. */
final class RemoteObjectStore implements ObjectStore {

    /** The objects that this node reads from its own copy. */
    final MemoryObjectStore cache = new MemoryObjectStore();

    boolean isUnreachable;
    boolean isReadOnly;
    /** Selects the keys whose bodies arrive as zeros. */
    Predicate<String> zeroedKeys = _ -> false;

    boolean hasReturnedZeros;

    private final SimulatedCluster cluster;

    RemoteObjectStore(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    private ObjectStore getRemote() throws IOException {
        if (isUnreachable) {
            throw new IOException("this node cannot reach the object store");
        }
        return cluster.objectStore;
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        if (isReadOnly) {
            throw new IOException("this node may not write to the object store");
        }
        getRemote().put(key, content);
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        return getRemote().putIfAbsent(key, content);
    }

    @Override
    public byte[] get(String key) throws IOException {
        byte[] content = getRemote().get(key);
        hasReturnedZeros |= zeroedKeys.test(key);
        return zeroedKeys.test(key) ? new byte[content.length] : content;
    }

    private byte[] readContent(String key, Caching caching) throws IOException {
        return caching != Caching.NONE && cache.list(key).contains(key) ? cache.get(key) : get(key);
    }

    @Override
    public ReadableFile open(String key, Caching caching) throws IOException {
        long byteSize = readContent(key, caching).length;
        return new ReadableFile() {
            @Override
            public long getByteSize() {
                return byteSize;
            }

            @Override
            public void readBytes(long position, MemorySegment target) throws IOException {
                ReadableFile.wrapSegment(MemorySegment.ofArray(readContent(key, caching)))
                        .readBytes(position, target);
            }
        };
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return getRemote().list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        getRemote().delete(key);
    }
}
