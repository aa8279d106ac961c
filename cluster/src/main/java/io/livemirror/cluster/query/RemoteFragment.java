package io.livemirror.cluster.query;

import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The gateway's end of a fragment on another node. Network threads queue its results for the query's thread. */
final class RemoteFragment {
    private static final int CHUNK_BYTES = 2 << 20;

    private final Transport transport;
    private final int nodeId;
    private final long id;
    private final ByteBuffer request;
    private final QueryTask task;
    private final long startTick;
    private final int timeoutTicks;
    private List<ByteBuffer> results = new ArrayList<>();
    private int nextSequence;
    private boolean isComplete;
    private @Nullable FragmentFailure failure;
    private long consumedBytes;
    private long allowedBytes = ResultSender.MIN_WINDOW_BYTES;

    /** The entries of the messages that arrived since the last call, and what followed them. */
    record Progress(
            List<ByteBuffer> results,
            boolean isComplete,
            @Nullable FragmentFailure failure) {}

    RemoteFragment(
            Transport transport,
            int nodeId,
            long id,
            ByteBuffer request,
            QueryTask task,
            long startTick,
            int timeoutTicks) {
        this.transport = transport;
        this.nodeId = nodeId;
        this.id = id;
        this.request = request;
        this.task = task;
        this.startTick = startTick;
        this.timeoutTicks = timeoutTicks;
    }

    int getNodeId() {
        return nodeId;
    }

    long getStartTick() {
        return startTick;
    }

    long getId() {
        return id;
    }

    synchronized boolean hasProgress() {
        return !results.isEmpty() || isComplete || failure != null;
    }

    /** Takes the queued results and lets the worker send more: a larger window if {@code windowMemory} can hold it. */
    synchronized Progress takeProgress(MemoryReservation windowMemory) {
        Progress progress = new Progress(results, isComplete, failure);
        results = new ArrayList<>();
        progress.results.forEach(result -> consumedBytes += result.remaining());
        if (isRunning() && !progress.results.isEmpty()) {
            // A suspended query holds one window that it has decoded and one that is queued.
            int windowBytes = windowMemory.tryResize(2L * ResultSender.MAX_WINDOW_BYTES)
                    ? ResultSender.MAX_WINDOW_BYTES
                    : ResultSender.MIN_WINDOW_BYTES;
            if (allowedBytes - consumedBytes <= windowBytes / 4 * 3L) {
                allowedBytes = consumedBytes + windowBytes;
                MessageType.CREDIT.sendValues(transport, nodeId, id, allowedBytes);
            }
        }
        return progress;
    }

    void sendStart(FragmentAssignment assignment) {
        ByteBuffer header = MessageType.START.createMessage(id, 1 + Integer.BYTES);
        header.put((byte) (task.hasFreshnessLimit() ? 1 : 0))
                .putInt(request.limit())
                .flip();
        transport.send(nodeId, Channel.QUERY, header, assignment.encodeAssignment(), sliceChunk(0));
    }

    void sendChunk(int offset) {
        transport.send(
                nodeId,
                Channel.QUERY,
                MessageType.CHUNK
                        .createMessage(id, Integer.BYTES)
                        .putInt(offset)
                        .flip(),
                sliceChunk(offset));
    }

    synchronized void cancelIfRunning() {
        if (!isComplete) {
            MessageType.CANCEL.sendValues(transport, nodeId, id);
        }
    }

    synchronized void onResult(ByteBuffer message) {
        if (!isRunning()) {
            return;
        }
        if (message.getInt() != nextSequence++) {
            onFailure(FragmentFailure.createUnavailable(nodeId, "has lost a result message"));
            return;
        }
        isComplete = message.get() != 0;
        if (message.hasRemaining()) {
            results.add(ByteBuffer.allocate(message.remaining()).put(message).flip());
        }
        if (hasProgress()) {
            task.signalWaiters();
        }
    }

    synchronized void onFailure(FragmentFailure cause) {
        if (isRunning()) {
            failure = cause;
            task.signalWaiters();
        }
    }

    synchronized void onTick(long tick, long lastMessageTick) {
        if (tick - Math.max(startTick, lastMessageTick) > timeoutTicks) {
            onFailure(FragmentFailure.createUnavailable(
                    nodeId, "has not answered for %d ms".formatted(timeoutTicks * QueryService.TICK_MILLIS)));
        } else if (isRunning() && tick - startTick > 1) {
            MessageType.POLL.sendValues(transport, nodeId, id, allowedBytes);
        }
    }

    private boolean isRunning() {
        return !isComplete && failure == null;
    }

    private ByteBuffer sliceChunk(int offset) {
        return request.slice(offset, Math.min(CHUNK_BYTES, request.limit() - offset));
    }
}
