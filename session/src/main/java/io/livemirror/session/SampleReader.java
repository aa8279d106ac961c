package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.query.QueryGateway;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.sql.relation.RowSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a {@link RowSample} of at most {@code maxBytes} from all sources. */
record SampleReader(QueryGateway gateway, long maxBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SampleReader.class);

    /** A calendar of 200 years, or the seconds of a day, are read whole. */
    private static final int MAX_COMPLETE_ROW_COUNT = 90_000;

    private static final int SAMPLED_ROW_COUNT = 12_000;

    /** Each range of rows can cost a disk read per column, so a larger table, which may not be in memory, gets fewer ranges. */
    private static final long MAX_FINELY_SAMPLED_ROW_COUNT = 50_000_000;

    private static final int FINE_ROW_INTERVAL = 64;
    private static final int COARSE_ROW_INTERVAL = 16;
    private static final int TIMEOUT_SECONDS = 30;

    Optional<RowSample> tryReadSample(Catalog catalog, TableSchema table, List<Integer> columnIds, long tableRowCount) {
        try {
            // The whole of a small table can be too wide.
            return (tableRowCount <= MAX_COMPLETE_ROW_COUNT
                            ? readRows(catalog, table, columnIds, tableRowCount, null)
                            : Optional.<RowSample>empty())
                    .or(() -> readRows(catalog, table, columnIds, tableRowCount, createSample(tableRowCount)));
        } catch (RuntimeException exception) {
            LOGGER.debug("cannot sample table {}", table.formatName(), exception);
            return Optional.empty();
        }
    }

    private static TableSample createSample(long tableRowCount) {
        int rowInterval = Math.clamp(
                tableRowCount / SAMPLED_ROW_COUNT,
                1,
                tableRowCount <= MAX_FINELY_SAMPLED_ROW_COUNT ? FINE_ROW_INTERVAL : COARSE_ROW_INTERVAL);
        return TableSample.ofRanges(
                (double) SAMPLED_ROW_COUNT * rowInterval / (double) tableRowCount,
                TableSample.DEFAULT_RANGE_SHIFT,
                rowInterval);
    }

    /** Returns nothing if the rows are too many or too large. */
    private Optional<RowSample> readRows(
            Catalog catalog,
            TableSchema table,
            List<Integer> columnIds,
            long tableRowCount,
            @Nullable TableSample sample) {
        PlanNode plan = new PlanNode.Broadcast(new PlanNode.Gather(
                new PlanNode.TableScan(table, columnIds, columnIds.size(), null, sample), null, false));
        try (QueryResult result = gateway.startQuery(new QueryRequest(
                plan,
                catalog,
                EvaluationContext.UTC,
                _ -> List.of(),
                SnapshotOptions.DEFAULT,
                _ -> tableRowCount,
                null,
                false,
                0,
                0,
                false))) {
            Future<?> timeout = ForkJoinPool.commonPool()
                    .schedule(
                            () -> result.cancel(new LivemirrorException(
                                    SqlState.QUERY_CANCELED, "the sample took over " + TIMEOUT_SECONDS + " s")),
                            TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
            try {
                return collectRows(result, columnIds, PlanNodes.getOutputTypes(plan), sample == null);
            } finally {
                timeout.cancel(false);
            }
        }
    }

    private Optional<RowSample> collectRows(
            QueryResult result, List<Integer> columnIds, List<DataType> types, boolean isComplete) {
        Map<Integer, List<byte[]>> columns = new HashMap<>();
        BatchBuilder builder = new BatchBuilder(types);
        int rowCount = 0;
        long byteCount = 0;
        long decodedBytes = 0;
        // The row count lags behind a load, so a table can be far larger than expected.
        while (rowCount <= 2 * MAX_COMPLETE_ROW_COUNT && byteCount <= maxBytes) {
            Batch batch = result.readBatch();
            if (batch != null) {
                builder.appendAll(batch);
            }
            if (builder.getRowCount() >= (batch == null ? 1 : Batch.TARGET_ROW_COUNT / 2)
                    || builder.getRetainedBytes() > maxBytes / 4) {
                Batch merged = builder.build();
                for (int index = 0; index < columnIds.size(); index++) {
                    byte[] content = BatchCodec.compressBatch(
                            new Batch(new ColumnVector[] {merged.columns()[index]}, merged.rowCount()));
                    columns.computeIfAbsent(columnIds.get(index), _ -> new ArrayList<>())
                            .add(content);
                    byteCount += content.length;
                }
                rowCount += merged.rowCount();
                // The planner also keeps a code of 9 bytes for each value.
                decodedBytes += merged.measureBytes() + 10L * merged.rowCount() * columnIds.size();
                builder = new BatchBuilder(types);
            }
            if (batch == null) {
                return Optional.of(
                        new RowSample(rowCount, isComplete, columns, decodedBytes <= maxBytes / 2 ? decodedBytes : 0));
            }
        }
        return Optional.empty();
    }
}
