package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.execution.scheduler.QueryUsage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The bounded queue between a query's threads and the session that reads its rows. */
final class ResultBuffer implements QueryResult {
    private static final long MAX_CAPACITY_BYTES = 512 << 10;

    /** A result of this size is not reserved, so that the cheapest queries answer while others hold all memory. */
    private static final long UNRESERVED_BYTES = 8 << 10;

    /** A session holds a batch, the text of a value, and a message buffer that grows by doubling. */
    private static final int READER_COPY_COUNT = 4;
    /** Counted for each batch, so that many tiny ones fill the queue too. */
    private static final long BATCH_OVERHEAD_BYTES = 512;

    private final QueryTask task;
    private final Deque<Entry> entries = new ArrayDeque<>();

    private volatile long queuedBytes;
    private volatile long capacityBytes = QueryTask.MIN_STREAM_BUFFER_BYTES;
    private long addedBytes;
    private QueryUsage takenUsage = QueryUsage.NONE;
    private boolean hasOutput;
    private boolean isFinished;
    private @Nullable LivemirrorException failure;
    private volatile OptionalLong snapshotTimestamp = OptionalLong.empty();
    private PlanStatistics statistics = _ -> Map.of();

    private record Entry(Batch batch, long byteCount, MemoryReservation memory) {}

    ResultBuffer(QueryTask task) {
        this.task = task;
    }

    /** Sets the timestamp that the reader gets. It may change until the first batch. */
    void setSnapshotTimestamp(long timestampMicros) {
        snapshotTimestamp = OptionalLong.of(timestampMicros);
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
            entries.add(new Entry(batch, byteCount + BATCH_OVERHEAD_BYTES, memory));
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
        notifyAll();
    }

    @Override
    public synchronized OptionalLong waitForSnapshot() {
        waitUntil(() -> hasOutput || isFinished);
        return snapshotTimestamp;
    }

    @Override
    public @Nullable Batch readBatch() {
        Entry entry = takeEntry();
        if (entry == null) {
            return null;
        }
        try {
            ThreadBudget.reserveForVector(entry.byteCount, entry.batch.rowCount() == 1 ? READER_COPY_COUNT : 1);
        } catch (LivemirrorException e) {
            // The batch is lost, so no later one may be read.
            cancel(e);
            throw e;
        }
        return entry.batch;
    }

    private synchronized @Nullable Entry takeEntry() {
        waitUntil(() -> !entries.isEmpty() || isFinished);
        Entry entry = entries.poll();
        if (entry == null) {
            return null;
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
            entries.forEach(entry -> entry.memory.close());
            entries.clear();
            task.cancel(cause);
            notifyAll();
        }
    }

    @Override
    public synchronized void close() {
        if (!isFinished || !entries.isEmpty()) {
            cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the query's result was closed"));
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
