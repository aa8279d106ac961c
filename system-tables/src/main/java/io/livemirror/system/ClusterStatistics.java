package io.livemirror.system;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.time.Clock;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of the tables over all sources, for the planner. They are collected only while queries ask for them, so an
 * idle cluster sends nothing. Among many tables, only those that queries ask for are collected.
 */
public final class ClusterStatistics {
    private static final long REFRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After an idle period the tables may have been loaded, and a plan for empty tables could be very slow. */
    private static final long WAIT_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_WAIT_MILLIS = 100;

    /** The first collection runs cold code, and until it ends every table looks empty. */
    private static final long FIRST_WAIT_MILLIS = 1000;

    private static final int NODES_PER_AGE_STEP = 8;

    static final int MAX_ALWAYS_COLLECTED_TABLE_COUNT = 64;

    /** A statement that asks for more tables than this, one by one, probably lists all of them. */
    private static final int MAX_EXTRA_REFRESH_COUNT = 32;

    private record TableSize(long rowCount, long fileBytes, Map<Integer, ColumnStatistics> columnRanges) {
        static final TableSize EMPTY = new TableSize(0, 0, Map.of());

        TableSize merge(TableSize other) {
            Map<Integer, ColumnStatistics> ranges = new HashMap<>(columnRanges);
            other.columnRanges.forEach((columnId, range) -> ranges.merge(columnId, range, ColumnStatistics::merge));
            return new TableSize(rowCount + other.rowCount, fileBytes + other.fileBytes, ranges);
        }
    }

    private record Sample(long timeNanos, TableSize size) {}

    private final StatusExchange exchange;
    private final Clock clock;
    private final Map<Integer, Sample> samplesByTableId = new ConcurrentHashMap<>();
    private final Set<Integer> requestedTableIds = ConcurrentHashMap.newKeySet();

    /** That of a table which the last collection of all tables has not found. */
    private volatile Sample defaultSample;

    /** The tables of the last refresh, or null for all. */
    private @Nullable Set<Integer> refreshedTableIds;

    /** The refreshes of single other tables since then. */
    private final Map<Integer, CompletableFuture<Boolean>> extraRefreshes = new HashMap<>();

    /** Among many tables a collection of all can outlast the refresh interval, so later refreshes share it. */
    private CompletableFuture<Boolean> fullCollection = CompletableFuture.completedFuture(true);

    private long refreshStartNanos;
    private boolean hasStartedCollection;
    private CompletableFuture<Boolean> refresh = CompletableFuture.completedFuture(true);

    public ClusterStatistics(StatusExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
        refreshStartNanos = clock.getMonotonicNanos() - TimeUnit.DAYS.toNanos(1);
        defaultSample = new Sample(refreshStartNanos, TableSize.EMPTY);
    }

    public RelationStatistics getStatistics(int tableId) {
        TableSize size = getSize(tableId);
        return new RelationStatistics(size.rowCount, size.columnRanges);
    }

    /** Returns a table's row count from the last collection, or 0. It never blocks. */
    public long getLastRowCount(int tableId) {
        return getSample(tableId).size.rowCount;
    }

    public long getFileBytes(int tableId) {
        return getSize(tableId).fileBytes;
    }

    private TableSize getSize(int tableId) {
        long nowNanos = clock.getMonotonicNanos();
        long ageNanos = scaleAge(nowNanos - getSample(tableId).timeNanos);
        if (ageNanos >= REFRESH_AGE_NANOS) {
            CompletableFuture<Boolean> started = startRefresh(nowNanos, tableId);
            if (ageNanos >= WAIT_AGE_NANOS) {
                started.join();
            }
        }
        return getSample(tableId).size;
    }

    private Sample getSample(int tableId) {
        requestedTableIds.add(tableId);
        return samplesByTableId.getOrDefault(tableId, defaultSample);
    }

    /** Every gateway asks every node, so a large cluster collects less often and a node's cost stays constant. */
    private long scaleAge(long ageNanos) {
        return ageNanos / Math.ceilDiv(Math.max(1, exchange.getNodeCount()), NODES_PER_AGE_STEP);
    }

    private synchronized CompletableFuture<Boolean> startRefresh(long nowNanos, int tableId) {
        boolean needsAllTables = extraRefreshes.size() == MAX_EXTRA_REFRESH_COUNT;
        if (needsAllTables || scaleAge(nowNanos - refreshStartNanos) >= REFRESH_AGE_NANOS) {
            refreshStartNanos = nowNanos;
            refreshedTableIds = needsAllTables || exchange.getTableCount() <= MAX_ALWAYS_COLLECTED_TABLE_COUNT
                    ? null
                    : Set.copyOf(requestedTableIds);
            requestedTableIds.clear();
            extraRefreshes.clear();
            refresh = startCollection(refreshedTableIds);
        }
        return refreshedTableIds == null || refreshedTableIds.contains(tableId)
                ? refresh
                : extraRefreshes.computeIfAbsent(tableId, _ -> startCollection(Set.of(tableId)));
    }

    private CompletableFuture<Boolean> startCollection(@Nullable Set<Integer> tableIds) {
        long timeoutMillis = hasStartedCollection ? MAX_WAIT_MILLIS : FIRST_WAIT_MILLIS;
        hasStartedCollection = true;
        boolean isLarge = tableIds == null && exchange.getTableCount() > MAX_ALWAYS_COLLECTED_TABLE_COUNT;
        CompletableFuture<Boolean> collection = isLarge && !fullCollection.isDone()
                ? fullCollection
                : CompletableFuture.supplyAsync(() -> collectSamples(tableIds), Thread::startVirtualThread);
        fullCollection = isLarge ? collection : fullCollection;
        return collection.copy().completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS);
    }

    private boolean collectSamples(@Nullable Set<Integer> tableIds) {
        Map<Integer, TableSize> sizes = new HashMap<>();
        for (SourceReplicas.Replica replica : SourceReplicas.selectReplicas(exchange.collectTableReports(tableIds))
                .values()) {
            replica.tables()
                    .forEach(table -> sizes.merge(
                            table.tableId(),
                            new TableSize(table.liveRowCount(), table.fileBytes(), table.columnRanges()),
                            TableSize::merge));
        }
        long nowNanos = clock.getMonotonicNanos();
        for (int tableId : Objects.requireNonNullElse(tableIds, sizes.keySet())) {
            samplesByTableId.put(tableId, new Sample(nowNanos, sizes.getOrDefault(tableId, TableSize.EMPTY)));
        }
        if (tableIds == null) {
            samplesByTableId.keySet().retainAll(sizes.keySet());
            defaultSample = new Sample(nowNanos, TableSize.EMPTY);
        }
        return true;
    }
}
