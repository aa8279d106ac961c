package io.livemirror.workload.lookup;

import java.time.Duration;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Applies the steps of {@link LookupData} at a fixed rate, and records the states that a query can see. */
final class StepWriter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(10);

    /** An answer is wrong if it lacks a transaction that was applied this long before its query was sent. */
    static final long MAX_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The step count after each transaction, by the time of its start. */
    private final NavigableMap<Long, Long> stepCountsByNanos = new ConcurrentSkipListMap<>();

    private final FutureTask<Boolean> task;
    private volatile boolean isClosed;

    StepWriter(LookupTarget target, LookupData data, long firstStep, double stepsPerSecond) {
        long startNanos = System.nanoTime();
        stepCountsByNanos.put(Long.MIN_VALUE, firstStep);
        task = new FutureTask<>(() -> {
            for (long step = firstStep; !isClosed; Thread.sleep(INTERVAL)) {
                long nowNanos = System.nanoTime();
                // A transaction updates a parcel at most once.
                long endStep = Math.min(
                        firstStep + (long) ((nowNanos - startNanos) / 1e9 * stepsPerSecond),
                        step + data.countInitialRows(LookupData.PARCEL));
                stepCountsByNanos.put(nowNanos, endStep);
                target.applyChanges(
                        data.createChangedRows(LookupData.PARCEL, step, endStep),
                        data.createChangedRows(LookupData.EVENT, step, endStep));
                step = endStep;
            }
            return true;
        });
        Thread.ofPlatform().name("step-writer").daemon().start(task);
    }

    /** Returns the step counts, newest first, of the states that may answer a query. */
    Collection<Long> listStepCounts(long sentNanos, long receivedNanos) {
        long oldestNanos = Objects.requireNonNull(stepCountsByNanos.floorKey(sentNanos - MAX_STALENESS_NANOS));
        return stepCountsByNanos
                .subMap(oldestNanos, true, receivedNanos, true)
                .descendingMap()
                .values();
    }

    @Override
    public void close() throws ExecutionException {
        isClosed = true;
        try {
            task.get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
