package io.livemirror.execution.aggregate;

import io.livemirror.core.time.Clock;
import io.livemirror.storage.TableHistory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The {@link DeletedRowLog} of each table and source, and the memory that they share. Thread-safe. */
final class DeletedRowCache {
    private static final long EVICTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final double EVICTION_FRACTION = 0.75;

    private final LongSupplier limitBytes;
    private final Clock clock;
    private final AtomicLong retainedBytes = new AtomicLong();
    private final Map<Long, DeletedRowLog> logsByHistoryId = new ConcurrentHashMap<>();
    private volatile long lastEvictionNanos;

    DeletedRowCache(LongSupplier limitBytes, Clock clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
        lastEvictionNanos = clock.getMonotonicNanos();
    }

    DeletedRowLog getLog(TableHistory history) {
        return logsByHistoryId.computeIfAbsent(history.getId(), _ -> new DeletedRowLog(this, clock));
    }

    /** Returns memory for the short time in which one thread applies one interval to all queries. */
    DeletedRowCache createStepCache() {
        return new DeletedRowCache(() -> limitBytes.getAsLong() / 2, clock);
    }

    long getRetainedBytes() {
        return retainedBytes.get();
    }

    boolean hasRoom() {
        return retainedBytes.get() <= limitBytes.getAsLong();
    }

    /** Returns whether old chunks must be evicted, so that the values of the newest ones, which all queries need, still fit. */
    boolean isNearlyFull() {
        return retainedBytes.get() > EVICTION_FRACTION * limitBytes.getAsLong();
    }

    void addBytes(long byteCount) {
        retainedBytes.addAndGet(byteCount);
    }

    void evictIdleTables() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - lastEvictionNanos > EVICTION_INTERVAL_NANOS) {
            lastEvictionNanos = nowNanos;
            logsByHistoryId.values().removeIf(DeletedRowLog::closeIfIdle);
        }
    }
}
