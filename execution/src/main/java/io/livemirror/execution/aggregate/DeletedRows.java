package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.BatchFilter;
import io.livemirror.execution.scan.ColumnRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The rows of a range of ids that were deleted between two snapshots. For one thread. */
final class DeletedRows {
    /** A smaller batch gets new arrays, so that a session's thread which corrects small tables keeps none. */
    private static final int MIN_REUSED_ROW_COUNT = 256;

    private static final int MAX_REUSED_COLUMN_COUNT = 6;

    /** By column. A sink does not keep its batch, and a new array costs more than filling it. */
    private static final ThreadLocal<long[][]> LONG_ARRAYS =
            ThreadLocal.withInitial(() -> new long[MAX_REUSED_COLUMN_COUNT][0]);

    private final List<Selection> selections = new ArrayList<>();
    private final long firstRowId;
    private long rowCount;

    /** Some rows of a block, by their ascending indexes in it. */
    private record Selection(DeletedRowBlock block, int[] indexes) {}

    /** The same, by their indexes in the vectors of the stored columns of a scan. */
    private record Slice(ColumnVector[] vectors, int[] indexes) {}

    /** Selects the deletions in ({@code afterTimestamp}, {@code throughTimestamp}], which {@code chunks} cover. */
    DeletedRows(
            List<DeletedRowLog.Chunk> chunks,
            long afterTimestamp,
            long throughTimestamp,
            long firstRowId,
            long endRowId) {
        this.firstRowId = firstRowId;
        for (int index = 0; index < chunks.size() && firstRowId < endRowId; index++) {
            for (DeletedRowBlock block : chunks.get(index).blocks()) {
                int from = block.countRowsBefore(firstRowId);
                int to = block.countRowsBefore(endRowId);
                if (from < to) {
                    selectRows(block, from, to, afterTimestamp, throughTimestamp);
                }
            }
        }
    }

    private void selectRows(DeletedRowBlock block, int from, int to, long afterTimestamp, long throughTimestamp) {
        int[] indexes = new int[to - from];
        long[] timestamps = block.timestamps;
        int count = 0;
        for (int index = from; index < to; index++) {
            indexes[count] = index;
            count += timestamps[index] > afterTimestamp && timestamps[index] <= throughTimestamp ? 1 : 0;
        }
        if (count > 0) {
            selections.add(new Selection(block, count == indexes.length ? indexes : Arrays.copyOf(indexes, count)));
            rowCount += count;
        }
    }

    long getRowCount() {
        return rowCount;
    }

    /** Outputs the rows that pass the filter with {@code ranges}, once. Returns false if one is no longer stored. */
    boolean tryScanRows(
            DeletedRowLog log,
            ListedRowScanner rows,
            BatchFilter filter,
            List<ColumnRange> ranges,
            BatchSink sink,
            OperatorContext context) {
        if (rowCount == 0) {
            return true;
        }
        List<ColumnCopier> columns = log.listCopiers(rows.scan());
        LongArrayList uncopiedRowIds = new LongArrayList();
        List<Slice> slices = new ArrayList<>();
        int batchRowCount = 0;
        for (Selection selection : selections) {
            if (batchRowCount + selection.indexes.length > Batch.TARGET_ROW_COUNT) {
                filter.outputAcceptedRows(concatenateSlices(rows, slices, batchRowCount), ranges, sink);
                slices.clear();
                batchRowCount = 0;
                ThreadBudget.checkCancellation();
            }
            Slice slice = findSlice(
                    selection,
                    selection.block.getValues(log, rows.history(), rows.scan().table(), columns, firstRowId, context),
                    columns);
            if (slice == null) {
                Arrays.stream(selection.indexes)
                        .forEach(index -> uncopiedRowIds.addLong(selection.block.rowIds[index]));
            } else {
                slices.add(slice);
                batchRowCount += slice.indexes.length;
            }
        }
        if (batchRowCount > 0) {
            filter.outputAcceptedRows(concatenateSlices(rows, slices, batchRowCount), ranges, sink);
        }
        context.addCounter("Rows scanned", rowCount - uncopiedRowIds.size());
        long[] rowIds = uncopiedRowIds.toLongArray();
        Arrays.sort(rowIds);
        return rows.tryScanRows(rowIds, ranges, sink);
    }

    private static @Nullable Slice findSlice(
            Selection selection, DeletedRowBlock.LoadedValues values, List<ColumnCopier> columns) {
        int[] indexes = selection.indexes;
        if (indexes[0] < values.fromIndex() || indexes[indexes.length - 1] >= values.toIndex()) {
            return null;
        }
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        for (int column = 0; column < vectors.length; column++) {
            ColumnVector vector = values.findVector(columns.get(column));
            if (vector == null) {
                return null;
            }
            vectors[column] = vector;
        }
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] -= values.fromIndex();
        }
        return new Slice(vectors, indexes);
    }

    private static Batch concatenateSlices(ListedRowScanner rows, List<Slice> slices, int rowCount) {
        List<Integer> columnIds = rows.scan().columnIds();
        ColumnVector[] vectors = new ColumnVector[columnIds.size()];
        int storedIndex = 0;
        for (int column = 0; column < vectors.length; column++) {
            if (columnIds.get(column) == TableScan.SOURCE_COLUMN_ID) {
                VectorBuilder name = new VectorBuilder(DataType.TEXT, 1);
                name.appendString(rows.source().name());
                vectors[column] = Vectors.repeatValue(name.build(), 0, rowCount);
            } else {
                vectors[column] = concatenateColumn(rows.scan(), column, slices, storedIndex++, rowCount);
            }
        }
        return new Batch(vectors, rowCount);
    }

    private static ColumnVector concatenateColumn(
            TableScan scan, int column, List<Slice> slices, int storedIndex, int rowCount) {
        ColumnVector first = slices.getFirst().vectors[storedIndex];
        if (slices.size() == 1 && !(first instanceof LongVector)) {
            return first.select(slices.getFirst().indexes, rowCount);
        }
        boolean isUniform = true;
        for (Slice slice : slices) {
            isUniform &= haveSameEncoding(first, slice.vectors[storedIndex]);
        }
        if (isUniform) {
            return concatenateUniformColumn(first, slices, storedIndex, rowCount);
        }
        VectorBuilder builder = new VectorBuilder(PlanNodes.getColumnTypes(scan).get(column), rowCount);
        slices.forEach(
                slice -> builder.appendSelected(slice.vectors[storedIndex], slice.indexes, 0, slice.indexes.length));
        return builder.build();
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean haveSameEncoding(ColumnVector first, ColumnVector second) {
        return first instanceof LongVector longs
                ? second instanceof LongVector other && longs.scale() == other.scale()
                : first instanceof DictionaryVector coded
                        && second instanceof DictionaryVector otherCoded
                        && coded.dictionary() == otherCoded.dictionary();
    }

    private static ColumnVector concatenateUniformColumn(
            ColumnVector first, List<Slice> slices, int storedIndex, int rowCount) {
        long[] longs = allocateLongs(storedIndex, first instanceof LongVector ? rowCount : 0);
        int[] codes = new int[first instanceof LongVector ? 0 : rowCount];
        boolean[] nulls = null;
        int offset = 0;
        for (Slice slice : slices) {
            ColumnVector vector = slice.vectors[storedIndex];
            int[] indexes = slice.indexes;
            if (vector instanceof LongVector source) {
                for (int index = 0; index < indexes.length; index++) {
                    longs[offset + index] = source.values()[indexes[index]];
                }
            } else if (vector instanceof DictionaryVector source) {
                for (int index = 0; index < indexes.length; index++) {
                    codes[offset + index] = source.codes()[indexes[index]];
                }
            }
            boolean[] sourceNulls = vector.nulls();
            if (sourceNulls != null) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                for (int index = 0; index < indexes.length; index++) {
                    nulls[offset + index] = sourceNulls[indexes[index]];
                }
            }
            offset += indexes.length;
        }
        return first instanceof DictionaryVector coded
                ? new DictionaryVector(codes, nulls, coded.dictionary(), coded.dictionarySize())
                : new LongVector(longs, nulls, ((LongVector) first).scale());
    }

    private static long[] allocateLongs(int storedIndex, int rowCount) {
        if (rowCount < MIN_REUSED_ROW_COUNT || storedIndex >= MAX_REUSED_COLUMN_COUNT) {
            return new long[rowCount];
        }
        long[][] arrays = LONG_ARRAYS.get();
        if (arrays[storedIndex].length == 0) {
            arrays[storedIndex] = new long[Batch.TARGET_ROW_COUNT];
        }
        return arrays[storedIndex];
    }
}
