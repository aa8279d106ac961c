package io.livemirror.sql.relation;

import io.livemirror.core.encoding.ColumnStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates about a mirrored table over all sources. They affect only the choice of a plan, never its result.
 *
 * @param columnRanges by column id; a column may be absent
 * @param sample null until the optimizer has attached one
 */
public record RelationStatistics(
        long rowCount,
        Map<Integer, ColumnStatistics> columnRanges,
        @Nullable SampleEvaluator sample) {
    public RelationStatistics(long rowCount, Map<Integer, ColumnStatistics> columnRanges) {
        this(rowCount, columnRanges, null);
    }
}
