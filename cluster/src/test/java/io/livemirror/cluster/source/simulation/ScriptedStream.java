package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.change.ChangeBatchBuilder;

/** An ingest stream whose batches a test writes, and which records the responses. */
final class ScriptedStream implements IngestListener {
    final ChangeBatchBuilder builder;
    final IngestStream stream;
    long ageMicros;
    boolean opened;
    long savedSequence;
    long watermarkMicros = Long.MIN_VALUE;
    LivemirrorException error;

    private final SimulatedCluster cluster;

    /** Opens a stream on the source's leader, whose first heartbeat would cover {@code coveredSequence}. */
    ScriptedStream(SimulatedCluster cluster, int sourceId, long coveredSequence) {
        this.cluster = cluster;
        stream = cluster.findLeader(sourceId).process.sourceNode.openStream(sourceId, this);
        builder = new ChangeBatchBuilder(
                coveredSequence, (_, batch) -> stream.appendBatch(batch, SenderPosition.NONE, ageMicros));
        cluster.waitUntil("the stream opens", () -> opened);
    }

    /** Adds a transaction that inserts the key {@code sequence}. */
    ScriptedStream addTransaction(long sequence, long timestampMicros) {
        builder.beginTransaction(sequence, timestampMicros);
        builder.insert(cluster.createRow(sequence, 0));
        builder.commit();
        return this;
    }

    ScriptedStream addHeartbeat(long timestampMicros) {
        builder.heartbeat(timestampMicros);
        return this;
    }

    /** Sends what has been added, and runs the cluster for long enough to save it if it is healthy. */
    void send() {
        builder.flush();
        cluster.scheduler.runFor(100 * Scheduler.MILLISECOND);
    }

    @Override
    public void onOpened(long sequence, long newWatermarkMicros) {
        opened = true;
        onSaved(sequence, newWatermarkMicros, 0);
    }

    @Override
    public void onSaved(long sequence, long newWatermarkMicros, long savedBatchCount) {
        savedSequence = sequence;
        watermarkMicros = newWatermarkMicros;
    }

    @Override
    public void onNotLeader(int leaderNodeId) {
        opened = false;
    }

    @Override
    public void onRejected(LivemirrorException cause) {
        error = cause;
    }
}
