package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Window;
import java.util.function.UnaryOperator;

/** Evaluates the side effects of a select list above its LIMIT. Below it, they would run for a whole batch, or for all rows of a sort. */
final class LimitedSideEffects {
    private LimitedSideEffects() {}

    /** Applies {@code limit} to {@code plan}, and does so before the columns and subqueries on top of it if one has a side effect. */
    static LogicalNode addLimit(LogicalNode plan, Limit limit) {
        boolean hasSideEffect = false;
        for (LogicalNode node = plan; keepsRowsAndOrder(node); node = node.getInput()) {
            hasSideEffect |= node.computesSideEffect() || joinsSideEffect(node);
        }
        return hasSideEffect && limit.limit() != null ? pushLimit(plan, limit) : LogicalNode.of(limit, plan);
    }

    /**
     * Inserts a sort into the operators that a select list has added to {@code input}, below the subqueries that nothing before it needs.
     *
     * @param required the columns that the sort and the operators that stay below it read
     * @param passesFunctions whether it also goes below set-returning functions
     * @param sorter adds the sort
     */
    static LogicalNode sortBeforeSubqueries(
            LogicalNode plan,
            LogicalNode input,
            ColumnSet required,
            boolean passesFunctions,
            UnaryOperator<LogicalNode> sorter) {
        boolean isPassable = !plan.equals(input) && (extendsRows(plan) || (passesFunctions && isFunction(plan)));
        if (plan.equals(input) || !(isPassable || plan.getOperator() instanceof Window)) {
            return sorter.apply(plan);
        }
        ColumnSet added = plan.getOutputColumns().subtract(plan.getInput().getOutputColumns());
        if (isPassable && !added.intersects(required)) {
            return replaceInput(plan, sortBeforeSubqueries(plan.getInput(), input, required, passesFunctions, sorter));
        }
        return sortBeforeSubqueries(
                plan.getInput(),
                input,
                plan.findRequiredInputColumns(required),
                passesFunctions,
                rows -> sorter.apply(replaceInput(plan, rows)));
    }

    /** Like {@link #sortBeforeSubqueries}, where no later sort restores the order, so that it passes only operators that keep it. */
    static LogicalNode sortBeforeEffects(
            LogicalNode plan, LogicalNode input, ColumnSet required, UnaryOperator<LogicalNode> sorter) {
        if (!addsSubqueryWithSideEffect(plan, input)) {
            return sorter.apply(plan);
        }
        boolean keepsOrder =
                plan.getOperator() instanceof Compute || (isSubqueryJoin(plan) && plan.joinsSideEffectPerRow());
        if (!keepsOrder
                || plan.getOutputColumns()
                        .subtract(plan.getInput().getOutputColumns())
                        .intersects(required)) {
            throw LivemirrorException.createUnsupported(
                    "ORDER BY with this combination of set-returning functions and a subquery that has a side effect");
        }
        return replaceInput(plan, sortBeforeEffects(plan.getInput(), input, required, sorter));
    }

    /** Returns whether {@code plan} adds set-returning functions to {@code input}, and no window or {@code required} column reads one. */
    static boolean addsUnrequiredFunctions(LogicalNode plan, LogicalNode input, ColumnSet required) {
        boolean hasFunction = false;
        ColumnSet columns = required;
        for (LogicalNode node = plan; !node.equals(input); node = node.getInput()) {
            boolean isRequired = node.getOperator() instanceof Window
                    || node.getOutputColumns()
                            .subtract(node.getInput().getOutputColumns())
                            .intersects(columns);
            if (isFunction(node) && isRequired) {
                return false;
            }
            hasFunction |= isFunction(node);
            columns = isRequired ? node.findRequiredInputColumns(columns) : columns;
        }
        return hasFunction;
    }

    /** A select list joins the paired rows of several set-returning functions. */
    private static boolean isFunction(LogicalNode node) {
        return node.getOperator() instanceof TableFunction
                || (node.getOperator() instanceof Join join && join.type() == JoinType.INNER);
    }

    /** Returns whether a subquery with a side effect is among the operators that {@code plan} adds to {@code input}. */
    static boolean addsSubqueryWithSideEffect(LogicalNode plan, LogicalNode input) {
        return !plan.equals(input) && (joinsSideEffect(plan) || addsSubqueryWithSideEffect(plan.getInput(), input));
    }

    private static LogicalNode pushLimit(LogicalNode plan, Limit limit) {
        return keepsRowsAndOrder(plan)
                ? replaceInput(plan, pushLimit(plan.getInput(), limit))
                : LogicalNode.of(limit, plan);
    }

    /** A sort counts if it only restores the order that the joins of subqueries lose. */
    private static boolean keepsRowsAndOrder(LogicalNode node) {
        if (!(node.getOperator() instanceof Sort sort)) {
            return extendsRows(node);
        }
        LogicalNode rows = node.getInput();
        while (extendsRows(rows)) {
            rows = rows.getInput();
        }
        return rows.findOrdering().equals(sort.keys());
    }

    /** Returns whether {@code node} adds columns to each input row, independently of the other rows. */
    private static boolean extendsRows(LogicalNode node) {
        return node.getOperator() instanceof Compute || isSubqueryJoin(node);
    }

    private static boolean isSubqueryJoin(LogicalNode node) {
        return node.getOperator() instanceof Join join
                && (join.type() == JoinType.SINGLE || join.type() == JoinType.MARK);
    }

    private static boolean joinsSideEffect(LogicalNode node) {
        return isSubqueryJoin(node) && node.getSecondInput().hasSideEffect();
    }

    static LogicalNode replaceInput(LogicalNode node, LogicalNode input) {
        return node.getOperator() instanceof Join
                ? node.withInputs(input, node.getSecondInput())
                : node.withInputs(input);
    }
}
