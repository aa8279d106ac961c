package io.livemirror.execution.aggregate;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The recently deleted rows of one table in one source, with the values that cached queries read. Reading such a value from its
 * row group is a cache miss or a disk read, so the first query that needs a row reads it for all of them. Thread-safe.
 */
final class DeletedRowLog {
    /** The log does not fill a longer gap between the intervals that it is asked for. */
    static final long MAX_GAP_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** As long as storage keeps deletions for a query. */
    private static final long DEMAND_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** The snapshots of different gateways arrive slightly out of order. */
    private static final long REORDERING_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    /** With more deletions than this between two runs, a query scans again. */
    private static final int MAX_CHUNK_ROW_COUNT = 1 << 20;

    private static final int MAX_INITIAL_ROW_COUNT = 1 << 14;

    /** Rows that span more ids are in smaller blocks, so that a query which needs few of them causes few disk reads. */
    private static final int MAX_DENSE_BLOCK_ID_COUNT = 1 << 24;

    private static final int SPARSE_BLOCK_ROW_COUNT = 512;

    private final DeletedRowCache cache;
    private final Clock clock;
    private final PartialLock catchUpLock = new PartialLock();
    private final Map<AggregateCache.Query, Demand> demandsByOwner = new HashMap<>();
    private final Map<ColumnSchema, ColumnCopier> copiers = new HashMap<>();

    /** Guards the next three fields. Its holder gives up its slot to read spilled deletions, so a waiter must not occupy one. */
    private final Lock chunkLock = new ReentrantLock();

    /** They cover consecutive intervals. */
    private final Deque<Chunk> chunks = new ArrayDeque<>();

    private boolean isClosed;
    /** Sizes the array of the next chunk. Any value is correct. */
    private double deletionsPerMicrosecond;

    /** A query will next need {@code columns} of the rows from {@code minRowId} that are deleted after {@code timestamp}. */
    private record Demand(List<ColumnCopier> columns, long minRowId, long timestamp, long createdNanos) {}

    /** What all queries need together. */
    record SharedDemand(List<ColumnCopier> columns, long minRowId) {}

    /** The deletions in ({@code afterTimestamp}, {@code throughTimestamp}], in row id order. */
    record Chunk(long afterTimestamp, long throughTimestamp, List<DeletedRowBlock> blocks) {}

    DeletedRowLog(DeletedRowCache cache, Clock clock) {
        this.cache = cache;
        this.clock = clock;
    }

    /** Returns the copiers of the stored columns of {@code scan}, in its order. */
    synchronized List<ColumnCopier> listCopiers(TableScan scan) {
        List<ColumnCopier> columns = new ArrayList<>();
        for (int columnId : scan.columnIds()) {
            if (columnId != TableScan.SOURCE_COLUMN_ID) {
                columns.add(copiers.computeIfAbsent(
                        scan.table().columns().get(scan.table().findColumnIndex(columnId)), ColumnCopier::new));
            }
        }
        return columns;
    }

    synchronized void replaceDemand(
            AggregateCache.Query owner, List<ColumnCopier> columns, long minRowId, long timestamp) {
        demandsByOwner.put(owner, new Demand(columns, minRowId, timestamp, clock.getMonotonicNanos()));
    }

    synchronized List<AggregateCache.Query> listQueries() {
        return List.copyOf(demandsByOwner.keySet());
    }

    PartialLock getCatchUpLock() {
        return catchUpLock;
    }

    /** Returns an empty log with its own memory and these demands, which it also renews, for one step of a {@link SharedCatchUp}. */
    synchronized DeletedRowLog createStepLog() {
        demandsByOwner.replaceAll((_, demand) ->
                new Demand(demand.columns, demand.minRowId, demand.timestamp, clock.getMonotonicNanos()));
        DeletedRowLog stepLog = new DeletedRowLog(cache.createStepCache(), clock);
        stepLog.demandsByOwner.putAll(demandsByOwner);
        stepLog.copiers.putAll(copiers);
        stepLog.deletionsPerMicrosecond = deletionsPerMicrosecond;
        return stepLog;
    }

    synchronized SharedDemand combineDemands(List<ColumnCopier> ownColumns, long ownMinRowId) {
        List<ColumnCopier> columns = new ArrayList<>(ownColumns);
        long minRowId = ownMinRowId;
        for (Demand demand : demandsByOwner.values()) {
            minRowId = Math.min(minRowId, demand.minRowId);
            for (ColumnCopier column : demand.columns) {
                if (!columns.contains(column)) {
                    columns.add(column);
                }
            }
        }
        // Storage keeps the block addresses of one list of columns.
        columns.sort(Comparator.comparingInt(column -> column.getSchema().id()));
        return new SharedDemand(columns, minRowId);
    }

    /** Returns chunks that cover an interval, and possibly more, or null if its deletions are too many or no longer kept. */
    @Nullable
    List<Chunk> findChunks(TableHistory history, long afterTimestamp, long throughTimestamp, OperatorContext context) {
        if (afterTimestamp == throughTimestamp) {
            return List.of();
        }
        if (!chunkLock.tryLock()) {
            context.callBlocking(() -> {
                chunkLock.lock();
                return true;
            });
        }
        try {
            return selectChunks(history, afterTimestamp, throughTimestamp);
        } finally {
            chunkLock.unlock();
        }
    }

    private @Nullable List<Chunk> selectChunks(TableHistory history, long afterTimestamp, long throughTimestamp) {
        evictChunks(afterTimestamp);
        if (isClosed || (!chunks.isEmpty() && throughTimestamp < chunks.getFirst().afterTimestamp)) {
            Chunk chunk = tryReadChunk(history, afterTimestamp, throughTimestamp);
            return chunk == null ? null : List.of(chunk);
        }
        if (!tryExtendTo(history, afterTimestamp, throughTimestamp)) {
            return null;
        }
        List<Chunk> selected = new ArrayList<>();
        for (Chunk chunk : chunks.reversed()) {
            if (chunk.afterTimestamp < throughTimestamp) {
                selected.add(chunk);
            }
            if (chunk.afterTimestamp <= afterTimestamp) {
                return selected;
            }
        }
        Chunk oldest = tryReadChunk(history, afterTimestamp, chunks.getFirst().afterTimestamp);
        if (oldest == null) {
            return null;
        }
        chunks.addFirst(shareChunk(oldest));
        selected.add(oldest);
        return selected;
    }

    private boolean tryExtendTo(TableHistory history, long afterTimestamp, long throughTimestamp) {
        if (!chunks.isEmpty() && chunks.getLast().throughTimestamp < afterTimestamp - MAX_GAP_MICROS) {
            evictAllChunks();
        }
        long endTimestamp = chunks.isEmpty() ? afterTimestamp : chunks.getLast().throughTimestamp;
        if (throughTimestamp <= endTimestamp) {
            return true;
        }
        Chunk chunk = tryReadChunk(history, endTimestamp, throughTimestamp);
        if (chunk == null && endTimestamp < afterTimestamp) {
            evictAllChunks();
            chunk = tryReadChunk(history, afterTimestamp, throughTimestamp);
        }
        return chunk != null && chunks.add(shareChunk(chunk));
    }

    private Chunk shareChunk(Chunk chunk) {
        chunk.blocks.forEach(block -> block.startSharing(cache));
        return chunk;
    }

    private @Nullable Chunk tryReadChunk(TableHistory history, long afterTimestamp, long throughTimestamp) {
        double intervalMicros = (double) throughTimestamp - (double) afterTimestamp + 1;
        PairArray deletions = new PairArray(
                (int) Math.clamp(1.25 * deletionsPerMicrosecond * intervalMicros, 64, MAX_INITIAL_ROW_COUNT));
        boolean isKept = history.tryVisitDeletions(afterTimestamp, throughTimestamp, (timestamp, rowId) -> {
            if (deletions.getSize() < MAX_CHUNK_ROW_COUNT) {
                deletions.addPair(rowId, timestamp);
            }
        });
        if (!isKept || deletions.getSize() == MAX_CHUNK_ROW_COUNT) {
            return null;
        }
        deletionsPerMicrosecond = deletions.getSize() / intervalMicros;
        deletions.sortByKey();
        List<DeletedRowBlock> blocks = new ArrayList<>(1);
        for (int from = 0; from < deletions.getSize(); from += blocks.getLast().rowIds.length) {
            int to = Math.min(deletions.getSize(), from + Batch.TARGET_ROW_COUNT);
            boolean isSparse = deletions.getKey(to - 1) - deletions.getKey(from) > MAX_DENSE_BLOCK_ID_COUNT;
            blocks.add(
                    new DeletedRowBlock(deletions, from, isSparse ? Math.min(to, from + SPARSE_BLOCK_ROW_COUNT) : to));
        }
        return new Chunk(afterTimestamp, throughTimestamp, blocks);
    }

    /** Evicts what every query has passed, and while memory is short, what the caller has passed. */
    private void evictChunks(long callerTimestamp) {
        long neededTimestamp = Math.min(callerTimestamp, findNeededTimestamp());
        while (!chunks.isEmpty()
                && (cache.isNearlyFull()
                        ? chunks.getFirst().throughTimestamp <= callerTimestamp
                        : chunks.getFirst().throughTimestamp + REORDERING_MICROS <= neededTimestamp)) {
            chunks.removeFirst().blocks.forEach(DeletedRowBlock::stopSharing);
        }
    }

    /** Expires demands, and returns the earliest timestamp of the others, or {@link Long#MAX_VALUE}. */
    private synchronized long findNeededTimestamp() {
        long nowNanos = clock.getMonotonicNanos();
        demandsByOwner.values().removeIf(demand -> nowNanos - demand.createdNanos > DEMAND_EXPIRY_NANOS);
        long timestamp = Long.MAX_VALUE;
        for (Demand demand : demandsByOwner.values()) {
            timestamp = Math.min(timestamp, demand.timestamp);
        }
        return timestamp;
    }

    private void evictAllChunks() {
        chunks.forEach(chunk -> chunk.blocks.forEach(DeletedRowBlock::stopSharing));
        chunks.clear();
    }

    /** Frees the chunks if no query needs them, and returns whether it has. */
    boolean closeIfIdle() {
        if (findNeededTimestamp() != Long.MAX_VALUE || !chunkLock.tryLock()) {
            return false;
        }
        try {
            isClosed = true;
            evictAllChunks();
            return true;
        } finally {
            chunkLock.unlock();
        }
    }
}
