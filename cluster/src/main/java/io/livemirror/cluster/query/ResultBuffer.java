package io.livemirror.cluster.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The bounded queue between a query's threads and the session that reads its rows. */
final class ResultBuffer implements QueryResult {
    private static final long CAPACITY_BYTES = 256 << 10;
    /** Counted for each batch, so that many tiny ones fill the queue too. */
    private static final long BATCH_OVERHEAD_BYTES = 512;

    private final QueryTask task;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private volatile long queuedBytes;
    private boolean hasOutput;
    private boolean isFinished;
    private @Nullable LivemirrorException failure;
    private volatile OptionalLong snapshotTimestamp = OptionalLong.empty();
    private PlanStatistics statistics = _ -> Map.of();

    private record Entry(Batch batch, long byteCount) {}

    ResultBuffer(QueryTask task) {
        this.task = task;
    }

    /** Sets the timestamp that the reader gets. It may change until the first batch. */
    void setSnapshotTimestamp(long timestampMicros) {
        snapshotTimestamp = OptionalLong.of(timestampMicros);
    }

    /** Adds a batch that the buffer then owns. The caller first waits until it {@link #hasSpace}. */
    synchronized void addBatch(Batch batch, long byteCount) {
        if (failure == null) {
            entries.add(new Entry(batch, byteCount + BATCH_OVERHEAD_BYTES));
            queuedBytes = queuedBytes + byteCount + BATCH_OVERHEAD_BYTES;
            hasOutput = true;
            notifyAll();
        }
    }

    boolean hasSpace() {
        return queuedBytes <= CAPACITY_BYTES;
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
    public synchronized @Nullable Batch readBatch() {
        waitUntil(() -> !entries.isEmpty() || isFinished);
        Entry entry = entries.poll();
        if (entry == null) {
            return null;
        }
        long previousBytes = queuedBytes;
        queuedBytes = previousBytes - entry.byteCount;
        if (previousBytes > CAPACITY_BYTES && hasSpace()) {
            task.signalWaiters();
        }
        return entry.batch;
    }

    @Override
    public synchronized PlanStatistics getStatistics() {
        return statistics;
    }

    @Override
    public synchronized void cancel(LivemirrorException cause) {
        if (failure == null) {
            failure = cause;
            entries.clear();
            task.cancel(cause);
            notifyAll();
        }
    }

    @Override
    public synchronized void close() {
        if (!isFinished) {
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
