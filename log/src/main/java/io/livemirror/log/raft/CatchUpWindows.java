package io.livemirror.log.raft;

import org.agrona.collections.Int2IntCounterMap;

/**
 * Divides the bytes in flight to each peer among its members that are catching up. With a full window for each, a node
 * that rejoins would get so much at once that copying it would stall this node's log thread, and so its other sources.
 */
final class CatchUpWindows {
    private static final int BYTES_PER_PEER = 4 << 20;

    private Int2IntCounterMap laggingCountsByNode = new Int2IntCounterMap(0);
    private Int2IntCounterMap previousCountsByNode = new Int2IntCounterMap(0);

    /** Starts a new count, which each leadership adds to at its next tick. */
    void startInterval() {
        previousCountsByNode = laggingCountsByNode;
        laggingCountsByNode = new Int2IntCounterMap(0);
    }

    void addLaggingMember(int nodeId) {
        laggingCountsByNode.incrementAndGet(nodeId);
    }

    int getWindowBytes(int nodeId) {
        return BYTES_PER_PEER
                / Math.max(1, Math.max(laggingCountsByNode.get(nodeId), previousCountsByNode.get(nodeId)));
    }
}
