package io.livemirror.storage.memory;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.memory.HeapShare;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** The memory that all stores of a node share. Thread-safe. */
public final class MemoryBudget implements AutoCloseable {
    private static final int HISTORY_LIMIT_DIVISOR = 8;
    /** The replaced row groups that pins keep may take this fraction of the heap, and of twice the limit. */
    private static final int RETIRED_LIMIT_DIVISOR = 8;
    /** The tables' symbols may take this fraction of that. */
    private static final int SYMBOL_LIMIT_DIVISOR = 8;
    /** The incomplete blocks of write buffers are on the heap, and with large values they are nearly all of a buffer. */
    private static final int BUFFER_HEAP_LIMIT_DIVISOR = 5;

    /** Write buffers and hash tables may use this share of the limit. */
    private static final double ACCOUNTED_SHARE = 0.8;
    /** They and the buffer pool may use this share. The rest is for output buffers, and the batches before a pause. */
    private static final double POOLED_SHARE = 0.9;

    /** Above this multiple of their limits, write buffers pause even the stores that have none. */
    private static final double MAX_OVERRUN_FRACTION = 1.25;

    private static final int SPILL_CACHE_DIVISOR = 3;
    private static final double MEDIUM_FRACTION = 0.65;
    private static final double HIGH_FRACTION = 0.85;

    private static final long MAX_RESERVE_BYTES = 64 << 20;
    private static final int MAX_RELEASE_FAILURE_COUNT = 16;

    private final long limitBytes;
    private final long bufferHeapLimitBytes;
    private final long historyLimitBytes;
    private final long retiredLimitBytes;
    private final MetadataBudget metadata;
    private final SymbolBudget symbols;
    private final PagePool pages;
    private final BufferPool bufferPool;
    private final MemoryAccount bufferAccount;
    private final MemoryAccount bufferHeapAccount;
    private final MemoryAccount indexAccount;
    private final MemoryAccount historyAccount;
    private final MemoryAccount recordAccount;
    private final MemoryAccount retiredAccount;
    private final MemoryAccount spillAccount;
    private final SpillCache spillCache;
    private volatile LongSupplier nativeLimit;

    /** How much of the budget is in use. Each level adds to the responses of the previous one. */
    public enum Pressure {
        /** Write buffers are kept for their full retention time, so that hot rows die in them. */
        LOW,
        /** Over 65%, or the buffer pool is {@linkplain BufferPool#isScarce scarce}: write buffers are flushed as soon as the horizon has passed them. */
        MEDIUM,
        /** Over 85%: every replica writes buffers and keys to its own disk if nobody uploads them. */
        HIGH,
        /** Replay pauses. */
        EXHAUSTED;

        public boolean isAtLeast(Pressure level) {
            return compareTo(level) >= 0;
        }
    }

    public MemoryBudget(long limitBytes, Executor background) {
        this(limitBytes, MetadataBudget.createForHeap(), background);
    }

    public MemoryBudget(long limitBytes, MetadataBudget metadata, Executor background) {
        this(limitBytes, limitBytes, metadata, background);
    }

    /** {@code limitBytes} is always available. {@link #setNativeLimit} can give the buffer pool more, up to {@code maxNativeBytes}. */
    public MemoryBudget(long limitBytes, long maxNativeBytes, MetadataBudget metadata, Executor background) {
        nativeLimit = () -> limitBytes;
        this.metadata = metadata;
        this.limitBytes = limitBytes;
        bufferHeapLimitBytes = Math.min(limitBytes / BUFFER_HEAP_LIMIT_DIVISOR, HeapShare.WRITE_BUFFERS.getBytes());
        historyLimitBytes = Math.min(limitBytes / HISTORY_LIMIT_DIVISOR, HeapShare.HISTORY.getBytes());
        pages = new PagePool(background, Math.min(limitBytes / 32, MAX_RESERVE_BYTES));
        bufferAccount = new MemoryAccount(pages);
        bufferHeapAccount = new MemoryAccount(pages);
        indexAccount = new MemoryAccount(pages);
        historyAccount = new MemoryAccount(pages);
        recordAccount = new MemoryAccount(pages);
        retiredAccount = new MemoryAccount(pages);
        spillAccount = new MemoryAccount(pages);
        spillCache = new SpillCache(spillAccount, this::computeSpillCacheBytes, background);
        retiredLimitBytes = Math.min(2 * limitBytes, Runtime.getRuntime().maxMemory()) / RETIRED_LIMIT_DIVISOR;
        symbols = new SymbolBudget(retiredLimitBytes / SYMBOL_LIMIT_DIVISOR);
        bufferPool = new BufferPool(maxNativeBytes, this::computeBufferPoolBytes);
    }

    public MetadataBudget getMetadataBudget() {
        return metadata;
    }

    public SymbolBudget getSymbolBudget() {
        return symbols;
    }

    public MemoryAccount getBufferAccount() {
        return bufferAccount;
    }

    public MemoryAccount getBufferHeapAccount() {
        return bufferHeapAccount;
    }

    public MemoryAccount getIndexAccount() {
        return indexAccount;
    }

    public MemoryAccount getHistoryAccount() {
        return historyAccount;
    }

    /** Counts the cached bounds of dead versions. They take up to half of the limit of history. */
    public MemoryAccount getRecordAccount() {
        return recordAccount;
    }

    /** Counts the bitmaps and objects of the replaced row groups that queries keep. */
    public MemoryAccount getRetiredAccount() {
        return retiredAccount;
    }

    public SpillCache getSpillCache() {
        return spillCache;
    }

    /** The cache borrows from the budget of write buffers and hash tables, and does not count as pressure. */
    private long computeSpillCacheBytes() {
        return Math.min(
                limitBytes / SPILL_CACHE_DIVISOR,
                (long) (ACCOUNTED_SHARE * limitBytes) - getBufferBytes() - indexAccount.getUsedBytes());
    }

    public boolean isRetiredOverLimit() {
        return retiredAccount.getUsedBytes() > retiredLimitBytes;
    }

    public boolean hasRoomForRecords() {
        return recordAccount.getUsedBytes() < historyLimitBytes / 2;
    }

    public Pressure getPressure() {
        Pressure pressure = toPressure(
                Math.max(computeFraction(getBufferBytes() + indexAccount.getUsedBytes()), computeHeapFraction()));
        return pressure == Pressure.LOW && bufferPool.isScarce() ? Pressure.MEDIUM : pressure;
    }

    /**
     * Returns how urgently keys should move from hash tables to runs. That frees no heap. Hash tables that raise the pressure
     * by themselves belong to many small tables, which only the smallest runs take.
     */
    public Pressure getIndexPressure() {
        long indexBytes = indexAccount.getUsedBytes();
        return computeFraction(indexBytes) > MEDIUM_FRACTION
                ? Pressure.EXHAUSTED
                : toPressure(computeFraction(getBufferBytes() + indexBytes));
    }

    /** Returns whether write buffers alone are so far above their limits that no store may add one. */
    public boolean isOverrun() {
        return Math.max(computeFraction(getBufferBytes()), computeHeapFraction()) >= MAX_OVERRUN_FRACTION;
    }

    private long getBufferBytes() {
        return bufferAccount.getUsedBytes() + bufferHeapAccount.getUsedBytes();
    }

    private double computeFraction(long byteCount) {
        return byteCount / ACCOUNTED_SHARE / limitBytes;
    }

    private double computeHeapFraction() {
        return (double) bufferHeapAccount.getUsedBytes() / bufferHeapLimitBytes;
    }

    private static Pressure toPressure(double fraction) {
        if (fraction >= 1) {
            return Pressure.EXHAUSTED;
        }
        return fraction > HIGH_FRACTION ? Pressure.HIGH : fraction > MEDIUM_FRACTION ? Pressure.MEDIUM : Pressure.LOW;
    }

    /**
     * Counts a large row while it is copied into a write buffer, if it fits. The caller then passes the same size to
     * {@link #releaseRow}. Values below the size of a large block stay on the heap, so those must fit its limit too.
     */
    public synchronized boolean tryReserveRow(long byteCount, long heapByteCount) {
        MemoryUsage usage = getUsage();
        boolean fits =
                usage.writeBufferBytes() + usage.primaryIndexBytes() + 2 * byteCount < ACCOUNTED_SHARE * limitBytes
                        && bufferHeapAccount.getUsedBytes() + heapByteCount < bufferHeapLimitBytes;
        if (fits) {
            bufferAccount.addHeapBytes(byteCount);
        }
        return fits;
    }

    public void releaseRow(long byteCount) {
        bufferAccount.addHeapBytes(-byteCount);
    }

    public BufferPool getBufferPool() {
        return bufferPool;
    }

    /** Sets the source of the native memory that storage may use at the moment. After it falls, the caller calls {@link #releaseExcess}. */
    public void setNativeLimit(LongSupplier limitSupplier) {
        nativeLimit = limitSupplier;
    }

    public long getNativeBytes() {
        return getReplayBytes() + bufferPool.getUsedBytes();
    }

    private long getReplayBytes() {
        return bufferAccount.getUsedBytes()
                + indexAccount.getUsedBytes()
                + spillAccount.getUsedBytes()
                + pages.getFreeBytes();
    }

    /** The buffer pool has the memory that write buffers and hash tables do not use. */
    private long computeBufferPoolBytes() {
        double pooledBytes = nativeLimit.getAsLong() - (1 - POOLED_SHARE) * limitBytes;
        return (long) Math.max(pooledBytes - getReplayBytes(), (POOLED_SHARE - ACCOUNTED_SHARE) * limitBytes);
    }

    /** Shrinks the buffer pool to its capacity, as far as its pinned buffers allow. */
    public void releaseExcess() {
        for (int failureCount = 0;
                failureCount < MAX_RELEASE_FAILURE_COUNT
                        && bufferPool.getUsedBytes() > bufferPool.getCapacityBytes(); ) {
            failureCount = bufferPool.releaseExcess() ? 0 : failureCount + 1;
        }
    }

    /** Takes one short step of moving memory to whichever of the write buffers and the buffer pool lacks it. */
    public void balancePools() {
        bufferPool.releaseExcess();
        if (getNativeBytes() > ACCOUNTED_SHARE * nativeLimit.getAsLong()) {
            pages.releaseEmptySlab();
        }
    }

    public boolean isHistoryOverLimit() {
        return historyAccount.getUsedBytes() + recordAccount.getUsedBytes() > historyLimitBytes;
    }

    public MemoryUsage getUsage() {
        return new MemoryUsage(
                limitBytes,
                getBufferBytes(),
                indexAccount.getUsedBytes(),
                historyAccount.getUsedBytes(),
                spillAccount.getUsedBytes());
    }

    @Override
    public void close() {
        pages.close();
        bufferPool.evictAllBuffers();
    }
}
