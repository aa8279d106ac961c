package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.operator.RowSearch;
import java.util.Arrays;

/** A whole run, with the keys of every {@value #INDEX_STEP}th row on the heap, so that a search reads one short range of it. */
record IndexedRun(MemoryRun run, ColumnVector[] indexKeys) {
    static final int INDEX_STEP = 64;

    /** Returns the rows of which the index holds the keys. */
    static Batch selectIndexRows(Batch rows, int[] sortedRows) {
        int[] indexRows = new int[Math.ceilDiv(sortedRows.length, INDEX_STEP)];
        Arrays.setAll(indexRows, index -> sortedRows[index * INDEX_STEP]);
        return rows.select(indexRows, indexRows.length);
    }

    /** Returns the first row that does not sort before row {@code keyRow} of {@code keys}, which may be the leading keys only. */
    int findRow(SortOrder order, ColumnVector[] keys, int keyRow) {
        int entry = RowSearch.findFirst(
                0,
                Math.ceilDiv(run.end(), INDEX_STEP),
                index -> order.compareRows(keys, keyRow, indexKeys, index, 0) <= 0);
        if (entry == 0) {
            return 0;
        }
        int start = (entry - 1) * INDEX_STEP;
        Batch rows = run.reader().readRows(start, Math.min(start + INDEX_STEP, run.end()));
        ColumnVector[] rowKeys = order.getKeyVectors(rows);
        return start
                + RowSearch.findFirst(0, rows.rowCount(), row -> order.compareRows(keys, keyRow, rowKeys, row, 0) <= 0);
    }
}
