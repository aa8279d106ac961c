package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Places a join of two distributed inputs on all nodes. */
record JoinExchanges(Join join, RowDistribution left, RowDistribution right) {

    /** Returns the left and the right shard key that the join makes equal, or two empty keys. */
    List<List<Expression>> findShardKeys() {
        List<List<Expression>> pairs = findEqualities().stream()
                .map(equality -> List.of(equality.left(), equality.right()))
                .toList();
        for (List<Expression> leftKey : left.nodeKeys().shardKeys()) {
            for (List<Expression> rightKey : right.nodeKeys().shardKeys()) {
                if (leftKey.size() == rightKey.size()
                        && IntStream.range(0, leftKey.size())
                                .allMatch(index -> pairs.contains(List.of(leftKey.get(index), rightKey.get(index))))) {
                    return List.of(leftKey, rightKey);
                }
            }
        }
        return List.of(List.of(), List.of());
    }

    boolean isOnShardKey() {
        return !findShardKeys().getFirst().isEmpty();
    }

    boolean isPossible() {
        return left.isDistributed()
                && right.isDistributed()
                && (join.type().canReplicateRight() || !findEqualities().isEmpty());
    }

    /**
     * Returns the join with its exchanges.
     *
     * @param maxReplicatedRowCount the copies of right rows that cost as much as moving the left ones
     * @param expectsReplication whether the estimates are within that count
     * @param minSwappedRowCount the right row count beyond which the inputs may be swapped, or 0 if they may not
     */
    RowDistribution placeJoin(long maxReplicatedRowCount, boolean expectsReplication, long minSwappedRowCount) {
        List<Comparison> equalities = findEqualities();
        List<Expression> leftKeys = equalities.stream().map(Comparison::left).toList();
        List<Expression> rightKeys = equalities.stream().map(Comparison::right).toList();
        List<List<Expression>> shardKeys = findShardKeys();
        // Left rows that are hashed by these keys stay on their nodes, so replicating the right rows would save
        // nothing.
        boolean isLeftHashed = left.nodeKeys().shardKeys().isEmpty()
                && left.nodeKeys().partitionKeys().contains(leftKeys);
        boolean mayReplicate = join.type().canReplicateRight() && !isOnShardKey() && !isLeftHashed;
        // A swapped join can replicate its left rows, so it is only allowed where no partitioning is promised.
        LogicalNode plan = LogicalNode.of(
                join,
                LogicalNode.of(
                        new Exchange(leftKeys, shardKeys.getFirst(), 0, mayReplicate ? minSwappedRowCount : 0),
                        left.plan()),
                LogicalNode.of(
                        new Exchange(rightKeys, shardKeys.getLast(), 0, mayReplicate ? maxReplicatedRowCount : 0),
                        right.plan()));

        // A left row whose shard key no right row has stays on its node, and a padded key is null on any node.
        List<List<Expression>> partitionKeys = switch (join.type()) {
            case INNER -> List.of(leftKeys, rightKeys);
            case SEMI -> List.of(leftKeys);
            case LEFT, ANTI -> isOnShardKey() ? List.of() : List.of(leftKeys);
            case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> List.of(rightKeys);
            default -> List.of();
        };
        NodeKeys nodeKeys = mayReplicate
                ? new NodeKeys(expectsReplication ? left.nodeKeys().shardKeys() : List.of(), List.of())
                : new NodeKeys(isOnShardKey() ? NodeKeys.uniteShardKeys(left, right) : List.of(), partitionKeys);
        return RowDistribution.ofDistributed(plan, List.of(), nodeKeys, List.of(left, right));
    }

    private List<Comparison> findEqualities() {
        return join.conjuncts().stream()
                .map(conjunct -> JoinConditions.orientEquality(
                        conjunct, left.plan().getOutputColumns(), right.plan().getOutputColumns()))
                .filter(Objects::nonNull)
                .toList();
    }
}
