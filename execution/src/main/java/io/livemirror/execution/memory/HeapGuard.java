package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.FooterBudget;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last part of the heap for replay. If the heap fills before the concurrent collector has finished, every thread
 * that allocates stalls, so long statements stop allocating earlier. If a full collection then frees too little, the caches
 * of files shrink. If that is not enough, the statements fail.
 */
public final class HeapGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapGuard.class);

    /** A node's collector is told to stay below this share of the heap. */
    public static final double MAX_USED_FRACTION = 0.85;

    /** Short statements and small allocations continue up to this share. */
    private static final double NEARLY_FULL_FRACTION = 0.9;

    private static final double MAX_LIVE_FRACTION = 0.8;
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long FULL_COLLECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long PRESSURE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The guard of this JVM's heap. */
    public static final HeapGuard SYSTEM = new HeapGuard(
            Runtime.getRuntime().maxMemory(),
            () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
            HeapGuard::readSurvivorBytes,
            System::gc,
            FooterBudget::shrinkSystemLimits);

    private final long heapBytes;
    private final LongSupplier usedBytesReader;
    /** An upper bound of what has survived the last full collection. */
    private final LongSupplier survivorBytesReader;

    private final Runnable fullCollection;
    /** Returns whether it has evicted anything. */
    private final BooleanSupplier cacheShrinker;

    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong lowestUsedBytes = new AtomicLong();
    private volatile long usedBytes;
    private volatile long pressureEndNanos = System.nanoTime();
    private long collectionEndNanos = System.nanoTime();
    private long liveBytes;

    HeapGuard(long heapBytes, LongSupplier usedBytesReader, Runnable fullCollection) {
        this(heapBytes, usedBytesReader, usedBytesReader, fullCollection, () -> false);
    }

    HeapGuard(
            long heapBytes,
            LongSupplier usedBytesReader,
            LongSupplier survivorBytesReader,
            Runnable fullCollection,
            BooleanSupplier cacheShrinker) {
        this.cacheShrinker = cacheShrinker;
        this.survivorBytesReader = survivorBytesReader;
        this.heapBytes = heapBytes;
        this.usedBytesReader = usedBytesReader;
        this.fullCollection = fullCollection;
    }

    /** ZGC's full collection moves every survivor to the old generation, while replay fills the young one with new garbage. */
    private static long readSurvivorBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("ZGC Old Generation"))
                .mapToLong(pool -> pool.getUsage().getUsed())
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Waits until the heap has room for {@code byteCount} besides replay's part, or fails with SQLSTATE 53200. */
    public void waitForFreeHeap(long byteCount) {
        long startNanos = System.nanoTime();
        for (long nowNanos = startNanos;
                sampleUsedBytes(nowNanos) + byteCount > MAX_USED_FRACTION * heapBytes;
                nowNanos = System.nanoTime()) {
            if (nowNanos - startNanos > FULL_COLLECTION_DELAY_NANOS) {
                checkLiveBytes(startNanos, byteCount);
                return;
            }
            LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
        }
    }

    /** Returns whether a statement has recently waited for so long that it needed a full collection. */
    public boolean isUnderPressure() {
        return pressureEndNanos - System.nanoTime() > 0;
    }

    /** Like {@link #waitForFreeHeap}, for work whose latency matters until allocations are about to stall. */
    public void waitIfNearlyFull() {
        if (sampleUsedBytes(System.nanoTime()) > NEARLY_FULL_FRACTION * heapBytes) {
            waitForFreeHeap(0);
        }
    }

    private long sampleUsedBytes(long nowNanos) {
        long dueNanos = nextSampleNanos.get();
        if (nowNanos - dueNanos >= 0 && nextSampleNanos.compareAndSet(dueNanos, nowNanos + SAMPLE_INTERVAL_NANOS)) {
            usedBytes = usedBytesReader.getAsLong();
            lowestUsedBytes.accumulateAndGet(usedBytes, Math::min);
        }
        return usedBytes;
    }

    private void collectGarbage() {
        // Other threads resume as soon as there is room, and can fill it with garbage before this one runs again.
        lowestUsedBytes.set(Long.MAX_VALUE);
        pressureEndNanos = System.nanoTime() + PRESSURE_NANOS;
        fullCollection.run();
        liveBytes =
                Math.min(lowestUsedBytes.get(), Math.min(usedBytesReader.getAsLong(), survivorBytesReader.getAsLong()));
        collectionEndNanos = System.nanoTime();
        pressureEndNanos = collectionEndNanos + PRESSURE_NANOS;
    }

    private boolean exceedsLiveLimit(long byteCount) {
        return liveBytes + byteCount > MAX_LIVE_FRACTION * heapBytes;
    }

    /** The threads that wait together share one collection. */
    private synchronized void checkLiveBytes(long waitStartNanos, long byteCount) {
        if (collectionEndNanos - waitStartNanos <= 0) {
            collectGarbage();
        }
        if (exceedsLiveLimit(byteCount) && cacheShrinker.getAsBoolean()) {
            long previousBytes = liveBytes;
            collectGarbage();
            LOGGER.info(
                    "Shrinking the caches of files has lowered the live heap from {} to {} MiB",
                    previousBytes >> 20,
                    liveBytes >> 20);
        }
        if (exceedsLiveLimit(byteCount)) {
            throw new LivemirrorException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: %d of the node's %d MiB of heap are in use, and the rest is reserved for replay"
                            .formatted(liveBytes >> 20, heapBytes >> 20));
        }
    }
}
