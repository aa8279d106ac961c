package io.livemirror.objectstore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** An object store in S3. Objects are mapped from a local cache, which uploads fill and parallel ranged reads refill. */
public final class S3ObjectStore implements ObjectStore {
    private static final int RANGE_BYTES = 2 << 20;
    private static final int MAX_PARALLEL_RANGE_COUNT = 4;

    private final S3Bucket bucket;
    private final ObjectCache cache;
    private final ExecutorService downloads = Executors.newVirtualThreadPerTaskExecutor();

    public S3ObjectStore(S3Settings settings, Path cacheDirectory) throws IOException {
        cache = new ObjectCache(cacheDirectory, settings.cacheBytes());
        bucket = new S3Bucket(settings);
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        bucket.put(key, content);
        cache.put(key, file -> file.append(content));
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        return bucket.putIfAbsent(key, content);
    }

    @Override
    public byte[] get(String key) throws IOException {
        return bucket.get(key);
    }

    @Override
    public MemorySegment map(String key, Arena arena) throws IOException {
        MemorySegment mapping = cache.map(key, arena);
        while (mapping == null) {
            cache.put(key, file -> download(key, file));
            mapping = cache.map(key, arena);
        }
        return mapping;
    }

    @Override
    public void invalidate(String key) throws IOException {
        cache.remove(key);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return bucket.list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        bucket.delete(key);
        cache.remove(key);
    }

    @Override
    public void close() {
        downloads.shutdownNow();
        bucket.close();
    }

    private void download(String key, DirectoryObjectStore.ContentSink file) throws IOException {
        S3Bucket.Range first = bucket.getRange(key, 0, RANGE_BYTES);
        Deque<Future<S3Bucket.Range>> pendingRanges = new ArrayDeque<>();
        file.append(MemorySegment.ofArray(first.bytes()));
        long nextOffset = first.bytes().length;
        while (nextOffset < first.objectSize() || !pendingRanges.isEmpty()) {
            for (;
                    nextOffset < first.objectSize() && pendingRanges.size() < MAX_PARALLEL_RANGE_COUNT;
                    nextOffset += RANGE_BYTES) {
                long offset = nextOffset;
                pendingRanges.add(downloads.submit(() -> bucket.getRange(key, offset, RANGE_BYTES)));
            }
            file.append(
                    MemorySegment.ofArray(waitForRange(pendingRanges.remove()).bytes()));
        }
    }

    private static S3Bucket.Range waitForRange(Future<S3Bucket.Range> range) throws IOException {
        try {
            return range.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a download was interrupted");
        }
    }
}
