package io.livemirror.cluster.source.ingest;

import io.livemirror.log.raft.SharedWindow;
import java.util.Collection;

/**
 * One source's share of the node's memory for the items that exceed their senders' windows. An item without a share is
 * dropped, and requested again once the share has been granted. For the log thread.
 */
final class ItemMemory {
    /** A granted share waits this long for its item, and items that cannot be appended keep a contended share this long. */
    static final long HOLD_TIMEOUT_MICROS = 1_000_000;

    private final SharedWindow.Share share;
    private final Collection<RemoteStream> streams;
    /** The share that a dropped item waits for, or 0. */
    private long requestedBytes;
    /** The share that is kept for an item that has been requested again. */
    private long grantedBytes;

    private long holdStartMicros;
    private boolean isDeferred;

    ItemMemory(SharedWindow.Share share, Collection<RemoteStream> streams) {
        this.share = share;
        this.streams = streams;
    }

    /** Returns whether an item of {@code byteCount} bytes may be queued. */
    boolean tryAdmit(long byteCount, int windowBytes, long nowMicros) {
        long requiredBytes = countQueuedBytes() + byteCount - windowBytes;
        if (requiredBytes <= 0) {
            return true;
        }
        if (isDeferred) {
            return false;
        }
        holdStartMicros = share.getBytes() == 0 || grantedBytes > 0 ? nowMicros : holdStartMicros;
        grantedBytes = 0;
        requestedBytes = share.tryGrow(requiredBytes) ? 0 : requiredBytes;
        return requestedBytes == 0;
    }

    /** Returns whether a missing item would be dropped again, so that its sender should not repeat it yet. */
    boolean isWaiting() {
        return requestedBytes > 0 || isDeferred;
    }

    boolean holdsNothing() {
        return !isWaiting() && share.getBytes() == 0;
    }

    /** Sets whether the source waits for another's transaction. It then takes no turns, each of which would delay that one. */
    void setDeferred(boolean newIsDeferred) {
        if (newIsDeferred && !isDeferred) {
            streams.forEach(RemoteStream::discardItems);
            grantedBytes = 0;
            releaseShare();
        }
        isDeferred = newIsDeferred;
    }

    /** States that the sender repeats no item, because another member has relayed it or the epoch has ended. */
    void cancelRequest() {
        if (isWaiting()) {
            share.cancelRequest();
        }
        requestedBytes = 0;
        grantedBytes = 0;
    }

    /** States that an item has been appended, or is being validated. */
    void recordProgress(long nowMicros) {
        holdStartMicros = nowMicros;
    }

    /** Gives back what the queues no longer need. Items that wait for a full log must not keep out another source's. */
    void settleShare(int windowBytes, long nowMicros) {
        if (requestedBytes > 0 && share.getBytes() >= requestedBytes) {
            grantedBytes = requestedBytes;
            requestedBytes = 0;
            holdStartMicros = nowMicros;
        }
        if (share.getBytes() == 0) {
            return;
        }
        long excessBytes = countQueuedBytes() - windowBytes;
        if (nowMicros - holdStartMicros > HOLD_TIMEOUT_MICROS) {
            grantedBytes = 0;
            if (excessBytes > 0 && share.isContended()) {
                streams.forEach(RemoteStream::discardItems);
                share.release();
                requestedBytes = share.tryGrow(excessBytes) ? 0 : excessBytes;
                excessBytes = 0;
            }
        }
        share.shrinkTo(Math.max(excessBytes, grantedBytes));
    }

    void releaseShare() {
        requestedBytes = 0;
        share.release();
    }

    private long countQueuedBytes() {
        long byteCount = 0;
        for (RemoteStream stream : streams) {
            byteCount += stream.getQueuedBytes();
        }
        return byteCount;
    }
}
