package io.livemirror.core.io;

import io.livemirror.core.memory.NativeMemory;

/** Where a range of a {@link ReadableFile} is on a file system. */
public record LocalRange(LocalFile file, long start, long end) {
    long getAlignedStart() {
        return start & -NativeMemory.IO_PAGE_BYTES;
    }

    long getAlignedByteCount() {
        return (end - getAlignedStart() + NativeMemory.IO_PAGE_BYTES - 1) & -NativeMemory.IO_PAGE_BYTES;
    }
}
