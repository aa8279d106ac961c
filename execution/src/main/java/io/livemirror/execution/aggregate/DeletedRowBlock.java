package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/** Up to one batch of the rows of a {@link DeletedRowLog}, in row id order. Its values are read on first use. Thread-safe. */
final class DeletedRowBlock {
    private static final int OVERHEAD_BYTES = 128;

    /** Rows in fewer row groups are read faster one row group at a time. */
    private static final int MIN_SCATTERED_GROUP_COUNT = 3;

    /** The reading thread may have a low priority. After this wait, another one reads its own columns. */
    private static final long LOAD_TIMEOUT_MILLIS = 250;

    final long[] rowIds;
    final long[] timestamps;

    private final Semaphore loadPermit = new Semaphore(1);
    private volatile @Nullable LoadedValues sharedValues;
    private volatile @Nullable DeletedRowCache cache;
    private long accountedBytes;

    /**
     * Some columns of the rows from {@code fromIndex} to {@code toIndex}.
     *
     * @param vectors has null for a column that was not copied
     */
    record LoadedValues(int fromIndex, int toIndex, List<ColumnCopier> columns, List<@Nullable ColumnVector> vectors) {
        @Nullable
        ColumnVector findVector(ColumnCopier column) {
            int index = columns.indexOf(column);
            return index < 0 ? null : vectors.get(index);
        }

        long estimateBytes() {
            int rowCount = toIndex - fromIndex;
            long byteCount = (long) OVERHEAD_BYTES * vectors.size();
            for (ColumnVector vector : vectors) {
                byteCount += switch (vector) {
                    case null -> 0L;
                    case DictionaryVector _ -> (Integer.BYTES + 1L) * rowCount;
                    case LongVector longs -> (long) Long.BYTES * longs.values().length + rowCount;
                    case BytesVector bytes -> bytes.data().length + (2L * Integer.BYTES + 1) * bytes.starts().length;
                };
            }
            return byteCount;
        }
    }

    /** Copies a range of (row id, timestamp) pairs. */
    DeletedRowBlock(PairArray deletions, int from, int to) {
        rowIds = new long[to - from];
        timestamps = new long[to - from];
        for (int index = 0; index < rowIds.length; index++) {
            rowIds[index] = deletions.getKey(from + index);
            timestamps[index] = deletions.getValue(from + index);
        }
    }

    int countRowsBefore(long rowId) {
        if (rowId <= rowIds[0] || rowId > rowIds[rowIds.length - 1]) {
            return rowId <= rowIds[0] ? 0 : rowIds.length;
        }
        int index = Arrays.binarySearch(rowIds, rowId);
        return index < 0 ? -index - 1 : index;
    }

    synchronized void startSharing(DeletedRowCache owner) {
        cache = owner;
        accountedBytes = OVERHEAD_BYTES + 2L * Long.BYTES * rowIds.length;
        owner.addBytes(accountedBytes);
    }

    synchronized void stopSharing() {
        Objects.requireNonNull(cache).addBytes(-accountedBytes);
        cache = null;
    }

    /** Returns values that usually include {@code columns} of the rows from {@code minRowId}. */
    LoadedValues getValues(
            DeletedRowLog log,
            TableHistory history,
            TableSchema table,
            List<ColumnCopier> columns,
            long minRowId,
            OperatorContext context) {
        LoadedValues values = sharedValues;
        if (values != null) {
            return values;
        }
        if (cache == null || !(loadPermit.tryAcquire() || context.callBlocking(this::tryAwaitPermit))) {
            return readValues(history, table, columns, minRowId);
        }
        try {
            values = sharedValues;
            if (values == null) {
                DeletedRowLog.SharedDemand demand = log.combineDemands(columns, minRowId);
                values = readSharedValues(history, table, demand);
                shareValues(values);
            }
            return values;
        } finally {
            loadPermit.release();
        }
    }

    private boolean tryAwaitPermit() {
        try {
            return loadPermit.tryAcquire(LOAD_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private synchronized void shareValues(LoadedValues values) {
        DeletedRowCache owner = cache;
        // The limit can be exceeded by one block, which makes the logs evict their oldest chunks.
        if (owner != null && owner.hasRoom()) {
            long byteCount = values.estimateBytes();
            accountedBytes += byteCount;
            owner.addBytes(byteCount);
            sharedValues = values;
        }
    }

    private LoadedValues readSharedValues(TableHistory history, TableSchema table, DeletedRowLog.SharedDemand demand) {
        int fromIndex = countRowsBefore(demand.minRowId());
        if (fromIndex < rowIds.length
                && !demand.columns().isEmpty()
                && history.countRowGroups(rowIds[fromIndex], rowIds[rowIds.length - 1] + 1)
                        >= MIN_SCATTERED_GROUP_COUNT) {
            try {
                List<@Nullable ColumnVector> vectors = ColumnCopier.tryCopyRows(
                        history, table, demand.columns(), Arrays.copyOfRange(rowIds, fromIndex, rowIds.length));
                if (vectors != null) {
                    return new LoadedValues(fromIndex, rowIds.length, demand.columns(), vectors);
                }
            } catch (LivemirrorException _) {
                // The other path finds the column that has failed, and omits only that one.
            }
        }
        return readValues(history, table, demand.columns(), demand.minRowId());
    }

    /** Reads from {@code minRowId} until a row is no longer stored, or is stored under a later definition. */
    private LoadedValues readValues(
            TableHistory history, TableSchema table, List<ColumnCopier> columns, long minRowId) {
        int fromIndex = countRowsBefore(minRowId);
        List<ColumnCopier.@Nullable Copy> copies = new ArrayList<>();
        for (ColumnCopier column : columns) {
            copies.add(column.isColumnOf(table) ? column.startCopy(rowIds.length - fromIndex) : null);
        }
        MutableInteger toIndex = new MutableInteger(fromIndex);
        history.tryVisitRows(Arrays.copyOfRange(rowIds, fromIndex, rowIds.length), (reader, rowIndexes) -> {
            if (reader.getSchemaVersion() > table.version()) {
                return false;
            }
            for (int index = 0; index < copies.size(); index++) {
                ColumnCopier.Copy copy = copies.get(index);
                if (copy != null && !tryAppendRows(copy, reader, rowIndexes)) {
                    copies.set(index, null);
                }
            }
            toIndex.addAndGet(rowIndexes.length);
            return true;
        });
        List<@Nullable ColumnVector> vectors = new ArrayList<>();
        copies.forEach(copy -> vectors.add(copy == null ? null : copy.buildVector()));
        return new LoadedValues(fromIndex, toIndex.get(), columns, vectors);
    }

    private static boolean tryAppendRows(ColumnCopier.Copy copy, RowGroupReader reader, int[] rowIndexes) {
        try {
            return copy.tryAppendRows(reader, rowIndexes);
        } catch (LivemirrorException _) {
            // Only a query that needs the column may fail. It repeats the read.
            return false;
        }
    }
}
