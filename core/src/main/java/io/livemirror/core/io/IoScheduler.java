package io.livemirror.core.io;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The queues of this process, which runs one node, for its disk and its object store. The log uses none of them, so it
 * waits only for the bytes that are in flight. journal/decisions/buffer-pool.md has the measurements behind the bounds.
 */
public final class IoScheduler {
    public static final int DISK_REQUEST_BYTES = 256 << 10;
    public static final IoQueue DISK_READS = new IoQueue(4 * DISK_REQUEST_BYTES, 32);

    /** Reads of up to this size have a queue of their own, so that they never wait for a scan's thread to get a core. */
    static final int MAX_LOOKUP_BYTES = 20 << 10;

    static final IoQueue DISK_LOOKUPS = new IoQueue(2 * DISK_REQUEST_BYTES, 16);
    public static final IoQueue DISK_WRITES = new IoQueue(8 << 20, 32);
    public static final WriteBudget WRITE_BUDGET = new WriteBudget(System.nanoTime());
    /** Together, these leave some of the object store's 64 connections to replay and the catalog. */
    public static final IoQueue DOWNLOADS = new IoQueue(64 << 20, 40);

    public static final IoQueue UPLOADS = new IoQueue(256 << 20, 16);

    private static final Map<IoClass, ReadAheadQueue> READ_AHEAD_QUEUES = new ConcurrentHashMap<>();

    private IoScheduler() {}

    /** Loads a range in parallel tasks of {@code taskBytes}, in the calling thread's class. They are skipped if too many wait. */
    public static void startReadAhead(ReadableFile file, long start, long end, int taskBytes) {
        ReadAheadQueue queue = READ_AHEAD_QUEUES.computeIfAbsent(IoClass.getCurrent(), ReadAheadQueue::new);
        for (long position = start; position < end; position += taskBytes) {
            queue.startLoad(file, position, Math.min(end, position + taskBytes));
        }
    }
}
