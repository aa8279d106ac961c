package io.livemirror.log.raft;

import org.agrona.collections.Int2IntCounterMap;

/**
 * Divides the bytes in flight to each peer among its members that are catching up. With a full window for each, a node
 * that rejoins would get so much at once that copying it would stall this node's log thread, and so its other sources.
 */
final class CatchUpWindows {
    private static final int BYTES_PER_PEER = 4 << 20;

    private final Int2IntCounterMap laggingCountsByNode = new Int2IntCounterMap(0);

    /** Starts a new count, which all leaderships then add to before the next message is sent. */
    void clear() {
        laggingCountsByNode.clear();
    }

    void addLaggingMember(int nodeId) {
        laggingCountsByNode.incrementAndGet(nodeId);
    }

    int getWindowBytes(int nodeId) {
        return BYTES_PER_PEER / Math.max(1, laggingCountsByNode.get(nodeId));
    }
}
