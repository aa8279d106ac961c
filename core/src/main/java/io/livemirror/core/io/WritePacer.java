package io.livemirror.core.io;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Syncs a file while it is written, within the {@link WriteBudget}. Unsynced data would reach the device later in one
 * burst, which delays the log's fsync. Thread-safe.
 */
public final class WritePacer {
    private final IoClass.Action<IOException> sync;
    private final AtomicLong unsyncedBytes;

    /** The first {@code unpacedBytes} cause no sync, for a file that is usually deleted before it reaches the device. */
    public WritePacer(IoClass.Action<IOException> sync, long unpacedBytes) {
        this.sync = sync;
        unsyncedBytes = new AtomicLong(-unpacedBytes);
    }

    /** Counts bytes that have been written, and syncs if they complete a chunk. */
    public void recordWrite(long byteCount) throws IOException {
        if (unsyncedBytes.addAndGet(byteCount) >= IoScheduler.WRITE_BUDGET.getChunkBytes()) {
            syncWrites();
        }
    }

    /** Syncs unless nothing has been counted since the last sync. */
    public void syncWrites() throws IOException {
        long byteCount = unsyncedBytes.getAndSet(0);
        if (byteCount > 0 && IoClass.getCurrent() != IoClass.REPLAY) {
            IoScheduler.WRITE_BUDGET.acquireBytes(byteCount);
        }
        if (byteCount != 0) {
            IoScheduler.DISK_WRITES.runRequest(byteCount, sync);
        }
    }
}
