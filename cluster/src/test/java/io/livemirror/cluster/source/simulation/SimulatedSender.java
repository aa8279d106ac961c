package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates one source's change log and sends it to the leader. After each failure it reconnects and sends again, in
 * other batches and often from an earlier sequence. It also starts transactions that it never completes.
 */
final class SimulatedSender {
    private static final long TIMEOUT_NANOS = 400 * Scheduler.MILLISECOND;

    final int sourceId;
    final SourceHistory history;
    boolean generates = true;
    boolean sendsHeartbeats = true;
    boolean injectsFaults;
    long wallOffsetMicros;
    long savedSequence;
    long savedWatermarkMicros = Long.MIN_VALUE;

    /** When each transaction was first acknowledged, by sequence minus 1. */
    final List<Long> savedNanos = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private Connection connection;
    private boolean stopped;

    SimulatedSender(SimulatedCluster cluster, int sourceId) {
        this.cluster = cluster;
        this.sourceId = sourceId;
        scheduler = cluster.scheduler;
        history = new SourceHistory(scheduler.random);
        connect(0);
        scheduler.repeat(cluster.sendIntervalNanos, this::generate);
    }

    void onNodeStopped(int nodeId, boolean closesConnections) {
        if (closesConnections && !stopped && connection.node.id == nodeId) {
            connect(0);
        }
    }

    /** Sends nothing until {@link #reconnect}. */
    void stop() {
        stopped = true;
        connection = new Connection(connection.node);
    }

    /** Accepts that saved transactions are lost. */
    void forgetAcknowledgements() {
        savedSequence = 0;
        savedWatermarkMicros = Long.MIN_VALUE;
    }

    void reconnect() {
        stopped = false;
        connect(0);
    }

    /** Runs the cluster for up to 3 s, and returns whether it saves new transactions. */
    boolean isSaving() {
        long generatedSequence = history.getLastSequence();
        return scheduler.runUntil(() -> savedSequence > generatedSequence + 20, 3 * Scheduler.SECOND);
    }

    private void generate() {
        if (stopped) {
            return;
        }
        if (connection.process != null && connection.process.isResponsive()) {
            // The ingest listener sends keep-alive messages.
            connection.contactNanos = scheduler.getNowNanos();
        }
        if (scheduler.getNowNanos() - connection.contactNanos > TIMEOUT_NANOS
                || (injectsFaults && scheduler.drawChance(0.01))) {
            connect(0);
        }
        long nowMicros = scheduler.getWallMicros() + wallOffsetMicros;
        for (int remaining = generates ? scheduler.random.nextInt(4) : 0; remaining > 0; remaining--) {
            // Some timestamps repeat, and some are out of order.
            history.addTransaction(nowMicros - (scheduler.drawChance(0.1) ? scheduler.random.nextLong(200_000) : 0));
        }
        if (sendsHeartbeats && scheduler.drawChance(0.8)) {
            history.addHeartbeat(nowMicros - 1);
        }
        connection.sendRecords();
    }

    /** Connects to {@code nodeId}, or to the next node if it is 0. */
    private void connect(int nodeId) {
        int nextNodeId = 1;
        if (connection != null) {
            connection.close();
            nextNodeId = connection.node.id % cluster.nodes.size() + 1;
        }
        connection = new Connection(cluster.getNode(nodeId == 0 ? nextNodeId : nodeId));
        connection.open();
    }

    private void recordSaved(long sequence, long watermarkMicros) {
        Invariant.ONLY_SENT_DATA_IS_SAVED.check(
                sequence <= history.getLastSequence() && history.findSequenceAt(watermarkMicros) <= sequence,
                () -> "sourceId=%d sequence=%d watermark=%d".formatted(sourceId, sequence, watermarkMicros));
        savedSequence = Math.max(savedSequence, sequence);
        savedWatermarkMicros = Math.max(savedWatermarkMicros, watermarkMicros);
        while (savedNanos.size() < savedSequence) {
            savedNanos.add(scheduler.getNowNanos());
        }
    }

    private final class Connection implements IngestListener {
        final SimulatedNode node;
        long contactNanos = scheduler.getNowNanos();

        private final long sequenceAtConnect = savedSequence;
        private SimulatedProcess process;
        private IngestStream stream;
        private ChangeBatchBuilder builder;
        private long sentSequence;
        private long sentHeartbeatMicros = Long.MIN_VALUE;
        private long requestNanos;
        private long responseNanos;

        Connection(SimulatedNode node) {
            this.node = node;
        }

        void open() {
            process = node.process;
            if (process == null) {
                respond(() -> reconnectLater(0));
            } else {
                request(() -> stream = process.sourceNode.openStream(sourceId, this));
            }
        }

        void close() {
            if (process != null && scheduler.drawChance(0.7)) {
                request(() -> stream.close());
            }
        }

        void sendRecords() {
            if (builder == null) {
                return;
            }
            while (sentSequence < history.getLastSequence()) {
                SourceHistory.Transaction transaction = history.getTransaction(sentSequence + 1);
                sendHeartbeat(transaction.previousHeartbeatMicros());
                if (injectsFaults && scheduler.drawChance(0.01)) {
                    sendIncompleteTransaction(transaction);
                    return;
                }
                sendTransaction(transaction);
                sentSequence++;
            }
            sendHeartbeat(history.getWatermarkMicros());
            builder.flush();
        }

        @Override
        public void onOpened(long sequence, long watermarkMicros) {
            respond(() -> {
                Invariant.SAVED_DATA_SURVIVES.check(
                        sequence >= sequenceAtConnect,
                        () -> "sourceId=%d reopened at sequence=%d after savedSequence=%d"
                                .formatted(sourceId, sequence, sequenceAtConnect));
                recordSaved(sequence, watermarkMicros);
                sentSequence = Math.max(0, sequence - (injectsFaults ? scheduler.random.nextInt(10) : 0));
                if (sentSequence > 0) {
                    sentHeartbeatMicros = history.getTransaction(sentSequence).previousHeartbeatMicros();
                }
                builder = new ChangeBatchBuilder(sentSequence, (_, batch) -> request(() -> stream.appendBatch(batch)));
                sendRecords();
            });
        }

        @Override
        public void onSaved(long sequence, long watermarkMicros, long savedBatchCount) {
            respond(() -> recordSaved(sequence, watermarkMicros));
        }

        @Override
        public void onNotLeader(int leaderNodeId) {
            respond(() -> reconnectLater(leaderNodeId));
        }

        @Override
        public void onRejected(LivemirrorException error) {
            respond(() -> {
                // An earlier connection attempt that a paused node handles late can supersede this one.
                Invariant.VALID_DATA_IS_ACCEPTED.check(
                        error.getSqlState() == SqlState.OBJECT_IN_USE || !cluster.isActive(sourceId),
                        error::getMessage);
                reconnectLater(0);
            });
        }

        private void sendHeartbeat(long timestampMicros) {
            if (timestampMicros > sentHeartbeatMicros) {
                sentHeartbeatMicros = timestampMicros;
                builder.heartbeat(timestampMicros);
            }
        }

        private void sendTransaction(SourceHistory.Transaction transaction) {
            builder.beginTransaction(transaction.sequence(), transaction.timestampMicros());
            boolean isFragmented = scheduler.drawChance(0.1);
            for (SourceHistory.Change change : transaction.changes()) {
                if (change.newValue() == null) {
                    builder.delete(cluster.createRow(change.key(), 0));
                } else if (change.oldValue() == null) {
                    builder.insert(cluster.createRow(change.key(), change.newValue()));
                } else {
                    builder.update(cluster.createRow(change.key(), change.newValue()));
                }
                if (isFragmented) {
                    builder.flush();
                }
            }
            builder.commit();
        }

        /** Sends the start of another transaction with the same sequence, whose row must never become visible. */
        private void sendIncompleteTransaction(SourceHistory.Transaction transaction) {
            builder.beginTransaction(transaction.sequence(), transaction.timestampMicros());
            builder.insert(cluster.createRow(-1, -1));
            builder.flush();
            reconnectLater(node.id);
        }

        private void reconnectLater(int nodeId) {
            builder = null;
            scheduler.schedule(10 * Scheduler.MILLISECOND, () -> {
                if (equals(connection)) {
                    connect(nodeId);
                }
            });
        }

        private void request(Runnable delivery) {
            requestNanos = Math.max(requestNanos, scheduler.getNowNanos() + cluster.network.drawDelayNanos());
            scheduler.schedule(requestNanos - scheduler.getNowNanos(), () -> process.runTask(delivery));
        }

        private void respond(Runnable delivery) {
            responseNanos = Math.max(responseNanos, scheduler.getNowNanos() + cluster.network.drawDelayNanos());
            scheduler.schedule(responseNanos - scheduler.getNowNanos(), () -> {
                if (equals(connection)) {
                    delivery.run();
                }
            });
        }
    }
}
