package io.livemirror.core.io;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Syncs a file while it is written, in the turn of the writer's class. Unsynced data would reach the device later in one
 * burst, which delays the log's fsync. Thread-safe.
 */
public final class WritePacer {
    public static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private final IoClass.Action<IOException> sync;
    private final AtomicLong unsyncedBytes;

    /** The first {@code unpacedBytes} cause no sync, for a file that is usually deleted before it reaches the device. */
    public WritePacer(IoClass.Action<IOException> sync, long unpacedBytes) {
        this.sync = sync;
        unsyncedBytes = new AtomicLong(-unpacedBytes);
    }

    /** Counts bytes that have been written, and syncs if they complete an interval. */
    public void recordWrite(long byteCount) throws IOException {
        if (unsyncedBytes.addAndGet(byteCount) >= SYNC_INTERVAL_BYTES) {
            syncWrites();
        }
    }

    /** Syncs unless nothing has been counted since the last sync. */
    public void syncWrites() throws IOException {
        long byteCount = unsyncedBytes.getAndSet(0);
        if (byteCount != 0) {
            IoScheduler.DISK_WRITES.runRequest(byteCount, sync);
        }
    }
}
