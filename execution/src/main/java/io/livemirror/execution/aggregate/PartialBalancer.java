package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Bounds the size of a large table's partials as rows arrive, without a scan. The newest rows are the likeliest to be dropped before a
 * correction has read them, so their partial stays small. Older ones are merged like the digits of a binary counter.
 */
record PartialBalancer(
        AggregateCache.Query query, PartialLayout layout, int sourceId, TableHistory history, OperatorContext context) {
    private static final int NEWEST_SIZE_DIVISOR = 4;

    /** Makes at most one change, unless another thread is using those partials. Returns whether it has. */
    boolean tryRebalance(List<CachedPartial> partials) {
        long[] rowCounts = new long[partials.size()];
        for (int index = 0; index < rowCounts.length; index++) {
            Content content = partials.get(index).content;
            if (content == null) {
                return false;
            }
            rowCounts[index] = content.visibleRowCount();
        }
        if (rowCounts[rowCounts.length - 1] > query.getMinPartialRowCount() / NEWEST_SIZE_DIVISOR) {
            return partials.getLast().lock.tryRunLocked(0, context, () -> sealPartial(partials.getLast()));
        }
        long maxRowCount = Math.max(
                query.getMinPartialRowCount(),
                Arrays.stream(rowCounts).sum() / AggregateCache.MAX_INITIAL_PARTIAL_COUNT);
        for (int index = rowCounts.length - 3; index > 0; index--) {
            if (rowCounts[index - 1] <= 2 * rowCounts[index]
                    && rowCounts[index - 1] + rowCounts[index] <= maxRowCount) {
                CachedPartial left = partials.get(index - 1);
                CachedPartial right = partials.get(index);
                return left.lock.tryRunLocked(
                        0, context, () -> right.lock.tryRunLocked(0, context, () -> mergePartials(left, right)));
            }
        }
        return false;
    }

    private void sealPartial(CachedPartial partial) {
        Content content = partial.content;
        if (content != null && content.endRowId() > partial.firstRowId) {
            CachedPartial sealed = createPartial(partial.firstRowId, content.endRowId(), content);
            CachedPartial newest = createPartial(
                    content.endRowId(),
                    partial.endRowId,
                    Content.createEmpty(
                            layout.createAggregator(), content.timestamp(), content.endRowId(), content.timeRange()));
            partial.parts = List.of(sealed, newest);
            partial.content = null;
            replacePartials(List.of(partial), partial.parts);
        }
    }

    /** The two stay valid, for the runs that have listed them. */
    private void mergePartials(CachedPartial leftPartial, CachedPartial rightPartial) {
        Content left = leftPartial.content;
        Content right = rightPartial.content;
        if (left == null
                || right == null
                || left.timestamp() != right.timestamp()
                || left.endRowId() != leftPartial.endRowId
                || !Objects.equals(left.timeRange(), right.timeRange())) {
            return;
        }
        Aggregator aggregator = layout.createAggregator();
        for (Content content : List.of(left, right)) {
            List<Batch> batches = layout.tryExportGroups(content.aggregator());
            if (batches == null) {
                return;
            }
            batches.forEach(aggregator::importGroups);
        }
        Content merged = new Content(
                aggregator,
                left.timestamp(),
                right.endRowId(),
                Math.min(left.minRowId(), right.minRowId()),
                left.visibleRowCount() + right.visibleRowCount(),
                left.timeRange(),
                new ArrayList<>(0));
        replacePartials(
                List.of(leftPartial, rightPartial),
                List.of(createPartial(leftPartial.firstRowId, rightPartial.endRowId, merged)));
    }

    private CachedPartial createPartial(long firstRowId, long endRowId, Content content) {
        CachedPartial partial = new CachedPartial(firstRowId, endRowId);
        partial.content = content;
        partial.requestRetention(history, content.timestamp());
        return partial;
    }

    private void replacePartials(List<CachedPartial> removed, List<CachedPartial> added) {
        query.replacePartials(sourceId, removed, added);
        removed.forEach(partial -> history.requestRetention(partial.lock, Long.MAX_VALUE));
    }
}
