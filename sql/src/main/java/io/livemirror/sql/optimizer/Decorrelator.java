package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.EmptyGroups;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Values;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns dependent joins into ordinary ones. A join that stays dependent runs its right input once per left row. */
record Decorrelator(ColumnAllocator allocator, FallibleSubqueries subqueries) {
    LogicalNode decorrelatePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Join join
                ? decorrelateJoin(join, node.getInput(), node.getSecondInput())
                : node);
    }

    private LogicalNode decorrelateJoin(Join join, LogicalNode left, LogicalNode right) {
        LogicalNode node = LogicalNode.of(join, left, right);
        if (node.joinsSideEffectPerRow()) {
            return join.membershipTests().isEmpty() ? node : aggregateMembershipTests(join, left, right);
        } else if (join.type() == JoinType.SINGLE && right.hasAtMostOneRow()) {
            return decorrelateJoin(join.withType(JoinType.LEFT), left, right);
        } else if (join.type() == JoinType.LEFT && join.conjuncts().isEmpty() && right.hasExactlyOneRow()) {
            return decorrelateJoin(join.withType(JoinType.INNER), left, right);
        } else if (!node.isDependentJoin()) {
            // A guarded subquery loses its only row if no outer row passes the guard, and the outer rows must remain.
            return join.type() == JoinType.INNER
                            && join.conjuncts().isEmpty()
                            && right.hasExactlyOneRow()
                            && subqueries.isGuarded(left, right)
                    ? LogicalNode.of(join.withType(JoinType.LEFT), left, right)
                    : node;
        }
        LogicalNode independent = join.type() == JoinType.INNER ? moveAboveInnerJoin(left, right) : null;
        if (independent != null) {
            return independent.addFilter(join.conjuncts());
        }
        if (right.getOperator() instanceof Compute compute
                && !Assignment.getValues(compute.assignments()).stream().allMatch(Literal.class::isInstance)
                && !ColumnSet.of(join.conjuncts())
                        .intersects(ColumnSet.of(Assignment.getColumns(compute.assignments())))
                && (join.type() == JoinType.LEFT || join.type() == JoinType.SINGLE)) {
            return moveAboveOuterJoin(join, left, compute, right.getInput());
        }
        CorrelationExtractor.Extraction extraction =
                new CorrelationExtractor(allocator, left.getOutputColumns()).extractPredicates(right);
        if (extraction != null) {
            return LogicalNode.of(
                    join.withConjuncts(Stream.concat(join.conjuncts().stream(), extraction.predicates().stream())
                            .toList()),
                    left,
                    extraction.plan());
        }
        return join.membershipTests().isEmpty() ? node : aggregateMembershipTests(join, left, right);
    }

    /** Applies the top operator of {@code right} to the join's output instead, or returns null. */
    private @Nullable LogicalNode moveAboveInnerJoin(LogicalNode left, LogicalNode right) {
        return switch (right.getOperator()) {
            case Filter _, Compute _, TableFunction _ ->
                right.withInputs(
                        right.getInput().isEmptyRow()
                                ? left
                                : decorrelateJoin(new Join(JoinType.INNER, List.of()), left, right.getInput()));
            case Values values
            when values.rows().size() == 1 ->
                left.addColumns(IntStream.range(0, values.columns().size())
                        .mapToObj(index -> new Assignment(
                                values.columns().get(index),
                                values.rows().getFirst().get(index)))
                        .toList());
            case Aggregate aggregate
            when aggregate.keys().isEmpty() -> {
                EmptyGroups groups = EmptyGroups.of(aggregate, allocator);
                CorrelationExtractor.Extraction extraction = new CorrelationExtractor(
                                allocator, left.getOutputColumns())
                        .extractFromAggregate(groups.aggregate(), right.getInput());
                yield extraction == null
                        ? null
                        : LogicalNode.of(new Join(JoinType.LEFT, extraction.predicates()), left, extraction.plan())
                                .addColumns(groups.corrections());
            }
            default -> null;
        };
    }

    /** Computes the right input's columns after the join, for the rows that have a match. */
    private LogicalNode moveAboveOuterJoin(Join join, LogicalNode left, Compute compute, LogicalNode rightInput) {
        Assignment hasMatch = allocator.createAssignment(Literal.TRUE);
        return decorrelateJoin(join, left, rightInput.addColumns(List.of(hasMatch)))
                .addColumns(compute.assignments().stream()
                        .map(assignment -> {
                            DataType type = assignment.column().type();
                            return new Assignment(
                                    assignment.column(),
                                    new Expression.Case(
                                            List.of(new Expression.When(hasMatch.column(), assignment.value())),
                                            Literal.ofNull(type),
                                            type));
                        })
                        .toList());
    }

    /** Computes IN per left row as an aggregate: true if any test is true, else null if any is null, else false. */
    private LogicalNode aggregateMembershipTests(Join join, LogicalNode left, LogicalNode right) {
        Expression test = Expressions.combineConjuncts(join.membershipTests());
        ColumnReference hasTrue = allocator.allocateColumn(DataType.BOOLEAN);
        ColumnReference hasNull = allocator.allocateColumn(DataType.BOOLEAN);
        Aggregate aggregate = new Aggregate(
                List.of(),
                List.of(
                        AggregateInvocation.of(hasTrue, "bool_or", List.of(test)),
                        AggregateInvocation.of(hasNull, "bool_or", List.of(new Expression.IsNull(test)))));
        Expression mark = new Expression.Case(
                List.of(
                        new Expression.When(hasTrue, Literal.TRUE),
                        new Expression.When(hasNull, Literal.ofNull(DataType.BOOLEAN))),
                Literal.FALSE,
                DataType.BOOLEAN);
        return LogicalNode.of(new Join(JoinType.INNER, List.of()), left, LogicalNode.of(aggregate, right))
                .addColumns(List.of(new Assignment(Objects.requireNonNull(join.mark()), mark)));
    }
}
