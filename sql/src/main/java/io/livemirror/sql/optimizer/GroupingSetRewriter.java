package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Aggregates by all keys of ROLLUP, CUBE or GROUPING SETS first, so that groups are repeated for each set instead of rows. If the groups are many, each set is derived from the next larger one instead. */
record GroupingSetRewriter(ColumnAllocator allocator, CardinalityEstimator estimator) {
    /** Fewer groups are cheap to repeat. */
    private static final double MIN_DERIVED_GROUP_COUNT = 3000;

    /** Derived sets are materialized on the gateway, so more groups are better repeated on all nodes. */
    private static final double MAX_DERIVED_GROUP_COUNT = 3_000_000;

    private static final int MAX_DERIVED_SET_COUNT = 16;

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                        && node.getInput().getOperator() instanceof GroupingSets sets
                        && isRewritable(aggregate, sets)
                ? rewriteAggregate(aggregate, sets, node.getInput().getInput())
                : node);
    }

    /** One set must have all the keys. Otherwise their combinations can far outnumber the groups of every set. */
    private static boolean isRewritable(Aggregate aggregate, GroupingSets sets) {
        return sets.sets().stream()
                        .anyMatch(set -> Set.copyOf(set).size() == sets.keys().size())
                && aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                && !sets.keys().isEmpty()
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, GroupingSets sets, LogicalNode input) {
        AggregateDecomposition decomposition = AggregateDecomposition.of(aggregate.calls(), allocator);
        List<Assignment> lowerKeys = new ArrayList<>();
        List<Assignment> setKeys = new ArrayList<>();
        for (Assignment key : sets.keys()) {
            lowerKeys.add(allocator.createKey(key.value()));
            setKeys.add(new Assignment(key.column(), lowerKeys.getLast().column()));
        }
        LogicalNode groups = LogicalNode.of(
                new Aggregate(lowerKeys.stream().distinct().toList(), decomposition.lowerCalls()), input);
        double groupCount = estimator.estimateRowCount(groups);
        if (groupCount >= MIN_DERIVED_GROUP_COUNT
                && groupCount <= MAX_DERIVED_GROUP_COUNT
                && sets.sets().size() > 2
                && sets.sets().size() <= MAX_DERIVED_SET_COUNT
                && aggregate.keys().stream().allMatch(key -> key.column().equals(key.value()))
                && Set.copyOf(Assignment.getColumns(aggregate.keys()))
                        .equals(Set.copyOf(OperatorRewriter.getDefinedColumns(sets)))
                && !aggregate.calls().isEmpty()) {
            return deriveSets(new GroupingSets(setKeys, sets.sets(), sets.setIndex()), groups, decomposition)
                    .addColumns(decomposition.results());
        }
        LogicalNode repeated = LogicalNode.of(new GroupingSets(setKeys, sets.sets(), sets.setIndex()), groups);
        return LogicalNode.of(new Aggregate(aggregate.keys(), decomposition.upperCalls()), repeated)
                .addColumns(decomposition.results());
    }

    /** Materializes each set, the largest first, with all of {@code sets}' keys followed by the calls' totals. */
    private LogicalNode deriveSets(GroupingSets sets, LogicalNode groups, AggregateDecomposition decomposition) {
        List<ColumnReference> columns = new ArrayList<>(Assignment.getColumns(sets.keys()));
        List<Expression> groupValues = new ArrayList<>(Assignment.getValues(sets.keys()));
        for (AggregateInvocation call : decomposition.upperCalls()) {
            columns.add(call.column());
            groupValues.add(Coercions.castExplicitly(
                    call.arguments().getFirst(), call.column().type()));
        }
        List<Level> levels = new ArrayList<>();
        for (Set<Integer> set : sets.sets().stream()
                .map(Set::copyOf)
                .distinct()
                .sorted(Comparator.comparingInt(set -> -set.size()))
                .toList()) {
            Level parent = levels.reversed().stream()
                    .filter(level -> level.keyIndexes.containsAll(set))
                    .findFirst()
                    .orElse(null);
            levels.add(
                    parent == null
                            ? new Level(set, new With(allocator.allocateId(), groupValues, true), groups)
                            : deriveLevel(set, parent, sets.keys().size(), decomposition.upperCalls()));
        }
        List<LogicalNode> inputs = new ArrayList<>();
        List<List<Expression>> inputValues = new ArrayList<>();
        for (List<Integer> set : sets.sets()) {
            CteScan scan = createScan(levels.stream()
                    .filter(level -> level.keyIndexes.equals(Set.copyOf(set)))
                    .findFirst()
                    .orElseThrow());
            inputValues.add(Stream.<Expression>concat(
                            scan.columns().stream(), Stream.of(Literal.ofLong(DataType.INTEGER, inputs.size())))
                    .toList());
            inputs.add(LogicalNode.of(scan));
        }
        columns.add(sets.setIndex());
        LogicalNode plan = new LogicalNode(new SetOperation(SetOperator.UNION, true, columns, inputValues), inputs);
        for (Level level : levels.reversed()) {
            plan = LogicalNode.of(level.with, level.definition, plan);
        }
        return plan;
    }

    private Level deriveLevel(
            Set<Integer> keyIndexes, Level parent, int keyCount, List<AggregateInvocation> upperCalls) {
        CteScan scan = createScan(parent);
        List<Assignment> keys = new ArrayList<>();
        List<AggregateInvocation> calls = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (ColumnReference column : scan.columns()) {
            if (values.size() >= keyCount) {
                calls.add(AggregateInvocation.of(
                        allocator.allocateColumn(column.type()),
                        upperCalls.get(calls.size()).name(),
                        List.of(column)));
                values.add(calls.getLast().column());
            } else if (keyIndexes.contains(values.size())) {
                keys.add(allocator.createKey(column));
                values.add(column);
            } else {
                values.add(Literal.ofNull(column.type()));
            }
        }
        return new Level(
                keyIndexes,
                new With(allocator.allocateId(), values, true),
                LogicalNode.of(new Aggregate(keys, calls), LogicalNode.of(scan)));
    }

    private CteScan createScan(Level level) {
        return new CteScan(
                level.with.cteId(),
                level.with.values().stream()
                        .map(value -> allocator.allocateColumn(value.type()))
                        .toList());
    }

    private record Level(Set<Integer> keyIndexes, With with, LogicalNode definition) {}
}
