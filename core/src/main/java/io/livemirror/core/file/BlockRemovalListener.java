package io.livemirror.core.file;

/** Learns of each block of a data file that the buffer pool evicts or moves, before its memory is reused. */
@FunctionalInterface
public interface BlockRemovalListener {
    /** Runs on any thread, with locks of the pool held. */
    void onBlockRemoved(int columnId, int blockIndex);
}
