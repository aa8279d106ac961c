package io.livemirror.execution.aggregate;

import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.scan.ColumnRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partials of one query in one source, as a checkpoint stores them.
 *
 * @param parameterColumns those of the {@linkplain QueryParameters family} of {@code node}, if the partials are the family's
 * @param lastRunMicros the wall time of the run that had the time bounds of {@code node}
 * @param partials cover the row ids from the last truncation, in order
 */
public record SavedAggregate(
        PlanNode node,
        String timeZone,
        List<Integer> parameterColumns,
        long lastRunMicros,
        String sourceName,
        List<Partial> partials) {
    /** A range of row ids. Without {@code content} it is scanned again. */
    record Partial(long firstRowId, long endRowId, @Nullable PartialContent content) {}

    /** A {@link CachedPartial.Content}, with its groups as encoded batches. */
    record PartialContent(
            List<byte[]> batches,
            long timestamp,
            long endRowId,
            long minRowId,
            long visibleRowCount,
            @Nullable ColumnRange timeRange,
            List<BoundIndex.Saved> boundIndexes) {}
}
