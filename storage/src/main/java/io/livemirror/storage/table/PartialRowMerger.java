package io.livemirror.storage.table;

import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.TableChanges;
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
        TableChanges changes, KeyProbes probes, RowLocator locator, int[] replacedProbeIndexes, long sliceFirstRowId) {
    /**
     * The origin of a row that takes nothing from another. Any other negative origin is the complement of the offset of an
     * earlier row of the slice, and the rest are positions in the reader's round.
     */
    private static final int NO_ORIGIN = Integer.MIN_VALUE;

    /** Returns the complete columns. A rebuilt column has only the slice's rows, so its offset is set to 0. */
    ColumnVector[] completeColumns(int[] offsets, ValueGatherer gatherer) {
        VectorBuffer[] values = gatherer.startColumns(changes.schema().columns());
        ScatteredReader reader = gatherer.getReader();
        int[] columnIndexes = listIncompleteColumns();
        int[] origins = new int[probes.getRowCount()];
        for (int start = 0; start < origins.length && columnIndexes.length > 0; ) {
            reader.startRound(columnIndexes);
            int end = start;
            for (; end < origins.length && !reader.isRoundFull(); end++) {
                origins[end] = findOrigin(end, reader);
            }
            reader.loadValues();
            for (int column = 0; column < columnIndexes.length; column++) {
                appendValues(reader, column, columnIndexes[column], origins, end, values[columnIndexes[column]]);
            }
            start = end;
        }
        ColumnVector[] vectors = changes.rows().columns().clone();
        for (int columnIndex : columnIndexes) {
            vectors[columnIndex] = values[columnIndex].toVector();
            offsets[columnIndex] = 0;
        }
        return vectors;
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

    private int findOrigin(int rowOffset, ScatteredReader reader) {
        int probeIndex = replacedProbeIndexes[rowOffset];
        RowGroup group = locator.getGroup(probeIndex);
        if (group == null || changes.isRowComplete(probes.getRowStart() + rowOffset)) {
            return NO_ORIGIN;
        }
        long replacedOffset = locator.getRowId(probeIndex) - sliceFirstRowId;
        return replacedOffset >= 0
                ? ~(int) replacedOffset
                : reader.addRow(
                        group.getData().getRowAddresses(changes.schema().columns()), locator.getRowIndex(probeIndex));
    }

    /** Extends {@code target} to {@code end} rows. It is the table's {@code columnIndex}, and the round's {@code column}. */
    private void appendValues(
            ScatteredReader reader, int column, int columnIndex, int[] origins, int end, VectorBuffer target) {
        ColumnVector supplied = changes.rows().columns()[columnIndex];
        boolean[] omitted = Objects.requireNonNull(Objects.requireNonNull(changes.omitted())[columnIndex]);
        int rowStart = probes.getRowStart();
        for (int rowOffset = target.getRowCount(); rowOffset < end; rowOffset++) {
            int origin = origins[rowOffset];
            if (!omitted[rowStart + rowOffset] || origin == NO_ORIGIN) {
                target.appendRow(supplied, rowStart + rowOffset);
            } else if (origin >= 0) {
                reader.appendValue(column, origin, target);
            } else {
                target.appendRow(target.toVector(), ~origin);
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
