package io.livemirror.cluster.source.entry;

import io.livemirror.core.memory.HeapRetry;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.change.BatchPart;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Joins the parts of large batches for one reader of a log, which holds at most one large batch at a time. */
public final class BatchAssembler {
    private final LargeBatchMemory.Reservation reservation;
    private @Nullable ByteBuffer batch;

    /** The entry that has received the reserved batch, or 0. */
    private long consumerIndex;

    private long refusedBytes;

    public BatchAssembler(LargeBatchMemory memory, Runnable retryListener) {
        reservation = memory.new Reservation(retryListener);
    }

    /** Returns whether the batch that was last refused would be refused again, so that reading it is useless. */
    public boolean isWaiting() {
        return refusedBytes > 0 && (consumerIndex > 0 || !reservation.canReserve(refusedBytes));
    }

    /** Returns false if {@code entry} starts a large batch for which there is no memory yet. */
    public boolean tryAdmit(SourceEntry entry, byte[] body) {
        boolean startsBatch = entry instanceof SourceEntry.Part part
                ? part.first()
                : entry instanceof SourceEntry.Changes && body.length > 0;
        return !startsBatch || tryReserve(body);
    }

    /** Reserves the memory of the batch that {@code encoded} is or starts. */
    public boolean tryReserve(byte[] encoded) {
        long requiredBytes = LargeBatchMemory.computeRequiredBytes(encoded);
        boolean isAdmitted = requiredBytes == 0 || (consumerIndex == 0 && reservation.tryReserve(requiredBytes));
        refusedBytes = isAdmitted ? 0 : requiredBytes;
        return isAdmitted;
    }

    /** Takes the admitted entry at {@code index}, and returns its effective body. */
    public byte[] addEntry(long index, SourceEntry entry, byte[] body) {
        if (entry instanceof SourceEntry.Part) {
            addPart(body);
            return LogEntry.NO_BYTES;
        }
        boolean endsBatch = entry instanceof SourceEntry.Changes || entry.abandonsTransaction();
        if (!endsBatch || !reservation.isHeld() || consumerIndex > 0) {
            return body;
        }
        consumerIndex = index;
        byte[] assembled = takeBatch();
        return body.length > 0 ? body : assembled;
    }

    /** Returns the batch of the parts so far, or no bytes if one is missing. */
    @SuppressWarnings("ByteBufferBackingArray") // addPart allocates the buffer.
    public byte[] takeBatch() {
        ByteBuffer taken = batch;
        batch = null;
        return taken == null || taken.hasRemaining() ? LogEntry.NO_BYTES : taken.array();
    }

    /** Frees the memory of a batch whose entry is at or before {@code consumedIndex}. */
    public void releaseThrough(long consumedIndex) {
        if (consumerIndex > 0 && consumerIndex <= consumedIndex) {
            release();
        }
    }

    public void release() {
        batch = null;
        consumerIndex = 0;
        reservation.release();
    }

    private void addPart(byte[] encodedPart) {
        BatchPart part = Objects.requireNonNull(BatchPart.findPart(encodedPart));
        if (part.offset() == 0) {
            batch = HeapRetry.retryAllocation(() -> ByteBuffer.allocate(part.batchBytes()));
        }
        if (batch != null && batch.position() == part.offset() && batch.capacity() == part.batchBytes()) {
            batch.put(BatchPart.getData(encodedPart));
        }
    }
}
