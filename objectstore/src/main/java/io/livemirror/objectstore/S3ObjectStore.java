package io.livemirror.objectstore;

import io.livemirror.core.io.DiskFile;
import io.livemirror.objectstore.ObjectCache.MappedObject;
import io.livemirror.objectstore.PartialMapping.Download;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An object store in S3. Objects are mapped from a local cache, which uploads fill and parallel ranged reads refill. */
public final class S3ObjectStore implements ObjectStore {
    /** Usually holds all that opening a data file reads. */
    private static final int METADATA_TAIL_BYTES = 4 * CachedObject.CHUNK_BYTES;

    private final S3Bucket bucket;
    private final ObjectCache cache;
    private final ObjectFetcher fetcher;

    public S3ObjectStore(S3Settings settings, Path cacheDirectory) throws IOException {
        cache = new ObjectCache(cacheDirectory, settings.cacheBytes());
        bucket = new S3Bucket(settings);
        fetcher = new ObjectFetcher(bucket, cache);
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        bucket.put(key, content);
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
    public byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        return bucket.getRange(key, offset, maxByteCount);
    }

    @Override
    public MemorySegment map(String key, Arena arena) throws IOException {
        MappedObject mapped = fetcher.mapObject(key, arena, ObjectFetcher.RANGE_BYTES);
        fetcher.loadRange(mapped.object(), 0, mapped.object().size, 0);
        return mapped.segment();
    }

    @Override
    public PartialMapping mapOnDemand(String key, Arena arena, Download download) throws IOException {
        MappedObject mapped = fetcher.mapObject(
                key, arena, download == Download.IMMEDIATE ? ObjectFetcher.RANGE_BYTES : METADATA_TAIL_BYTES);
        if (download == Download.IMMEDIATE) {
            fetcher.fillObject(mapped.object());
        } else {
            fetcher.scheduleFill(mapped.object());
        }
        return new CacheMapping(mapped.object(), mapped.segment());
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
    public List<String> list(String prefix) throws IOException {
        return bucket.list(prefix);
    }

    @Override
    public void delete(String key) throws IOException {
        bucket.delete(key);
        cache.removeObject(key);
    }

    @Override
    public void close() {
        fetcher.close();
        bucket.close();
    }

    private final class CacheMapping implements PartialMapping {
        private final CachedObject object;
        private final MemorySegment segment;

        CacheMapping(CachedObject object, MemorySegment segment) {
            this.object = object;
            this.segment = segment;
        }

        @Override
        public MemorySegment getSegment() {
            return segment;
        }

        @Override
        public int getGeneration() {
            cache.recordUse(object);
            return object.getGeneration();
        }

        @Override
        public void loadRange(long start, long end, long readAheadEnd) throws IOException {
            fetcher.loadRange(object, start, end, readAheadEnd);
        }

        @Override
        public boolean reloadRange(long start, long end) throws IOException {
            fetcher.copyRange(object, new CachedObject.Range(start, end));
            return true;
        }

        @Override
        public void allowEviction(long endOffset, BooleanSupplier hasReaders) {
            object.putUse(segment.scope(), endOffset, hasReaders);
        }
    }
}
