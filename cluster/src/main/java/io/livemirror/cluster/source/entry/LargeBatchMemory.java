package io.livemirror.cluster.source.entry;

import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchCodec;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Admits the large batches of a node's sources, in the order of their requests, while they fit in a share of the heap. A
 * batch that exceeds the share is admitted alone. Small batches never wait. For the log thread.
 */
public final class LargeBatchMemory {
    private static final int MAX_UNRESERVED_BYTES = 2 << 20;

    private final long capacityBytes;
    private final SequencedSet<Reservation> waiters = new LinkedHashSet<>();
    private long reservedBytes;

    public LargeBatchMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns what to reserve before decoding the batch that {@code encoded} is or starts, or 0 for a small one. */
    public static long computeRequiredBytes(byte[] encoded) {
        BatchPart part = BatchPart.findPart(encoded);
        if (part != null) {
            return (long) part.batchBytes() + part.decodedBytes();
        }
        int decodedBytes = ChangeBatchCodec.readDecodedBytes(encoded);
        return decodedBytes > MAX_UNRESERVED_BYTES ? decodedBytes : 0;
    }

    /** The memory of one batch at a time. */
    final class Reservation {
        private final Runnable retryListener;
        private long byteCount;

        Reservation(Runnable retryListener) {
            this.retryListener = retryListener;
        }

        boolean isHeld() {
            return byteCount > 0;
        }

        /** Joins the queue, and returns whether this request is its first one and fits. */
        boolean canReserve(long requiredBytes) {
            waiters.add(this);
            return equals(waiters.getFirst()) && (reservedBytes == 0 || reservedBytes + requiredBytes <= capacityBytes);
        }

        /** Replaces what is held. If it returns false, the listener runs when another attempt can succeed. */
        boolean tryReserve(long requiredBytes) {
            if (isHeld()) {
                release();
            }
            if (!canReserve(requiredBytes)) {
                return false;
            }
            setBytes(requiredBytes);
            return true;
        }

        void release() {
            setBytes(0);
        }

        private void setBytes(long newByteCount) {
            reservedBytes += newByteCount - byteCount;
            byteCount = newByteCount;
            waiters.remove(this);
            if (!waiters.isEmpty()) {
                waiters.getFirst().retryListener.run();
            }
        }
    }
}
