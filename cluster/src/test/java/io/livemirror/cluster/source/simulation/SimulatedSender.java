package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates one source's change log and sends it. With faults, its process is often replaced by one that sends again, in other
 * batches and from an earlier sequence, while the old one may keep running. It also starts transactions that it never
 * completes, and keeps using the definitions that it has until they are refused.
 */
final class SimulatedSender {
    final int sourceId;
    final SourceHistory history;
    boolean generates = true;
    boolean sendsHeartbeats = true;
    boolean injectsFaults;
    boolean flushesEachTransaction;

    /** Whether the source commits without sending. */
    boolean isPaused;

    long wallOffsetMicros;
    long savedSequence;
    long savedWatermarkMicros = Long.MIN_VALUE;

    /** When each transaction was first acknowledged, by sequence minus 1. */
    final List<Long> savedNanos = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    SimulatedClient client;

    /** Null until the client has opened. */
    private ChangeBatchBuilder builder;

    /** Some seeds keep a process for long, so that its epochs and its relayed delivery meet the other faults. */
    private final double restartProbability;
    /** Whether the source was created after a name was reused. */
    private final boolean isLate;

    private Catalog definitions;
    private long sequenceAtOpen;
    private long sentSequence;
    private long sentHeartbeatMicros;

    /** The first transaction that was written with a definition that a completed DDL statement had replaced. */
    private long outdatedSequence;

    SimulatedSender(SimulatedCluster cluster, int sourceId) {
        this.cluster = cluster;
        this.sourceId = sourceId;
        scheduler = cluster.scheduler;
        history = new SourceHistory(scheduler.random);
        isLate = cluster.prices.awaitsDeclaration(sourceId);
        restartProbability = scheduler.drawChance(0.5) ? 0.01 : 0.001;
        reconnect();
        scheduler.repeat(cluster.sendIntervalNanos, this::generateRecords);
    }

    /** Sends nothing until {@link #reconnect}. */
    void stop() {
        if (client != null) {
            client.kill(scheduler.drawChance(0.7));
        }
        client = null;
        builder = null;
    }

    /** Accepts that saved transactions are lost. */
    void forgetAcknowledgements() {
        savedSequence = 0;
        savedWatermarkMicros = Long.MIN_VALUE;
    }

    /** Starts a new process. */
    void reconnect() {
        stop();
        client = new SimulatedClient(cluster, sourceId);
        client.eventListener = this::handleClientEvent;
    }

    /** Runs the cluster for up to 3 s, and returns whether it saves new transactions. */
    boolean isSaving() {
        long generatedSequence = history.getLastSequence();
        return scheduler.runUntil(() -> savedSequence > generatedSequence + 20, 3 * Scheduler.SECOND);
    }

    private void generateRecords() {
        if (client == null) {
            return;
        }
        if (injectsFaults && scheduler.drawChance(restartProbability)) {
            replaceRunningClient();
        }
        if (injectsFaults && scheduler.drawChance(0.02)) {
            client.breakConnection(scheduler.drawElement(cluster.nodes).id);
        }
        long nowMicros = scheduler.getWallMicros() + wallOffsetMicros;
        for (int remaining = generates ? scheduler.random.nextInt(4) : 0; remaining > 0; remaining--) {
            // Some timestamps repeat, and some are out of order.
            history.addTransaction(nowMicros - (scheduler.drawChance(0.1) ? scheduler.random.nextLong(200_000) : 0));
        }
        if (sendsHeartbeats && scheduler.drawChance(0.8)) {
            history.addHeartbeat(nowMicros - 1);
        }
        sendRecords();
    }

    /** Once the new process has opened, the old one sends a row that must never be saved, and tries to open again. */
    private void replaceRunningClient() {
        if (builder == null) {
            reconnect();
            return;
        }
        SimulatedClient old = client;
        client = null;
        reconnect();
        SimulatedClient replacement = client;
        old.eventListener = () -> {};
        scheduler.schedule(scheduler.random.nextLong(Scheduler.SECOND), () -> {
            if (replacement.opened != null && replacement.equals(client)) {
                if (old.error != null) {
                    old.reopen();
                }
                ChangeBatchBuilder late = old.createBuilder(savedSequence, 0);
                late.beginTransaction(savedSequence + 1, 0);
                late.insert(cluster.createRow(-1, -1));
                late.commit();
                late.flush();
            }
            scheduler.schedule(Scheduler.SECOND / 2, () -> old.kill(true));
        });
    }

    private void handleClientEvent() {
        LivemirrorException error = client.error;
        if (error != null) {
            boolean isUndeclared = isLate && error.getMessage().contains("has no declared migration");
            if (isUndeclared && cluster.isActive(sourceId)) {
                cluster.prices.declareMigration(sourceId);
            }
            Invariant.VALID_DATA_IS_ACCEPTED.check(
                    !cluster.isActive(sourceId)
                            || isUndeclared
                            || (error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                                    && cluster.prices.hasChangedSince(definitions, Long.MAX_VALUE)),
                    error::getMessage);
            builder = null;
            if (cluster.isActive(sourceId)) {
                client.reopen();
            }
            return;
        }
        long sequence = client.savedSequence;
        Invariant.SAVED_DATA_SURVIVES.check(
                sequence >= savedSequence,
                () -> "sourceId=%d is at sequence=%d after savedSequence=%d"
                        .formatted(sourceId, sequence, savedSequence));
        if (builder == null) {
            definitions = cluster.getCatalog();
            outdatedSequence = Long.MAX_VALUE;
            sequenceAtOpen = sequence;
            sentSequence = Math.max(0, sequence - (injectsFaults ? scheduler.random.nextInt(10) : 0));
            sentHeartbeatMicros = sentSequence == 0
                    ? Long.MIN_VALUE
                    : history.getTransaction(sentSequence).previousHeartbeatMicros();
            builder = client.createBuilder(sentSequence, injectsFaults ? 0.05 : 0);
        }
        Invariant.OUTDATED_DEFINITIONS_ARE_REFUSED.check(
                sequence < outdatedSequence && (sequence == 0 || !cluster.prices.awaitsDeclaration(sourceId)),
                () -> "sourceId=%d sequence=%d".formatted(sourceId, sequence));
        recordSaved(sequence, client.watermarkMicros);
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

    private void sendRecords() {
        if (builder == null || isPaused) {
            return;
        }
        while (sentSequence < history.getLastSequence()) {
            SourceHistory.Transaction transaction = history.getTransaction(sentSequence + 1);
            sendHeartbeat(transaction.previousHeartbeatMicros());
            if (injectsFaults && sentSequence < savedSequence + 20 && scheduler.drawChance(restartProbability)) {
                sendIncompleteTransaction(transaction);
                return;
            }
            sendTransaction(transaction);
            sentSequence++;
            if (flushesEachTransaction) {
                builder.flush();
            }
        }
        sendHeartbeat(history.getWatermarkMicros());
        builder.flush();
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
                builder.delete(cluster.createRow(definitions, change.key(), 0));
            } else if (change.oldValue() == null) {
                builder.insert(cluster.createRow(definitions, change.key(), change.newValue()));
            } else {
                builder.update(cluster.createRow(definitions, change.key(), change.newValue()));
            }
            if (isFragmented) {
                builder.flush();
            }
        }
        if (cluster.prices.insertRoundedRow(builder, definitions, transaction.sequence())
                && transaction.sequence() > sequenceAtOpen
                && cluster.prices.hasChangedSince(
                        definitions, cluster.logChecker.getCommittedCatalogVersion(sourceId))) {
            outdatedSequence = Math.min(outdatedSequence, transaction.sequence());
        }
        builder.commit();
    }

    /** Sends the start of another transaction with the same sequence, whose row must never become visible. */
    private void sendIncompleteTransaction(SourceHistory.Transaction transaction) {
        builder.beginTransaction(transaction.sequence(), transaction.timestampMicros());
        builder.insert(cluster.createRow(-1, -1));
        builder.flush();
        if (scheduler.drawChance(0.5)) {
            reconnect();
        } else {
            builder = null;
            client.reopen();
        }
    }
}
