package io.livemirror.objectstore;

import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.IoScheduler;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.objectstore.ObjectStore.Caching;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** An object store in S3. Objects are read from a local cache, which uploads fill and parallel ranged reads refill. */
public final class S3ObjectStore implements ObjectStore {

    private final S3Bucket bucket;
    private final ObjectCache cache;
    private final ObjectFetcher fetcher;

    public S3ObjectStore(S3Settings settings, Path cacheDirectory) throws IOException {
        this(settings, cacheDirectory, DiskSpace.UNLIMITED);
    }

    public S3ObjectStore(S3Settings settings, Path cacheDirectory, DiskSpace diskSpace) throws IOException {
        cache = new ObjectCache(cacheDirectory, settings.cacheBytes(), diskSpace);
        bucket = new S3Bucket(settings);
        fetcher = new ObjectFetcher(bucket, cache);
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        // A large object has one part in flight at a time.
        IoScheduler.UPLOADS.runRequest(
                Math.min(content.byteSize(), S3Bucket.PART_BYTES), () -> bucket.put(key, content));
        cache.removeObject(key);
        cache.reserveBytes(content.byteSize());
        CacheFile file = null;
        try {
            file = cache.createFile(key);
            try (DiskFile target = file.openForWriting()) {
                target.writePaced(0, content);
            }
        } catch (IOException e) {
            cache.releaseBytes(content.byteSize());
            if (file != null) {
                file.deleteFile();
            }
            throw e;
        }
        cache.addObject(new CachedObject(key, content.byteSize(), file, 0));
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
    public byte[] getImmutable(String key) throws IOException {
        try {
            return bucket.get(key);
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || !cache.containsObject(key)) {
                throw e;
            }
            try (ReadableFile file = open(key, Caching.BACKGROUND);
                    Arena arena = Arena.ofShared()) {
                MemorySegment content = arena.allocate(file.getByteSize());
                file.readBytes(0, content);
                return content.toArray(ValueLayout.JAVA_BYTE);
            }
        }
    }

    /** While it is suspended, every request fails at once, and only the cache can be read. */
    public void setSuspended(boolean isSuspended) {
        bucket.isSuspended = isSuspended;
    }

    /** Returns whether {@code failure} is the server's refusal of a request that it would refuse again, as for wrong credentials. */
    public static boolean isPermanentFailure(IOException failure) {
        return S3Bucket.isPermanentFailure(failure);
    }

    @Override
    public byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        return bucket.getRange(key, offset, maxByteCount);
    }

    @Override
    public ReadableFile open(String key, Caching caching) throws IOException {
        return caching == Caching.NONE
                ? new UncachedFile(this, key, bucket.getSize(key))
                : new CachedFile(key, caching, cache, fetcher);
    }

    @Override
    public boolean isRemote() {
        return true;
    }

    @Override
    public void invalidate(String key) throws IOException {
        cache.removeObject(key);
    }

    @Override
    public void discardCopies(String prefix) throws IOException {
        for (String key : cache.listKeys(prefix)) {
            cache.removeObject(key);
        }
    }

    @Override
    public void discardDeletedCopies(String prefix) throws IOException {
        Set<String> keys = cache.listKeys(prefix);
        // A node has copies of only a few sources' objects.
        for (String directory : keys.stream()
                .map(key -> key.substring(0, Math.max(prefix.length(), key.indexOf('/', prefix.length()) + 1)))
                .distinct()
                .toList()) {
            bucket.list(directory).forEach(keys::remove);
        }
        for (String key : keys) {
            cache.removeObject(key);
        }
    }

    @Override
    public List<IncompleteUpload> listIncompleteUploads() throws IOException {
        return bucket.listIncompleteUploads();
    }

    @Override
    public BooleanSupplier watchRunningUploads() {
        return bucket.runningUploads.watchUploads();
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return bucket.list(prefix);
    }

    @Override
    public List<String> listDirectories(String prefix) throws IOException {
        return bucket.listDirectories(prefix);
    }

    @Override
    public KeyPage listPage(String prefix, String startKey) throws IOException {
        return bucket.listPage(prefix, startKey);
    }

    @Override
    public void delete(String key) throws IOException {
        bucket.delete(key);
        cache.removeObject(key);
    }

    @Override
    public boolean hasCacheOverflowed() {
        return cache.hasOverflowed();
    }

    @Override
    public void close() {
        fetcher.close();
        bucket.close();
    }
}
