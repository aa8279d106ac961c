package io.livemirror.execution.aggregate;

import io.livemirror.core.time.Clock;
import io.livemirror.execution.aggregate.JoinSnapshot.Position;
import io.livemirror.execution.memory.MemoryReservation;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The partial aggregates of one repeated {@link JoinAggregate}, one per source. Thread-safe. */
final class CachedJoinQuery {
    /** One query's share of the cache's heap. */
    private static final int MEMORY_DIVISOR = 8;
    /** After this many consecutive runs that could not undo a row, such as a floating-point sum's, a query stops reading the log. */
    private static final int MAX_INEXACT_RUN_COUNT = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** A run that follows another this closely is a hedge or a retry. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** Storage keeps changes for 6 s after a request. */
    private static final long MAX_FREQUENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long MIN_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(12);

    final JoinAggregate.Shape shape;
    private final Clock clock;
    private final MemoryReservation reservation;
    private final Map<Integer, Partial> partialsBySourceId = new HashMap<>();
    private final IdentityHashMap<Object, Long> bytesByOwner = new IdentityHashMap<>();
    private volatile List<JoinInput> lastInputs = List.of();
    private volatile double scannedFraction = 1;
    private @Nullable BroadcastRows broadcasts;
    private int inexactRunCount;
    private long retryNanos;
    private long lastRunNanos;
    private long intervalNanos;
    private boolean isTooLarge;
    private boolean isClosed;

    /** The aggregate of one source. Its content changes only with the lock. */
    static final class Partial {
        final PartialLock lock = new PartialLock();
        volatile @Nullable Content content;
        /** The snapshot since which storage must keep the changes until the next run, if that comes too late to ask for them itself. */
        volatile @Nullable JoinSnapshot retainedSnapshot;
    }

    /**
     * The aggregate of the rows at {@code position} that pass the filters of {@code inputs}.
     *
     * @param boundIndexes for each table, the rows that the bounds of its time range will pass next
     */
    record Content(
            Aggregator aggregator,
            Position position,
            List<JoinInput> inputs,
            BroadcastRows broadcasts,
            List<List<BoundIndex>> boundIndexes) {
        long getRetainedBytes() {
            return aggregator.getRetainedBytes()
                    + boundIndexes.stream()
                            .flatMap(List::stream)
                            .mapToLong(BoundIndex::getRetainedBytes)
                            .sum();
        }
    }

    CachedJoinQuery(JoinAggregate.Shape shape, JoinCacheMemory memory, Clock clock) {
        this.shape = shape;
        this.clock = clock;
        reservation = memory.heap().createReservation();
        retryNanos = clock.getMonotonicNanos();
        lastRunNanos = retryNanos;
    }

    synchronized void recordRun(List<JoinInput> inputs) {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - lastRunNanos >= MIN_INTERVAL_NANOS) {
            intervalNanos = nowNanos - lastRunNanos;
            lastRunNanos = nowNanos;
        }
        lastInputs = inputs;
    }

    /** Returns whether a request to keep changes can expire between two runs, although storage can keep them for that long. */
    synchronized boolean isInfrequent() {
        return intervalNanos > MAX_FREQUENT_INTERVAL_NANOS
                && intervalNanos < TimeUnit.MICROSECONDS.toNanos(JoinLog.MAX_INTERVAL_MICROS);
    }

    /** Returns for how long after a run its changes are kept for the next one. */
    synchronized long getRetentionMicros() {
        return TimeUnit.NANOSECONDS.toMicros(
                Math.max(MIN_RETENTION_NANOS, isInfrequent() ? intervalNanos + intervalNanos / 2 : 0));
    }

    synchronized void renewRetention() {
        boolean isRunExpected =
                TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - lastRunNanos) < getRetentionMicros();
        for (Partial partial : partialsBySourceId.values()) {
            JoinSnapshot snapshot = partial.retainedSnapshot;
            if (snapshot != null && isRunExpected) {
                snapshot.requestRetention(partial, snapshot.position().timestamp());
            } else if (snapshot != null) {
                partial.retainedSnapshot = null;
            }
        }
    }

    /** Returns how far a time bound of {@code inputs} is from that of the last run. */
    double measureShift(List<JoinInput> inputs) {
        List<JoinInput> previous = lastInputs;
        return IntStream.range(0, inputs.size())
                .mapToDouble(table -> AggregateCache.measureShift(
                        previous.get(table).timeRange(), inputs.get(table).timeRange(), 0))
                .max()
                .orElseThrow();
    }

    /** Returns the share of the stored rows that a scan reads, after pruning and index lookups. */
    double getScannedFraction() {
        return scannedFraction;
    }

    void setScannedFraction(double fraction) {
        scannedFraction = fraction;
    }

    /** Returns the instance that partials with equal rows refer to, or null if there is no memory for it. */
    synchronized @Nullable BroadcastRows internBroadcasts(BroadcastRows rows) {
        if (!rows.equals(broadcasts)) {
            // Partials keep the previous rows until their next scan.
            broadcasts = tryResize(this, 2 * rows.byteCount()) ? rows : null;
        }
        return broadcasts;
    }

    synchronized Partial getPartial(int sourceId) {
        return partialsBySourceId.computeIfAbsent(sourceId, _ -> new Partial());
    }

    long getLimitBytes() {
        return reservation.getLimitBytes() / MEMORY_DIVISOR;
    }

    /** Accounts for the new size of {@code owner}. Returns false if the caller must discard its content. */
    synchronized boolean tryResize(Object owner, long byteCount) {
        long otherBytes = reservation.getReservedBytes() - bytesByOwner.getOrDefault(owner, 0L);
        if (otherBytes + byteCount > getLimitBytes()) {
            markTooLarge();
        }
        boolean isResized = !isClosed && !isTooLarge && reservation.tryResize(otherBytes + byteCount);
        if (isResized) {
            bytesByOwner.put(owner, byteCount);
        } else if (bytesByOwner.remove(owner) != null) {
            reservation.tryResize(otherBytes);
        }
        return isResized;
    }

    /** Makes the next run free the partials, and scan without the cache until the query is evicted. */
    synchronized void markTooLarge() {
        isTooLarge = true;
    }

    synchronized boolean isUsable() {
        if (isTooLarge) {
            close();
        }
        return !isClosed;
    }

    synchronized boolean mayCorrect() {
        return clock.getMonotonicNanos() - retryNanos >= 0;
    }

    synchronized void recordCorrection(boolean isUseful) {
        inexactRunCount = isUseful ? 0 : inexactRunCount + 1;
        if (inexactRunCount >= MAX_INEXACT_RUN_COUNT) {
            retryNanos = clock.getMonotonicNanos() + RETRY_DELAY_NANOS;
        }
    }

    synchronized void close() {
        isClosed = true;
        partialsBySourceId.clear();
        bytesByOwner.clear();
        broadcasts = null;
        reservation.close();
    }
}
