package io.livemirror.execution.operator.join;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.exchange.ExchangeOperator;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.exchange.SharedKeys;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one node's part of a {@link Join} whose inputs are both {@link Exchange}s. The nodes collect their right rows, and
 * then all make the same choice from those rows: to leave each shard key on its owner, to replicate the right rows, or to
 * partition both inputs by hash.
 */
public final class ExchangeJoin {
    /** The size of all nodes' key sets, if they serve only as a runtime filter. */
    private static final long MAX_FILTER_BYTES = 24 << 20;

    private final Join node;
    private final JoinDefinition definition;
    private final ExchangePeers peers;
    private final OperatorContext context;
    private final ExchangeOperator leftExchange;
    private final ExchangeOperator rightExchange;
    private final long maxReplicatedRowCount;

    public ExchangeJoin(Join node, ExchangePeers peers, OperatorContext context) {
        this.node = node;
        this.peers = peers;
        this.context = context;
        definition = new JoinDefinition(node);
        Exchange left = (Exchange) node.left();
        Exchange right = (Exchange) node.right();
        List<DataType> keyTypes = findKeyTypes(left.keyColumns(), right.keyColumns());
        List<DataType> shardKeyTypes = findKeyTypes(left.shardKeyColumns(), right.shardKeyColumns());
        Function<Exchange, ExchangeOperator> operatorFactory = input -> new ExchangeOperator(
                PlanNodes.getOutputTypes(input),
                new KeyColumns(input.keyColumns(), keyTypes),
                new KeyColumns(input.shardKeyColumns(), shardKeyTypes),
                peers,
                context);
        leftExchange = operatorFactory.apply(left);
        rightExchange = operatorFactory.apply(right);
        maxReplicatedRowCount = right.maxReplicatedRowCount();
    }

    /** {@code left} and {@code right} produce this node's rows before their exchanges. */
    public void produceRows(
            RowProducer left, RowProducer right, List<ColumnFilter> outputFilters, Supplier<BatchSink> sinkFactory) {
        List<ColumnFilter> filters = ExchangeOperator.selectSharedFilters(outputFilters);
        try (HashJoin join = new HashJoin(node, context)) {
            RowBuffer rows = join.collectRightRows(right, filters);
            if (isReplicated(rows)) {
                join.buildTable(rightExchange.replicateRows(rows.drainRows()), List.of());
                join.probeTable(left, filters, sinkFactory);
                return;
            }

            SharedKeys owners = rightExchange.tryFindOwners(rows);
            List<ColumnFilter> keyFilters = shareKeyFilters(rows, owners);
            if (owners != null && owners.isDisjoint()) {
                join.buildTable(rows);
            } else {
                join.buildTable(rightExchange.partitionRows(rows.drainRows(), owners), List.of());
            }
            join.setKeyFilters(keyFilters);
            join.probeTable(leftExchange.partitionRows(left, owners), filters, sinkFactory);
        }
    }

    private boolean isReplicated(RowBuffer rows) {
        return rightExchange.keys().columns().isEmpty()
                || (maxReplicatedRowCount > 0
                        && peers.shareValues(rows.getRowCount()).stream()
                                                .mapToLong(values -> values[0])
                                                .sum()
                                        * (peers.getNodeCount() - 1)
                                <= maxReplicatedRowCount);
    }

    /** Returns filters that accept every left row with a match on any node. */
    private List<ColumnFilter> shareKeyFilters(RowBuffer rows, @Nullable SharedKeys owners) {
        List<ColumnFilter> filters = new ArrayList<>();
        for (int index = 0; definition.dropsUnmatchedLeft() && index < definition.keys.size(); index++) {
            JoinKey key = definition.keys.get(index);
            DataType keyType = definition.rightKeys.keyTypes().get(index);
            if (key.nullMode() == JoinKey.NullMode.EQUAL
                    || !ValueFilter.supportsType(keyType)
                    || !ValueFilter.supportsType(definition.leftTypes.get(key.leftColumn()))) {
                continue;
            }
            KeyColumns column = new KeyColumns(List.of(key.rightColumn()), List.of(keyType));
            SharedKeys keys = column.equals(rightExchange.shardKeys())
                    ? owners
                    : SharedKeys.tryShare(rows, column, MAX_FILTER_BYTES, 0, false, peers, context);
            if (keys != null) {
                filters.add(new ColumnFilter(key.leftColumn(), keys.getAllKeys()));
            }
        }
        return filters;
    }

    private List<DataType> findKeyTypes(List<Integer> leftColumns, List<Integer> rightColumns) {
        return IntStream.range(0, leftColumns.size())
                .mapToObj(index -> JoinDefinition.findKeyType(
                        definition.leftTypes.get(leftColumns.get(index)),
                        definition.rightTypes.get(rightColumns.get(index))))
                .toList();
    }
}
