package io.livemirror.storage.prefetch;

import io.livemirror.core.io.Disk;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides whether one source's key lookups wait for the disk. A score rises with each observed step that caused disk
 * transfers and falls with each other one, so prefetching is on while more than about one step in nine does. Thread-safe.
 */
public final class DiskActivity {
    private static final int TRANSFER_SCORE = 8;
    /** One step with transfers is usually a fault in the JVM's own code. */
    private static final int START_SCORE = 3 * TRANSFER_SCORE;
    /** The steps without a transfer after which prefetching stops: several seconds of batches. */
    private static final int MAX_SCORE = 2_000;

    private final Disk disk;
    private final AtomicInteger score = new AtomicInteger();
    private volatile boolean isDiskBound;

    public DiskActivity(Disk disk) {
        this.disk = disk;
    }

    public boolean isDiskBound() {
        return isDiskBound;
    }

    /** Returns the argument of {@link #endStep}, which the same thread must call. */
    public long beginStep() {
        return disk.countThreadTransfers();
    }

    public void endStep(long startTransferCount) {
        int change = disk.countThreadTransfers() == startTransferCount ? -1 : TRANSFER_SCORE;
        int newScore = score.updateAndGet(current -> Math.clamp(current + change, 0, MAX_SCORE));
        if (!isDiskBound && newScore >= START_SCORE) {
            markDiskBound();
        } else if (isDiskBound && newScore == 0) {
            isDiskBound = false;
        }
    }

    public void markDiskBound() {
        score.set(MAX_SCORE);
        isDiskBound = true;
    }
}
