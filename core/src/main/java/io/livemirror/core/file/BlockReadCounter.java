package io.livemirror.core.file;

/** Implemented by a thread that counts the bytes of the data file blocks that it reads, from the buffer pool or from a disk. */
public interface BlockReadCounter {
    void addReadBytes(int byteCount);

    long getReadBytes();
}
