package io.livemirror.storage.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.core.memory.HeapShare;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that a node's tables, open files and row bitmaps take. Those cannot be freed while their replica serves, so batches
 * {@linkplain MetadataReservation reserve} them before they are logged. A replica that still does not fit fails, and the others go on. Thread-safe.
 */
public final class MetadataBudget {
    /** The objects of a table's store, of its maintenance and of its entry in a checkpoint. */
    public static final int TABLE_BYTES = 4 << 10;
    /** The objects of a row group and of its open file. */
    public static final int ROW_GROUP_BYTES = 2 << 10;
    /** A truncation or a change of state above the horizon, with its copies in the listings that a restore decodes at once. */
    public static final int EPOCH_BYTES = 1 << 10;

    /** Reservations leave this fraction of the limit to the batches that are saved before all members learn of a refusal. */
    private static final int RESERVATION_MARGIN_DIVISOR = 8;
    /** Only the sources that hold the horizon back get this further fraction, because they let the others free files. */
    private static final int HORIZON_MARGIN_DIVISOR = 16;

    /** Running replicas may exceed the limit by this fraction, so that a restore that will fail does not stop them. */
    private static final int RUNNING_MARGIN_DIVISOR = 16;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong reservedBytes = new AtomicLong();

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

    /** Like {@link #addBytes}, for memory that is freed without further batches. It delays those, but closes no replica. */
    public void addReservedBytes(long byteCount) {
        reservedBytes.addAndGet(byteCount);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    synchronized boolean tryReserve(long byteCount, boolean isAheadOfHorizon) {
        boolean fits = hasRoomFor(byteCount, isAheadOfHorizon);
        reservedBytes.addAndGet(fits ? byteCount : 0);
        return fits;
    }

    boolean hasRoomFor(long byteCount, boolean isAheadOfHorizon) {
        long marginBytes =
                limitBytes / RESERVATION_MARGIN_DIVISOR + (isAheadOfHorizon ? limitBytes / HORIZON_MARGIN_DIVISOR : 0);
        return usedBytes.get() + reservedBytes.get() + byteCount <= limitBytes - marginBytes;
    }

    public boolean isMostlyUsed() {
        return usedBytes.get() + reservedBytes.get() > limitBytes / 2;
    }

    void releaseReservation(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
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
