package io.livemirror.server.node;

import io.livemirror.core.memory.ResidentMemory;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.server.config.MemoryLayout;
import io.livemirror.storage.memory.MemoryBudget;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Gives storage all of a node's memory that the heap, queries and the JVM do not use, and takes it back from the buffer pool
 * when they grow. A query's native reservation shrinks the pool before it returns. The heap and the JVM's own memory are
 * sampled, at an interval in which they cannot fill the free memory. See journal/decisions/memory-budget.md.
 */
final class MemoryBalancer implements AutoCloseable {
    /** Over three times the measured rate at which Linux commits the heap's file, which it does on one thread at a time. */
    private static final long MAX_GROWTH_BYTES_PER_NANO = 8;

    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** The JVM's part falls slowly, because memory that is reserved but not yet resident makes a sample too low. */
    private static final int JVM_DECAY_DIVISOR = 256;

    private final MemoryLayout layout;
    private final MemoryBudget storage;
    private final MemoryPool queries;
    private final LongSupplier heapBytesReader;
    private final LongSupplier nativeBytesReader;
    /** The peak since the last sample, because the allocator can retain what a query has freed. */
    private final AtomicLong peakQueryBytes = new AtomicLong();

    private volatile long heapBytes;
    private volatile long jvmBytes;
    private volatile boolean isClosed;

    /** {@code queries} counts native memory. {@code nativeBytesReader} returns all resident memory outside the heap. */
    MemoryBalancer(
            MemoryLayout layout,
            MemoryBudget storage,
            MemoryPool queries,
            LongSupplier heapBytesReader,
            LongSupplier nativeBytesReader) {
        this.layout = layout;
        this.storage = storage;
        this.queries = queries;
        this.heapBytesReader = heapBytesReader;
        this.nativeBytesReader = nativeBytesReader;
        queries.setGrowthListener(this::reclaimForQueries);
        balanceMemory();
        storage.setNativeLimit(this::computeStorageBytes);
    }

    static MemoryBalancer start(MemoryLayout layout, MemoryBudget storage, MemoryPool queries) {
        MemoryBalancer balancer =
                new MemoryBalancer(layout, storage, queries, new HeapSizer(layout)::resizeHeap, () -> {
                    ResidentMemory resident = ResidentMemory.readProcess();
                    return resident != null
                            ? resident.privateBytes()
                            : MemoryLayout.JVM_BASE_BYTES
                                    + layout.networkBytes()
                                    + storage.getNativeBytes()
                                    + queries.getReservedBytes();
                });
        Thread.ofPlatform().name("memory-balancer").daemon().start(balancer::runLoop);
        return balancer;
    }

    private void runLoop() {
        while (!isClosed) {
            long freeBytes = 0;
            try {
                freeBytes = balanceMemory();
            } catch (OutOfMemoryError _) {
                // The statement that has exhausted the heap fails, and frees it.
                heapBytes = layout.heapBytes();
            }
            LockSupport.parkNanos(
                    Math.clamp(freeBytes / MAX_GROWTH_BYTES_PER_NANO, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS));
        }
    }

    /** Takes one sample, shrinks the buffer pool if necessary, and returns the bytes that are free below the node's bound. */
    long balanceMemory() {
        heapBytes = heapBytesReader.getAsLong();
        long storageBytes = storage.getNativeBytes();
        long nativeBytes = nativeBytesReader.getAsLong();
        long unreservedBytes = nativeBytes - Math.max(storageBytes, storage.getNativeBytes()) - peakQueryBytes.get();
        jvmBytes = Math.max(
                MemoryLayout.JVM_BASE_BYTES, Math.max(unreservedBytes, jvmBytes - jvmBytes / JVM_DECAY_DIVISOR));
        peakQueryBytes.set(queries.getReservedBytes());
        storage.releaseExcess();
        return layout.totalBytes() - heapBytes - nativeBytes;
    }

    private void reclaimForQueries() {
        peakQueryBytes.accumulateAndGet(queries.getReservedBytes(), Math::max);
        try {
            storage.releaseExcess();
        } catch (OutOfMemoryError _) {
            // The reservation has been counted, so it must reach its owner. The next sample shrinks the pool.
        }
    }

    private long computeStorageBytes() {
        return layout.getBudgetBytes()
                - heapBytes
                - jvmBytes
                - Math.max(peakQueryBytes.get(), queries.getReservedBytes());
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
