package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Groups or partitions a large table by the two halves of a uuid, because longs are hashed, copied and sorted faster than bytes. */
record UuidKeyRewriter(ColumnAllocator allocator) {
    private static final long MIN_ROW_COUNT = 100_000;

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> switch (node.getOperator()) {
            case Aggregate aggregate
            when aggregate.keys().stream().anyMatch(key -> isSplit(key.value(), node.getInput())) ->
                rewriteAggregate(aggregate, node.getInput());
            case Window window
            when window.partitionKeys().stream().anyMatch(key -> isSplit(key, node.getInput())) ->
                rewriteWindow(window, node.getInput());
            default -> node;
        });
    }

    /** A shard key, or a key that an earlier operator may have partitioned by, stays, because it can save an exchange. */
    private static boolean isSplit(Expression key, LogicalNode input) {
        return key.type().equals(DataType.UUID)
                && key instanceof ColumnReference column
                && DistinctAggregateRewriter.isRepeatableScan(input)
                && input.listOperators().stream()
                        .anyMatch(operator -> operator instanceof Scan scan
                                && scan.statistics().rowCount() >= MIN_ROW_COUNT
                                && scan.columns().contains(column)
                                && !scan.findColumns(scan.table().shardKeyColumnIds())
                                        .contains(column));
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode input) {
        List<Assignment> keys = new ArrayList<>();
        List<Assignment> uuids = new ArrayList<>();
        for (Assignment key : aggregate.keys()) {
            if (isSplit(key.value(), input)) {
                List<Assignment> halves = splitKey(key.value());
                keys.addAll(halves);
                uuids.add(new Assignment(
                        key.column(),
                        ExpressionResolver.resolveFunction(
                                "uuid_from_halves", List.copyOf(Assignment.getColumns(halves)))));
            } else {
                keys.add(key);
            }
        }
        return LogicalNode.of(new Aggregate(keys, aggregate.calls()), input).addColumns(uuids);
    }

    private LogicalNode rewriteWindow(Window window, LogicalNode input) {
        List<Expression> keys = new ArrayList<>();
        List<Assignment> allHalves = new ArrayList<>();
        for (Expression key : window.partitionKeys()) {
            if (isSplit(key, input)) {
                List<Assignment> halves = splitKey(key);
                allHalves.addAll(halves);
                keys.addAll(Assignment.getColumns(halves));
            } else {
                keys.add(key);
            }
        }
        return LogicalNode.of(new Window(keys, window.orderKeys(), window.calls()), input.addColumns(allHalves));
    }

    private List<Assignment> splitKey(Expression key) {
        return Stream.of("uuid_first_half", "uuid_second_half")
                .map(name -> allocator.createAssignment(ExpressionResolver.resolveFunction(name, List.of(key))))
                .toList();
    }
}
