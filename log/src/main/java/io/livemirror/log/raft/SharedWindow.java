package io.livemirror.log.raft;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the bytes that all groups of a node hold for one purpose. A group's own window always admits one entry of any
 * size, so those windows bound nothing once there are many groups. Requests are granted in order, while the window is not
 * full. For the log thread.
 */
public final class SharedWindow {
    private final long capacityBytes;
    private final SequencedMap<Share, Long> requestedBytesByShare = new LinkedHashMap<>();
    private long usedBytes;

    public SharedWindow(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** {@code grantListener} runs when a request that had to wait has been granted. It must not use the window. */
    public Share createShare(Runnable grantListener) {
        return new Share(grantListener);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** The bytes of one holder, which must shrink its share after each grant, whether it has used it or not. */
    public final class Share {
        private final Runnable grantListener;
        private long byteCount;

        private Share(Runnable grantListener) {
            this.grantListener = grantListener;
        }

        public long getBytes() {
            return byteCount;
        }

        /** Returns whether another holder waits. */
        public boolean isContended() {
            return requestedBytesByShare.size() > (requestedBytesByShare.containsKey(this) ? 1 : 0);
        }

        /** Returns whether the share now has at least {@code requiredBytes}. Otherwise the request waits. */
        public boolean tryGrow(long requiredBytes) {
            if (requiredBytes > byteCount) {
                if (usedBytes >= capacityBytes && (isContended() || !hasRoomBesides())) {
                    requestedBytesByShare.put(this, requiredBytes);
                    return false;
                }
                requestedBytesByShare.remove(this);
                setBytes(requiredBytes);
            }
            return true;
        }

        /** Gives back what exceeds {@code maxBytes}, which may be negative. */
        public void shrinkTo(long maxBytes) {
            if (byteCount > Math.max(0, maxBytes)) {
                setBytes(Math.max(0, maxBytes));
                grantRequests();
            }
        }

        public void cancelRequest() {
            requestedBytesByShare.remove(this);
            grantRequests();
        }

        /** Gives back everything, and cancels a waiting request. */
        public void release() {
            setBytes(0);
            cancelRequest();
        }

        /** A holder never waits for its own bytes, which it may be unable to use until it has more. */
        private boolean hasRoomBesides() {
            return usedBytes - byteCount < capacityBytes;
        }

        private void setBytes(long newByteCount) {
            usedBytes += newByteCount - byteCount;
            byteCount = newByteCount;
        }
    }

    private void grantRequests() {
        while (!requestedBytesByShare.isEmpty()
                && requestedBytesByShare.firstEntry().getKey().hasRoomBesides()) {
            Map.Entry<Share, Long> request = requestedBytesByShare.pollFirstEntry();
            Share share = request.getKey();
            share.setBytes(Math.max(share.byteCount, request.getValue()));
            share.grantListener.run();
        }
    }
}
