package io.livemirror.storage.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.core.memory.HeapShare;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that a node's tables, open files and row bitmaps take. Those cannot be freed while their replica serves, so a replica
 * that does not fit fails, and the others go on. Thread-safe.
 */
public final class MetadataBudget {
    /** Running replicas may exceed the limit by this fraction, so that a restore that will fail does not stop them. */
    private static final int RUNNING_MARGIN_DIVISOR = 16;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MetadataBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns a budget of the heap that replay can do without. Queries fail by themselves once the heap is nearly full. */
    public static MetadataBudget createForHeap() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new MetadataBudget(HeapShare.computeDividedBytes(heapBytes)
                - HeapShare.WRITE_BUFFERS.getBytes()
                - FooterBudget.SYSTEM.getLimitBytes());
    }

    /** Counts {@code byteCount}, which is negative for a release. */
    public void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Throws SQLSTATE 53200 unless a restore may open another file. */
    public void checkRoomForRestore() {
        if (usedBytes.get() > limitBytes) {
            throw createError();
        }
    }

    /** Throws SQLSTATE 53200 if a running replica must close. */
    public void checkRoomForReplay() {
        if (usedBytes.get() > limitBytes + limitBytes / RUNNING_MARGIN_DIVISOR) {
            throw createError();
        }
    }

    private LivemirrorException createError() {
        return new LivemirrorException(
                SqlState.OUT_OF_MEMORY,
                "out of memory: the tables, files and row bitmaps of this node's replicas need more than %d MiB of heap; raise the node's memory setting, or add nodes"
                        .formatted(limitBytes >> 20));
    }
}
