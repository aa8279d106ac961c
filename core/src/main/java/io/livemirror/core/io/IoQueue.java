package io.livemirror.core.io;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes in flight on one device, so that its own queue stays short. Replay never waits here. The other classes
 * share the device by their weights, so none starves. A request runs on its caller's thread. Thread-safe.
 */
public final class IoQueue {
    private final long maxBytes;
    private final long minRequestBytes;
    private final Map<IoClass, ClassQueue> queues = new EnumMap<>(IoClass.class);
    private long bytesInFlight;
    private long finishedCount;
    /** The bytes per unit of weight that the class of the last started request had received. */
    private long virtualTime;

    private record Request(long byteCount, Semaphore start) {}

    private static final class ClassQueue {
        final Queue<Request> requests = new ArrayDeque<>();
        final int weight;
        long virtualTime;

        ClassQueue(int weight) {
            this.weight = weight;
        }
    }

    IoQueue(long maxBytes, int maxRequestCount) {
        this.maxBytes = maxBytes;
        minRequestBytes = maxBytes / maxRequestCount;
        queues.put(IoClass.FRESH_QUERY, new ClassQueue(16));
        queues.put(IoClass.MAINTENANCE, new ClassQueue(4));
        queues.put(IoClass.SCAN, new ClassQueue(1));
    }

    /** Runs {@code transfer}, which moves {@code byteCount} bytes, when it is the turn of the calling thread's class. */
    public <E extends Exception> void runRequest(long byteCount, IoClass.Action<E> transfer) throws E {
        ClassQueue queue = queues.get(IoClass.getCurrent());
        if (queue == null) {
            transfer.run();
            return;
        }
        Request request = new Request(Math.clamp(byteCount, minRequestBytes, maxBytes), new Semaphore(0));
        addRequest(queue, request);
        request.start.acquireUninterruptibly();
        try {
            transfer.run();
        } finally {
            finishRequest(request);
        }
    }

    public synchronized int countWaitingRequests() {
        return queues.values().stream().mapToInt(queue -> queue.requests.size()).sum();
    }

    /** Returns a number that changes when a request ends, or -1 if none is in flight. */
    public synchronized long getProgressCount() {
        return bytesInFlight == 0 ? -1 : finishedCount;
    }

    private synchronized void addRequest(ClassQueue queue, Request request) {
        // A class saves no credit while it is idle.
        queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
        queue.requests.add(request);
        startRequests();
    }

    private synchronized void finishRequest(Request request) {
        bytesInFlight -= request.byteCount;
        finishedCount++;
        startRequests();
    }

    private void startRequests() {
        for (ClassQueue next = findNextQueue();
                next != null && bytesInFlight + next.requests.element().byteCount <= maxBytes;
                next = findNextQueue()) {
            Request request = next.requests.remove();
            bytesInFlight += request.byteCount;
            virtualTime = next.virtualTime;
            next.virtualTime += request.byteCount / next.weight;
            request.start.release();
        }
    }

    private @Nullable ClassQueue findNextQueue() {
        ClassQueue next = null;
        for (ClassQueue queue : queues.values()) {
            if (!queue.requests.isEmpty() && (next == null || queue.virtualTime < next.virtualTime)) {
                next = queue;
            }
        }
        return next;
    }
}
