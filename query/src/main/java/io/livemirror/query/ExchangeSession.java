package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.exchange.ExchangeStream;
import io.livemirror.execution.exchange.StageNetwork;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's end of the exchanges of a stage. Any lost message or silent peer fails the fragment. A stream's id is its index in the order of
 * opening, below the index of its exchange, so nodes that run different exchanges fail too. Thread-safe.
 */
final class ExchangeSession implements StageNetwork, AutoCloseable {
    private static final int STREAM_INDEX_BITS = 18;
    private static final int TOTAL_WINDOW_BYTES = 24 << 20;
    /** A peer's window grows from this size with the threads that fill it, up to a fraction of the query's memory. */
    private static final int BASE_WINDOW_BYTES = 2 << 20;

    private static final long WINDOW_BYTES_PER_THREAD = 512 << 10;
    private static final int WINDOW_MEMORY_DIVISOR = 64;
    private static final int SLICE_BYTES = 256 << 10;

    private final QueryTask task;
    private final List<Integer> nodeIds;
    private final int localIndex;
    private final Map<Integer, ExchangeLink> links = new HashMap<>();
    private final ExchangeInbox inbox;
    private final Map<BatchKey, ByteBuffer> incompleteBatches = new ConcurrentHashMap<>();
    private final AtomicInteger streamCount = new AtomicInteger();
    private final AtomicInteger sentBatchCount = new AtomicInteger();
    private final AtomicInteger waitingReceiverCount = new AtomicInteger();
    private volatile @Nullable FragmentFailure failure;

    private record BatchKey(int nodeId, int batchNumber) {}

    ExchangeSession(Transport transport, Fragment.Stage stage, QueryTask task, OperatorContext context) {
        this.task = task;
        nodeIds = stage.nodeIds();
        localIndex = nodeIds.indexOf(transport.getLocalNodeId());
        inbox = new ExchangeInbox(context);
        long preferredBytes = Math.min(
                WINDOW_BYTES_PER_THREAD * context.getParallelism(),
                context.createReservation().getLimitBytes() / WINDOW_MEMORY_DIVISOR);
        int windowBytes =
                (int) Math.min(Math.max(BASE_WINDOW_BYTES, preferredBytes), TOTAL_WINDOW_BYTES / nodeIds.size());
        for (int nodeId : nodeIds) {
            if (nodeId != transport.getLocalNodeId()) {
                links.put(nodeId, new ExchangeLink(transport, stage.id(), nodeId, windowBytes));
            }
        }
    }

    /** Lets the peers send. This session must already receive their messages. */
    void announceStart() {
        links.values().forEach(ExchangeLink::sendStatus);
    }

    @Override
    public ExchangePeers getPeers(int exchangeIndex) {
        int idPrefix = (exchangeIndex << STREAM_INDEX_BITS) & Integer.MAX_VALUE;
        return new ExchangePeers() {
            @Override
            public int getNodeCount() {
                return nodeIds.size();
            }

            @Override
            public int getLocalIndex() {
                return localIndex;
            }

            @Override
            public ExchangeStream openStream() {
                return new NumberedStream(idPrefix | streamCount.getAndIncrement());
            }
        };
    }

    /** Throws if another node has used the index in {@code streamId} for another exchange. */
    private ExchangeInbox.StreamQueue getQueue(int streamId) {
        int streamIndex = streamId & ((1 << STREAM_INDEX_BITS) - 1);
        ExchangeInbox.StreamQueue queue = inbox.getQueue(streamIndex);
        int firstId = queue.streamId.compareAndExchange(-1, streamId);
        if (firstId >= 0 && firstId != streamId) {
            throw FragmentFailure.fromThrowable(new LivemirrorException(
                    SqlState.INTERNAL_ERROR,
                    "the nodes of a stage run different exchanges: streamIndex=%d has exchangeIndex=%d and %d"
                            .formatted(streamIndex, firstId >> STREAM_INDEX_BITS, streamId >> STREAM_INDEX_BITS)));
        }
        return queue;
    }

    @Override
    public void close() {
        inbox.close();
    }

    void onMessage(MessageType type, int senderNodeId, ByteBuffer message) {
        ExchangeLink link = getLink(senderNodeId);
        try {
            if (!link.readHeader(type, message)) {
                failure = FragmentFailure.createUnavailable(senderNodeId, "has lost a message of an exchange");
            } else if (type == MessageType.EXCHANGE_DATA) {
                receiveSlice(link, message);
            } else if (type == MessageType.EXCHANGE_END) {
                getQueue(message.getInt()).finishedNodeIds.add(senderNodeId);
            }
        } catch (FragmentFailure mismatch) {
            failure = mismatch;
        }
        // A signal wakes every sender that waits for either link, and delays the network thread by a system call for
        // each.
        if (link.takeCreditSignal()
                || failure != null
                || waitingReceiverCount.get() > 0
                || inbox.hasUnreservedBatches()) {
            task.signalWaiters();
        }
    }

    void onTick() {
        links.values().forEach(ExchangeLink::onTick);
        task.signalWaiters();
    }

    private void receiveSlice(ExchangeLink link, ByteBuffer message) {
        ExchangeInbox.StreamQueue queue = getQueue(message.getInt());
        BatchKey key = new BatchKey(link.getNodeId(), message.getInt());
        int batchBytes = message.getInt();
        int sliceBytes = message.remaining();
        ByteBuffer content = incompleteBatches.computeIfAbsent(key, _ -> ByteBuffer.allocate(batchBytes));
        if (content.put(message).hasRemaining()) {
            link.acknowledgeBytes(sliceBytes);
        } else {
            incompleteBatches.remove(key);
            inbox.addBatch(queue, content.flip(), () -> link.acknowledgeBytes(sliceBytes));
        }
    }

    private ExchangeLink getLink(int nodeId) {
        return Objects.requireNonNull(links.get(nodeId));
    }

    /** Waits for {@code condition}, which depends on the peers that {@code isAwaited} accepts. */
    private void waitForPeers(BooleanSupplier condition, Predicate<ExchangeLink> isAwaited) {
        while (!condition.getAsBoolean()) {
            FragmentFailure cause = findFailure(isAwaited);
            if (cause != null) {
                throw cause;
            }
            inbox.spillUnreservedBatches();
            task.waitUntil(
                    () -> condition.getAsBoolean() || inbox.hasUnreservedBatches() || findFailure(isAwaited) != null);
        }
    }

    private @Nullable FragmentFailure findFailure(Predicate<ExchangeLink> isAwaited) {
        for (ExchangeLink link : links.values()) {
            if (isAwaited.test(link) && link.isSilent()) {
                return FragmentFailure.createUnavailable(link.getNodeId(), "does not answer in an exchange");
            }
        }
        return failure;
    }

    private final class NumberedStream implements ExchangeStream {
        private final int id;
        private final ExchangeInbox.StreamQueue queue;
        private final AtomicLong sentBytes = new AtomicLong();

        NumberedStream(int id) {
            this.id = id;
            queue = getQueue(id);
        }

        @Override
        public void sendMessage(int nodeIndex, ByteBuffer message) {
            sendContent(getLink(nodeIds.get(nodeIndex)), message);
        }

        @Override
        public void sendToAll(Batch batch) {
            ByteBuffer content = ByteBuffer.wrap(BatchCodec.compressBatch(batch));
            links.values().forEach(link -> sendContent(link, content));
        }

        @Override
        public void finishSending() {
            for (ExchangeLink link : links.values()) {
                waitForPeers(link::hasCredit, link::equals);
                link.sendMessage(MessageType.EXCHANGE_END, ByteBuffer.allocate(0), id);
            }
        }

        @Override
        public @Nullable ByteBuffer pollMessage() {
            return inbox.pollBatch(queue);
        }

        @Override
        public int waitForBatches() {
            waitingReceiverCount.incrementAndGet();
            try {
                waitForPeers(
                        () -> queue.batchCount.get() > 0 || queue.finishedNodeIds.size() == links.size(),
                        link -> !queue.finishedNodeIds.contains(link.getNodeId()));
            } finally {
                waitingReceiverCount.decrementAndGet();
            }
            return queue.batchCount.get();
        }

        @Override
        public long getSentBytes() {
            return sentBytes.get();
        }

        private void sendContent(ExchangeLink link, ByteBuffer content) {
            int batchNumber = sentBatchCount.getAndIncrement();
            sentBytes.addAndGet(content.limit());
            for (int offset = 0; offset < content.limit(); offset += SLICE_BYTES) {
                waitForPeers(link::hasCredit, link::equals);
                ByteBuffer slice = content.slice(offset, Math.min(SLICE_BYTES, content.limit() - offset));
                link.sendMessage(MessageType.EXCHANGE_DATA, slice, id, batchNumber, content.limit());
            }
        }
    }
}
