package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves each conjunct to the lowest operator that has its columns, and turns filtered MARK joins into semi-joins. */
final class PredicatePushdown {
    /** Substituting nested computed columns can otherwise double a predicate's size at each level. */
    private static final int MAX_SUBSTITUTED_NODE_COUNT = 200;

    private PredicatePushdown() {}

    static LogicalNode pushPredicates(LogicalNode plan) {
        return pushConjuncts(plan, List.of());
    }

    /** Returns the rows of {@code node} that satisfy {@code conjuncts}, none of which is volatile. */
    private static LogicalNode pushConjuncts(LogicalNode node, List<Expression> conjuncts) {
        return switch (node.getOperator()) {
            case Filter filter -> {
                List<Expression> movable = new ArrayList<>(filter.conjuncts());
                List<Expression> volatileConjuncts = removeConjuncts(movable, ExpressionProperties::isVolatile);
                movable.addAll(conjuncts);
                yield pushConjuncts(node.getInput(), movable.stream().distinct().toList())
                        .addFilter(volatileConjuncts);
            }
            case Compute compute ->
                pushThroughAssignments(node, compute.assignments(), conjuncts, _ -> node.getOutputColumns());
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() ->
                pushThroughAssignments(
                        node, aggregate.keys(), conjuncts, selectKeys(Assignment.getColumns(aggregate.keys())));
            case Window window ->
                pushThroughAssignments(node, List.of(), conjuncts, selectKeys(window.partitionKeys()));
            case DistinctOn distinct -> pushThroughAssignments(node, List.of(), conjuncts, selectKeys(distinct.keys()));
            case Sort _, TableFunction _ ->
                pushThroughAssignments(
                        node, List.of(), conjuncts, _ -> node.getInput().getOutputColumns());
            case Limit limit when limit.equals(Limit.BARRIER) -> pushThroughBarrier(node, conjuncts);
            case With _ when node.isPairwiseLeftJoin() -> pushIntoPreservedRows(node, conjuncts);
            case With _, BindReference _ ->
                node.withInputs(pushPredicates(node.getInput()), pushConjuncts(node.getSecondInput(), conjuncts));
            case SetOperation operation
            when operation.kind() == SetOperator.UNION -> pushIntoUnion(node, operation, conjuncts);
            case Join join -> pushIntoJoin(join, node.getInput(), node.getSecondInput(), conjuncts);
            default -> node.mapInputs(PredicatePushdown::pushPredicates).addFilter(conjuncts);
        };
    }

    /** Filters the preserved rows before they are numbered and materialized. */
    private static LogicalNode pushIntoPreservedRows(LogicalNode with, List<Expression> conjuncts) {
        LogicalNode numbered = with.getInput();
        ColumnSet otherColumns =
                with.getOutputColumns().subtract(numbered.getInput().getOutputColumns());
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed = removeConjuncts(remaining, Predicate.not(otherColumns::isReadBy));
        return with.withInputs(
                numbered.withInputs(pushConjuncts(numbered.getInput(), pushed)),
                pushConjuncts(with.getSecondInput(), remaining));
    }

    /** Pushes the conjuncts that cannot fail, also once the view's own expressions are substituted in them. */
    private static LogicalNode pushThroughBarrier(LogicalNode node, List<Expression> conjuncts) {
        ColumnSet unsafeColumns = ColumnSet.EMPTY;
        for (LogicalOperator operator : node.listOperators().reversed()) {
            List<Assignment> assignments = switch (operator) {
                case Compute compute -> compute.assignments();
                case Aggregate aggregate -> aggregate.keys();
                case SetOperation union ->
                    union.inputValues().stream()
                            .flatMap(values -> IntStream.range(0, values.size())
                                    .mapToObj(index ->
                                            new Assignment(union.columns().get(index), values.get(index))))
                            .toList();
                default -> List.of();
            };
            for (Assignment assignment : assignments) {
                if (BarrierSafety.canRevealRow(assignment.value()) || unsafeColumns.isReadBy(assignment.value())) {
                    unsafeColumns = unsafeColumns.unite(ColumnSet.of(assignment.column()));
                }
            }
        }
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed = removeConjuncts(
                remaining, Predicate.not(BarrierSafety::canRevealRow).and(Predicate.not(unsafeColumns::isReadBy)));
        return node.withInputs(pushConjuncts(node.getInput(), pushed)).addFilter(remaining);
    }

    /** Returns, for a conjunct, the {@code keys} by which it keeps or removes whole groups. */
    static Function<Expression, ColumnSet> selectKeys(List<? extends Expression> keys) {
        return conjunct -> EqualValues.selectInterchangeableKeys(keys, conjunct);
    }

    /** Pushes the conjuncts that read no output of {@code node} other than their {@code passingColumns}. */
    private static LogicalNode pushThroughAssignments(
            LogicalNode node,
            List<Assignment> assignments,
            List<Expression> conjuncts,
            Function<Expression, ColumnSet> passingColumns) {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed = removeConjuncts(
                remaining, conjunct -> canPass(conjunct, node, passingColumns) && canSubstitute(conjunct, assignments));
        return node.withInputs(pushConjuncts(node.getInput(), substituteValues(pushed, assignments)))
                .addFilter(remaining);
    }

    static boolean canPass(Expression conjunct, LogicalNode node, Function<Expression, ColumnSet> passingColumns) {
        return !node.getOutputColumns().subtract(passingColumns.apply(conjunct)).isReadBy(conjunct);
    }

    static boolean canSubstitute(Expression conjunct, List<Assignment> assignments) {
        Expression substituted = Assignment.substituteValues(conjunct, assignments);
        return !ExpressionProperties.isVolatile(substituted)
                && countNodes(substituted) <= Math.max(MAX_SUBSTITUTED_NODE_COUNT, countNodes(conjunct));
    }

    private static int countNodes(Expression expression) {
        return 1
                + Expressions.getChildren(expression).stream()
                        .mapToInt(PredicatePushdown::countNodes)
                        .sum();
    }

    private static List<Expression> substituteValues(List<Expression> conjuncts, List<Assignment> assignments) {
        return ExpressionSimplifier.simplifyConjuncts(conjuncts.stream()
                .map(conjunct -> Assignment.substituteValues(conjunct, assignments))
                .toList());
    }

    private static LogicalNode pushIntoUnion(LogicalNode node, SetOperation union, List<Expression> conjuncts) {
        if (union.inputValues().stream().flatMap(List::stream).anyMatch(ExpressionProperties::isVolatile)) {
            return node.mapInputs(PredicatePushdown::pushPredicates).addFilter(conjuncts);
        }
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed = removeConjuncts(
                remaining, conjunct -> union.isAll() || canPass(conjunct, node, selectKeys(union.columns())));
        List<LogicalNode> inputs = new ArrayList<>();
        for (List<Expression> values : union.inputValues()) {
            List<Assignment> assignments = IntStream.range(0, values.size())
                    .mapToObj(index -> new Assignment(union.columns().get(index), values.get(index)))
                    .toList();
            inputs.add(pushConjuncts(node.getInputs().get(inputs.size()), substituteValues(pushed, assignments)));
        }
        return new LogicalNode(union, inputs).addFilter(remaining);
    }

    private static LogicalNode pushIntoJoin(
            Join join, LogicalNode left, LogicalNode right, List<Expression> conjuncts) {
        ColumnReference mark = join.mark();
        if (mark != null && (conjuncts.contains(mark) || conjuncts.contains(new Expression.Not(mark)))) {
            List<Assignment> markValue = List.of(new Assignment(mark, Literal.ofBoolean(conjuncts.contains(mark))));
            return pushIntoJoin(
                            convertMarkJoin(join, conjuncts.contains(mark)),
                            left,
                            right,
                            substituteValues(conjuncts, markValue))
                    .addColumns(markValue);
        } else if (join.type() == JoinType.FULL) {
            return LogicalNode.of(join, pushPredicates(left), pushPredicates(right))
                    .addFilter(conjuncts);
        }
        ColumnSet leftColumns = left.getOutputColumns();
        ColumnSet rightColumns = mark == null
                ? right.getOutputColumns()
                : right.getOutputColumns().unite(ColumnSet.of(mark));
        List<Expression> above = new ArrayList<>(conjuncts);
        List<Expression> conditions = new ArrayList<>(join.conjuncts());
        List<Expression> volatileConditions = removeConjuncts(conditions, ExpressionProperties::isVolatile);
        List<Expression> leftConjuncts;
        if (join.type() == JoinType.INNER || join.type() == JoinType.SEMI) {
            conditions.addAll(removeConjuncts(above, _ -> true));
            conditions.addAll(PredicateInference.inferConjuncts(conditions, leftColumns, rightColumns));
            leftConjuncts = removeConjuncts(conditions, conjunct -> !rightColumns.isReadBy(conjunct));
        } else {
            leftConjuncts = removeConjuncts(above, conjunct -> !rightColumns.isReadBy(conjunct));
            // Every matching pair satisfies both lists, but only the right rows outside such pairs can be discarded.
            List<Expression> implied = PredicateInference.inferConjuncts(
                    Stream.concat(conditions.stream(), leftConjuncts.stream()).toList(), leftColumns, rightColumns);
            conditions.addAll(implied.stream()
                    .filter(conjunct -> !leftColumns.isReadBy(conjunct))
                    .toList());
        }
        List<Expression> rightConjuncts = removeConjuncts(conditions, conjunct -> !leftColumns.isReadBy(conjunct));
        conditions.addAll(volatileConditions);
        return LogicalNode.of(
                        join.withConjuncts(conditions),
                        pushConjuncts(left, leftConjuncts),
                        pushConjuncts(right, rightConjuncts))
                .addFilter(above);
    }

    private static Join convertMarkJoin(Join join, boolean requiredMark) {
        if (requiredMark) {
            return new Join(
                    JoinType.SEMI,
                    Stream.concat(join.conjuncts().stream(), join.membershipTests().stream())
                            .toList());
        }
        return new Join(
                join.membershipTests().isEmpty() ? JoinType.ANTI : JoinType.NULL_AWARE_ANTI,
                join.conjuncts(),
                join.membershipTests(),
                null,
                false);
    }

    /** Removes and returns the matching conjuncts. */
    private static List<Expression> removeConjuncts(List<Expression> conjuncts, Predicate<Expression> matcher) {
        List<Expression> removed = new ArrayList<>();
        conjuncts.removeIf(conjunct -> matcher.test(conjunct) && removed.add(conjunct));
        return removed;
    }
}
