package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.KeyLookups;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.PruningSample;
import io.livemirror.execution.scan.TableScans;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Gives {@link QueryCosts} the rows and the nodes that a request reads. */
record CostPredictor(QueryNode node, ServingStores stores, QueryCosts costs) {
    /** Scanning fewer rows costs little more than the sample. */
    private static final long MIN_SAMPLED_ROW_COUNT = 4_000_000;

    private static final double MIN_NODE_FRACTION = 0.01;

    CostPrediction predictCost(QueryRequest request) {
        int nodeCount = Math.max(1, request.catalog().nodes().size());
        int sourceCount = countReadSources(request);
        return costs.predictCost(
                request.plan(),
                request.isAggregateCacheEnabled(),
                scan -> countRows(scan, request),
                scan -> estimateScannedFraction(scan, request),
                Math.clamp(request.catalog().sources().size(), 1, nodeCount),
                (float) Math.clamp(2.0 * sourceCount / nodeCount, MIN_NODE_FRACTION, 1));
    }

    private static long countRows(TableScan scan, QueryRequest request) {
        int tableId = scan.table().id();
        return KeyLookups.isLookup(scan, request.catalog().listIndexedColumnIds(tableId))
                ? 0
                : request.estimatedRowCounts().applyAsLong(tableId);
    }

    private static int countReadSources(QueryRequest request) {
        List<String> selectedNames = request.snapshotOptions().sourceNames();
        int selectedCount =
                selectedNames.isEmpty() ? request.catalog().sources().size() : selectedNames.size();
        AtomicInteger count = new AtomicInteger();
        PlanNodes.visitNodes(request.plan(), node -> {
            if (node instanceof PlanNode.Gather gather) {
                List<String> names = gather.sourceNames();
                count.accumulateAndGet(names == null ? selectedCount : names.size(), Math::max);
            }
        });
        return count.get();
    }

    private double estimateScannedFraction(TableScan scan, QueryRequest request) {
        Expression filter = scan.filter();
        if (filter == null
                || countRows(scan, request) < MIN_SAMPLED_ROW_COUNT
                || Expressions.containsNode(filter, GatewayQuery::isSnapshotFunctionCall)
                || Expressions.containsNode(filter, ExpressionProperties::isSideEffectNode)) {
            return 1;
        }
        return readLocalReplica(
                source -> PruningSample.estimateScannedFraction(
                        new TableScan(
                                scan.table(),
                                scan.columnIds(),
                                scan.outputColumnCount(),
                                ConstantFolder.foldForExecution(filter, request.evaluationContext())),
                        source),
                1.0);
    }

    /** Returns whether a secondary index leaves a scan of {@code fragmentPlan} so few rows that its aggregate is not cached. */
    boolean hasSelectiveScan(PlanNode fragmentPlan, Catalog catalog) {
        return FragmentRunner.listScans(fragmentPlan).stream()
                .anyMatch(scan -> KeyLookups.isLookup(
                                scan, catalog.listIndexedColumnIds(scan.table().id()))
                        && readLocalReplica(source -> TableScans.isSelective(scan, source), false));
    }

    /** One of this node's replicas stands for all sources. Returns {@code fallback} if it has none, or a read could wait for the object store. */
    private <T> T readLocalReplica(Function<PinnedSource, T> reader, T fallback) {
        Map.Entry<Integer, SourceStore> replica = stores.getStores().firstEntry();
        if (replica == null || node.downloads().mayScanDownload()) {
            return fallback;
        }
        SourceStore store = replica.getValue();
        long watermark = store.getWatermark();
        try (SnapshotPin pin = store.pinSnapshot(
                watermark == SourceWatermark.FINISHED_WATERMARK ? Clock.SYSTEM.getWallMicros() : watermark)) {
            return pin == null ? fallback : reader.apply(new PinnedSource(replica.getKey(), "", pin));
        } catch (LivemirrorException _) {
            // The scan reports a damaged replica or a changed column, or reads another replica.
            return fallback;
        }
    }
}
