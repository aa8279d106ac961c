package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.sql.logical.JoinConditions;
import java.util.List;

/**
 * A {@code _source} column. A declared shard key is no source key: while a tenant moves, two sources have its rows.
 *
 * @param isNullable whether an outer join pads it, which matters to grouping but not to joins
 */
record SourceKey(ColumnReference column, boolean isNullable) {
    SourceKey allowNulls() {
        return new SourceKey(column, true);
    }

    /** Returns whether rows that are equal in {@code groupKeys} are in the same source. */
    boolean isCoveredBy(List<Expression> groupKeys) {
        return !isNullable && groupKeys.contains(column);
    }

    /** Returns whether {@code conjuncts} make this key equal to {@code other}. */
    boolean isJoinedTo(SourceKey other, List<Expression> conjuncts) {
        return conjuncts.stream()
                .anyMatch(conjunct ->
                        JoinConditions.getEqualColumns(conjunct).containsAll(List.of(column, other.column)));
    }
}
