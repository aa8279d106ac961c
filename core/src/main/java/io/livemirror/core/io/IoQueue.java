package io.livemirror.core.io;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayDeque;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bytes in flight on one device, so that its own queue stays short. Replay never waits here. The other classes
 * share the device by their weights, so none starves, and so do the roles within a class. A request runs on its caller's thread. Thread-safe.
 */
public final class IoQueue {
    private final long maxBytes;
    private final long minRequestBytes;
    private final FairQueue<Request> requests = new FairQueue<>(0, ArrayDeque::new);
    private long bytesInFlight;
    private long finishedCount;

    private record Request(ResourceShare share, long byteCount, Semaphore start) {}

    IoQueue(long maxBytes, int maxRequestCount) {
        this.maxBytes = maxBytes;
        minRequestBytes = maxBytes / maxRequestCount;
    }

    /** Runs {@code transfer}, which moves {@code byteCount} bytes, when it is the turn of the calling thread's class. */
    public <E extends Exception> void runRequest(long byteCount, IoClass.Action<E> transfer) throws E {
        IoClass ioClass = IoClass.getCurrent();
        if (ioClass == IoClass.REPLAY) {
            transfer.run();
            return;
        }
        Request request = new Request(
                IoClass.getCurrentShare().withClassWeight(ioClass.weight),
                Math.clamp(byteCount, minRequestBytes, maxBytes),
                new Semaphore(0));
        addRequest(request);
        request.start.acquireUninterruptibly();
        boolean hasSucceeded = false;
        try {
            transfer.run();
            hasSucceeded = true;
        } finally {
            finishRequest(request, hasSucceeded);
        }
    }

    public synchronized int countWaitingRequests() {
        return requests.getSize();
    }

    /** Returns a number that changes when a request succeeds, or -1 if none is in flight. */
    public synchronized long getProgressCount() {
        return bytesInFlight == 0 ? -1 : finishedCount;
    }

    private synchronized void addRequest(Request request) {
        requests.addElement(request.share, request);
        startRequests();
    }

    private synchronized void finishRequest(Request request, boolean hasSucceeded) {
        bytesInFlight -= request.byteCount;
        finishedCount += hasSucceeded ? 1 : 0;
        startRequests();
    }

    private void startRequests() {
        for (Request next = requests.peekFirst();
                next != null && bytesInFlight + next.byteCount <= maxBytes;
                next = requests.peekFirst()) {
            requests.pollFirst();
            requests.chargeCost(next.share, next.byteCount);
            bytesInFlight += next.byteCount;
            next.start.release();
        }
    }
}
