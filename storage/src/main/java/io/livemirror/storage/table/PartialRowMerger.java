package io.livemirror.storage.table;

import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.Objects;

/**
 * Fills the values that the updates of one slice omit from the rows that they replace.
 *
 * @param replacedProbeIndexes for each row of the slice, the probe whose location in {@code locator} is the replaced row
 */
record PartialRowMerger(
        TableChanges changes, KeyProbes probes, RowLocator locator, int[] replacedProbeIndexes, long sliceFirstRowId) {
    /** Returns the complete columns. A rebuilt column has only the slice's rows, so its offset is set to 0. */
    ColumnVector[] completeColumns(int[] offsets) {
        ColumnVector[] vectors = changes.rows().columns().clone();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            boolean[] omitted = Objects.requireNonNull(changes.omitted())[columnIndex];
            if (omitted != null) {
                ColumnSchema column = changes.schema().columns().get(columnIndex);
                vectors[columnIndex] = completeColumn(column, vectors[columnIndex], omitted);
                offsets[columnIndex] = 0;
            }
        }
        return vectors;
    }

    private ColumnVector completeColumn(ColumnSchema column, ColumnVector supplied, boolean[] omitted) {
        VectorBuffer completed = new VectorBuffer(column.type());
        for (int rowOffset = 0; rowOffset < probes.getRowCount(); rowOffset++) {
            int rowIndex = probes.getRowStart() + rowOffset;
            int probeIndex = replacedProbeIndexes[rowOffset];
            RowGroup group = locator.getGroup(probeIndex);
            if (!omitted[rowIndex] || group == null) {
                completed.appendRange(supplied, rowIndex, 1);
            } else if (locator.getRowId(probeIndex) >= sliceFirstRowId) {
                completed.appendRange(completed.toVector(), (int) (locator.getRowId(probeIndex) - sliceFirstRowId), 1);
            } else {
                group.getData().getAdaptedColumn(column).decodeRange(locator.getRowIndex(probeIndex), 1, completed);
            }
        }
        return completed.toVector();
    }
}
