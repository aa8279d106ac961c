package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.MemoryWait;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bounded queue between a query's threads and the session that reads its rows. While another role waits for the query's memory, the
 * queue overflows into a spill file, so that a query that cannot start again ends without waiting for its client. If that is
 * impossible or frees too little, and the client reads nothing, the query fails.
 */
final class ResultBuffer implements QueryResult {
    private static final long MAX_CAPACITY_BYTES = 512 << 10;

    /** A result of this size is not reserved, so that the cheapest queries answer while others hold all memory. */
    private static final long UNRESERVED_BYTES = 8 << 10;

    /** A session holds a batch, the text of a value, and a message buffer that grows by doubling. */
    private static final int READER_COPY_COUNT = 4;
    /** Counted for each batch, so that many tiny ones fill the queue too. */
    private static final long BATCH_OVERHEAD_BYTES = 512;

    /** How long an idle client keeps what another role waits for. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final QueryTask task;
    private final SpillSpace spillSpace;
    private final Deque<Entry> entries = new ArrayDeque<>();

    private volatile long queuedBytes;
    private volatile long capacityBytes = QueryTask.MIN_STREAM_BUFFER_BYTES;
    private long addedBytes;
    private long unreadTickCount;
    private QueryUsage takenUsage = QueryUsage.NONE;
    private boolean hasOutput;
    private boolean isFinished;
    private boolean isUnreadHolder;
    private @Nullable LivemirrorException failure;
    private volatile @Nullable ResultSnapshot snapshot;
    private PlanStatistics statistics = _ -> Map.of();

    private @Nullable SpillFile spillFile;
    private volatile long spillDeadlineNanos = System.nanoTime();

    private volatile boolean lacksSpillSpace;

    /** The requests to release since the last read or spilled batch, or null. */
    private @Nullable UnmetRequests unmetRequests;

    private record UnmetRequests(long firstNanos, long lastNanos) {}

    /** {@code memory} is null if the batch is spilled. */
    private record Entry(
            Supplier<Batch> reader,
            long byteCount,
            @Nullable MemoryReservation memory) {
        void releaseMemory() {
            if (memory != null) {
                memory.close();
            }
        }
    }

    ResultBuffer(QueryTask task, SpillSpace spillSpace) {
        this.task = task;
        this.spillSpace = spillSpace;
    }

    /** See {@link QueryTask#requestRelease}. */
    synchronized void requestRelease(boolean mayRestart) {
        if (hasOutput) {
            long nowNanos = System.nanoTime();
            spillDeadlineNanos = nowNanos + MemoryWait.RELEASE_REQUEST_NANOS;
            task.signalWaiters();
            unmetRequests = new UnmetRequests(
                    unmetRequests == null || nowNanos - unmetRequests.lastNanos > MemoryWait.RELEASE_REQUEST_NANOS
                            ? nowNanos
                            : unmetRequests.firstNanos,
                    nowNanos);
            if (nowNanos - unmetRequests.firstNanos >= IDLE_TIMEOUT_NANOS
                    && (isFinished || lacksSpillSpace)
                    && !entries.isEmpty()) {
                cancel(new LivemirrorException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: another role waits for the memory or spill space of this result, which its client has not read for %d s; run the statement again, and fetch its rows without pauses"
                                .formatted(TimeUnit.NANOSECONDS.toSeconds(IDLE_TIMEOUT_NANOS))));
            }
        } else if (mayRestart) {
            tryRestart();
        }
    }

    /** Makes the {@link PreemptibleResult} start the query again, unless it has output rows or finished. */
    synchronized boolean tryRestart() {
        if (hasOutput || isFinished) {
            return false;
        }
        cancel(MemoryWait.createPreemption());
        return true;
    }

    boolean isSpilling() {
        return spillDeadlineNanos - System.nanoTime() > 0;
    }

    /** Adds a copy of {@code batch} to the spill file. Returns false, and stops spilling, if there is no space. */
    boolean trySpillBatch(Batch batch, long byteCount) {
        SpillFile file = getSpillFile();
        int batchIndex = file.tryAppendBatch(batch);
        lacksSpillSpace = batchIndex < 0;
        if (batchIndex < 0) {
            spillDeadlineNanos = System.nanoTime();
            return false;
        }
        synchronized (this) {
            if (failure == null) {
                entries.add(new Entry(() -> file.readBatch(batchIndex), byteCount, null));
                unmetRequests = null;
                notifyAll();
            }
        }
        return true;
    }

    private SpillFile getSpillFile() {
        synchronized (this) {
            if (spillFile != null) {
                return spillFile;
            }
        }
        // A stalled disk must not block a cancellation.
        SpillFile created = new SpillFile(spillSpace, task.getSpillPool());
        synchronized (this) {
            if (spillFile == null && failure == null) {
                spillFile = created;
                return created;
            }
        }
        created.close();
        task.throwIfCancelled();
        return getSpillFile();
    }

    /** Sets the snapshot that the reader gets. It may change until the first batch. */
    void setSnapshot(ResultSnapshot newSnapshot) {
        snapshot = newSnapshot;
    }

    @Override
    public @Nullable ResultSnapshot findSnapshot() {
        return snapshot;
    }

    /** Adds a batch that the buffer then owns. The caller first waits until it {@link #hasSpace}. */
    void addBatch(Batch batch, long byteCount) {
        // This can wait, and must not block a cancellation meanwhile.
        MemoryReservation memory = task.getMemory().createReservation();
        memory.resize(
                Math.clamp(queuedBytes + byteCount - UNRESERVED_BYTES, 0, byteCount),
                "a result that its client has not read");
        addEntry(batch, byteCount, memory);
    }

    private synchronized void addEntry(Batch batch, long byteCount, MemoryReservation memory) {
        if (failure != null) {
            memory.close();
        } else {
            addedBytes += byteCount;

            capacityBytes = Math.max(capacityBytes, task.computeStreamBufferBytes(addedBytes, MAX_CAPACITY_BYTES));
            entries.add(new Entry(() -> batch, byteCount + BATCH_OVERHEAD_BYTES, memory));
            queuedBytes = queuedBytes + byteCount + BATCH_OVERHEAD_BYTES;
            hasOutput = true;
            notifyAll();
        }
    }

    boolean hasSpace() {
        return queuedBytes <= capacityBytes;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    synchronized boolean hasOutput() {
        return hasOutput;
    }

    synchronized void finishRows(@Nullable PlanStatistics finalStatistics) {
        statistics = finalStatistics == null ? statistics : finalStatistics;
        isFinished = true;
        if (failure == null && (queuedBytes > UNRESERVED_BYTES || spillFile != null)) {
            isUnreadHolder = true;
            task.setHasUnreadResult(true);
        }
        notifyAll();
    }

    @Override
    public synchronized OptionalLong waitForSnapshot() {
        waitUntil(() -> hasOutput || isFinished);
        ResultSnapshot current = snapshot;
        return current == null
                ? OptionalLong.empty()
                : OptionalLong.of(current.timestamps().snapshotMicros());
    }

    @Override
    public @Nullable Batch readBatch() {
        Entry entry = takeEntry();
        if (entry == null) {
            releaseStorage();
            return null;
        }
        try {
            Batch batch = entry.reader.get();
            ThreadBudget.reserveForVector(entry.byteCount, batch.rowCount() == 1 ? READER_COPY_COUNT : 1);
            return batch;
        } catch (LivemirrorException e) {
            // The batch is lost, so no later one may be read.
            cancel(e);
            synchronized (this) {
                throw Objects.requireNonNull(failure);
            }
        }
    }

    private synchronized @Nullable Entry takeEntry() {
        waitUntil(() -> !entries.isEmpty() || isFinished);
        Entry entry = entries.poll();
        unreadTickCount = 0;
        unmetRequests = null;
        if (entry == null || entry.memory == null) {
            return entry;
        }
        long previousBytes = queuedBytes;
        queuedBytes = previousBytes - entry.byteCount;
        entry.memory.close();
        if (previousBytes > QueryTask.MIN_STREAM_BUFFER_BYTES && hasSpace()) {
            task.signalWaiters();
        }
        return entry;
    }

    @Override
    public synchronized void recordRead() {
        unmetRequests = null;
    }

    synchronized void recordTick(boolean isRunning) {
        unreadTickCount = isRunning ? unreadTickCount + 1 : 0;
    }

    @Override
    public synchronized OptionalLong findUnreadRunNanos() {
        // The run can have begun just before its first tick.
        return isFinished || failure != null
                ? OptionalLong.empty()
                : OptionalLong.of(
                        TimeUnit.MILLISECONDS.toNanos(Math.max(0, unreadTickCount - 1) * QueryService.TICK_MILLIS));
    }

    @Override
    public synchronized PlanStatistics getStatistics() {
        return statistics;
    }

    @Override
    public synchronized QueryUsage takeUsage() {
        QueryUsage previous = takenUsage;
        takenUsage = task.getUsage();
        return takenUsage.subtractUsage(previous);
    }

    @Override
    public synchronized void cancel(LivemirrorException cause) {
        if (failure == null) {
            failure = cause;
            entries.forEach(Entry::releaseMemory);
            entries.clear();
            task.cancel(cause);
            releaseStorage();
            notifyAll();
        }
    }

    @Override
    public synchronized void close() {
        if (!isFinished || !entries.isEmpty()) {
            cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the query's result was closed"));
        }
        releaseStorage();
    }

    private synchronized void releaseStorage() {
        if (isUnreadHolder) {
            isUnreadHolder = false;
            task.setHasUnreadResult(false);
        }
        if (spillFile != null) {
            // Deleting a large file is slow, and a network thread can cancel a query.
            Thread.startVirtualThread(spillFile::close);
            spillFile = null;
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        while (failure == null && !condition.getAsBoolean()) {
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the session's thread was interrupted", e));
            }
        }
        if (failure != null) {
            throw failure;
        }
    }
}
