package io.livemirror.objectstore;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An object store in memory whose next conditional put under {@code keyPrefix} a test replaces. */
public final class InterceptedObjectStore implements ObjectStore {
    /** Stands for one conditional put. {@code put} applies it, and returns whether the key was absent. */
    public interface Interceptor {
        boolean interceptPut(BooleanSupplier put) throws IOException;
    }

    public volatile boolean isAvailable = true;
    private final MemoryObjectStore objects;
    private final String keyPrefix;
    private final AtomicReference<@Nullable Interceptor> interceptor = new AtomicReference<>();

    public InterceptedObjectStore(MemoryObjectStore objects, String keyPrefix) {
        this.objects = objects;
        this.keyPrefix = keyPrefix;
    }

    public void interceptNextPut(Interceptor next) {
        interceptor.set(next);
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        MemoryObjectStore target = getObjects();
        Interceptor current = key.startsWith(keyPrefix) ? interceptor.getAndSet(null) : null;
        return current == null
                ? target.putIfAbsent(key, content)
                : current.interceptPut(() -> target.putIfAbsent(key, content));
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        getObjects().put(key, content);
    }

    @Override
    public byte[] get(String key) throws IOException {
        return getObjects().get(key);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return getObjects().list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        getObjects().delete(key);
    }

    private MemoryObjectStore getObjects() throws IOException {
        if (!isAvailable) {
            throw new IOException("the test made the object store unavailable");
        }
        return objects;
    }
}
