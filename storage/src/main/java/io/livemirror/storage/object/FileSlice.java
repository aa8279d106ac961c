package io.livemirror.storage.object;

import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** One data file of a pack. Closing it closes the pack. */
public class FileSlice implements ReadableFile {
    final RangeObject.Slice slice;

    private final ReadableFile pack;

    public FileSlice(ReadableFile pack, RangeObject.Slice slice) {
        this.pack = pack;
        this.slice = slice;
    }

    @Override
    public long getByteSize() {
        return slice.byteCount();
    }

    @Override
    public void readBytes(long position, MemorySegment target) throws IOException {
        pack.readBytes(slice.offset() + position, target);
    }

    @Override
    public boolean loadRange(long start, long end) throws IOException {
        return pack.loadRange(slice.offset() + start, slice.offset() + end);
    }

    @Override
    public @Nullable LocalRange findUncachedRange(long start, long end) {
        return pack.findUncachedRange(slice.offset() + start, slice.offset() + end);
    }

    @Override
    public boolean isLocalRange(long start, long end) {
        return pack.isLocalRange(slice.offset() + start, slice.offset() + end);
    }

    @Override
    public void requestRange(long start, long end) {
        pack.requestRange(slice.offset() + start, slice.offset() + end);
    }

    @Override
    public void refreshRange(long start, long end) throws IOException {
        pack.refreshRange(slice.offset() + start, slice.offset() + end);
    }

    @Override
    public void close() {
        pack.close();
    }
}
