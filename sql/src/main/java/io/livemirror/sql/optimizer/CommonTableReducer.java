package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Removes the rows and columns of a materialized WITH query that none of its readers needs. */
final class CommonTableReducer {
    private CommonTableReducer() {}

    /** After predicate pushdown: filters each definition by the disjunction of its readers' conjuncts on each column. */
    static LogicalNode pushPredicates(LogicalNode node) {
        if (!(node.getOperator() instanceof With with)) {
            return node.mapInputs(CommonTableReducer::pushPredicates);
        }
        // A later definition can read this one, so it receives its predicates first.
        LogicalNode body = pushPredicates(node.getSecondInput());
        List<List<Expression>> readers = new ArrayList<>();
        collectReaderConjuncts(body, with, List.of(), readers);
        List<Expression> conjuncts =
                !isReducible(with, node.getInput()) || readers.isEmpty() || readers.contains(List.of())
                        ? List.of()
                        : with.values().stream()
                                .map(value -> ExpressionSimplifier.createOr(readers.stream()
                                        .map(reader -> Expressions.combineConjuncts(reader.stream()
                                                .filter(conjunct ->
                                                        ColumnSet.of(value).containsAll(ColumnSet.of(conjunct)))
                                                .toList()))
                                        .distinct()
                                        .toList()))
                                .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
                                .toList();
        return node.withInputs(
                pushPredicates(
                        conjuncts.isEmpty()
                                ? node.getInput()
                                : PredicatePushdown.pushPredicates(
                                        node.getInput().addFilter(conjuncts))),
                body);
    }

    /** Drops the unread columns from the list of each WITH query, so that {@link ColumnPruner} removes their computation. */
    static LogicalNode pruneColumns(LogicalNode plan, ColumnSet outputs) {
        if (plan.listOperators().stream().noneMatch(With.class::isInstance)) {
            return plan;
        }
        ColumnSet usedColumns = outputs.unite(ColumnSet.of(plan.listExpressions()));
        return plan.rewriteBottomUp(node -> {
            if (!(node.getOperator() instanceof With with) || !isReducible(with, node.getInput())) {
                return node;
            }
            List<CteScan> scans = node.getSecondInput().listOperators().stream()
                    .filter(operator -> operator instanceof CteScan scan && scan.cteId() == with.cteId())
                    .map(CteScan.class::cast)
                    .toList();
            List<Integer> indexes = IntStream.range(0, with.values().size())
                    .filter(index -> scans.stream()
                            .anyMatch(
                                    scan -> usedColumns.contains(scan.columns().get(index))))
                    .boxed()
                    .toList();
            return LogicalNode.of(
                    new With(
                            with.cteId(),
                            indexes.stream().map(with.values()::get).toList(),
                            with.materialized()),
                    node.getInput(),
                    node.getSecondInput()
                            .rewriteBottomUp(each ->
                                    each.getOperator() instanceof CteScan scan && scan.cteId() == with.cteId()
                                            ? LogicalNode.of(new CteScan(
                                                    scan.cteId(),
                                                    indexes.stream()
                                                            .map(scan.columns()::get)
                                                            .toList()))
                                            : each));
        });
    }

    private static boolean isReducible(With with, LogicalNode definition) {
        return !with.isPairwise()
                && !Boolean.TRUE.equals(with.materialized())
                && definition.listExpressions().stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private static void collectReaderConjuncts(
            LogicalNode node, With with, List<Expression> conjuncts, List<List<Expression>> readers) {
        if (node.getOperator() instanceof CteScan scan && scan.cteId() == with.cteId()) {
            readers.add(conjuncts.stream()
                    .filter(conjunct -> ColumnSet.of(conjunct).getIds().size() == 1
                            && node.getOutputColumns().isReadBy(conjunct)
                            && !BarrierSafety.canRevealRow(conjunct)
                            && !ExpressionProperties.isVolatile(conjunct))
                    .map(conjunct ->
                            Assignment.substituteValues(conjunct, Assignment.pairValues(scan.columns(), with.values())))
                    .toList());
        }
        for (LogicalNode input : node.getInputs()) {
            collectReaderConjuncts(
                    input, with, node.getOperator() instanceof Filter filter ? filter.conjuncts() : List.of(), readers);
        }
    }
}
