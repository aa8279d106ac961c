package io.livemirror.storage.memory;

/** The bytes of a node's storage budget, and what uses them. */
public record MemoryUsage(
        long limitBytes, long writeBufferBytes, long primaryIndexBytes, long historyBytes, long spillCacheBytes) {
    public MemoryUsage(long limitBytes, long writeBufferBytes, long primaryIndexBytes, long historyBytes) {
        this(limitBytes, writeBufferBytes, primaryIndexBytes, historyBytes, 0);
    }
}
