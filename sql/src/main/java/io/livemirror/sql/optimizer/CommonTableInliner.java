package io.livemirror.sql.optimizer;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.HashMap;
import java.util.List;

/**
 * Replaces the scans of a WITH query by its definition, so that predicates reach its tables and it runs beside the
 * data. A definition that aggregates, or joins many rows into few, and is read several times is computed once instead.
 */
record CommonTableInliner(ColumnAllocator allocator) {
    /** Chained definitions that each read the previous one twice would otherwise grow exponentially. */
    private static final int MAX_COPIED_OPERATOR_COUNT = 32;

    /** Materializing a row costs about as much as scanning and joining this many. */
    private static final int MIN_SCANNED_ROWS_PER_RESULT = 30;

    private static final int MAX_MATERIALIZED_ROW_COUNT = 500_000;

    LogicalNode inlineCommonTables(LogicalNode plan) {
        LogicalNode node = plan.mapInputs(this::inlineCommonTables);
        if (!(node.getOperator() instanceof With with)) {
            return node;
        }
        LogicalNode definition = node.getInput();
        long scanCount = node.getSecondInput().listOperators().stream()
                .filter(operator -> isScanOf(operator, with))
                .count();
        boolean isRepeatable = definition.listExpressions().stream().noneMatch(ExpressionProperties::isVolatile);
        boolean isVolatileRecursion = !isRepeatable
                && definition.listOperators().stream().anyMatch(LogicalOperator.RecursiveUnion.class::isInstance);
        if (scanCount == 1
                && (isVolatileRecursion || definition.hasSideEffect())
                && scansOnce(node.getSecondInput(), with)) {
            // As in PostgreSQL, the only reader's LIMIT ends the definition, and its conditions do not reach it.
            return replaceScans(node, with, LogicalNode.of(LogicalOperator.Limit.ZERO_OFFSET, definition), false);
        }
        if (scanCount > 0
                && (!isRepeatable
                        || Boolean.TRUE.equals(with.materialized())
                        || (scanCount > 1
                                && (!isCopyable(definition)
                                        || (with.materialized() == null && isCostlyToRepeat(definition)))))) {
            return node;
        }
        return replaceScans(node, with, definition, scanCount > 1);
    }

    private LogicalNode replaceScans(LogicalNode node, With with, LogicalNode definition, boolean needsCopy) {
        return node.getSecondInput()
                .rewriteBottomUp(each -> isScanOf(each.getOperator(), with)
                        ? substituteDefinition((CteScan) each.getOperator(), with, definition, needsCopy)
                        : each);
    }

    /** Returns whether {@code body} runs a scan of {@code with} once, and outside any join. */
    private static boolean scansOnce(LogicalNode body, With with) {
        return switch (body.getOperator()) {
            case Filter _,
                    Compute _,
                    LogicalOperator.Limit _,
                    LogicalOperator.Sort _,
                    LogicalOperator.TableFunction _ -> scansOnce(body.getInput(), with);
            case With _, LogicalOperator.BindReference _ -> scansOnce(body.getSecondInput(), with);
            case LogicalOperator operator -> isScanOf(operator, with);
        };
    }

    private static boolean isScanOf(LogicalOperator operator, With with) {
        return operator instanceof CteScan scan && scan.cteId() == with.cteId();
    }

    private static boolean isCopyable(LogicalNode definition) {
        List<LogicalOperator> operators = definition.listOperators();
        return operators.size() <= MAX_COPIED_OPERATOR_COUNT
                && operators.stream()
                        .allMatch(operator -> operator instanceof Scan
                                || operator instanceof Filter
                                || operator instanceof Compute
                                || operator.equals(LogicalOperator.Limit.BARRIER)
                                || operator instanceof Join
                                || operator instanceof SetOperation);
    }

    private static boolean isCostlyToRepeat(LogicalNode definition) {
        List<LogicalOperator> operators = definition.listOperators();
        if (operators.stream()
                .anyMatch(operator ->
                        operator instanceof SetOperation operation && operation.kind() != SetOperator.UNION)) {
            return true;
        }
        if (operators.stream().noneMatch(Join.class::isInstance)
                || operators.stream()
                        .anyMatch(operator -> operator instanceof Scan scan
                                && scan.statistics().sample() == null)) {
            return false;
        }
        try {
            double rowCount = new CardinalityEstimator()
                    .estimateRowCount(PredicatePushdown.pushPredicates(ExpressionSimplifier.simplifyPlan(definition)));
            return rowCount <= MAX_MATERIALIZED_ROW_COUNT
                    && rowCount * MIN_SCANNED_ROWS_PER_RESULT <= (double) JoinDeferral.findLargestTableSize(definition);
        } catch (LivemirrorException _) {
            // The constant that has failed may be in a column that no reader needs.
            return false;
        }
    }

    private LogicalNode substituteDefinition(CteScan scan, With with, LogicalNode definition, boolean needsCopy) {
        ColumnRenaming renaming = needsCopy
                ? ColumnRenaming.ofDefinedColumns(definition, allocator)
                : new ColumnRenaming(new HashMap<>());
        // The definition's outputs take the scan's ids, so that no operator separates its joins from the reader's.
        for (int index = 0; index < with.values().size(); index++) {
            renaming.columns()
                    .put(
                            (ColumnReference) with.values().get(index),
                            scan.columns().get(index));
        }
        return renaming.copyPlan(definition);
    }
}
