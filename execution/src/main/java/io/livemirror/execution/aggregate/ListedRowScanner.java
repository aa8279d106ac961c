package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RowGroupScanner;
import io.livemirror.execution.scan.ScanColumns;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.List;

/** One thread's scan of rows that are named by id, in one source, for a cached aggregate. */
record ListedRowScanner(TableScan scan, PinnedSource source, TableHistory history, RowGroupScanner scanner) {
    EncodedColumn[] openColumns(RowGroupReader reader, int rowCount) {
        return ScanColumns.openColumns(scan, source, reader, rowCount);
    }

    /** Outputs those of {@code ascendingRowIds} that pass the filter, visible or not. Returns false if one is not kept. */
    boolean tryScanRows(long[] ascendingRowIds, List<ColumnRange> ranges, BatchSink sink) {
        return history.tryVisitRows(ascendingRowIds, (reader, rows) -> {
            // A later definition may have dropped a column.
            if (reader.getSchemaVersion() > scan.table().version()) {
                return false;
            }
            int rowCount = rows[rows.length - 1] + 1;
            scanner.scanListedRows(openColumns(reader, rowCount), ranges, rows, rowCount, sink);
            return true;
        });
    }
}
