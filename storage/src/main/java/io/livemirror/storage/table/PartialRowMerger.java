package io.livemirror.storage.table;

import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.ScatteredReader;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.rowgroup.ValueGatherer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fills the values that the updates of one slice omit from the rows that they replace. It orders those rows once, and
 * then reads all their values in one batch.
 */
final class PartialRowMerger implements AutoCloseable {
    private static final int NO_OFFSET = -1;

    private final TableChanges changes;
    private final int rowStart;
    private final int rowCount;
    /** For each row of the slice, the offset of the earlier row of the slice that it replaces, if any. */
    private final int[] replacedOffsets;
    /** The offsets of the rows that replace a stored row, ordered by the id of that row, and its index. */
    private final int[] orderedOffsets;

    private final int[] storedRowIndexes;
    private final List<StoredRows> storedRanges = new ArrayList<>();

    /** The elements of {@code orderedOffsets} whose replaced rows are in {@code data}. */
    private record StoredRows(RowReader data, int start, int end) {}

    /** {@code replacedProbeIndexes} has, for each row of the slice, the probe of {@code locator} for the replaced row. */
    PartialRowMerger(
            TableChanges changes,
            KeyProbes probes,
            RowLocator locator,
            int[] replacedProbeIndexes,
            long sliceFirstRowId) {
        this.changes = changes;
        rowStart = probes.getRowStart();
        rowCount = probes.getRowCount();
        replacedOffsets = new int[rowCount];
        orderedOffsets = new int[rowCount];
        storedRowIndexes = new int[rowCount];

        PairArray offsetsByRowId = new PairArray(rowCount);
        for (int rowOffset = 0; rowOffset < rowCount; rowOffset++) {
            int probeIndex = replacedProbeIndexes[rowOffset];
            long rowId = locator.getRowId(probeIndex);
            boolean isFound = locator.getGroup(probeIndex) != null;
            replacedOffsets[rowOffset] =
                    isFound && rowId >= sliceFirstRowId ? (int) (rowId - sliceFirstRowId) : NO_OFFSET;
            if (isFound && rowId < sliceFirstRowId) {
                offsetsByRowId.addPair(rowId, rowOffset);
            }
        }
        offsetsByRowId.sortByKey();
        openStoredRows(offsetsByRowId, locator, replacedProbeIndexes);
    }

    private void openStoredRows(PairArray offsetsByRowId, RowLocator locator, int[] replacedProbeIndexes) {
        int count = offsetsByRowId.getSize();
        int start = 0;
        for (int index = 0; index < count; index++) {
            orderedOffsets[index] = (int) offsetsByRowId.getValue(index);
            int probeIndex = replacedProbeIndexes[orderedOffsets[index]];
            storedRowIndexes[index] = locator.getRowIndex(probeIndex);
            RowGroup group = Objects.requireNonNull(locator.getGroup(probeIndex));
            if (index + 1 == count || offsetsByRowId.getKey(index + 1) >= group.getEndRowId()) {
                storedRanges.add(new StoredRows(group.openData(), start, index + 1));
                start = index + 1;
            }
        }
    }

    /** Returns the complete columns. A rebuilt column has only the slice's rows, so its offset is set to 0. */
    ColumnVector[] completeColumns(int[] offsets, ValueGatherer gatherer) {
        ColumnVector[] vectors = changes.rows().columns().clone();
        VectorBuffer[] values = gatherer.startColumns(changes.schema().columns());
        int[] @Nullable [] valueIndexes = new int[vectors.length][];
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            boolean[] omitted = Objects.requireNonNull(changes.omitted())[columnIndex];
            if (omitted != null) {
                values[columnIndex].appendRange(vectors[columnIndex], rowStart, rowCount);
                valueIndexes[columnIndex] = requestValues(
                        gatherer.getReader(),
                        changes.schema().columns().get(columnIndex),
                        omitted,
                        values[columnIndex]);
            }
        }
        gatherer.getReader().readValues();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            int[] indexes = valueIndexes[columnIndex];
            if (indexes != null) {
                vectors[columnIndex] = values[columnIndex].toVector().select(indexes, rowCount);
                offsets[columnIndex] = 0;
            }
        }
        return vectors;
    }

    /** Requests the stored values, which follow the supplied ones in {@code values}. Returns the index of each row's value. */
    private int[] requestValues(ScatteredReader reader, ColumnSchema column, boolean[] omitted, VectorBuffer values) {
        int[] valueIndexes = new int[rowCount];
        for (int rowOffset = 0; rowOffset < rowCount; rowOffset++) {
            valueIndexes[rowOffset] = rowOffset;
        }
        int valueCount = rowCount;
        int schemaVersion = changes.schema().version();
        for (StoredRows stored : storedRanges) {
            for (int index = stored.start; index < stored.end; index++) {
                if (omitted[rowStart + orderedOffsets[index]]) {
                    valueIndexes[orderedOffsets[index]] = valueCount++;
                    stored.data.requestValue(reader, column, schemaVersion, storedRowIndexes[index], values);
                }
            }
        }
        for (int rowOffset = 0; rowOffset < rowCount; rowOffset++) {
            if (replacedOffsets[rowOffset] != NO_OFFSET && omitted[rowStart + rowOffset]) {
                valueIndexes[rowOffset] = valueIndexes[replacedOffsets[rowOffset]];
            }
        }
        return valueIndexes;
    }

    /** Returns where each value of a slice of one row is, without reading any. */
    List<ColumnSlice> locateValuesOfOnlyRow() {
        List<ColumnSlice> values = new ArrayList<>();
        for (ColumnSchema column : changes.schema().columns()) {
            int columnIndex = values.size();
            boolean[] omitted = changes.omitted() == null ? null : changes.omitted()[columnIndex];
            values.add(
                    omitted != null && omitted[rowStart] && !storedRanges.isEmpty()
                            ? new ColumnSlice(
                                    storedRanges.getFirst().data.getAdaptedColumn(column), storedRowIndexes, 1)
                            : new ColumnSlice(
                                    ConstantColumn.ofRow(
                                            column.type(), changes.rows().columns()[columnIndex], rowStart),
                                    new int[1],
                                    1));
        }
        return values;
    }

    @Override
    public void close() {
        storedRanges.forEach(stored -> stored.data.close());
    }
}
