package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.ingest.DeliveryController;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.EpochSender;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.SenderNetwork;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Runs all senders of a client on one network thread, over one session per node. */
final class SenderLoop implements SenderNetwork {

    private final EventLoop eventLoop;
    private final Connector connector;
    private final DeliveryController deliveryController = new DeliveryController();
    private final Map<Integer, String> advertisedAddresses = new ConcurrentHashMap<>();

    /** The addresses at which nodes have answered, which work also where the advertised ones do not, as behind a port mapping. */
    private final Map<Integer, String> reachedAddresses = new ConcurrentHashMap<>();

    private final Map<Long, SourceSender> senders = new ConcurrentHashMap<>();
    private final Int2ObjectHashMap<NodeSession> sessions = new Int2ObjectHashMap<>();
    private final Queue<SourceSender> scheduledSenders = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRunScheduled = new AtomicBoolean();
    private final Int2IntCounterMap connectionCounts = new Int2IntCounterMap(0);

    private volatile BatchPacing batchPacing = BatchPacing.NONE;
    private boolean isPacingOutdated;
    private volatile boolean isClosed;
    private @Nullable String incarnationId;
    private DescribedHistory history = DescribedHistory.EMPTY;
    private volatile int clusterNumber;

    private String lastConnectionError = "no leader";

    SenderLoop(EventLoop eventLoop, Connector connector) {
        this.eventLoop = eventLoop;
        this.connector = connector;
        var _ = eventLoop.scheduleWithFixedDelay(
                this::scheduleAllSenders,
                EpochSender.TIMER_INTERVAL_MICROS,
                EpochSender.TIMER_INTERVAL_MICROS,
                TimeUnit.MICROSECONDS);
    }

    @Override
    public long getMicros() {
        return System.nanoTime() / 1_000;
    }

    @Override
    public List<Integer> getNodeIds() {
        return Stream.concat(reachedAddresses.keySet().stream(), advertisedAddresses.keySet().stream())
                .distinct()
                .toList();
    }

    @Override
    public boolean trySend(int nodeId, Envelope envelope) {
        return sessions.computeIfAbsent(nodeId, (int id) -> new NodeSession(id, this))
                .trySend(envelope);
    }

    @Override
    public DeliveryController getDeliveryController() {
        return deliveryController;
    }

    @Override
    public boolean isWritable(int nodeId) {
        NodeSession session = sessions.get(nodeId);
        return session != null && session.isWritable();
    }

    /** Returns whether {@code directory} is of the client's cluster, which is at first the first one that identifies itself. */
    synchronized boolean matchCluster(IngestMessage.Directory directory) {
        incarnationId = incarnationId == null ? directory.incarnationId() : incarnationId;
        return (directory.incarnationId() == null || directory.incarnationId().equals(incarnationId))
                && !history.isForkedFrom(directory);
    }

    synchronized boolean lacksDescribedTables(IngestMessage.Directory directory) {
        return history.isAheadOf(directory);
    }

    /** Makes the cluster of {@code directory} the client's. The senders and sessions of the previous one end. */
    synchronized void switchCluster(IngestMessage.Directory directory) {
        if (!matchCluster(directory)) {
            clusterNumber = clusterNumber + 1;
            history = DescribedHistory.EMPTY;
            incarnationId = directory.incarnationId();
        }
    }

    /** Returns a number that changes with each {@link #switchCluster}. */
    int getClusterNumber() {
        return clusterNumber;
    }

    /** Adds the addresses of a directory that a description followed, and records that the client may use its ids. */
    synchronized void recordDescription(IngestMessage.Directory directory) {
        history = history.withDescription(directory);
        applyDirectory(directory);
    }

    void applyDirectory(IngestMessage.Directory directory) {
        advertisedAddresses.putAll(directory.addresses());
        connector.addServers(directory.addresses().values());
    }

    void addReachedAddress(int nodeId, String address) {
        reachedAddresses.put(nodeId, address);
    }

    void addSender(long senderId, SourceSender sender) {
        senders.put(senderId, sender);
        if (isClosed) {
            sender.close();
        }
    }

    BatchPacing getBatchPacing() {
        return batchPacing;
    }

    void invalidateBatchPacing() {
        isPacingOutdated = true;
    }

    void removeSender(long senderId, SourceSender sender) {
        senders.remove(senderId, sender);
    }

    /** Closes all senders, and sends their last messages. */
    void closeSenders() {
        isClosed = true;
        senders.values().forEach(SourceSender::close);
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(this::runSenders);
        }
    }

    /** Makes the network thread run {@code sender}. Any thread may call it. */
    void scheduleSender(SourceSender sender) {
        scheduledSenders.add(sender);
        if (!isRunScheduled.get() && isRunScheduled.compareAndSet(false, true) && !eventLoop.isShuttingDown()) {
            eventLoop.execute(this::runSenders);
        }
    }

    /** The order is random, so that all sources get a share of a connection that is full. */
    void scheduleAllSenders() {
        List<SourceSender> shuffled = new ArrayList<>(senders.values());
        Collections.shuffle(shuffled);
        shuffled.forEach(SourceSender::scheduleSending);
    }

    void deliverMessage(int nodeId, Envelope envelope) {
        SourceSender sender = senders.get(envelope.senderId());
        if (sender != null) {
            sender.receiveMessage(nodeId, envelope.message());
        }
    }

    /** Tries a node's two addresses in turn. */
    void connectSession(int nodeId, NodeSession session) {
        String advertised = advertisedAddresses.get(nodeId);
        String address = connectionCounts.incrementAndGet(nodeId) % 2 == 1
                ? reachedAddresses.getOrDefault(nodeId, advertised)
                : advertised;
        if (address == null) {
            session.onClosed("node %d has no known address".formatted(nodeId));
        } else {
            connector.connect(eventLoop, address, null, true, NodeSession.TIMEOUT_MILLIS, session);
        }
    }

    void reportRefusal(LivemirrorException error) {
        senders.values().forEach(sender -> sender.failWithoutEpoch(error));
    }

    void setLastConnectionError(String cause) {
        lastConnectionError = cause;
    }

    String getLastConnectionError() {
        return lastConnectionError;
    }

    Connector getConnector() {
        return connector;
    }

    private void runSenders() {

        isRunScheduled.set(false);
        for (int remaining = scheduledSenders.size(); remaining > 0; remaining--) {
            scheduledSenders.remove().advanceSending();
        }
        sessions.values().forEach(NodeSession::flushMessages);
        if (isPacingOutdated) {
            isPacingOutdated = false;
            List<BatchPacing> requests = new ArrayList<>();
            sessions.values().forEach(session -> session.addBatchPacing(requests));
            batchPacing = BatchPacing.combineRequests(requests);
        }
    }
}
