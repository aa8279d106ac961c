package io.livemirror.workload.driver;

import io.livemirror.core.libc.TimeSlice;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends the logs of many sources from a few threads. On every tick, each source sends the transactions that are due,
 * with a heartbeat. The loop is open: a delay never changes a commit timestamp.
 */
public final class ChangeDriver implements AutoCloseable {
    private static final int PRELOAD_ROWS_PER_STEP = 8_000;
    /** The fixed cost of encoding and sending a batch, which dominates with many slow sources. */
    private static final double BATCH_COST_IN_CHANGES = 40;

    private final Workload workload;
    private final List<SourceFeed> feeds;
    private final long tickMicros;
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private final Recorder delayMicros = new Recorder(2);
    private final LongAdder backpressureCount = new LongAdder();
    private volatile long endMicros = Long.MAX_VALUE;
    private volatile boolean closed;
    private long preloadedChangeCount;
    private int peakRateFactor = 1;

    public ChangeDriver(Workload workload, List<SourceFeed> feeds, Duration tick) {
        this.workload = workload;
        this.feeds = feeds;
        this.tickMicros = Timestamps.toMicros(tick);
    }

    public List<SourceFeed> getFeeds() {
        return feeds;
    }

    /** Sends the preload as fast as the destinations accept it, and reports the completed fraction. */
    public void sendPreload(DoubleConsumer progressListener) {
        long stepCount = 1 + workload.countPreloadChanges() / PRELOAD_ROWS_PER_STEP;
        boolean hasSpareCores = Runtime.getRuntime().availableProcessors() > 2 * feeds.size();
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            // All sources advance together, because the slowest one determines what the cluster can flush.
            for (long step = 1; step <= stepCount; step++) {
                long limitMicros =
                        workload.epochMicros() - SourceGenerator.PRELOAD_MICROS * (stepCount - step) / stepCount;
                feeds.stream()
                        .map(feed -> CompletableFuture.runAsync(
                                () -> feed.sendPreloadUntil(limitMicros, hasSpareCores), executor))
                        .toList()
                        .forEach(CompletableFuture::join);
                progressListener.accept((double) step / stepCount);
            }
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
        preloadedChangeCount += getChangeCount();
    }

    /** Makes {@link #startChanges} start enough threads for {@code factor} times the workload's rate. */
    public void setPeakRateFactor(int factor) {
        peakRateFactor = factor;
    }

    /** Starts the threads that send the changes scheduled after {@code startMicros}. */
    public void startChanges(long startMicros) {
        feeds.forEach(feed -> feed.startChanges(startMicros));
        int changeCost = workload.kind() == WorkloadKind.DEFAULT ? 1 : 2;
        double[] rates = feeds.stream()
                .mapToDouble(feed -> peakRateFactor * changeCost * workload.getSourceRate(feed.getSourceIndex())
                        + BATCH_COST_IN_CHANGES * Timestamps.MICROS_PER_SECOND / tickMicros)
                .toArray();
        int maxThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, feeds.size());
        int threadCount = Math.clamp(
                Math.ceilDiv((long) Arrays.stream(rates).sum(), SourceFeed.CHANGES_PER_SECOND_PER_THREAD),
                1,
                maxThreadCount);
        long[] phaseMicros = feeds.stream()
                .mapToLong(feed -> (long) (workload.getTickPhase(feed.getSourceIndex()) * tickMicros))
                .toArray();
        TickSchedule schedule = new TickSchedule(rates, phaseMicros, threadCount, startMicros, tickMicros);
        for (int index = 0; index < threadCount; index++) {
            int threadIndex = index;
            threads.add(Thread.ofPlatform()
                    .name("generator-" + index)
                    .daemon()
                    .start(TimeSlice.PROCESSING.wrapThreadBody(() -> runTicks(schedule, threadIndex, startMicros))));
        }
    }

    /** Ends the log at {@code endMicros}, which must be in the future. */
    public void scheduleEnd(long endMicros) {
        this.endMicros = endMicros;
    }

    /** Returns whether every source is saved up to {@code timestampMicros}. Throws if a sender has failed. */
    public boolean isSavedUntil(long timestampMicros) {
        checkFailure();
        return feeds.stream().allMatch(feed -> feed.getDestination().getWatermark() >= timestampMicros);
    }

    public void checkFailure() {
        RuntimeException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }

    /** Returns the number of changes sent since the preload. */
    public long getChangeCount() {
        return feeds.stream().mapToLong(SourceFeed::getChangeCount).sum() - preloadedChangeCount;
    }

    /** Returns the age in microseconds of each batch's oldest scheduled time when it was sent, since the last call. */
    public Histogram takeDelays() {
        return delayMicros.getIntervalHistogram();
    }

    /** Returns how often a source skipped a tick because its destination was full. */
    public long getBackpressureCount() {
        return backpressureCount.sum();
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        feeds.forEach(feed -> feed.getDestination().close());
    }

    private void runTicks(TickSchedule schedule, int threadIndex, long startMicros) {
        int[] feedIndexes = schedule.listFeedIndexes(threadIndex);
        try {
            long nextPassMicros = startMicros;
            while (!closed && feeds.stream().anyMatch(feed -> feed.getPositionMicros() < endMicros)) {
                Timestamps.sleepUntil(nextPassMicros);
                nextPassMicros = sendDueFeeds(schedule, threadIndex, feedIndexes);
            }
        } catch (RuntimeException exception) {
            failure.compareAndSet(null, exception);
        }
    }

    /** Sends one batch of each feed that is due, and returns when the next pass must start. */
    private long sendDueFeeds(TickSchedule schedule, int threadIndex, int[] feedIndexes) {
        long passMicros = Timestamps.getCurrentMicros();
        long nextPassMicros = schedule.findNextPass(threadIndex, passMicros);
        for (int feedIndex : feedIndexes) {
            if (schedule.claimFeed(feedIndex, passMicros)) {
                long nowMicros = Timestamps.getCurrentMicros();
                boolean isDue = sendDueChanges(feeds.get(feedIndex));
                schedule.releaseFeed(feedIndex, isDue ? nowMicros : schedule.findNextTick(feedIndex, nowMicros));
                if (isDue) {
                    nextPassMicros = passMicros;
                }
            }
        }
        return nextPassMicros;
    }

    /** Returns whether more of the source's changes are already due. */
    private boolean sendDueChanges(SourceFeed feed) {
        long previousMicros = feed.getPositionMicros();
        if (feed.isPaused() || previousMicros >= endMicros) {
            return false;
        }
        if (!feed.getDestination().isWritable()) {
            backpressureCount.increment();
            return false;
        }
        long limitMicros = Math.min(Timestamps.getCurrentMicros(), endMicros);
        boolean hasBacklog = limitMicros - previousMicros >= feed.getMaxBatchMicros();
        if (!hasBacklog && !feed.getDestination().isHeartbeatDue()) {
            return false;
        }
        feed.sendBatch(limitMicros);
        long tickCount = Math.max(1, (feed.getPositionMicros() - previousMicros) / tickMicros);
        delayMicros.recordValueWithCount(Math.max(0, Timestamps.getCurrentMicros() - previousMicros), tickCount);
        return feed.getPositionMicros() < limitMicros;
    }
}
