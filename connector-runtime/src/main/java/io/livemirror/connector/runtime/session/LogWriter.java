package io.livemirror.connector.runtime.session;

import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.time.Clock;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Appends transactions to the source's log on this node, each batch with the position at which a later leader resumes.
 * Nothing is resent: after any failure a new session streams again from the saved position. One thread at a time writes.
 */
public final class LogWriter implements IngestListener, AutoCloseable {
    private static final long MAX_UNSAVED_BYTES = 16 << 20;
    /** A load keeps the log's queue short, because live changes wait in the same queue. */
    private static final long MAX_UNSAVED_LOAD_BYTES = 1 << 20;

    private static final int BATCH_OVERHEAD_BYTES = 1024;

    /** {@code position} is null if the log saves none with this batch. */
    private record UnsavedBatch(int byteCount, @Nullable SenderPosition position) {}

    public final ServerClock serverClock = new ServerClock();

    private final IngestStream stream;
    private final Consumer<@Nullable LivemirrorException> endListener;
    private final BooleanSupplier cutOffTest;
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final Queue<UnsavedBatch> unsavedBatches = new ArrayDeque<>();
    private long unsavedBytes;
    private long savedBatchCount;
    private boolean isClosed;
    private volatile SenderPosition savedPosition = SenderPosition.NONE;

    private volatile SenderPosition position = SenderPosition.NONE;
    private ChangeBatchBuilder builder;
    private volatile long savedWatermarkMicros;
    private @Nullable LongToIntFunction fingerprints;
    private Runnable batchGuard = () -> {};
    private long sequence;
    private long timestampMicros;
    private long transactionMicros;

    /** {@code endListener} receives the log's rejection, or null when this node stops leading. It must not block. */
    LogWriter(
            IngestService log,
            int sourceId,
            Consumer<@Nullable LivemirrorException> endListener,
            BooleanSupplier cutOffTest) {
        builder = new ChangeBatchBuilder(0, this::appendBatch);
        this.cutOffTest = cutOffTest;
        this.endListener = endListener;
        stream = log.openStream(sourceId, this);
    }

    /** Blocks, and returns whether this node leads the source. */
    boolean waitUntilOpened() {
        return opened.join();
    }

    public SenderPosition getSavedPosition() {
        return savedPosition;
    }

    long getSavedWatermarkMicros() {
        return savedWatermarkMicros;
    }

    /** Makes each later position carry the fingerprint of its boundary by {@code function}. */
    void setFingerprints(LongToIntFunction function) {
        fingerprints = function;
    }

    /** Runs {@code guard} before each later batch is appended. If it throws, the batch is lost, so it must end the session. */
    void setBatchGuard(Runnable guard) {
        batchGuard = guard;
    }

    void setChangeListener(ChangeBatchBuilder.@Nullable ChangeListener listener) {
        builder.setListener(listener);
    }

    /** Returns the position after the last commit or heartbeat. */
    public SenderPosition getPosition() {
        return position;
    }

    /** Returns the timestamp that was last set, which is the log's watermark at first. */
    public long getTimestamp() {
        return timestampMicros;
    }

    /** Sets the timestamp of the transactions that follow. A load's transactions keep the last one, which the log raises. */
    public void setTimestamp(long micros) {
        timestampMicros = micros;
    }

    /** Returns the sequence of the last transaction that was begun. */
    public long getSequence() {
        return sequence;
    }

    boolean isInTransaction() {
        return builder.isInTransaction();
    }

    /** Returns the builder, inside a transaction. */
    public ChangeBatchBuilder getTransaction() {
        if (!builder.isInTransaction()) {
            builder.beginTransaction(++sequence, timestampMicros);
            transactionMicros = timestampMicros;
        }
        return builder;
    }

    /** Advances the watermark to {@code micros} inside a transaction, where no heartbeat can. Returns whether that is possible. */
    boolean advanceWatermarkInTransaction(long micros) {
        if (micros >= transactionMicros || !builder.insertEmptyTransaction()) {
            return false;
        }
        sequence++;
        builder.flush();
        return true;
    }

    /** Commits the transaction, if one was begun. */
    void commit(SenderPosition nextPosition) {
        long stateId = nextPosition.stateId();
        if (fingerprints != null) {
            int fingerprint = nextPosition.offset() == position.offset()
                    ? MappingStore.getFingerprint(position.stateId())
                    : fingerprints.applyAsInt(nextPosition.offset());
            stateId = MappingStore.setFingerprint(stateId, fingerprint);
        }
        position = new SenderPosition(nextPosition.offset(), stateId);
        if (builder.isInTransaction()) {
            builder.commit();
        }
    }

    public void sendHeartbeat(long micros) {
        timestampMicros = micros;
        builder.heartbeat(micros);
    }

    /** Blocks until the log has saved every committed transaction. */
    public void flushAndWait() {
        builder.flush();
        waitForUnsavedBytes(0);
    }

    void waitForLoadCapacity() {
        waitForUnsavedBytes(MAX_UNSAVED_LOAD_BYTES);
    }

    @Override
    public boolean isCutOff() {
        return cutOffTest.getAsBoolean();
    }

    @Override
    public void onResumePosition(SenderPosition resumePosition) {
        savedPosition = resumePosition;
        position = resumePosition;
    }

    @Override
    public void onOpened(long savedSequence, long watermarkMicros) {
        sequence = savedSequence;
        timestampMicros = Math.max(watermarkMicros, 1);
        builder = new ChangeBatchBuilder(savedSequence, this::appendBatch);
        opened.complete(true);
    }

    @Override
    public synchronized void onSaved(long savedSequence, long watermarkMicros, long batchCount) {
        savedWatermarkMicros = watermarkMicros;
        for (; savedBatchCount < batchCount; savedBatchCount++) {
            UnsavedBatch batch = unsavedBatches.remove();
            unsavedBytes -= batch.byteCount;
            if (batch.position != null) {
                savedPosition = batch.position;
            }
        }
        notifyAll();
    }

    @Override
    public void onNotLeader(int leaderNodeId) {
        endStream(null);
    }

    @Override
    public void onRejected(LivemirrorException error) {
        endStream(error);
    }

    @Override
    public void close() {
        opened.complete(false);
        synchronized (this) {
            isClosed = true;
            notifyAll();
        }
        stream.close();
    }

    private void endStream(@Nullable LivemirrorException error) {
        opened.complete(false);
        endListener.accept(error);
    }

    private void appendBatch(BatchHeader header, byte[] encodedBatch) {
        batchGuard.run();
        // The log saves a position only with a complete transaction or a heartbeat.
        boolean isFragment = header.endsInsideTransaction() && header.getTransactionCount() == 1;
        List<byte[]> parts = BatchPart.splitBatch(header, encodedBatch);
        for (int index = 0; index < parts.size(); index++) {
            appendPart(parts.get(index), !isFragment && index == parts.size() - 1);
        }
    }

    private void appendPart(byte[] encodedBatch, boolean savesPosition) {
        waitForUnsavedBytes(MAX_UNSAVED_BYTES);
        UnsavedBatch batch =
                new UnsavedBatch(encodedBatch.length + BATCH_OVERHEAD_BYTES, savesPosition ? position : null);
        synchronized (this) {
            unsavedBatches.add(batch);
            unsavedBytes += batch.byteCount;
        }
        stream.appendBatch(
                encodedBatch,
                position,
                serverClock.computeAgeMicros(timestampMicros, System.nanoTime() / 1000, Clock.SYSTEM.getWallMicros()));
    }

    private synchronized void waitForUnsavedBytes(long maxByteCount) {
        try {
            while (!isClosed && unsavedBytes > maxByteCount) {
                wait();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the thread was interrupted");
        }
        if (isClosed) {
            throw new CancellationException("the log stream is closed");
        }
    }
}
