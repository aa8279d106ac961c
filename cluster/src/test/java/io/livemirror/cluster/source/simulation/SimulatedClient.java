package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.SenderLink;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.ingest.DeliveryController;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.EpochSender;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.SenderKind;
import io.livemirror.protocol.ingest.SenderNetwork;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/** A sending process: the production {@link EpochSender} on simulated connections, which keep their order or break. */
final class SimulatedClient implements SenderNetwork, EpochSender.Listener {
    /** The nodes with which nothing is exchanged. */
    final Set<Integer> blockedNodeIds = new HashSet<>();

    /** Lets a test drop what is sent to a node. */
    BiPredicate<Integer, StreamMessage> sendFilter = (_, _) -> true;

    /** Lets a test give a node another item than the sender has numbered. */
    BiFunction<Integer, StreamMessage.Item, StreamMessage.Item> itemRewriter = (_, item) -> item;

    Runnable eventListener = () -> {};
    StreamMessage.Opened opened;
    int epochCount;
    long savedSequence;
    long watermarkMicros = Long.MIN_VALUE;
    LivemirrorException error;
    boolean isPaused;

    /** The time that an item occupies the process's one network interface. */
    long itemNanos;

    long sentItemCount;

    /** The longest queue that the interface would have had with one copy of each item. */
    long maxSingleCopyQueueNanos;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final int sourceId;
    private final DeliveryController deliveryController = new DeliveryController();
    private final Map<Integer, Link> links = new TreeMap<>();
    private EpochSender sender;
    private boolean isKilled;
    private long interfaceFreeNanos;
    private long singleCopyFreeNanos;
    private long lastItemNumber;

    SimulatedClient(SimulatedCluster cluster, int sourceId) {
        this(cluster, sourceId, SenderKind.UNSPECIFIED);
    }

    SimulatedClient(SimulatedCluster cluster, int sourceId, SenderKind senderKind) {
        this.cluster = cluster;
        this.sourceId = sourceId;
        scheduler = cluster.scheduler;
        sender = new EpochSender(sourceId, scheduler.random.nextLong() | 1, senderKind, this, this);
        scheduler.schedule(0, this::runTimer);
    }

    /** Returns a builder that continues after {@code coveredSequence}. It sends some batches in small parts. */
    ChangeBatchBuilder createBuilder(long coveredSequence, double partProbability) {
        return new ChangeBatchBuilder(coveredSequence, (header, batch) -> {
            boolean isSplit = header.getTransactionCount() == 1 && scheduler.drawChance(partProbability);
            for (byte[] part : isSplit ? BatchPart.createParts(batch, 40) : List.of(batch)) {
                sender.addBatch(header.getLastSequence(), part, getMicros());
            }
            advanceSender();
        });
    }

    /** Discards what is unsaved, and continues as the same sender. */
    void reopen() {
        sender.close();
        sender = sender.createSuccessor(this);
        opened = null;
        error = null;
    }

    void kill(boolean closesConnections) {
        isKilled = true;
        links.values().forEach(link -> link.isOpen = !closesConnections);
    }

    /** Loses the messages that are on their way to and from a node. */
    void breakConnection(int nodeId) {
        Link link = links.remove(nodeId);
        if (link != null) {
            link.isOpen = false;
        }
    }

    /** Holds back the messages to a node for {@code durationNanos}. */
    void stallConnection(int nodeId, long durationNanos) {
        links.get(nodeId).requestNanos = scheduler.getNowNanos() + durationNanos;
    }

    /** Sends a message that the sender has not chosen to send. */
    void injectMessage(int nodeId, StreamMessage message) {
        trySend(nodeId, new Envelope(sourceId, sender.getSenderId(), message));
    }

    /** Gives the sender a message as if {@code nodeId} had sent it. */
    void receiveInjectedMessage(int nodeId, StreamMessage message) {
        sender.receiveMessage(nodeId, message);
    }

    @Override
    public long getMicros() {
        return scheduler.getNowNanos() / 1_000;
    }

    @Override
    public List<Integer> getNodeIds() {
        return cluster.nodes.stream().map(node -> node.id).toList();
    }

    @Override
    public DeliveryController getDeliveryController() {
        return deliveryController;
    }

    @Override
    public boolean isWritable(int nodeId) {
        return interfaceFreeNanos < scheduler.getNowNanos() + 300 * Scheduler.MILLISECOND;
    }

    @Override
    public boolean trySend(int nodeId, Envelope envelope) {
        SimulatedProcess process = cluster.getNode(nodeId).process;
        if (process == null) {
            return false;
        }
        Link link = links.compute(
                nodeId, (_, old) -> old != null && old.process.equals(process) ? old : new Link(nodeId, process));
        if (!blockedNodeIds.contains(nodeId) && sendFilter.test(nodeId, envelope.message())) {
            link.sendToNode(
                    envelope.message() instanceof StreamMessage.Item item
                            ? new Envelope(sourceId, envelope.senderId(), itemRewriter.apply(nodeId, item))
                            : envelope);
        }
        return true;
    }

    @Override
    public void onOpened(StreamMessage.Opened message) {
        opened = message;
        epochCount++;
        lastItemNumber = 0;
    }

    @Override
    public void onSaved(long sequence, long newWatermarkMicros) {
        savedSequence = sequence;
        watermarkMicros = newWatermarkMicros;
        eventListener.run();
    }

    @Override
    public void onFailed(LivemirrorException cause) {
        error = cause;
        eventListener.run();
    }

    private void runTimer() {
        if (!isKilled) {
            advanceSender();
            scheduler.schedule(EpochSender.TIMER_INTERVAL_MICROS * 1_000, this::runTimer);
        }
    }

    private void advanceSender() {
        if (!isKilled && !isPaused) {
            sender.advanceSending();
        }
    }

    private final class Link implements SenderLink {
        final int nodeId;
        final SimulatedProcess process;
        boolean isOpen = true;

        private long requestNanos;
        private long responseNanos;

        Link(int nodeId, SimulatedProcess process) {
            this.nodeId = nodeId;
            this.process = process;
        }

        void sendToNode(Envelope envelope) {
            long offsetMicros = process.sourceNode.getClock().getMicros() - getMicros() - 20;
            int itemCount = envelope.message() instanceof StreamMessage.Item ? 1 : 0;
            sentItemCount += itemCount;
            if (envelope.message() instanceof StreamMessage.Item item && item.number() > lastItemNumber) {
                lastItemNumber = item.number();
                singleCopyFreeNanos = Math.max(singleCopyFreeNanos, scheduler.getNowNanos()) + itemNanos;
                maxSingleCopyQueueNanos =
                        Math.max(maxSingleCopyQueueNanos, singleCopyFreeNanos - scheduler.getNowNanos());
            }
            interfaceFreeNanos = Math.max(interfaceFreeNanos, scheduler.getNowNanos()) + itemCount * itemNanos;
            requestNanos = Math.max(requestNanos, interfaceFreeNanos + cluster.network.drawDelayNanos());
            scheduler.schedule(requestNanos - scheduler.getNowNanos(), () -> {
                if (isOpen) {
                    process.runTask(() -> process.sourceNode.receiveFrame(
                            this, new IngestMessage.Frame(offsetMicros, List.of(envelope)), () -> {}));
                }
            });
        }

        @Override
        public void sendMessage(Envelope envelope) {
            responseNanos = Math.max(responseNanos, scheduler.getNowNanos() + cluster.network.drawDelayNanos());
            scheduler.schedule(responseNanos - scheduler.getNowNanos(), () -> {
                if (isOpen && !isKilled && !isPaused && !blockedNodeIds.contains(nodeId)) {
                    sender.receiveMessage(nodeId, envelope.message());
                    advanceSender();
                }
            });
        }

        @Override
        public long flushMessages() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }
    }
}
