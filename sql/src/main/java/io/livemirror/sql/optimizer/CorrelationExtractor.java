package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pulls the predicates that read {@code outerColumns} out of a subquery, so that they can be a join condition. */
record CorrelationExtractor(ColumnAllocator allocator, ColumnSet outerColumns) {
    /** A plan that reads no outer column, and the predicates that select one outer row's part of it. */
    record Extraction(LogicalNode plan, List<Expression> predicates) {
        Extraction withPlan(LogicalNode newPlan) {
            return new Extraction(newPlan, predicates);
        }
    }

    /** Equalities between outer values and {@code keys}, so that each outer row selects whole partitions. */
    private record Partitions(LogicalNode plan, List<Assignment> keys, List<Expression> predicates) {}

    /**
     * Returns null if an outer column is read in a position from which it cannot be pulled, or if a volatile call would no
     * longer run for each outer row. As in PostgreSQL, an input that reads no outer column runs once.
     */
    @Nullable
    Extraction extractPredicates(LogicalNode node) {
        if (!node.getFreeColumns().intersects(outerColumns)) {
            return new Extraction(node, List.of());
        }
        if (hasVolatileCall(OperatorRewriter.getExpressions(node.getOperator()))) {
            return null;
        }
        return switch (node.getOperator()) {
            case Filter filter -> addConjuncts(extractPredicates(node.getInput()), filter.conjuncts());
            case Join join
            when join.type() == JoinType.INNER && !node.isDependentJoin() -> {
                Extraction left = extractPredicates(node.getInput());
                Extraction right = extractPredicates(node.getSecondInput());
                yield left == null || right == null
                        ? null
                        : addConjuncts(
                                new Extraction(
                                        LogicalNode.of(join.withConjuncts(List.of()), left.plan, right.plan),
                                        Stream.concat(left.predicates.stream(), right.predicates.stream())
                                                .toList()),
                                join.conjuncts());
            }
            case LogicalOperator _ when node.getUsedColumns().intersects(outerColumns) -> null;
            case Join join
            when join.type() != JoinType.FULL
                    && !node.getSecondInput().getFreeColumns().intersects(outerColumns) ->
                extractThrough(node.getInput(), left -> node.withInputs(left, node.getSecondInput()));
            case Compute _, Sort _, TableFunction _ -> extractThrough(node.getInput(), node::withInputs);
            case BindReference bind
            when !node.getInput().getFreeColumns().intersects(outerColumns) -> {
                Extraction extraction =
                        extractThrough(node.getSecondInput(), body -> node.withInputs(node.getInput(), body));
                // The reference has no value above this node.
                yield extraction == null || extraction.predicates.stream().anyMatch(bind::isReadBy) ? null : extraction;
            }
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() -> extractFromAggregate(aggregate, node.getInput());
            case Limit limit when limit.equals(Limit.BARRIER) -> extractThrough(node.getInput(), node::withInputs);
            case Limit limit -> extractFromLimit(limit, node.getInput());
            default -> null;
        };
    }

    static boolean hasVolatileCall(List<Expression> expressions) {
        return expressions.stream().anyMatch(ExpressionProperties::isVolatile);
    }

    private @Nullable Extraction extractThrough(LogicalNode input, UnaryOperator<LogicalNode> parentBuilder) {
        Extraction extraction = extractPredicates(input);
        return extraction == null ? null : extraction.withPlan(parentBuilder.apply(extraction.plan));
    }

    private @Nullable Extraction addConjuncts(@Nullable Extraction input, List<Expression> conjuncts) {
        if (input == null) {
            return null;
        }
        List<Expression> predicates = Stream.concat(
                        input.predicates.stream(), conjuncts.stream().filter(outerColumns::isReadBy))
                .toList();
        return new Extraction(
                input.plan.addFilter(conjuncts.stream()
                        .filter(conjunct -> !outerColumns.isReadBy(conjunct))
                        .toList()),
                predicates);
    }

    /** Groups by the correlated keys too. Without keys of its own, the aggregate loses its row for an empty input. */
    @Nullable
    Extraction extractFromAggregate(Aggregate aggregate, LogicalNode input) {
        List<Expression> expressions = OperatorRewriter.getExpressions(aggregate);
        Partitions partitions = ColumnSet.of(expressions).intersects(outerColumns) || hasVolatileCall(expressions)
                ? null
                : findPartitions(input);
        if (partitions == null) {
            return null;
        }
        List<Assignment> keys = Stream.concat(aggregate.keys().stream(), partitions.keys.stream())
                .distinct()
                .toList();
        return new Extraction(
                LogicalNode.of(new Aggregate(keys, aggregate.calls()), partitions.plan), partitions.predicates);
    }

    /** Numbers the rows of each partition, and keeps those that the limit selects. */
    private @Nullable Extraction extractFromLimit(Limit limit, LogicalNode input) {
        Literal count = limit.findPlainCount();
        if (count == null) {
            return null;
        }
        Partitions partitions = findPartitions(input);
        if (partitions == null) {
            return null;
        }
        ColumnReference rowNumber = allocator.allocateColumn(DataType.BIGINT);

        LogicalNode keyed = partitions.plan.addColumns(partitions.keys.stream()
                .filter(key -> !key.column().equals(key.value()))
                .toList());
        return new Extraction(
                keyed.addRowNumber(rowNumber, List.copyOf(Assignment.getColumns(partitions.keys)), input.findOrdering())
                        .addFilter(List.of(new Comparison(ComparisonOperator.LESS_OR_EQUAL, rowNumber, count))),
                partitions.predicates);
    }

    private @Nullable Partitions findPartitions(LogicalNode input) {
        Extraction extraction = extractPredicates(input);
        if (extraction == null) {
            return null;
        }
        ColumnSet innerColumns = extraction.plan.getOutputColumns();
        List<Assignment> keys = new ArrayList<>();
        List<Expression> predicates = new ArrayList<>();
        for (Expression predicate : extraction.predicates) {
            Comparison equality = JoinConditions.orientEquality(predicate, outerColumns, innerColumns);
            if (equality != null) {
                keys.add(allocator.createKey(equality.right()));
                predicates.add(new Comparison(
                        equality.operator(), equality.left(), keys.getLast().column()));
            } else if (innerColumns.isReadBy(predicate)) {
                return null;
            } else {
                predicates.add(predicate);
            }
        }
        return new Partitions(extraction.plan, keys, predicates);
    }
}
