package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The values of recently deleted rows, which all cached queries share. Reading such a value from its row group is a cache
 * miss or worse, so the first query that needs a column copies it here. Thread-safe.
 */
final class DeletedRowCache {
    /** Covers a standby replica's refresh of every second run. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long OVERFLOW_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** With more deletions than this between two runs, a query scans again. */
    private static final int MAX_CHUNK_ROW_COUNT = 1 << 20;

    private static final int MAX_COPIED_ROW_COUNT = 1 << 17;
    private static final int MAX_AVERAGE_VALUE_BYTES = 64;
    private static final int CHUNK_OVERHEAD_BYTES = 256;

    private final long limitBytes;
    private final Clock clock;
    private final AtomicLong retainedBytes = new AtomicLong();

    /** The chunks of a table cover consecutive intervals. The map's lock of a key guards its list. */
    private final Map<Long, Deque<Chunk>> chunksByHistoryId = new ConcurrentHashMap<>();

    private volatile long lastEvictionNanos;
    private volatile long usableFromNanos;

    DeletedRowCache(long limitBytes, Clock clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
        lastEvictionNanos = clock.getMonotonicNanos();
        usableFromNanos = lastEvictionNanos;
    }

    /** Returns false for a while after an overflow, because each query would copy rows that are evicted before the next. */
    boolean hasRoom() {
        return clock.getMonotonicNanos() - usableFromNanos >= 0;
    }

    /** The values of one column for the rows of a chunk from {@code firstIndex}. */
    record Values(ColumnSchema column, int firstIndex, ColumnVector vector) {}

    /** The deletions of one interval, in row id order. */
    final class Chunk {
        final long afterTimestamp;
        final long throughTimestamp;
        final long[] rowIds;
        final long[] timestamps;
        private final long createdNanos = clock.getMonotonicNanos();
        private final Map<Integer, Values> valuesByColumnId = new ConcurrentHashMap<>();
        private long byteCount;
        private boolean isEvicted;

        private Chunk(long afterTimestamp, long throughTimestamp, PairArray deletions) {
            this.afterTimestamp = afterTimestamp;
            this.throughTimestamp = throughTimestamp;
            deletions.sortByKey();
            rowIds = new long[deletions.getSize()];
            timestamps = new long[rowIds.length];
            for (int index = 0; index < rowIds.length; index++) {
                rowIds[index] = deletions.getKey(index);
                timestamps[index] = deletions.getValue(index);
            }
            addBytes(CHUNK_OVERHEAD_BYTES + 2L * Long.BYTES * rowIds.length);
        }

        int countRowsBefore(long rowId) {
            int index = Arrays.binarySearch(rowIds, rowId);
            return index < 0 ? -index - 1 : index;
        }

        /** Returns a column for at least the rows from {@code minRowId}, or null if the caller must read them itself. */
        @Nullable
        Values findValues(TableHistory history, TableSchema table, ColumnSchema column, long minRowId) {
            int firstIndex = countRowsBefore(minRowId);
            Values values = valuesByColumnId.get(column.id());
            if (values != null && values.firstIndex <= firstIndex && values.column.equals(column)) {
                return values;
            }
            int rowCount = rowIds.length - firstIndex;
            if (retainedBytes.get() > limitBytes || rowCount > MAX_COPIED_ROW_COUNT) {
                return null;
            }
            VectorBuffer buffer = new VectorBuffer(column.type().getStoredType());
            long[] copiedRowIds = Arrays.copyOfRange(rowIds, firstIndex, rowIds.length);
            if (history.hasRowCopies()) {
                history.prefetchRows(copiedRowIds);
            }
            if (!history.tryVisitRows(
                    copiedRowIds,
                    (reader, rows) ->
                            reader.getSchemaVersion() <= table.version() && copyValues(reader, column, rows, buffer))) {
                return null;
            }
            values = new Values(column, firstIndex, buffer.toVector());
            valuesByColumnId.put(column.id(), values);
            // The arrays of a buffer are on average half as long again as its rows.
            addBytes(CHUNK_OVERHEAD_BYTES + ((Long.BYTES + 1L) * rowCount + buffer.getDataSize()) * 3 / 2);
            return values;
        }

        private synchronized void addBytes(long addedBytes) {
            if (!isEvicted) {
                byteCount += addedBytes;
                if (retainedBytes.addAndGet(addedBytes) > limitBytes) {
                    usableFromNanos = clock.getMonotonicNanos() + OVERFLOW_PAUSE_NANOS;
                }
            }
        }

        private synchronized void markEvicted() {
            addBytes(-byteCount);
            isEvicted = true;
        }
    }

    private static boolean copyValues(RowGroupReader reader, ColumnSchema schema, int[] rows, VectorBuffer target) {
        EncodedColumn column =
                ColumnAdapter.adaptColumn(reader.findColumn(schema.id()), schema, rows[rows.length - 1] + 1);
        if (column.getType().getPhysicalType() != PhysicalType.LONG
                && column.getMaxByteLength() > MAX_AVERAGE_VALUE_BYTES
                && column.sumByteLengths(rows, 0, rows.length) > (long) MAX_AVERAGE_VALUE_BYTES * rows.length) {
            return false;
        }
        column.gather(rows, 0, rows.length, target);
        return true;
    }

    /** Returns chunks that cover an interval, and possibly more, or null if storage no longer has its deletions. */
    @Nullable
    List<Chunk> findChunks(TableHistory history, long afterTimestamp, long throughTimestamp) {
        List<Chunk> selected = new ArrayList<>();
        if (afterTimestamp == throughTimestamp) {
            return selected;
        }
        chunksByHistoryId.compute(history.getId(), (_, previous) -> {
            Deque<Chunk> chunks = previous == null ? new ArrayDeque<>() : previous;
            if (tryCoverInterval(chunks, history, afterTimestamp, throughTimestamp)) {
                for (Chunk chunk : chunks) {
                    if (chunk.throughTimestamp > afterTimestamp && chunk.afterTimestamp < throughTimestamp) {
                        selected.add(chunk);
                    }
                }
            }
            return evictOldChunks(chunks);
        });
        return selected.isEmpty() ? null : selected;
    }

    private boolean tryCoverInterval(
            Deque<Chunk> chunks, TableHistory history, long afterTimestamp, long throughTimestamp) {
        if (!chunks.isEmpty() && chunks.getLast().throughTimestamp < afterTimestamp) {
            chunks.forEach(Chunk::markEvicted);
            chunks.clear();
        }
        long start = chunks.isEmpty() ? afterTimestamp : chunks.getFirst().afterTimestamp;
        long end = chunks.isEmpty() ? afterTimestamp : chunks.getLast().throughTimestamp;
        return (afterTimestamp >= start || tryReadChunk(history, afterTimestamp, start, chunks::addFirst))
                && (throughTimestamp <= end || tryReadChunk(history, end, throughTimestamp, chunks::addLast));
    }

    private boolean tryReadChunk(
            TableHistory history, long afterTimestamp, long throughTimestamp, Consumer<Chunk> consumer) {
        PairArray deletions = new PairArray(256);
        boolean isKept = history.tryVisitDeletions(afterTimestamp, throughTimestamp, (timestamp, rowId) -> {
            if (deletions.getSize() < MAX_CHUNK_ROW_COUNT) {
                deletions.addPair(rowId, timestamp);
            }
        });
        if (!isKept || deletions.getSize() == MAX_CHUNK_ROW_COUNT) {
            return false;
        }
        consumer.accept(new Chunk(afterTimestamp, throughTimestamp, deletions));
        return true;
    }

    /** Returns {@code chunks}, or null if none is left. */
    private @Nullable Deque<Chunk> evictOldChunks(Deque<Chunk> chunks) {
        long nowNanos = clock.getMonotonicNanos();
        while (!chunks.isEmpty()
                && (nowNanos - chunks.getFirst().createdNanos > RETENTION_NANOS || retainedBytes.get() > limitBytes)) {
            chunks.removeFirst().markEvicted();
        }
        return chunks.isEmpty() ? null : chunks;
    }

    void evictIdleTables() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - lastEvictionNanos > RETENTION_NANOS) {
            lastEvictionNanos = nowNanos;
            chunksByHistoryId
                    .keySet()
                    .forEach(id -> chunksByHistoryId.computeIfPresent(id, (_, chunks) -> evictOldChunks(chunks)));
        }
    }
}
