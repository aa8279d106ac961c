package io.livemirror.storage.table;

import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.RecordBatch;
import io.livemirror.core.file.RowRecord;
import io.livemirror.core.file.RowRecords;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.rowgroup.ValueGatherer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the values that the updates of one slice omit from the rows that they replace.
 *
 * @param replacedProbeIndexes for each row of the slice, the probe of {@code locator} for the replaced row
 */
record PartialRowMerger(
        TableChanges changes,
        KeyProbes probes,
        RowLocator locator,
        int[] replacedProbeIndexes,
        long sliceFirstRowId,
        @Nullable PrefetchedRows prefetched) {
    /**
     * Returns the complete columns. A rebuilt column has only the slice's rows, so its offset is set to 0. The supplied values
     * are copied in bulk and the omitted ones replaced, because a choice per value would often be mispredicted.
     */
    ColumnVector[] completeColumns(int[] offsets, ValueGatherer gatherer) {
        VectorBuffer[] values = gatherer.startColumns(changes.schema().columns());
        int[] columnIndexes = listIncompleteColumns();
        int rowCount = probes.getRowCount();
        for (int columnIndex : columnIndexes) {
            values[columnIndex].appendRange(changes.rows().columns()[columnIndex], probes.getRowStart(), rowCount);
        }
        // The rows that replace a stored row fill the array from its start, and those that replace one of the slice
        // from its end.
        int[] rowOffsets = new int[rowCount];
        int storedCount = 0;
        int chainedStart = rowCount;
        for (int rowOffset = 0; rowOffset < rowCount; rowOffset++) {
            if (locator.getGroup(replacedProbeIndexes[rowOffset]) != null
                    && !changes.isRowComplete(probes.getRowStart() + rowOffset)) {
                rowOffsets[getReplacedOffset(rowOffset) < 0 ? storedCount++ : --chainedStart] = rowOffset;
            }
        }
        storedCount = copyRecordValues(columnIndexes, rowOffsets, storedCount, values);
        for (int start = 0; start < storedCount; ) {
            start = copyStoredValues(gatherer.getReader(), columnIndexes, rowOffsets, start, storedCount, values);
        }
        for (int index = rowCount - 1; index >= chainedStart; index--) {
            copySliceValues(columnIndexes, rowOffsets[index], values);
        }
        ColumnVector[] vectors = changes.rows().columns().clone();
        for (int columnIndex : columnIndexes) {
            vectors[columnIndex] = values[columnIndex].toVector();
            offsets[columnIndex] = 0;
        }
        return vectors;
    }

    /** Completes the cold rows of {@code rowOffsets[0..count)} from their records, moves the others to its start, and returns their number. */
    private int copyRecordValues(int[] columnIndexes, int[] rowOffsets, int count, VectorBuffer[] values) {
        @Nullable RowRecord[] found = findRecords(rowOffsets, count);
        int remainingCount = 0;
        for (int index = 0; index < count; index++) {
            RowRecord record = found[index];
            if (record == null) {
                rowOffsets[remainingCount++] = rowOffsets[index];
            } else {
                copyRecord(record, columnIndexes, rowOffsets[index], values);
            }
        }
        return remainingCount;
    }

    /** Reads the records that the prefetch has not, or has read from a file that was replaced since. */
    private @Nullable RowRecord[] findRecords(int[] rowOffsets, int count) {
        @Nullable RowRecord[] found = new RowRecord[count];
        RecordBatch reads = new RecordBatch();
        for (int index = 0; index < count; index++) {
            int probeIndex = replacedProbeIndexes[rowOffsets[index]];
            int rowIndex = locator.getRowIndex(probeIndex);
            RowRecords records =
                    getReplacedData(probeIndex) instanceof FileData file ? file.findRecordsOfColdRow(rowIndex) : null;
            if (records == null) {
                continue;
            }
            RowRecord early =
                    prefetched == null ? null : prefetched.getRecord(probes.getRowStart() + rowOffsets[index]);
            if (early != null && early.isRowOf(records, rowIndex)) {
                found[index] = early;
            } else {
                int foundIndex = index;
                reads.addRow(records, rowIndex, record -> found[foundIndex] = record);
            }
        }
        if (reads.getReadCount() > 0) {
            reads.runReads();
        }
        return found;
    }

    private RowData getReplacedData(int probeIndex) {
        return Objects.requireNonNull(locator.getGroup(probeIndex)).getData();
    }

    private void copyRecord(RowRecord record, int[] columnIndexes, int rowOffset, VectorBuffer[] values) {
        List<ColumnSchema> columns = changes.schema().columns();
        int[] fieldIndexes = record.getRecords().mapColumns(columns);
        int probeIndex = replacedProbeIndexes[rowOffset];
        for (int columnIndex : columnIndexes) {
            if (getOmittedFlags(columnIndex)[probes.getRowStart() + rowOffset]) {
                VectorBuffer target = values[columnIndex];
                if (fieldIndexes[columnIndex] < 0 || !record.tryAppendValue(fieldIndexes[columnIndex], target)) {
                    getReplacedData(probeIndex)
                            .getRowAddresses(columns)
                            .appendThroughColumn(columnIndex, locator.getRowIndex(probeIndex), target);
                }
                target.moveLastRow(rowOffset);
            }
        }
    }

    private int[] listIncompleteColumns() {
        boolean[] @Nullable [] omitted = Objects.requireNonNull(changes.omitted());
        int[] columnIndexes = new int[omitted.length];
        int count = 0;
        for (int columnIndex = 0; columnIndex < omitted.length; columnIndex++) {
            if (omitted[columnIndex] != null) {
                columnIndexes[count++] = columnIndex;
            }
        }
        return Arrays.copyOf(columnIndexes, count);
    }

    /** Returns the offset in the slice of the row that {@code rowOffset} replaces, which is negative for a stored row. */
    private long getReplacedOffset(int rowOffset) {
        return locator.getRowId(replacedProbeIndexes[rowOffset]) - sliceFirstRowId;
    }

    private boolean[] getOmittedFlags(int columnIndex) {
        return Objects.requireNonNull(Objects.requireNonNull(changes.omitted())[columnIndex]);
    }

    /** Completes as many of {@code rowOffsets[start..limit)} as fit one round of {@code reader}, and returns their end. */
    private int copyStoredValues(
            ScatteredReader reader,
            int[] columnIndexes,
            int[] rowOffsets,
            int start,
            int limit,
            VectorBuffer[] values) {
        reader.startRound(columnIndexes);
        int end = start;
        for (; end < limit && !reader.isRoundFull(); end++) {
            int probeIndex = replacedProbeIndexes[rowOffsets[end]];
            RowGroup group = Objects.requireNonNull(locator.getGroup(probeIndex));
            reader.addRow(group.getData().getRowAddresses(changes.schema().columns()), locator.getRowIndex(probeIndex));
        }
        reader.loadValues();
        int rowStart = probes.getRowStart();
        for (int column = 0; column < columnIndexes.length; column++) {
            boolean[] omitted = getOmittedFlags(columnIndexes[column]);
            VectorBuffer target = values[columnIndexes[column]];
            for (int index = start; index < end; index++) {
                if (omitted[rowStart + rowOffsets[index]]) {
                    reader.appendValue(column, index - start, target);
                    target.moveLastRow(rowOffsets[index]);
                }
            }
        }
        return end;
    }

    /** Completes a row from an earlier, complete one of the slice. */
    private void copySliceValues(int[] columnIndexes, int rowOffset, VectorBuffer[] values) {
        for (int columnIndex : columnIndexes) {
            if (getOmittedFlags(columnIndex)[probes.getRowStart() + rowOffset]) {
                VectorBuffer target = values[columnIndex];
                target.appendRow(target.toVector(), (int) getReplacedOffset(rowOffset));
                target.moveLastRow(rowOffset);
            }
        }
    }

    /** Passes where each value of a slice of one row is, without reading any. */
    void locateValuesOfOnlyRow(Consumer<List<ColumnSlice>> consumer) {
        RowGroup group = locator.getGroup(replacedProbeIndexes[0]);
        int[] storedRowIndex = {locator.getRowIndex(replacedProbeIndexes[0])};
        int rowStart = probes.getRowStart();
        try (RowReader stored = group == null ? null : group.openData()) {
            List<ColumnSlice> values = new ArrayList<>();
            for (ColumnSchema column : changes.schema().columns()) {
                int columnIndex = values.size();
                boolean[] omitted = changes.omitted() == null ? null : changes.omitted()[columnIndex];
                ColumnVector supplied = changes.rows().columns()[columnIndex];
                values.add(
                        omitted != null && omitted[rowStart] && stored != null
                                ? new ColumnSlice(stored.getAdaptedColumn(column), storedRowIndex, 1)
                                : new ColumnSlice(
                                        ConstantColumn.ofRow(column.type(), supplied, rowStart), new int[1], 1));
            }
            consumer.accept(values);
        }
    }
}
