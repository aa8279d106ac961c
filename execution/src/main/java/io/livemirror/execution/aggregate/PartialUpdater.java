package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.Projection;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.RangeIndex;
import io.livemirror.execution.scan.RowGroupScanner;
import io.livemirror.storage.RowGroupView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One thread's computation of a row group's partial aggregate: by a scan, or by correcting an earlier one. */
final class PartialUpdater {
    /** Removing a row costs this many times more than scanning one. */
    private static final int REMOVED_ROW_COST = 4;

    private static final long LOOKAHEAD_MICROS = TimeUnit.MINUTES.toMicros(2);
    /** One for each bound of the time range. */
    private static final int MAX_BOUND_INDEX_COUNT = 2;

    private final ScanAggregate aggregate;
    private final AggregateLayout layout;
    private final IntConsumer changeCounter;
    private final RowGroupScanner scanner;
    private final List<ColumnRange> ranges;
    private final List<Projection> projections = new ArrayList<>();

    /** A row group at the query's snapshot. */
    record RowGroup(RowGroupView view, EncodedColumn[] columns, long timestamp) {}

    /** {@code changeCounter} receives the number of deleted and new rows of each correction. */
    PartialUpdater(
            ScanAggregate aggregate, AggregateLayout layout, IntConsumer changeCounter, OperatorContext context) {
        this.changeCounter = changeCounter;
        this.aggregate = aggregate;
        this.layout = layout;
        scanner =
                new RowGroupScanner(aggregate.shape().scan(), aggregate.shape().filter(), List.of(), context);
        ranges = aggregate.listRanges(aggregate.timeRange());
        for (List<Expression> expressions : aggregate.shape().projections()) {
            projections.add(new Projection(expressions, context.getEvaluationContext()));
        }
    }

    boolean canPrune(RowGroup rowGroup) {
        return scanner.canPrune(rowGroup.columns, ranges);
    }

    Content computeContent(RowGroup rowGroup) {
        Aggregator aggregator = Aggregator.createCorrectable(layout);
        return addNewRows(rowGroup, aggregator, 0, new ArrayList<>(0));
    }

    /** Modifies {@code previous} to match the row group. Returns null if a scan is needed or cheaper. */
    @Nullable
    Content correctContent(RowGroup rowGroup, Content previous) {
        int rowCount = rowGroup.view.getRowCount();
        boolean isEarlier = rowGroup.timestamp < previous.timestamp();
        int[] changedRows = isEarlier
                ? rowGroup.view.findDeletedRows(rowGroup.timestamp, previous.timestamp())
                : rowGroup.view.findDeletedRows(previous.timestamp(), rowGroup.timestamp);
        if (changedRows == null || rowCount < previous.rowCount() || changedRows.length > rowCount / REMOVED_ROW_COST) {
            return null;
        }
        changeCounter.accept(changedRows.length + rowCount - previous.rowCount());
        Aggregator aggregator = previous.aggregator();
        try {
            Remover remover = new Remover(aggregator);
            // At an earlier snapshot, the deleted rows are visible again.
            if (changedRows.length > 0) {
                scanner.scanListedRows(
                        rowGroup.columns,
                        aggregate.listRanges(previous.timeRange()),
                        changedRows,
                        previous.rowCount(),
                        isEarlier ? createAdder(aggregator) : remover);
            }
            ColumnRange timeRange = aggregate.timeRange();
            if (remover.isExact && timeRange != null && previous.timeRange() != null) {
                for (ColumnRange entering : timeRange.subtract(previous.timeRange())) {
                    scanTimeRange(rowGroup, entering, previous, createAdder(aggregator));
                }
                for (ColumnRange leaving : previous.timeRange().subtract(timeRange)) {
                    scanTimeRange(rowGroup, leaving, previous, remover);
                }
            }
            return remover.isExact
                    ? addNewRows(rowGroup, aggregator, previous.rowCount(), previous.boundIndexes())
                    : null;
        } catch (LivemirrorException e) {
            // A scan orders its conjuncts differently, so it alone decides whether a value is an error.
            if (e.getSqlState().getCode().startsWith("22")) {
                return null;
            }
            throw e;
        }
    }

    private Content addNewRows(RowGroup rowGroup, Aggregator aggregator, int fromRow, List<RangeIndex> boundIndexes) {
        int rowCount = rowGroup.view.getRowCount();
        if (fromRow < rowCount) {
            scanner.scanVisibleRows(
                    rowGroup.view, rowGroup.columns, ranges, fromRow, rowCount, createAdder(aggregator));
        }
        scanner.reportScannedRows();
        return new Content(aggregator, rowGroup.timestamp, rowCount, aggregate.timeRange(), boundIndexes);
    }

    /** Outputs the visible rows of {@code previous} that pass the filter with {@code part} as its time range. */
    private void scanTimeRange(RowGroup rowGroup, ColumnRange part, Content previous, BatchSink sink) {
        List<ColumnRange> partRanges = aggregate.listRanges(part);
        if (scanner.canPrune(rowGroup.columns, partRanges)) {
            return;
        }
        RangeIndex index = findBoundIndex(rowGroup, part, previous);
        if (index != null) {
            int[] rowIndexes = index.findVisibleRows(part, rowGroup.view);
            scanner.scanListedRows(rowGroup.columns, partRanges, rowIndexes, index.rowCount(), sink);
        }
        int fromRow = index == null ? 0 : index.rowCount();
        if (fromRow < previous.rowCount()) {
            scanner.scanVisibleRows(rowGroup.view, rowGroup.columns, partRanges, fromRow, previous.rowCount(), sink);
        }
    }

    /** A bound that follows {@code now()} passes a few rows of many blocks, so those of the next minutes are indexed. */
    private static @Nullable RangeIndex findBoundIndex(RowGroup rowGroup, ColumnRange part, Content previous) {
        List<RangeIndex> indexes = previous.boundIndexes();
        for (RangeIndex index : indexes) {
            if (index.coversRange(part)) {
                return index;
            }
        }
        long upper = Math.max(part.upper(), part.upper() + LOOKAHEAD_MICROS);
        RangeIndex index = RangeIndex.tryBuild(
                rowGroup.columns[part.column()],
                ColumnRange.ofBounds(part.column(), part.lower(), upper),
                previous.rowCount());
        if (index != null) {
            if (indexes.size() == MAX_BOUND_INDEX_COUNT) {
                indexes.removeFirst();
            }
            indexes.add(index);
        }
        return index;
    }

    private BatchSink createAdder(Aggregator aggregator) {
        return batch -> aggregator.addRows(projectRows(batch));
    }

    private Batch projectRows(Batch batch) {
        Batch input = batch;
        for (Projection projection : projections) {
            input = projection.projectRows(input);
        }
        return input;
    }

    /** Removes rows from an aggregator until one cannot be removed exactly. */
    private final class Remover implements BatchSink {
        private final Aggregator aggregator;
        private boolean isExact = true;

        Remover(Aggregator aggregator) {
            this.aggregator = aggregator;
        }

        @Override
        public void accept(Batch batch) {
            isExact = isExact && aggregator.removeRows(projectRows(batch));
        }
    }
}
