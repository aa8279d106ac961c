package io.livemirror.storage.table;

import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.rowgroup.RowData;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Upper bounds of the bytes that the rows of one {@link TableChanges} add to a write buffer. */
final class RowSizes {
    private RowSizes() {}

    /** Returns the size of the values that the rows from {@code from} to {@code to}, exclusive, supply. */
    static long sumSuppliedBytes(TableChanges changes, int from, int to) {
        ColumnVector[] columns = changes.rows().columns();
        long byteCount = (long) (to - from) * columns.length * Long.BYTES;
        for (ColumnVector column : columns) {
            if (column instanceof BytesVector bytes) {
                byteCount += bytes.sumLengths(from, to);
            }
        }
        return byteCount;
    }

    /** Stores {@link #sumSuppliedBytes} of each of {@code count} rows from {@code from} in {@code sizes}. */
    static void computeSuppliedBytes(TableChanges changes, int from, int count, long[] sizes) {
        ColumnVector[] columns = changes.rows().columns();
        Arrays.fill(sizes, 0, count, (long) columns.length * Long.BYTES);
        for (ColumnVector column : columns) {
            if (column instanceof BytesVector bytes) {
                for (int index = 0; index < count; index++) {
                    sizes[index] += bytes.lengths()[from + index];
                }
            }
        }
    }

    /** Returns the size of the byte strings that the row {@code rowIndex} takes from a row of {@code stored}. */
    static long sumOmittedBytes(TableChanges changes, int rowIndex, RowData stored, int storedRowIndex) {
        boolean[] @Nullable [] omitted = Objects.requireNonNull(changes.omitted());
        return stored.measureRow(changes.schema(), storedRowIndex, columnIndex -> {
            boolean[] flags = omitted[columnIndex];
            return flags != null && flags[rowIndex];
        });
    }
}
