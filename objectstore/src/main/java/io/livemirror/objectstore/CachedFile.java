package io.livemirror.objectstore;

import io.livemirror.core.io.IoScheduler;
import io.livemirror.core.io.LocalFile;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** An open S3 object, which is read from its copy in the cache. A copy that is lost is fetched again. */
final class CachedFile implements ReadableFile {
    /** Usually holds all that opening a data file reads. */
    private static final int METADATA_TAIL_BYTES = 4 * CachedObject.CHUNK_BYTES;

    /** Twice what 1 GB/s needs in flight at a latency of 60 ms. */
    private static final double READ_AHEAD_WINDOW_BYTES = 128 << 20;

    private final ObjectCache cache;
    private final ObjectFetcher fetcher;
    private final long byteSize;
    private volatile CachedObject object;
    private long retainedStart;
    private boolean isClosed;

    private interface LocalRead {
        boolean readFrom(LocalFile file) throws IOException;
    }

    CachedFile(String key, ObjectStore.Caching caching, ObjectCache cache, ObjectFetcher fetcher) throws IOException {
        this.cache = cache;
        this.fetcher = fetcher;
        boolean isImmediate = caching == ObjectStore.Caching.IMMEDIATE;
        object = fetcher.openObject(key, this, isImmediate ? ObjectFetcher.RANGE_BYTES : METADATA_TAIL_BYTES);
        byteSize = object.size;
        retainedStart = byteSize;
        try {
            if (isImmediate) {
                fetcher.fillObject(object);
            } else {
                fetcher.scheduleFill(object);
            }
        } catch (IOException | RuntimeException e) {
            object.removeHandle(this);
            throw e;
        }
    }

    @Override
    public long getByteSize() {
        return byteSize;
    }

    @Override
    public void readBytes(long position, MemorySegment target) throws IOException {
        readRange(position, position + target.byteSize(), file -> {
            file.readBytes(position, target);
            return false;
        });
    }

    @Override
    public boolean loadRange(long start, long end) throws IOException {
        return readRange(start, end, file -> file.loadRange(start, end));
    }

    @Override
    public @Nullable LocalRange findUncachedRange(long start, long end) {
        CachedObject copy = object;
        cache.recordUse(copy);
        return copy.requestChunks(start, end) ? copy.reader.findUncachedRange(start, end) : null;
    }

    @Override
    public boolean isLocalRange(long start, long end) {
        return object.requestChunks(start, end);
    }

    @Override
    public void requestRange(long start, long end) {
        CachedObject copy = object;
        if (copy.requestChunks(start, end)) {
            copy.reader.requestRange(start, end);
        } else {
            startReadAhead(start, end);
        }
    }

    @Override
    public double startReadAhead(long start, long end) {
        CachedObject copy = object;
        if (copy.requestChunks(start, end)) {
            return 0;
        }
        IoScheduler.startReadAhead(this, start & -CachedObject.CHUNK_BYTES, end, ObjectFetcher.RANGE_BYTES);
        return (end - start) / READ_AHEAD_WINDOW_BYTES;
    }

    private boolean readRange(long start, long end, LocalRead read) throws IOException {
        CachedObject copy = object;
        try {
            return readCopy(copy, start, end, read);
        } catch (IOException e) {
            if (!copy.file.isDeleted()) {
                throw e;
            }
            return readCopy(replaceCopy(copy), start, end, read);
        }
    }

    private boolean readCopy(CachedObject copy, long start, long end, LocalRead read) throws IOException {
        cache.recordUse(copy);
        copy.addReads(1);
        try {
            boolean hasFetched = fetcher.loadRange(copy, Math.min(start, copy.size), Math.min(end, copy.size));
            try {
                return read.readFrom(copy.reader) || hasFetched;
            } catch (IOException e) {
                cache.removeCopy(copy);
                throw e;
            }
        } finally {
            copy.addReads(-1);
        }
    }

    private CachedObject replaceCopy(CachedObject deleted) throws IOException {
        CachedObject opened = fetcher.openObject(deleted.key, this, METADATA_TAIL_BYTES);
        synchronized (this) {
            if (!opened.equals(object)) {
                object.removeHandle(this);
            }
            object = opened;
            opened.putHandle(this, retainedStart);
            if (isClosed) {
                opened.removeHandle(this);
            }
        }
        return opened;
    }

    @Override
    public void refreshRange(long start, long end) throws IOException {
        CachedObject copy = object;
        if (copy.file.isDeleted()) {
            replaceCopy(copy);
        } else if (start < end) {
            fetcher.downloadRange(copy, new CachedObject.Range(start, end));
            copy.reader.refreshRange(start, end);
        }
    }

    @Override
    public synchronized void retainFrom(long position) {
        retainedStart = position;
        object.putHandle(this, position);
        if (position == 0) {
            fetcher.scheduleUrgentFill(object);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        object.removeHandle(this);
    }
}
