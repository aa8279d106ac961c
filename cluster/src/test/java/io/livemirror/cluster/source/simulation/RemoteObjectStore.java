package io.livemirror.cluster.source.simulation;

import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.PartialMapping;
import io.livemirror.storage.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.Predicate;

/** One node's connection to the object store. It reads data files on demand, and can fail or return zeros. */
final class RemoteObjectStore implements ObjectStore {
    private static final long EVICTION_INTERVAL_NANOS = 300 * Scheduler.MILLISECOND;

    /** The objects that this node reads from its own copy. */
    final MemoryObjectStore cache = new MemoryObjectStore();

    boolean isUnreachable;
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

    @Override
    public MemorySegment map(String key, Arena arena) throws IOException {
        return arena.allocateFrom(ValueLayout.JAVA_BYTE, readThroughCache(key));
    }

    private byte[] readThroughCache(String key) throws IOException {
        return cache.list(key).contains(key) ? cache.get(key) : get(key);
    }

    @Override
    public PartialMapping mapOnDemand(String key, Arena arena, PartialMapping.Download download) throws IOException {
        MemorySegment segment = arena.allocate(readThroughCache(key).length);
        return new PartialMapping() {
            @Override
            public MemorySegment getSegment() {
                return segment;
            }

            @Override
            public int getGeneration() {
                return (int) (cluster.scheduler.getNowNanos() / EVICTION_INTERVAL_NANOS);
            }

            @Override
            public void loadRange(long start, long end, long readAheadEnd) throws IOException {
                NativeMemory.getSegment(segment.address() + start, end - start)
                        .copyFrom(MemorySegment.ofArray(readThroughCache(key)).asSlice(start, end - start));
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
