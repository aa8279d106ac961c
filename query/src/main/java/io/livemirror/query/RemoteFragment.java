package io.livemirror.query;

import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The gateway's end of a fragment on another node. Network threads queue its results for the query's thread. */
final class RemoteFragment {
    private static final int CHUNK_BYTES = 2 << 20;

    private static final int SUSPENSION_TICKS = 2 * QueryService.TICKS_PER_SECOND;

    private final Transport transport;
    private final int nodeId;
    private final long id;
    private final FragmentRequest request;
    private final FragmentGroup group;
    private final long startTick;
    private final int timeoutTicks;
    private List<ByteBuffer> results = new ArrayList<>();
    private int nextSequence;
    private boolean isComplete;
    private @Nullable FragmentFailure failure;
    private long consumedBytes;

    /** For the timer. */
    private long suspensionEndTick;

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
            FragmentRequest request,
            FragmentGroup group,
            long startTick,
            int timeoutTicks) {
        this.transport = transport;
        this.nodeId = nodeId;
        this.id = id;
        this.request = request;
        this.group = group;
        this.startTick = startTick;
        this.timeoutTicks = timeoutTicks;
    }

    int getNodeId() {
        return nodeId;
    }

    QueryTask getTask() {
        return group.getTask();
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
            long windowBytes = group.getTask().computeStreamBufferBytes(consumedBytes, ResultSender.MAX_WINDOW_BYTES);
            if (!windowMemory.tryResize(2 * windowBytes)) {
                windowBytes = ResultSender.MIN_WINDOW_BYTES;
            }
            if (allowedBytes - consumedBytes <= windowBytes / 4 * 3L) {
                allowedBytes = consumedBytes + windowBytes;
                MessageType.CREDIT.sendValues(transport, nodeId, id, allowedBytes);
            }
        }
        return progress;
    }

    void sendStart(FragmentAssignment assignment) {
        long costMillis = TimeUnit.NANOSECONDS.toMillis(group.getTask().getExpectedFragmentCostNanos());
        UUID cacheKey = request.cachingNodeIds().contains(nodeId) ? request.cacheKey() : null;
        ByteBuffer header = (cacheKey == null ? MessageType.START : MessageType.START_CACHED)
                .createMessage(id, 2 + Integer.BYTES + QueryOwner.ENCODED_BYTES)
                .put((byte) (group.getTask().hasSmallInput() ? 1 : 0))
                .put((byte) ((group.getTask().hasFreshnessLimit() ? MessageType.FRESHNESS_LIMIT_FLAG : 0)
                        | (Long.SIZE - Long.numberOfLeadingZeros(costMillis)) << MessageType.COST_SHIFT
                        | MessageType.OWNER_FLAG))
                .putInt(request.content().limit());
        group.getTask().getOwner().writeTo(header);
        ByteBuffer body = cacheKey == null
                ? sliceChunk(0)
                : ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(cacheKey.getMostSignificantBits())
                        .putLong(cacheKey.getLeastSignificantBits())
                        .flip();
        transport.send(nodeId, Channel.QUERY, header.flip(), assignment.encodeAssignment(), body);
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

    void onResult(ByteBuffer message) {
        recordResult(message);
        group.signalIfReady();
    }

    void onFailure(FragmentFailure cause) {
        recordFailure(cause);
        group.signalIfReady();
    }

    /** Returns whether the fragment has run long enough to be polled. */
    boolean onTick(long tick, long lastMessageTick) {
        if (tick - Math.max(startTick, lastMessageTick) > timeoutTicks) {
            onFailure(FragmentFailure.createUnavailable(
                    nodeId, "has not answered for %d ms".formatted(timeoutTicks * QueryService.TICK_MILLIS)));
        } else if (tick - startTick > 1) {
            group.releaseDeferredResults();
            return isRunning();
        }
        return false;
    }

    /** Suspends and resumes the fragment with its query. For the timer. */
    void updateSuspension(long tick) {
        boolean isSuspended = getTask().isSuspended();
        if (isSuspended ? suspensionEndTick - tick <= SUSPENSION_TICKS / 2 : suspensionEndTick > tick) {
            suspensionEndTick = isSuspended ? tick + SUSPENSION_TICKS : tick;
            MessageType.SUSPEND.sendValues(transport, nodeId, id, suspensionEndTick - tick);
        }
    }

    synchronized void sendPoll() {
        if (isRunning()) {
            MessageType.POLL.sendValues(transport, nodeId, id, allowedBytes);
        }
    }

    private synchronized void recordResult(ByteBuffer message) {
        if (!isRunning()) {
            return;
        }
        if (message.getInt() != nextSequence++) {
            recordFailure(FragmentFailure.createUnavailable(nodeId, "has lost a result message"));
            return;
        }
        byte state = message.get();
        isComplete = state != MessageType.RUNNING_STATE;
        if (state == MessageType.COMPLETE_STATE) {
            request.cachingNodeIds().add(nodeId);
        }
        if (isComplete || message.hasRemaining()) {
            results.add(ByteBuffer.allocate(message.remaining()).put(message).flip());
            group.recordProgress(this, isComplete, !isComplete);
        }
    }

    private synchronized void recordFailure(FragmentFailure cause) {
        if (isRunning()) {
            failure = cause;
            group.recordProgress(this, true, true);
        }
    }

    private synchronized boolean isRunning() {
        return !isComplete && failure == null;
    }

    private ByteBuffer sliceChunk(int offset) {
        return request.content()
                .slice(offset, Math.min(CHUNK_BYTES, request.content().limit() - offset));
    }
}
