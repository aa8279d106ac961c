package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Prefilters;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import java.util.List;
import java.util.stream.Stream;

/**
 * Removes the barriers from an optimized plan. A conjunct that one has stopped only because of values that are constant during
 * a scan, as in {@code id < outer.id + 100}, is copied to that scan as a {@linkplain Prefilters prefilter}, to prune row groups.
 */
final class BarrierRemoval {
    private BarrierRemoval() {}

    static LogicalNode removeBarriers(LogicalNode plan) {
        return plan.rewriteBottomUp(BarrierRemoval::addPrefilters)
                .rewriteBottomUp(node -> node.getOperator().equals(Limit.BARRIER) ? node.getInput() : node);
    }

    private static LogicalNode addPrefilters(LogicalNode node) {
        if (!(node.getOperator() instanceof Filter filter
                && node.getInput().getOperator().equals(Limit.BARRIER))) {
            return node;
        }
        LogicalNode view = node.getInput();
        for (Expression conjunct : filter.conjuncts()) {
            ColumnSet columns = ColumnSet.of(conjunct).intersect(view.getOutputColumns());
            if (columns.isReadBy(conjunct)
                    && !ExpressionProperties.isVolatile(conjunct)
                    && !ExpressionProperties.requiresSession(conjunct)
                    && !Expressions.containsNode(
                            conjunct, part -> Expressions.isFallibleOperation(part) && columns.isReadBy(part))) {
                view = addToScan(view, Prefilters.createPrefilter(conjunct), columns);
            }
        }
        return node.withInputs(view);
    }

    /** Descends only where removing an input's row removes the output rows with its {@code columns}, and changes no other. */
    private static LogicalNode addToScan(LogicalNode node, Expression prefilter, ColumnSet columns) {
        if (!node.getOutputColumns().containsAll(columns)) {
            return node;
        }
        return switch (node.getOperator()) {
            case Scan _ -> node.addFilter(List.of(prefilter));
            case Filter filter
            when node.getInput().getOperator() instanceof Scan ->
                node.getInput()
                        .addFilter(Stream.concat(filter.conjuncts().stream(), Stream.of(prefilter))
                                .toList());
            case Filter _, Compute _ -> node.withInputs(addToScan(node.getInput(), prefilter, columns));
            case Limit limit
            when limit.equals(Limit.BARRIER) -> node.withInputs(addToScan(node.getInput(), prefilter, columns));
            case Join join ->
                switch (join.type()) {
                    case INNER -> node.mapInputs(input -> addToScan(input, prefilter, columns));
                    case LEFT, SINGLE, SEMI, ANTI, MARK, NULL_AWARE_ANTI ->
                        node.withInputs(addToScan(node.getInput(), prefilter, columns), node.getSecondInput());
                    case RIGHT, RIGHT_SEMI, RIGHT_ANTI ->
                        node.withInputs(node.getInput(), addToScan(node.getSecondInput(), prefilter, columns));
                    case FULL -> node;
                };
            default -> node;
        };
    }
}
