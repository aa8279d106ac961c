package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.time.Duration;

/**
 * Sends one source's change log. It keeps each batch until it is saved, and resends it after a failover. A call that
 * emits a batch blocks while {@link ClientOptions#maxBufferedBytes} are unsaved, and throws a
 * {@code LivemirrorException} once the cluster has rejected a batch. One thread at a time writes; any thread may call
 * the getters.
 */
public final class SourceWriter extends ChangeBatchBuilder implements AutoCloseable {
    private final SourceSender sender;
    private long acceptedMicros = Long.MIN_VALUE;

    SourceWriter(SourceSender sender) {
        super(sender.getSavedSequence(), sender::enqueueBatch);
        this.sender = sender;
    }

    public long getSavedSequence() {
        return sender.getSavedSequence();
    }

    /** Returns the saved watermark in microseconds, or {@link Long#MIN_VALUE} before the first one. */
    public long getWatermark() {
        return sender.getWatermark();
    }

    /** Returns false if the next batch would block. */
    public boolean isWritable() {
        return sender.isWritable();
    }

    /**
     * Returns false if a periodic {@link #heartbeat} should be skipped, so that its changes share the next one's batch: while
     * several batches are unsaved, or the nodes have many sources or few idle cores. It is true 27 ms after the last batch at the latest, or 250 ms
     * while the cluster is behind.
     */
    public boolean isHeartbeatDue() {
        return sender.isBatchDue();
    }

    /** Flushes, and waits until every committed transaction and heartbeat is saved. Returns false on a timeout. */
    public boolean awaitSaved(Duration timeout) {
        flush();
        return sender.awaitAcknowledged(timeout);
    }

    /**
     * Discards what is unsaved, and returns a writer that continues after the saved sequence, as after a rejection. Unlike
     * {@link IngestClient#openSource}, it fails if another writer has superseded this one.
     */
    public SourceWriter reopenSource() {
        SourceSender successor = sender.createSuccessor();
        successor.open();
        return new SourceWriter(successor);
    }

    /** Disconnects without waiting; call {@link #awaitSaved} first. */
    @Override
    public void close() {
        sender.close();
    }

    /** The nodes check this too, but a caller may omit a transaction that it considers saved. */
    @Override
    protected void checkSequence(long sequence) {
        LivemirrorException conflict = sender.getLoadedSequences().findConflict(sequence, sequence);
        if (conflict != null) {
            throw conflict;
        }
    }

    @Override
    protected boolean mayBeRefused(long timestampMicros) {
        if (timestampMicros > acceptedMicros) {
            acceptedMicros = sender.estimateClusterMicros() + BatchHeader.MAX_FUTURE_MICROS * 9 / 10;
        }
        return timestampMicros > acceptedMicros;
    }

    @Override
    protected void abandonEmittedFragments() {
        sender.abandonOpenTransaction();
    }
}
