package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.aggregate.JoinSnapshot.Position;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of a join of two tables in one source, or of one table, which all queries of that join share. Thread-safe.
 *
 * <p>The indexes list exactly the rows that are visible at {@link #end}. A query with a later snapshot appends a chunk. It has every row
 * that was inserted or deleted in between, and every indexed row with the key of such a row of the other table. A pair is visible
 * where both of its rows are, so the chunk gives the difference between any two snapshots in its interval, and a change on both sides
 * counts once. See journal/decisions/cached-joins.md.
 */
final class JoinLog {
    /** As long as storage keeps changes on request. */
    static final long MAX_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final long LOCK_TIMEOUT_MILLIS = 10_000;
    /** Building the indexes costs several scans, so a log that keeps losing them waits this long. */
    private static final long REBUILD_DELAY_MICROS =
            Thresholds.chooseValue("JoinLog.REBUILD_DELAY_MICROS", 5_000_000, 10_000, 100_000);
    /** The snapshots of different gateways arrive slightly out of order. */
    private static final long REORDERING_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    private static final int MAX_CHUNK_ROW_COUNT = 1 << 21;
    private static final int HEAP_BYTES_PER_CHUNK_ROW = 1024;

    private final List<KeyedTable> tables;
    private final List<ChangedRows.Columns> columns;
    private final JoinCacheMemory memory;
    private final int maxRowCount;
    private final PartialLock lock = new PartialLock();
    private final Map<Object, Demand> demandsByOwner = new ConcurrentHashMap<>();

    // Guarded by the lock.
    private final MemoryReservation reservation;
    private final List<RowIdIndex> indexes = new ArrayList<>();
    /** They cover consecutive intervals up to {@link #end}. */
    private final Deque<Chunk> chunks = new ArrayDeque<>();

    private volatile @Nullable Position start;
    private volatile @Nullable Position end;
    private long nextBuildTimestamp = Long.MIN_VALUE;
    private boolean isClosed;

    /** {@code rows} includes all whose visibility changes between {@code start} and {@code end}. */
    private record Chunk(
            Position start, Position end, JoinedRows rows, JoinedRows added, JoinedRows removed, long byteCount) {
        static Chunk of(Position start, Position end, JoinedRows rows) {
            long byteCount = 256
                    + 16L * rows.getRowCount()
                    + rows.tables().stream()
                            .mapToLong(ChangedRows::estimateBytes)
                            .sum();
            return new Chunk(
                    start, end, rows, rows.selectDifference(end, start), rows.selectDifference(start, end), byteCount);
        }
    }

    /** A query needs the changes after {@code timestamp}, unless it has not run again by {@code expiryTimestamp}. */
    private record Demand(long timestamp, long expiryTimestamp) {}

    /** What turns the rows of one snapshot into those of another. A row can be in both lists, so additions must come first. */
    record Difference(List<JoinedRows> added, List<JoinedRows> removed) {}

    /** The inserted and deleted rows of one table, and the hashes of their keys. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record TableChanges(ChangedRows rows, long[] hashes) {}

    JoinLog(List<KeyedTable> tables, JoinCacheMemory memory) {
        this.tables = tables;
        this.memory = memory;
        columns = tables.stream().map(ChangedRows.Columns::new).toList();
        reservation = memory.heap().createReservation();
        maxRowCount = Math.clamp(memory.heap().getLimitBytes() / HEAP_BYTES_PER_CHUNK_ROW, 1, MAX_CHUNK_ROW_COUNT);
    }

    /** States that {@code owner} will next need the columns of {@code inputs} for the changes after {@code timestamp}. */
    void recordDemand(Object owner, List<JoinInput> inputs, long timestamp, long durationMicros) {
        demandsByOwner.put(owner, new Demand(timestamp, timestamp + durationMicros));
        demandsByOwner.values().removeIf(demand -> demand.expiryTimestamp < timestamp);
        for (int table = 0; table < inputs.size(); table++) {
            columns.get(table).recordUse(inputs.get(table).scan().columnIds(), timestamp + durationMicros);
        }
    }

    /** Returns the end of the log if it has all changes from {@code position} to there, and otherwise null. */
    @Nullable
    Position findEndAfter(Position position) {
        Position first = start;
        Position last = end;
        return first != null
                        && last != null
                        && first.isComparable(position)
                        && !first.isAfter(position)
                        && !position.isAfter(last)
                ? last
                : null;
    }

    /** Returns the difference from {@code previous} to {@code snapshot}, or null if it is not known. */
    @Nullable
    Difference findDifference(Position previous, JoinSnapshot snapshot, OperatorContext context) {
        Position current = snapshot.position();
        boolean isForward = current.isAfter(previous);
        Position from = isForward ? previous : current;
        Position to = isForward ? current : previous;
        List<Chunk> available = new ArrayList<>();
        runLocked(context, () -> {
            if (tryExtend(from, snapshot, context)) {
                available.addAll(chunks);
                evictChunks(current.timestamp());
            }
        });
        if (!to.isAfter(from)) {
            return new Difference(List.of(), List.of());
        } else if (available.isEmpty()
                || available.getFirst().start.isAfter(from)
                || to.isAfter(available.getLast().end)) {
            return null;
        }
        List<JoinedRows> added = new ArrayList<>();
        List<JoinedRows> removed = new ArrayList<>();
        for (Chunk chunk : available) {
            if (!from.isAfter(chunk.start) && !chunk.end.isAfter(to)) {
                added.add(chunk.added);
                removed.add(chunk.removed);
            } else if (chunk.end.isAfter(from) && to.isAfter(chunk.start)) {
                Position begin = from.isAfter(chunk.start) ? from : chunk.start;
                Position stop = chunk.end.isAfter(to) ? to : chunk.end;
                added.add(chunk.rows.selectDifference(stop, begin));
                removed.add(chunk.rows.selectDifference(begin, stop));
            }
        }
        return isForward ? new Difference(added, removed) : new Difference(removed, added);
    }

    /** Returns the rows of the join at {@code snapshot} that have one of the visible {@code rowIds} of a table, or null if they are not known. */
    @Nullable
    JoinedRows findMatches(int table, long[] rowIds, JoinSnapshot snapshot, OperatorContext context) {
        PairArray listed = new PairArray(rowIds.length);
        Arrays.stream(rowIds).forEach(rowId -> listed.addPair(rowId, ChangedRows.NOT_DELETED));
        ChangedRows rows = new ChangedRows(columns.get(table), listed);
        if (tables.size() == 1) {
            return JoinedRows.ofTable(rows);
        }
        ColumnVector[] keys = rows.tryReadKeys(snapshot.histories().get(table));
        if (keys == null) {
            return null;
        }
        Position position = snapshot.position();
        PairArray candidates = new PairArray(rowIds.length);
        AtomicBoolean isComplete = new AtomicBoolean();
        runLocked(
                context,
                () -> isComplete.set(tryExtend(position, snapshot, context)
                        && indexes.get(1 - table)
                                .tryCollectRows(
                                        KeyedTable.hashKeys(keys, rowIds.length),
                                        candidates,
                                        ChangedRows.NOT_DELETED,
                                        maxRowCount)
                        // The index lacks the rows that were deleted after the snapshot.
                        && tryListDeletions(1 - table, position, Objects.requireNonNull(end), snapshot, candidates)));
        if (!isComplete.get()) {
            return null;
        }
        PairArray visible = new PairArray(candidates.getSize());
        for (int index = 0; index < candidates.getSize(); index++) {
            if (candidates.getKey(index) < position.getEndRowId(1 - table)) {
                visible.addPair(candidates.getKey(index), ChangedRows.NOT_DELETED);
            }
        }
        ChangedRows others = new ChangedRows(columns.get(1 - table), visible);
        return JoinedRows.tryJoin(
                table == 0 ? List.of(rows, others) : List.of(others, rows), snapshot.histories(), maxRowCount);
    }

    private void runLocked(OperatorContext context, Runnable action) {
        lock.tryRunLocked(LOCK_TIMEOUT_MILLIS, context, () -> {
            action.run();
            start = chunks.isEmpty() ? end : chunks.getFirst().start;
        });
    }

    /** Returns whether the log ends at or after {@code snapshot}. A new log starts at {@code from}. */
    private boolean tryExtend(Position from, JoinSnapshot snapshot, OperatorContext context) {
        Position position = snapshot.position();
        if (isClosed) {
            return false;
        } else if (end != null && !position.isAfter(end)) {
            return position.isComparable(end);
        } else if (end != null && position.timestamp() < end.timestamp()) {
            return false;
        }
        if (end != null && !(position.isComparable(end) && tryAppendChunk(end, snapshot, true))) {
            clear();
        }
        if (end == null
                && position.timestamp() >= nextBuildTimestamp
                && (tables.size() == 1 || position.timestamp() - from.timestamp() <= MAX_INTERVAL_MICROS)) {
            nextBuildTimestamp = position.timestamp() + (tables.size() == 1 ? 0 : REBUILD_DELAY_MICROS);
            try {
                end = tryBuildIndexes(snapshot, from.timestamp(), context) ? position : null;
            } finally {
                if (end == null) {
                    clear();
                }
            }
            if (end != null && position.isAfter(from)) {
                tryAppendChunk(from, snapshot, false);
            }
        }
        snapshot.requestRetention(lock, position.timestamp());
        return end != null;
    }

    private boolean tryBuildIndexes(JoinSnapshot snapshot, long retainedTimestamp, OperatorContext context) {
        AtomicBoolean hasMemory = new AtomicBoolean(true);
        for (int table = 0; tables.size() > 1 && table < tables.size() && hasMemory.get(); table++) {
            TableHistory history = snapshot.histories().get(table);
            List<TableHistory.Span> spans = history.listSpans(history.getFloorRowId(), history.getEndRowId());
            RowIdIndex index =
                    new RowIdIndex(history.getFloorRowId(), history.getEndRowId() - history.getFloorRowId(), memory);
            indexes.add(index);
            long rowCount = PartialUpdater.countVisibleRows(spans);
            hasMemory.set(index.tryReserveRows(rowCount));
            for (int spanIndex = 0; spanIndex < spans.size() && hasMemory.get(); spanIndex++) {
                snapshot.requestRetention(lock, retainedTimestamp);
                tables.get(table)
                        .scanKeys(
                                snapshot.source(),
                                spans.get(spanIndex),
                                new long[0],
                                context,
                                (span, rows, hashes) -> hasMemory.set(hasMemory.get()
                                        && index.tryAddRows(hashes, span.view().getRowIds(rows))));
            }
            context.addCounter("Rows indexed for joins", rowCount);
        }
        return hasMemory.get();
    }

    /** Returns false if the indexes cannot follow. If only the chunk is too large, the log starts again after it. */
    private boolean tryAppendChunk(Position start, JoinSnapshot snapshot, boolean updatesIndexes) {
        List<PairArray> rowIds = new ArrayList<>();
        List<TableChanges> changes = new ArrayList<>();
        for (int table = 0; table < tables.size(); table++) {
            PairArray changedIds = tryListChanges(table, start, snapshot);
            if (changedIds == null) {
                return false;
            }
            ChangedRows rows = new ChangedRows(columns.get(table), changedIds);
            ColumnVector[] keys = rows.tryReadKeys(snapshot.histories().get(table));
            if (keys == null) {
                return false;
            }
            rowIds.add(changedIds);
            changes.add(new TableChanges(rows, KeyedTable.hashKeys(keys, rows.rowIds.length)));
        }
        JoinedRows rows = tryJoinChanges(changes, rowIds, snapshot);
        // Nothing below can be cancelled, so the indexes always match the end.
        for (int table = 0; updatesIndexes && table < indexes.size(); table++) {
            if (!tryUpdateIndex(indexes.get(table), changes.get(table), start.getEndRowId(table))) {
                return false;
            }
        }
        end = snapshot.position();
        if (rows == null) {
            chunks.clear();
        } else {
            chunks.add(Chunk.of(start, end, rows));
        }
        return true;
    }

    private @Nullable PairArray tryListChanges(int table, Position start, JoinSnapshot snapshot) {
        long firstRowId = start.getEndRowId(table);
        long endRowId = snapshot.position().getEndRowId(table);
        PairArray rowIds = new PairArray(Math.clamp(4 * (endRowId - firstRowId), 16, maxRowCount));
        if (endRowId - firstRowId > maxRowCount
                || !tryListDeletions(table, start, snapshot.position(), snapshot, rowIds)) {
            return null;
        }
        for (long rowId = firstRowId; rowId < endRowId; rowId++) {
            rowIds.addPair(rowId, ChangedRows.NOT_DELETED);
        }
        return rowIds;
    }

    private boolean tryListDeletions(
            int table, Position start, Position stop, JoinSnapshot snapshot, PairArray rowIds) {
        return start.timestamp() == stop.timestamp()
                || (snapshot.histories()
                                .get(table)
                                .tryVisitDeletions(start.timestamp(), stop.timestamp(), (timestamp, rowId) -> {
                                    if (rowIds.getSize() <= maxRowCount) {
                                        rowIds.addPair(rowId, timestamp);
                                    }
                                })
                        && rowIds.getSize() <= maxRowCount);
    }

    /** Adds the unchanged rows that the changes match to {@code rowIds}, and reads the columns that queries will need. */
    private @Nullable JoinedRows tryJoinChanges(
            List<TableChanges> changes, List<PairArray> rowIds, JoinSnapshot snapshot) {
        List<ChangedRows> rows = new ArrayList<>();
        for (int table = 0; table < tables.size(); table++) {
            if (tables.size() == 1) {
                rows.add(changes.getFirst().rows);
            } else if (indexes.get(table)
                    .tryCollectRows(
                            changes.get(1 - table).hashes, rowIds.get(table), ChangedRows.NOT_DELETED, maxRowCount)) {
                rows.add(new ChangedRows(columns.get(table), rowIds.get(table)));
            } else {
                return null;
            }
            // A query that needs a column which is not loaded here tries again.
            boolean _ = rows.getLast()
                    .tryLoadColumns(
                            columns.get(table).listUsedIds(snapshot.position().timestamp()),
                            snapshot.histories().get(table));
        }
        return tables.size() == 1
                ? JoinedRows.ofTable(rows.getFirst())
                : JoinedRows.tryJoin(rows, snapshot.histories(), maxRowCount);
    }

    private static boolean tryUpdateIndex(RowIdIndex index, TableChanges changes, long firstNewRowId) {
        long[] hashes = new long[changes.hashes.length];
        long[] rowIds = new long[hashes.length];
        int count = 0;
        index.touchSlots(changes.hashes);
        for (int row = 0; row < hashes.length; row++) {
            long rowId = changes.rows.rowIds[row];
            if (changes.rows.deletionTimestamps[row] == ChangedRows.NOT_DELETED) {
                hashes[count] = changes.hashes[row];
                rowIds[count++] = rowId;
            } else if (rowId < firstNewRowId) {
                index.removeRow(changes.hashes[row], rowId);
            }
        }
        return index.tryAddRows(hashes, Arrays.copyOf(rowIds, count));
    }

    /** Evicts what every query has passed, and then the oldest chunks for which there is no memory. */
    private void evictChunks(long timestamp) {

        long neededTimestamp =
                demandsByOwner.values().stream().mapToLong(Demand::timestamp).reduce(timestamp, Math::min);
        long byteCount = chunks.stream().mapToLong(Chunk::byteCount).sum();
        while (!chunks.isEmpty()
                && (chunks.getFirst().end.timestamp() + REORDERING_MICROS <= neededTimestamp
                        || !reservation.tryResize(byteCount))) {
            byteCount -= chunks.removeFirst().byteCount;
        }
        reservation.tryResize(byteCount);
    }

    private void clear() {
        indexes.forEach(RowIdIndex::close);
        indexes.clear();
        chunks.clear();
        reservation.close();
        end = null;
    }

    /** Frees the log unless a query is using it, and returns whether it has. */
    boolean tryClose() {
        return lock.tryRunNow(() -> {
            isClosed = true;
            clear();
        });
    }
}
