package io.livemirror.server.ingest;

import java.util.ArrayDeque;
import java.util.Queue;

/** Admits the large frames of all ingest connections in order, while they fit in {@code capacityBytes}. Thread-safe. */
final class FrameMemory {
    private final long capacityBytes;
    private final Queue<Request> requests = new ArrayDeque<>();
    private long usedBytes;

    private record Request(int byteCount, Runnable grantListener) {}

    FrameMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns whether the bytes are reserved. Otherwise {@code grantListener}, which must not block, runs once they are. */
    synchronized boolean tryReserve(int byteCount, Runnable grantListener) {
        if (usedBytes >= capacityBytes) {
            requests.add(new Request(byteCount, grantListener));
            return false;
        }
        usedBytes += byteCount;
        return true;
    }

    synchronized void releaseBytes(int byteCount) {
        usedBytes -= byteCount;
        while (usedBytes < capacityBytes && !requests.isEmpty()) {
            Request request = requests.remove();
            usedBytes += request.byteCount;
            request.grantListener.run();
        }
    }

    synchronized boolean hasWaitingRequests() {
        return !requests.isEmpty();
    }
}
