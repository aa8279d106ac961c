package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.Expression;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keys whose equal values are on one node.
 *
 * @param shardKeys those for which that is usual, which saves transfers and never decides an answer
 * @param partitionKeys those for which an exchange guarantees it
 */
record NodeKeys(List<List<Expression>> shardKeys, List<List<Expression>> partitionKeys) {
    static final NodeKeys NONE = new NodeKeys(List.of(), List.of());

    static NodeKeys ofScan(Scan scan) {
        List<Expression> source = List.of(scan.getSourceColumn());
        List<Expression> shardKey = List.copyOf(scan.findColumns(scan.table().shardKeyColumnIds()));
        return new NodeKeys(shardKey.isEmpty() ? List.of(source) : List.of(source, shardKey), List.of());
    }

    /** Returns the shard keys of a join whose inputs both stay on their nodes. */
    static List<List<Expression>> uniteShardKeys(RowDistribution left, RowDistribution right) {
        return Stream.concat(left.nodeKeys().shardKeys.stream(), right.nodeKeys().shardKeys.stream())
                .toList();
    }

    boolean isPartitionedBy(List<Expression> groupKeys) {
        return partitionKeys.stream().anyMatch(groupKeys::containsAll);
    }

    /** Returns a shard key among {@code groupKeys}, or no columns. */
    List<Expression> findShardKey(List<Expression> groupKeys) {
        return shardKeys.stream().filter(groupKeys::containsAll).findFirst().orElse(List.of());
    }

    /** Returns the keys after {@code exchange}, whose keys have become {@code outputKeys}. */
    NodeKeys applyExchange(Exchange exchange, List<Expression> outputKeys) {
        return new NodeKeys(exchange.shardKeys().isEmpty() ? List.of() : shardKeys, List.of(outputKeys));
    }
}
