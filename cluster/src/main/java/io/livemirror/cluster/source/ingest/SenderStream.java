package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.ingest.ConnectionAttempt;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One sender's stream. Its {@link IngestStream} methods run on the sender's thread, and the rest on the log thread. */
public final class SenderStream implements IngestStream {
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** Decoded batches are several times larger, so they are kept only while the queue is this short. */
    private static final long MAX_DECODED_QUEUE_BYTES = 128 << 10;

    /** What a queued batch costs besides its bytes, which also bounds the number of heartbeats. */
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final IngestListener listener;
    private final @Nullable ConnectionAttempt attempt;
    private final IngestEnvironment environment;
    private final BatchSequencer sequencer;
    private final long openMicros;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Queue<IncomingBatch> batches = new ArrayDeque<>();
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private Runnable inputListener = () -> {};
    private @Nullable LivemirrorException inputError;
    private @Nullable LivemirrorException rejection;
    private @Nullable BackgroundValidation validation;
    private boolean hasLoggedParts;
    private long generation;
    private long batchCount;
    private volatile boolean inputEnded;
    private boolean ended;

    /** The progress to report once the entry at {@code index} is saved. */
    private record Acknowledgement(long index, SourceProgress progress, long batchCount, boolean opens) {}

    public SenderStream(IngestListener listener, IngestEnvironment environment) {
        this.listener = listener;
        this.environment = environment;
        SteadyClock clock = environment.clock();
        attempt = listener.getAttempt();
        sequencer = new BatchSequencer(clock);
        openMicros = clock.getMicros();
    }

    @Override
    public void appendBatch(byte[] encodedBatch, SenderPosition position) {
        if (inputEnded) {
            return;
        }
        try {
            long byteCount = queuedBytes.addAndGet(encodedBatch.length + BATCH_OVERHEAD_BYTES);
            if (byteCount > MAX_QUEUED_BYTES) {
                throw new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the sender has more than %d bytes that are not saved".formatted(MAX_QUEUED_BYTES));
            }
            IncomingBatch queued = new IncomingBatch(
                    encodedBatch, position, environment.clock().getMicros());
            queued.validateIfSmall(environment.catalogs(), byteCount <= MAX_DECODED_QUEUE_BYTES);
            submit(() -> batches.add(queued));
        } catch (LivemirrorException e) {
            inputEnded = true;
            submit(() -> inputError = e);
        }
    }

    @Override
    public void close() {
        inputEnded = true;
        submit(this::markEnded);
    }

    /** Ends the stream, and names the node to try next. */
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

    long getOpenMicros() {
        return openMicros;
    }

    boolean isEnded() {
        return ended;
    }

    /** Returns whether the sender had abandoned this stream before it requested {@code other}. */
    boolean precedes(SenderStream other) {
        return attempt != null && other.attempt != null && attempt.precedes(other.attempt);
    }

    /** Returns whether the log has accepted another sender since it accepted this one. */
    boolean isSupersededIn(SourceState state) {
        return attempt != null
                && attempt.generation() > 0
                && attempt.generation() <= state.sender().generation()
                && attempt.senderId() != state.sender().senderId();
    }

    /** Returns whether this sender resumes, while {@code other} belongs to a later one. */
    boolean isOlderThan(SenderStream other) {
        return attempt != null
                && other.attempt != null
                && attempt.senderId() != other.attempt.senderId()
                && attempt.generation() > 0
                && (other.attempt.generation() == 0 || other.attempt.generation() > attempt.generation());
    }

    /** Returns whether the stream can still complete the transaction of which it has logged a part. */
    boolean canCompleteTransaction() {
        return !ended && rejection == null && (hasLoggedParts || sequencer.isInsideTransaction());
    }

    /**
     * Abandons any incomplete transaction, and reports {@code tail} as the stream's starting point once that is saved,
     * which also proves that no other leader has saved more.
     */
    void open(LogTail tail) {
        tail.append(new SourceEntry.Abandon(), LogEntry.NO_BYTES);
        SourceEntry.Open sender = tail.getState().sender();
        long senderId = attempt == null ? 0 : attempt.senderId();
        generation = Math.max(
                sender.generation() + (sender.senderId() == senderId ? 0 : 1),
                attempt == null ? 0 : attempt.generation());
        tail.append(new SourceEntry.Open(senderId, generation), LogEntry.NO_BYTES);
        acknowledgements.add(
                new Acknowledgement(tail.getLastIndex(), tail.getState().progress(), 0, true));
    }

    /** Logs queued batches while there is no backpressure. */
    void logBatches(LogTail tail) {
        while (rejection == null && !batches.isEmpty() && !tail.hasBackpressure()) {
            IncomingBatch queued = batches.element();
            hasLoggedParts = queued.part != null;
            if (queued.part != null && !queued.part.isLast()) {
                tail.append(new SourceEntry.Part(queued.part.offset() == 0), queued.encoded);
            } else if (!tryLogBatch(tail, queued)) {
                return;
            }
            batches.remove();
            queuedBytes.addAndGet(-queued.encoded.length - BATCH_OVERHEAD_BYTES);
            if (rejection == null) {
                batchCount++;
            }
            acknowledgements.add(
                    new Acknowledgement(tail.getLastIndex(), tail.getState().progress(), batchCount, false));
        }
        if (rejection == null && batches.isEmpty()) {
            rejection = inputError;
        }
    }

    /** Reports the progress up to {@code savedIndex}, and returns the error if that ends the stream. */
    @Nullable
    LivemirrorException acknowledge(long savedIndex) {
        Acknowledgement latest = null;
        while (!acknowledgements.isEmpty() && acknowledgements.element().index() <= savedIndex) {
            Acknowledgement next = acknowledgements.remove();
            if (next.opens()) {
                listener.onAccepted(generation);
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

    /** Returns false while the batch waits for its validation, or for a catalog as new as the log's. */
    private boolean tryLogBatch(LogTail tail, IncomingBatch queued) {
        if (validation == null && queued.valid == null && queued.error == null) {
            validation = new BackgroundValidation(queued, tail.getGroup(), environment);
        }
        if (validation != null && !validation.advanceValidation()) {
            return false;
        }
        Catalog catalog = environment.catalogs().getCatalog();
        if (catalog.version() < tail.getState().catalogVersion()) {
            return false;
        }
        validation = null;
        hasLoggedParts = false;
        rejection = queued.error;
        ValidBatch valid = queued.valid;
        // A sender with a position follows the catalog itself, and reloads a table whose changes were skipped.
        if (valid != null
                && queued.position.equals(SenderPosition.NONE)
                && valid.header().getLastSequence() > tail.getState().progress().sequence()) {
            rejection = DefinitionCheck.findError(valid.tables(), catalog);
        }
        if (valid == null || rejection != null) {
            return true;
        }
        tail.defineTables(valid.catalog());
        BatchSequencer.Result result = sequencer.sequenceBatch(tail.getState(), tail.getSourceClock(), queued, valid);
        for (SourceEntry.Changes entry : result.entries()) {
            if (entry.startIndex() < entry.endIndex() && queued.part == null) {
                tail.keepDecoded(tail.append(entry, queued.encoded), valid.decoded());
            } else {
                tail.append(entry, LogEntry.NO_BYTES);
            }
        }
        rejection = result.error();
        return true;
    }

    private void markEnded() {
        if (validation != null) {
            validation.cancel();
        }
        ended = true;
        inputEnded = true;
        batches.clear();
        acknowledgements.clear();
    }

    private void submit(Runnable input) {
        environment.logExecutor().execute(() -> {
            if (!ended) {
                input.run();
                inputListener.run();
            }
        });
    }
}
