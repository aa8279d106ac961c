package io.livemirror.sql.distribution;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalOperator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Columns whose values determine the source of a row: {@code _source}, or a declared shard key.
 *
 * @param isNullable whether rows with a null key can be in several sources, which matters to grouping but not to joins
 */
record SourceKey(List<ColumnReference> columns, boolean isShardKey, boolean isNullable) {
    static List<SourceKey> findKeys(LogicalOperator.Scan scan) {
        SourceKey sourceColumn = new SourceKey(List.of(scan.getSourceColumn()), false, false);
        TableSchema schema = scan.table().schema();
        List<Integer> shardKeyIds = scan.table().shardKeyColumnIds();
        boolean isNullable = shardKeyIds.stream()
                .anyMatch(id -> schema.columns().get(schema.findColumnIndex(id)).nullable());
        return shardKeyIds.isEmpty()
                ? List.of(sourceColumn)
                : List.of(sourceColumn, new SourceKey(scan.findColumns(shardKeyIds), true, isNullable));
    }

    SourceKey allowNulls() {
        return new SourceKey(columns, isShardKey, true);
    }

    /** Returns whether rows that are equal in {@code groupKeys} are in the same source. */
    boolean isCoveredBy(List<Expression> groupKeys) {
        return !isNullable && groupKeys.containsAll(columns);
    }

    /** Returns whether {@code conjuncts} make this key equal to {@code other}. */
    boolean isJoinedTo(SourceKey other, List<Expression> conjuncts) {
        return isShardKey == other.isShardKey
                && columns.size() == other.columns.size()
                && IntStream.range(0, columns.size()).allMatch(index -> {
                    List<ColumnReference> pair = List.of(columns.get(index), other.columns.get(index));
                    return conjuncts.stream()
                            .anyMatch(conjunct ->
                                    JoinConditions.getEqualColumns(conjunct).containsAll(pair));
                });
    }
}
