package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RangeIndex;
import io.livemirror.execution.scan.RowGroupScanner;
import io.livemirror.execution.scan.ScanColumns;
import io.livemirror.execution.scan.ScanFilter;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one table in one source that a bound which follows {@code now()} has passed. For one thread. */
record TimeRangeSearch(TableScan scan, PinnedSource source, TableHistory history, OperatorContext context) {
    private static final int MAX_ROW_COUNT = 1 << 18;

    /** Returns the ids of the visible rows in {@code part}, or null if they are too many. It updates {@code indexes}. */
    long @Nullable [] findVisibleRows(ColumnRange part, List<BoundIndex> indexes) {
        ListedRowScanner rows = new ListedRowScanner(
                scan,
                source,
                history,
                new RowGroupScanner(scan, new ScanFilter(List.of(), List.of(), List.of()), List.of(), context));
        long endRowId = history.getEndRowId();
        BoundIndex index = BoundIndex.findOrBuild(indexes, part, rows, history.getFloorRowId(), endRowId);
        LongArrayList rowIds = new LongArrayList();
        LongPredicate isVisible = history.createVisibilityTest();
        for (BoundIndex.DenseRange dense : index.listUnindexedRanges(part)) {
            for (TableHistory.Span span : history.listSpans(dense.firstRowId(), Math.min(dense.endRowId(), endRowId))) {
                searchSpan(span, part, rowId -> {
                    if (rowIds.size() <= MAX_ROW_COUNT && isVisible.test(rowId)) {
                        rowIds.addLong(rowId);
                    }
                });
            }
        }
        Arrays.stream(index.findVisibleRows(part, history, endRowId)).forEach(rowIds::addLong);
        indexes.set(indexes.size() - 1, index.advanceBound(part.upper(), rows, endRowId));
        return rowIds.size() > MAX_ROW_COUNT ? null : rowIds.toLongArray();
    }

    private void searchSpan(TableHistory.Span span, ColumnRange part, LongConsumer consumer) {
        try (RowGroupReader reader = span.view().openReader()) {
            EncodedColumn column = ScanColumns.openColumns(scan, source, reader, span.toRow())[part.column()];
            // An index of half a block is never refused.
            int stepRowCount = EncodedColumn.BLOCK_ROW_COUNT / 2;
            for (int from = span.fromRow();
                    from < span.toRow() && !part.rejectsAll(column.getStatistics());
                    from += stepRowCount) {
                int to = Math.min(span.toRow(), from + stepRowCount);
                if (part.rejectsAll(column.getBlockStatistics(from >>> EncodedColumn.BLOCK_SHIFT))
                        && part.rejectsAll(column.getBlockStatistics((to - 1) >>> EncodedColumn.BLOCK_SHIFT))) {
                    continue;
                }
                for (int row : Objects.requireNonNull(RangeIndex.tryBuild(column, part, from, to))
                        .rowIndexes()) {
                    consumer.accept(span.rowIds().applyAsLong(row));
                }
            }
        }
        context.yieldToScheduler();
    }
}
