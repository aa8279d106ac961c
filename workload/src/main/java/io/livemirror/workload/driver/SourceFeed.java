package io.livemirror.workload.driver;

import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.InjectedDefect;
import io.livemirror.workload.generator.PipelinedSink;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.history.Acknowledgement;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects one source's generator to its destination. Its methods exclude each other. */
public final class SourceFeed {
    /** Bounds one batch, so that a thread that is behind still alternates between its sources. */
    private static final long MAX_BATCH_MICROS = 20 * Timestamps.MICROS_PER_MILLI;

    /** The batch of a slow source may be longer, until it has about this many changes. */
    private static final int SMALL_BATCH_CHANGE_COUNT = 256;

    /** The rate that one thread generates and encodes in less than half of its time. */
    static final long CHANGES_PER_SECOND_PER_THREAD = 600_000;

    private final Workload workload;
    private final int sourceIndex;
    private final long maxBatchMicros;
    private final SourceGenerator generator;
    private volatile ChangeDestination destination;
    private ChangeSink sink;
    private @Nullable ChangeSink preloadSink;
    private long startMicros;
    private volatile long positionMicros;
    private volatile long changeCount;
    private volatile boolean paused;

    public SourceFeed(Workload workload, int sourceIndex, ChangeDestination destination) {
        this.workload = workload;
        this.sourceIndex = sourceIndex;
        double changesPerMicro = Math.max(SMALL_BATCH_CHANGE_COUNT, workload.getSourceRate(sourceIndex))
                / (double) Timestamps.MICROS_PER_SECOND;
        maxBatchMicros = Math.max(MAX_BATCH_MICROS, (long) (SMALL_BATCH_CHANGE_COUNT / changesPerMicro));
        this.generator = new SourceGenerator(workload, sourceIndex);
        this.destination = destination;
        this.sink = createSink(destination);
    }

    public int getSourceIndex() {
        return sourceIndex;
    }

    /** Returns the generator, whose tables may be read while no thread is sending. */
    public SourceGenerator getGenerator() {
        return generator;
    }

    /** Returns the timestamp up to which the log was sent. */
    public long getPositionMicros() {
        return positionMicros;
    }

    long getChangeCount() {
        return changeCount;
    }

    ChangeDestination getDestination() {
        return destination;
    }

    long getMaxBatchMicros() {
        return maxBatchMicros;
    }

    boolean isPaused() {
        return paused;
    }

    /** Silences the source or resumes it. Its transactions keep their scheduled commit timestamps. */
    public synchronized void setPaused(boolean paused) {
        this.paused = paused;
    }

    public synchronized void injectDefect(InjectedDefect defect, long earliestMicros) {
        sink = defect.wrapSink(sink, earliestMicros);
    }

    public Acknowledgement readAcknowledgement(boolean fromNewConnection) {
        ChangeDestination current = destination;
        // The watermark is read first, because the sequence that it implies can only be older than the one read next.
        long watermarkMicros = current.getWatermark();
        long savedSequence = current.getSavedSequence();
        return new Acknowledgement(
                sourceIndex, Timestamps.getCurrentMicros(), savedSequence, watermarkMicros, fromNewConnection);
    }

    /** Closes the destination of a paused source. Transactions that were not saved are lost until redelivery. */
    public synchronized void disconnectSource() {
        destination.close();
    }

    /** Gives a paused source a new destination, on which nothing is sent yet. */
    public synchronized void reconnectSource(ChangeDestination newDestination) {
        destination = newDestination;
        sink = createSink(newDestination);
    }

    /** Sends a paused source's log again, from {@code firstSequence} up to its position. */
    public void redeliverFrom(long firstSequence) {
        SourceGenerator replay = new SourceGenerator(workload, sourceIndex);
        replay.deliverFrom(firstSequence);
        replay.generateUntil(workload.epochMicros(), destination);
        replay.startChanges(startMicros);
        replay.generateUntil(positionMicros, destination);
        destination.sendHeartbeat(positionMicros);
    }

    synchronized void startChanges(long startMicros) {
        this.startMicros = startMicros;
        preloadSink = null;
        generator.startChanges(startMicros);
        positionMicros = startMicros;
    }

    /** Sends one batch of the transactions that are due at {@code limitMicros}, unless the source is paused. */
    synchronized void sendBatch(long limitMicros) {
        if (!paused && limitMicros > positionMicros) {
            sendUntil(Math.min(limitMicros, positionMicros + getMaxBatchMicros()), sink);
        }
    }

    /** Sends a part of the preload, and with {@code hasSpareCore} generates and encodes it on different threads. */
    synchronized void sendPreloadUntil(long limitMicros, boolean hasSpareCore) {
        if (hasSpareCore && preloadSink == null && !(sink instanceof PipelinedSink)) {
            preloadSink = new PipelinedSink(sink);
        }
        sendUntil(limitMicros, Objects.requireNonNullElse(preloadSink, sink));
    }

    private void sendUntil(long limitMicros, ChangeSink target) {
        generator.generateUntil(limitMicros, target);
        target.sendHeartbeat(limitMicros);
        positionMicros = limitMicros;
        changeCount = generator.getChangeCount();
    }

    private ChangeSink createSink(ChangeDestination target) {
        boolean needsSecondThread = workload.getSourceRate(sourceIndex) > CHANGES_PER_SECOND_PER_THREAD
                || workload.hasBulkTransactions(sourceIndex);
        return needsSecondThread ? new PipelinedSink(target) : target;
    }
}
