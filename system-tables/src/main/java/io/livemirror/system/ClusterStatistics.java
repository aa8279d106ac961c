package io.livemirror.system;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.time.Clock;
import io.livemirror.sql.relation.RelationStatistics;
import io.livemirror.system.StatusMessage.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of the tables over all sources, for the planner. They are collected only while queries ask for them, so an
 * idle cluster sends nothing.
 */
public final class ClusterStatistics {
    private static final long REFRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After an idle period the tables may have been loaded, and a plan for empty tables could be very slow. */
    private static final long WAIT_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_WAIT_MILLIS = 100;
    private static final int NODES_PER_AGE_STEP = 8;

    private record TableSize(long rowCount, long fileBytes, Map<Integer, ColumnStatistics> columnRanges) {
        static final TableSize EMPTY = new TableSize(0, 0, Map.of());

        TableSize merge(TableSize other) {
            Map<Integer, ColumnStatistics> ranges = new HashMap<>(columnRanges);
            other.columnRanges.forEach((columnId, range) -> ranges.merge(columnId, range, ColumnStatistics::merge));
            return new TableSize(rowCount + other.rowCount, fileBytes + other.fileBytes, ranges);
        }
    }

    private record Sample(long timeNanos, Map<Integer, TableSize> sizesByTableId) {}

    private final StatusExchange exchange;
    private final Clock clock;
    private volatile Sample sample;
    private long refreshStartNanos;
    private CompletableFuture<Boolean> refresh = CompletableFuture.completedFuture(true);

    public ClusterStatistics(StatusExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
        refreshStartNanos = clock.getMonotonicNanos() - TimeUnit.DAYS.toNanos(1);
        sample = new Sample(refreshStartNanos, Map.of());
    }

    public RelationStatistics getStatistics(int tableId) {
        TableSize size = getSize(tableId);
        return new RelationStatistics(size.rowCount, size.columnRanges);
    }

    /** Returns a table's row count from the last collection, or 0. It never blocks. */
    public long getLastRowCount(int tableId) {
        return sample.sizesByTableId.getOrDefault(tableId, TableSize.EMPTY).rowCount;
    }

    public long getFileBytes(int tableId) {
        return getSize(tableId).fileBytes;
    }

    private TableSize getSize(int tableId) {
        long nowNanos = clock.getMonotonicNanos();
        long ageNanos = scaleAge(nowNanos - sample.timeNanos);
        if (ageNanos >= REFRESH_AGE_NANOS) {
            CompletableFuture<Boolean> started = startRefresh(nowNanos);
            if (ageNanos >= WAIT_AGE_NANOS) {
                started.join();
            }
        }
        return sample.sizesByTableId.getOrDefault(tableId, TableSize.EMPTY);
    }

    /** Every gateway asks every node, so a large cluster collects less often and a node's cost stays constant. */
    private long scaleAge(long ageNanos) {
        return ageNanos / Math.ceilDiv(Math.max(1, exchange.getNodeCount()), NODES_PER_AGE_STEP);
    }

    private synchronized CompletableFuture<Boolean> startRefresh(long nowNanos) {
        if (scaleAge(nowNanos - refreshStartNanos) >= REFRESH_AGE_NANOS) {
            refreshStartNanos = nowNanos;
            refresh = CompletableFuture.supplyAsync(this::collectSample, Thread::startVirtualThread)
                    .completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return refresh;
    }

    private boolean collectSample() {
        Map<Integer, TableSize> sizes = new HashMap<>();
        for (SourceReplicas.Replica replica : SourceReplicas.selectReplicas(exchange.collectReports(Topic.STORES))
                .values()) {
            replica.tables()
                    .forEach(table -> sizes.merge(
                            table.tableId(),
                            new TableSize(table.liveRowCount(), table.fileBytes(), table.columnRanges()),
                            TableSize::merge));
        }
        sample = new Sample(clock.getMonotonicNanos(), sizes);
        return true;
    }
}
