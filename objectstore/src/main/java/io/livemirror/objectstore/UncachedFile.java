package io.livemirror.objectstore;

import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** An S3 object that is read mostly in order, and without the cache. One request serves all reads in its window. */
final class UncachedFile implements ReadableFile {
    private static final int WINDOW_BYTES = ObjectFetcher.RANGE_BYTES;

    private final ObjectStore store;
    private final String key;
    private final long byteSize;
    private long windowStart = -1;
    private byte[] window = {};

    UncachedFile(ObjectStore store, String key, long byteSize) {
        this.store = store;
        this.key = key;
        this.byteSize = byteSize;
    }

    @Override
    public long getByteSize() {
        return byteSize;
    }

    @Override
    public synchronized void readBytes(long position, MemorySegment target) throws IOException {
        for (long offset = 0; offset < target.byteSize(); ) {
            long start = (position + offset) & -WINDOW_BYTES;
            if (start != windowStart) {
                window = store.getRange(key, start, WINDOW_BYTES);
                windowStart = start;
            }
            long windowOffset = position + offset - start;
            long byteCount = Math.min(target.byteSize() - offset, WINDOW_BYTES - windowOffset);
            ReadableFile.wrapSegment(MemorySegment.ofArray(window))
                    .readBytes(windowOffset, target.asSlice(offset, byteCount));
            offset += byteCount;
        }
    }

    @Override
    public synchronized void refreshRange(long start, long end) {
        windowStart = -1;
    }
}
