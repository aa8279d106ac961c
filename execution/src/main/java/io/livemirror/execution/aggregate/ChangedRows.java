package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some row versions of one table in one source, in row id order. Their columns are read on first use. Thread-safe. */
final class ChangedRows {
    static final long NOT_DELETED = Long.MAX_VALUE;

    final long[] rowIds;
    /** {@link #NOT_DELETED} for a row that outlives the interval for which it was listed. */
    final long[] deletionTimestamps;

    private final Columns columns;
    private final Map<Integer, ColumnVector> vectorsByColumnId = new ConcurrentHashMap<>();

    /** The columns of a table that queries have recently read. They are read together, which opens each row group once. Thread-safe. */
    static final class Columns {
        private final KeyedTable table;
        private final Map<Integer, ColumnCopier> copiersByColumnId = new ConcurrentHashMap<>();
        private final Map<Integer, Long> expiryTimestampsByColumnId = new ConcurrentHashMap<>();

        Columns(KeyedTable table) {
            this.table = table;
        }

        void recordUse(List<Integer> columnIds, long expiryTimestamp) {
            columnIds.forEach(columnId -> expiryTimestampsByColumnId.merge(columnId, expiryTimestamp, Math::max));
        }

        List<Integer> listUsedIds(long timestamp) {
            expiryTimestampsByColumnId.values().removeIf(expiryTimestamp -> expiryTimestamp < timestamp);
            return Stream.concat(table.keyColumnIds().stream(), expiryTimestampsByColumnId.keySet().stream())
                    .distinct()
                    .toList();
        }

        private ColumnCopier getCopier(int columnId) {
            return copiersByColumnId.computeIfAbsent(
                    columnId,
                    _ -> new ColumnCopier(
                            table.schema().columns().get(table.schema().findColumnIndex(columnId))));
        }
    }

    /** {@code rows} has row ids with their deletion timestamps. Of the pairs of one row, the first counts. */
    ChangedRows(Columns columns, PairArray rows) {
        this.columns = columns;
        rows.sortByKey();
        long[] ids = new long[rows.getSize()];
        long[] timestamps = new long[ids.length];
        int count = 0;
        for (int index = 0; index < ids.length; index++) {
            ids[count] = rows.getKey(index);
            timestamps[count] = rows.getValue(index);
            count += count > 0 && ids[count - 1] == ids[count] ? 0 : 1;
        }
        rowIds = Arrays.copyOf(ids, count);
        deletionTimestamps = Arrays.copyOf(timestamps, count);
    }

    boolean isVisible(int row, long timestamp, long endRowId) {
        return rowIds[row] < endRowId && deletionTimestamps[row] > timestamp;
    }

    /** Returns false if a row is no longer stored or has a later definition, or if a column's values are too long for a copy. */
    boolean tryLoadColumns(List<Integer> columnIds, TableHistory history) {
        List<Integer> missingIds = new ArrayList<>(0);
        for (int columnId : columnIds) {
            if (columnId != TableScan.SOURCE_COLUMN_ID
                    && !vectorsByColumnId.containsKey(columnId)
                    && !missingIds.contains(columnId)) {
                missingIds.add(columnId);
            }
        }
        if (missingIds.isEmpty()) {
            return true;
        }
        List<ColumnCopier.Copy> copies = missingIds.stream()
                .map(id -> columns.getCopier(id).startCopy(rowIds.length))
                .toList();
        BitSet skippedColumns = new BitSet();
        if (!history.tryVisitRows(rowIds, (reader, rowIndexes) -> {
            if (reader.getSchemaVersion() > columns.table.schema().version()) {
                return false;
            }
            for (int index = 0; index < copies.size(); index++) {
                if (!skippedColumns.get(index) && !copies.get(index).tryAppendRows(reader, rowIndexes)) {
                    skippedColumns.set(index);
                }
            }
            return true;
        })) {
            return false;
        }
        for (int index = 0; index < copies.size(); index++) {
            if (!skippedColumns.get(index)) {
                vectorsByColumnId.putIfAbsent(
                        missingIds.get(index), copies.get(index).buildVector());
            }
        }
        return skippedColumns.isEmpty();
    }

    /** Returns a loaded column. */
    ColumnVector getColumn(int columnId) {
        return Objects.requireNonNull(vectorsByColumnId.get(columnId));
    }

    /** Returns the join keys, or null if they cannot be read. */
    ColumnVector @Nullable [] tryReadKeys(TableHistory history) {
        List<Integer> keyIds = columns.table.keyColumnIds();
        return tryLoadColumns(keyIds, history)
                ? keyIds.stream().map(this::getColumn).toArray(ColumnVector[]::new)
                : null;
    }

    long estimateBytes() {
        long byteCount = 2L * Long.BYTES * rowIds.length;
        for (ColumnVector vector : vectorsByColumnId.values()) {
            byteCount += vector instanceof DictionaryVector
                    ? (long) Integer.BYTES * rowIds.length
                    : Vectors.measureVector(vector, rowIds.length);
        }
        return byteCount;
    }
}
