package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.ingest.EpochSender;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.LoadedSequences;
import io.livemirror.protocol.ingest.SenderKind;
import io.livemirror.protocol.ingest.StreamMessage;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Shares one source's {@link EpochSender} between the writer's thread and the client's network thread, under its monitor. */
final class SourceSender implements EpochSender.Listener {
    private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

    private final String sourceName;
    private final long authorizedCatalogVersion;
    private final int clusterNumber;
    private final ClientOptions options;
    private final SenderLoop loop;
    private final ProgressListener progressListener;
    private final EpochSender sender;
    private final BatchCadence cadence = new BatchCadence(new SplittableRandom());
    private @Nullable LivemirrorException failure;
    private boolean hasOpened;
    private boolean isScheduled;
    private boolean isRestartDue;
    private volatile long wallOffsetMicros;
    private volatile LoadedSequences loadedSequences = LoadedSequences.NONE;
    private volatile long savedSequence;
    private volatile long watermarkMicros = Long.MIN_VALUE;

    SourceSender(
            String sourceName,
            SenderKind senderKind,
            IngestMessage.Directory directory,
            ClientOptions options,
            SenderLoop loop,
            ProgressListener progressListener) {
        this.sourceName = sourceName;
        this.options = options;
        this.loop = loop;
        this.progressListener = progressListener;
        authorizedCatalogVersion = directory.catalogVersion();
        clusterNumber = loop.getClusterNumber();
        if (!loop.matchCluster(directory)) {
            throw createOtherClusterError();
        }
        sender = new EpochSender(directory.sourceId(), new SecureRandom().nextLong() | 1, senderKind, loop, this);
    }

    private SourceSender(SourceSender previous) {
        sourceName = previous.sourceName;
        options = previous.options;
        loop = previous.loop;
        progressListener = previous.progressListener;
        authorizedCatalogVersion = previous.authorizedCatalogVersion;
        clusterNumber = previous.clusterNumber;
        sender = previous.sender.createSuccessor(this);
    }

    /** Ids, sequences and generations mean something else in another cluster, and its acknowledgements save nothing in this one. */
    static LivemirrorException createOtherClusterError() {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "a node now belongs to another cluster than the one in which the source was opened, such as a restored backup"
                        + " or a copy of the object store; to write to that cluster, start the sender again");
    }

    synchronized void open() {
        loop.addSender(sender.getSenderId(), this);
        scheduleSending();
        waitUntil(() -> hasOpened, NO_TIMEOUT);
    }

    /** Closes this sender, and returns one with its identity, which is fenced whenever this one is. */
    synchronized SourceSender createSuccessor() {
        close();
        loop.getConnector().rotateServers();
        return new SourceSender(this);
    }

    long getSavedSequence() {
        return savedSequence;
    }

    LoadedSequences getLoadedSequences() {
        return loadedSequences;
    }

    long getWatermark() {
        return watermarkMicros;
    }

    long estimateClusterMicros() {
        return loop.getMicros() + wallOffsetMicros;
    }

    synchronized boolean isWritable() {
        return sender.reduceMemoryBelow(options.maxBufferedBytes());
    }

    synchronized boolean isBatchDue() {
        return cadence.isBatchDue(
                loop.getMicros(), System.currentTimeMillis(), loop.getBatchPacing(), sender.getUnsavedBatchCount());
    }

    void enqueueBatch(BatchHeader header, byte[] encodedBatch) {
        long createdMicros = loop.getMicros();
        for (byte[] part : BatchPart.splitBatch(header, encodedBatch)) {
            synchronized (this) {
                waitUntil(this::isWritable, NO_TIMEOUT);
                sender.addBatch(header.getLastSequence(), part, createdMicros);
                cadence.recordBatch(loop.getMicros(), System.currentTimeMillis(), encodedBatch.length);
                scheduleSending();
            }
        }
    }

    synchronized boolean awaitAcknowledged(Duration timeout) {
        return waitUntil(sender::isFullySaved, timeout);
    }

    /** Waits for the complete transactions, and then makes the log abandon the incomplete one. */
    synchronized void abandonOpenTransaction() {
        awaitAcknowledged(NO_TIMEOUT);
        isRestartDue = true;
        scheduleSending();
        waitUntil(() -> !isRestartDue, NO_TIMEOUT);
    }

    void close() {
        onFailed(new LivemirrorException(
                SqlState.CONNECTION_FAILURE, "the writer of source \"%s\" is closed".formatted(sourceName)));
    }

    synchronized void scheduleSending() {
        if (!isScheduled) {
            isScheduled = true;
            loop.scheduleSender(this);
        }
    }

    /** Runs on the network thread, as does everything that sends a message. */
    synchronized void advanceSending() {
        isScheduled = false;
        if (clusterNumber != loop.getClusterNumber()) {
            onFailed(createOtherClusterError());
        }
        if (sender.getOutageMicros() > TimeUnit.MICROSECONDS.convert(options.outageTimeout())) {
            onFailed(new LivemirrorException(
                    SqlState.CONNECTION_FAILURE,
                    "cannot reach the leader of source \"%s\" for %d s; last attempt: %s"
                            .formatted(
                                    sourceName, options.outageTimeout().toSeconds(), loop.getLastConnectionError())));
        }
        if (failure != null) {
            loop.removeSender(sender.getSenderId(), this);
            sender.close();
        } else if (isRestartDue) {
            isRestartDue = false;
            sender.restartStream();
            notifyAll();
        }
        try {
            sender.advanceSending();
        } catch (UncheckedIOException e) {
            onFailed(new LivemirrorException(SqlState.IO_ERROR, String.valueOf(e.getMessage()), e));
        }
    }

    synchronized void receiveMessage(int nodeId, StreamMessage message) {
        boolean isOutdated = message instanceof StreamMessage.Rejected rejected
                && rejected.catalogVersion() < authorizedCatalogVersion;
        if (failure == null && !isOutdated) {
            sender.receiveMessage(nodeId, message);
            scheduleSending();
        }
    }

    /** One node's refusal of the credentials ends only a sender that the others do not serve either. */
    synchronized void failWithoutEpoch(LivemirrorException error) {
        if (sender.getOutageMicros() > TimeUnit.SECONDS.toMicros(2)) {
            onFailed(error);
        }
    }

    @Override
    public void onOpened(StreamMessage.Opened opened) {
        loadedSequences = opened.loadedSequences();
        wallOffsetMicros = opened.wallMicros() - loop.getMicros();
    }

    @Override
    public synchronized void onSaved(long sequence, long newWatermarkMicros) {
        boolean hasAdvanced = !hasOpened || sequence > savedSequence || newWatermarkMicros > watermarkMicros;
        hasOpened = true;
        savedSequence = Math.max(savedSequence, sequence);
        watermarkMicros = Math.max(watermarkMicros, newWatermarkMicros);
        if (hasAdvanced) {
            progressListener.onProgress(savedSequence, watermarkMicros);
        }
        notifyAll();
    }

    @Override
    public synchronized void onFailed(LivemirrorException error) {
        if (failure == null) {
            failure = error;
            scheduleSending();
            notifyAll();
            progressListener.onEnded(error);
        }
    }

    /** Returns false on a timeout. The caller holds the monitor. */
    private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (failure == null && !condition.getAsBoolean()) {
            long remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos);
            if (remainingNanos <= 0) {
                return false;
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                onFailed(new LivemirrorException(SqlState.QUERY_CANCELED, "the writer's thread was interrupted", e));
            }
        }
        if (failure != null) {
            throw new LivemirrorException(failure.getSqlState(), failure.getMessage(), failure);
        }
        return true;
    }
}
