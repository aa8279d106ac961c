package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.Projection;
import io.livemirror.execution.scan.BatchFilter;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RowGroupScanner;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One thread's computation of one source's partial aggregate: by a scan, or by correcting an earlier one. */
final class PartialUpdater {
    /** Removing a row costs this many times more than scanning one. */
    private static final int REMOVED_ROW_COST = 12;

    /** With more groups than this, a scanned row is a cache miss too. */
    private static final int MAX_CACHED_GROUP_COUNT = 4096;

    private static final int MANY_GROUPS_REMOVED_ROW_COST = 4;

    /** Starting a scan costs as much as removing this many rows. */
    private static final int MIN_RESCAN_COST = 1024;

    private static final int MAX_UNDONE_INSERTION_COUNT = 1 << 20;

    private final ScanAggregate aggregate;
    private final PartialLayout layout;
    private final AggregateCache.Query query;
    private final UnaryOperator<Aggregator> progressListener;
    private final RowGroupScanner scanner;
    private final BatchFilter batchFilter;
    private final OperatorContext context;
    private final List<ColumnRange> ranges;
    private final List<Projection> projections = new ArrayList<>();

    /** Why a partial could not be corrected. */
    enum Failure {
        /** A function cannot undo a row, such as the last known maximum. */
        INEXACT,
        /** The deletions are too many, or storage no longer has them. */
        UNAVAILABLE,
        /** The same for a snapshot before that of the partial, which is unchanged. */
        OLD_SNAPSHOT
    }

    /** {@code progressListener} runs after each row group that is added or once the partial exceeds the cache, and returns the aggregator to continue with. */
    PartialUpdater(
            ScanAggregate aggregate,
            PartialLayout layout,
            AggregateCache.Query query,
            UnaryOperator<Aggregator> progressListener,
            OperatorContext context) {
        this.query = query;
        this.progressListener = progressListener;
        this.aggregate = aggregate;
        this.layout = layout;
        scanner =
                new RowGroupScanner(aggregate.shape().scan(), aggregate.shape().filter(), List.of(), context);
        batchFilter =
                new BatchFilter(aggregate.shape().scan(), aggregate.shape().filter(), context.getEvaluationContext());
        this.context = context;
        ranges = aggregate.listRanges(aggregate.timeRange());
        for (List<Expression> expressions : aggregate.shape().projections()) {
            projections.add(new Projection(expressions, context.getEvaluationContext()));
        }
    }

    /** Starts from {@code previous}, which the update modifies, or from no rows if that is null. */
    Update startUpdate(PinnedSource source, TableHistory history, CachedPartial partial, @Nullable Content previous) {
        Content start = previous != null
                ? previous
                : Content.createEmpty(
                        layout.createAggregator(),
                        source.pin().getTimestamp(),
                        partial.firstRowId,
                        aggregate.timeRange());
        return new Update(new ListedRowScanner(aggregate.shape().scan(), source, history, scanner), partial, start);
    }

    /** Brings one partial to the query's snapshot: first the rows that it has, and then the new ones. */
    final class Update {
        private final ListedRowScanner rows;
        private final TableHistory history;
        private final long firstRowId;
        private final long endRowId;
        private final long timestamp;
        private final Content previous;

        /** The end of the rows that both snapshots have. */
        private final long commonEndRowId;

        private Aggregator aggregator;
        private long minRowId;
        private long visibleRowCount;
        private boolean isModified;

        private Update(ListedRowScanner rows, CachedPartial partial, Content previous) {
            this.rows = rows;
            this.previous = previous;
            history = rows.history();
            firstRowId = partial.firstRowId;
            endRowId = partial.getEndRowId(history);
            timestamp = rows.source().pin().getTimestamp();
            commonEndRowId = Math.min(endRowId, previous.endRowId());
            aggregator = previous.aggregator();
            minRowId = previous.minRowId();
            visibleRowCount = previous.visibleRowCount();
        }

        /** Returns null on success. */
        @Nullable
        Failure correctRows(DeletedRowLog log) {
            Remover remover = new Remover(aggregator);
            try {
                boolean isCorrected = tryApplyDeletions(log, remover) && remover.isExact && tryMoveTimeRange(remover);
                return !remover.isExact ? Failure.INEXACT : isCorrected ? null : classifyFailure();
            } catch (LivemirrorException e) {
                // A scan orders its conjuncts differently, so it alone decides whether a value is an error.
                if (e.getSqlState().getCode().startsWith("22")) {
                    return Failure.INEXACT;
                }
                throw e;
            }
        }

        /** Removes only the rows that were deleted up to {@code throughTimestamp}, which precedes the snapshot. Returns null on failure. */
        @Nullable
        Content tryRemoveRowsThrough(long throughTimestamp, DeletedRowLog log) {
            List<DeletedRowLog.Chunk> chunks = log.findChunks(history, previous.timestamp(), throughTimestamp, context);
            if (chunks == null) {
                return null;
            }
            long boundary = Math.min(minRowId, previous.endRowId());
            DeletedRows pruned = new DeletedRows(chunks, previous.timestamp(), throughTimestamp, firstRowId, boundary);
            DeletedRows unpruned =
                    new DeletedRows(chunks, previous.timestamp(), throughTimestamp, boundary, previous.endRowId());
            Remover remover = new Remover(aggregator);
            return (unpruned.tryScanRows(
                                    log,
                                    rows,
                                    batchFilter,
                                    aggregate.listRanges(previous.timeRange()),
                                    remover,
                                    context)
                            && remover.isExact)
                    ? new Content(
                            aggregator,
                            throughTimestamp,
                            previous.endRowId(),
                            minRowId,
                            visibleRowCount - pruned.getRowCount() - unpruned.getRowCount(),
                            previous.timeRange(),
                            previous.boundIndexes())
                    : null;
        }

        private Failure classifyFailure() {
            return timestamp < previous.timestamp() && !isModified ? Failure.OLD_SNAPSHOT : Failure.UNAVAILABLE;
        }

        private boolean tryApplyDeletions(DeletedRowLog log, Remover remover) {
            long after = Math.min(timestamp, previous.timestamp());
            long through = Math.max(timestamp, previous.timestamp());
            boolean isEarlier = timestamp < previous.timestamp();
            long boundary = Math.min(minRowId, previous.endRowId());
            long laterRowCount = previous.endRowId() - commonEndRowId;
            int rowCost = aggregator.getGroupCount() > MAX_CACHED_GROUP_COUNT
                    ? MANY_GROUPS_REMOVED_ROW_COST
                    : REMOVED_ROW_COST;
            long maxRowCount = MIN_RESCAN_COST + visibleRowCount / rowCost - laterRowCount;
            List<DeletedRowLog.Chunk> chunks = log.findChunks(history, after, through, context);
            if (chunks == null) {
                // Rows only disappear from the range, so an equal count means that none has.
                return !isEarlier && countVisibleRows(history.listSpans(firstRowId, commonEndRowId)) == visibleRowCount;
            }
            // No row below the boundary has passed the filter, so usually only their number matters.
            DeletedRows pruned = new DeletedRows(chunks, after, through, firstRowId, boundary);
            DeletedRows unpruned = new DeletedRows(chunks, after, through, boundary, previous.endRowId());
            if (unpruned.getRowCount() > maxRowCount) {
                return false;
            }
            isModified = true;
            query.countChangedRows(unpruned.getRowCount() + Math.abs(endRowId - previous.endRowId()));
            long deletedCount = pruned.getRowCount() + unpruned.getRowCount();
            List<ColumnRange> previousRanges = aggregate.listRanges(previous.timeRange());

            if (!isEarlier) {
                visibleRowCount -= deletedCount;
                return unpruned.tryScanRows(log, rows, batchFilter, previousRanges, remover, context);
            }
            // At an earlier snapshot the deleted rows are visible again, and the rows inserted since are not.
            visibleRowCount += deletedCount - laterRowCount;
            BatchSink adder = createAdder(aggregator);
            return laterRowCount <= MAX_UNDONE_INSERTION_COUNT
                    && unpruned.tryScanRows(log, rows, batchFilter, previousRanges, adder, context)
                    && pruned.tryScanRows(
                            log,
                            rows,
                            batchFilter,
                            previousRanges,
                            batch -> {
                                minRowId = firstRowId;
                                adder.accept(batch);
                            },
                            context)
                    && rows.tryScanRows(
                            LongStream.range(commonEndRowId, previous.endRowId())
                                    .toArray(),
                            previousRanges,
                            remover);
        }

        private boolean tryMoveTimeRange(Remover remover) {
            ColumnRange timeRange = aggregate.timeRange();
            ColumnRange previousRange = previous.timeRange();
            return timeRange == null
                    || previousRange == null
                    || (timeRange.subtract(previousRange).stream()
                                    .allMatch(entering -> tryScanTimeRange(entering, createAdder(aggregator)))
                            && previousRange.subtract(timeRange).stream()
                                    .allMatch(leaving -> tryScanTimeRange(leaving, remover)));
        }

        /** Outputs the visible rows of both snapshots that pass the filter with {@code part} as its time range. */
        private boolean tryScanTimeRange(ColumnRange part, BatchSink sink) {
            List<ColumnRange> partRanges = aggregate.listRanges(part);
            BoundIndex index = BoundIndex.findOrBuild(previous.boundIndexes(), part, rows, firstRowId, commonEndRowId);
            for (BoundIndex.DenseRange dense : index.listUnindexedRanges(part)) {
                history.listSpans(dense.firstRowId(), Math.min(dense.endRowId(), commonEndRowId))
                        .forEach(span -> scanSpan(span, partRanges, sink));
            }
            long[] rowIds = index.findVisibleRows(part, history, commonEndRowId);
            List<BoundIndex> indexes = previous.boundIndexes();
            indexes.set(indexes.size() - 1, index.advanceBound(part.upper(), rows, commonEndRowId));
            minRowId = rowIds.length == 0 ? minRowId : Math.min(minRowId, rowIds[0]);
            return rows.tryScanRows(rowIds, partRanges, sink);
        }

        Content addNewRows() {
            for (TableHistory.Span span : history.listSpans(commonEndRowId, endRowId)) {
                scanSpan(span, ranges, this::addBatch);
                visibleRowCount += countVisibleRows(List.of(span));
                aggregator = progressListener.apply(aggregator);
            }
            scanner.reportScannedRows();
            return new Content(
                    aggregator,
                    timestamp,
                    endRowId,
                    minRowId,
                    visibleRowCount,
                    aggregate.timeRange(),
                    previous.boundIndexes());
        }

        private void addBatch(Batch batch) {
            if (addRows(aggregator, batch) > query.getLimitBytes()) {
                aggregator = progressListener.apply(aggregator);
            }
        }

        private void scanSpan(TableHistory.Span span, List<ColumnRange> spanRanges, BatchSink sink) {
            try (RowGroupReader reader = span.view().openReader()) {
                EncodedColumn[] columns = rows.openColumns(reader, span.toRow());
                if (!scanner.canPrune(columns, spanRanges)) {
                    minRowId = Math.min(minRowId, span.firstRowId());
                    scanner.scanVisibleRows(span.view(), columns, spanRanges, span.fromRow(), span.toRow(), sink);
                }
            }
        }
    }

    static long countVisibleRows(List<TableHistory.Span> spans) {
        long rowCount = 0;
        for (TableHistory.Span span : spans) {
            int firstWordIndex = span.fromRow() / Long.SIZE;
            long[] words = new long[Math.ceilDiv(span.toRow(), Long.SIZE) - firstWordIndex];
            span.view().copyVisibility(firstWordIndex, words.length, words);
            words[0] &= -1L << span.fromRow();
            for (long word : words) {
                rowCount += Long.bitCount(word);
            }
        }
        return rowCount;
    }

    private BatchSink createAdder(Aggregator aggregator) {
        return batch -> addRows(aggregator, batch);
    }

    /** Returns the bytes that {@code aggregator} then retains. */
    private long addRows(Aggregator aggregator, Batch batch) {
        Batch input = projectRows(batch);
        // The sources of a SharedPartial are updated in parallel.
        synchronized (aggregator) {
            aggregator.addRows(input);
            return aggregator.getRetainedBytes();
        }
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
            if (isExact) {
                Batch input = projectRows(batch);
                synchronized (aggregator) {
                    isExact = aggregator.removeRows(input);
                }
            }
        }
    }
}
