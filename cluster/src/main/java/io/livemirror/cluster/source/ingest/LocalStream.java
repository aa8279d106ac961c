package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.RaftGroup;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The stream of a sender inside the leader's process. The leader appends its batches and replicates them, which takes as
 * many hops as direct delivery. Its {@link IngestStream} methods run on the sender's thread, and the rest on the log thread.
 */
public final class LocalStream implements IngestStream {
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** What a queued batch costs besides its bytes, which also bounds the number of heartbeats. */
    private static final int BATCH_OVERHEAD_BYTES = 256;

    /** How long a stream waits for this node to become the leader. */
    private static final long LEADERSHIP_WAIT_MICROS = 500_000;

    private final IngestListener listener;
    private final IngestEnvironment environment;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Queue<IncomingBatch> batches = new ArrayDeque<>();
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private Runnable inputListener = () -> {};
    private @Nullable LivemirrorException rejection;
    private long leadingMicros;
    private long contactMicros = Long.MIN_VALUE;
    private long openTerm;
    private long batchCount;
    private volatile boolean inputEnded;
    private boolean ended;

    /** The progress to report once the entry at {@code index} is saved. */
    private record Acknowledgement(long index, SourceProgress progress, long batchCount) {}

    public LocalStream(IngestListener listener, IngestEnvironment environment) {
        this.listener = listener;
        this.environment = environment;
        leadingMicros = environment.clock().getMicros();
    }

    @Override
    public void appendBatch(byte[] encodedBatch, SenderPosition position, long ageMicros) {
        if (inputEnded) {
            return;
        }
        long byteCount = queuedBytes.addAndGet(encodedBatch.length + BATCH_OVERHEAD_BYTES);
        if (byteCount > MAX_QUEUED_BYTES) {
            inputEnded = true;
            submitInput(() -> reject(new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the sender has more than %d bytes that are not saved".formatted(MAX_QUEUED_BYTES))));
            return;
        }
        // The estimate of the source's clock would count an interval twice if this time went back.
        contactMicros = Math.max(contactMicros, environment.clock().getMicros() - ageMicros);
        IncomingBatch batch = new IncomingBatch(encodedBatch, position, contactMicros);
        batch.validateIfSmall(environment.catalogs().getCatalog(), byteCount <= RemoteStream.MAX_DECODED_QUEUE_BYTES);
        submitInput(() -> batches.add(batch));
    }

    @Override
    public void close() {
        inputEnded = true;
        submitInput(this::markEnded);
    }

    /** Ends the stream, and names the leader or 0. */
    public void redirect(int leaderNodeId) {
        if (!ended) {
            markEnded();
            listener.onNotLeader(leaderNodeId);
        }
    }

    public void reject(LivemirrorException error) {
        if (!ended) {
            markEnded();
            listener.onRejected(error);
        }
    }

    void setInputListener(Runnable newInputListener) {
        inputListener = newInputListener;
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    boolean isOpened() {
        return openTerm > 0;
    }

    boolean isEnded() {
        return ended;
    }

    /** Reports the end of the log as the stream's starting point once that is saved. */
    void open(RaftGroup group, LogTail tail) {
        openTerm = group.getTerm();
        addAcknowledgement(group, tail);
    }

    void redirectIfObsolete(RaftGroup group) {
        group.setConnectorCutOff(listener.isCutOff());
        long nowMicros = environment.clock().getMicros();
        if (group.isLeader() && (!isOpened() || openTerm == group.getTerm())) {
            leadingMicros = nowMicros;
        } else if (isOpened() || nowMicros - leadingMicros > LEADERSHIP_WAIT_MICROS) {
            redirect(group.getResponsiveLeaderId());
        }
    }

    void appendBatches(RaftGroup group, LogTail tail, BatchAppender appender) {
        while (!batches.isEmpty() && appender.tryAppend(batches.element())) {
            queuedBytes.addAndGet(-batches.remove().encoded.length - BATCH_OVERHEAD_BYTES);
            batchCount++;
            addAcknowledgement(group, tail);
        }
        if (!batches.isEmpty() && appender.hasRefused(batches.element())) {
            rejection = batches.element().error;
        }
    }

    /** Reports the progress up to {@code savedIndex}, and returns the error if that ends the stream. */
    @Nullable
    LivemirrorException acknowledgeThrough(long savedIndex) {
        Acknowledgement latest = null;
        while (!acknowledgements.isEmpty() && acknowledgements.element().index() <= savedIndex) {
            Acknowledgement next = acknowledgements.remove();
            if (next.batchCount() == 0) {
                listener.onResumePosition(next.progress().position());
                listener.onOpened(next.progress().sequence(), next.progress().watermarkMicros());
            } else {
                latest = next;
            }
        }
        if (latest != null) {
            listener.onSaved(latest.progress().sequence(), latest.progress().watermarkMicros(), latest.batchCount());
        }
        if (ended || rejection == null || !acknowledgements.isEmpty()) {
            return null;
        }
        reject(rejection);
        return rejection;
    }

    private void addAcknowledgement(RaftGroup group, LogTail tail) {
        acknowledgements.add(new Acknowledgement(
                group.getLog().getLastIndex(), tail.getState().progress(), batchCount));
    }

    private void markEnded() {
        ended = true;
        inputEnded = true;
        batches.clear();
        acknowledgements.clear();
    }

    private void submitInput(Runnable input) {
        environment.logExecutor().execute(() -> {
            if (!ended) {
                input.run();
                inputListener.run();
            }
        });
    }
}
