package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import io.livemirror.sql.logical.WindowInvocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subqueries, their guards, window functions and set-returning functions that expressions refer to as columns. Each is added to
 * a plan just below the first operator that reads its result.
 */
final class PendingOperators {
    /** An operator whose first input is not known yet. */
    private record Entry(LogicalOperator operator, @Nullable LogicalNode subquery) {
        ColumnSet getUsedColumns() {
            ColumnSet columns = ColumnSet.of(OperatorRewriter.getExpressions(operator));
            return subquery == null
                    ? columns
                    : columns.subtract(subquery.getOutputColumns()).unite(subquery.getFreeColumns());
        }

        boolean isVolatile() {
            return (subquery == null ? LogicalNode.of(operator) : LogicalNode.of(operator, subquery))
                    .listExpressions().stream().anyMatch(ExpressionProperties::isVolatile);
        }
    }

    /** The set-returning functions of one nesting depth, and the operators that must follow them. */
    private static final class FunctionLevel {
        final List<TableFunction> functions = new ArrayList<>();
        final Map<Integer, Entry> dependentEntries = new HashMap<>();

        /** The result columns of both. */
        final Set<Integer> deferredIds = new HashSet<>();
    }

    private final ColumnAllocator allocator;
    private final Map<Integer, Entry> entriesByColumnId = new HashMap<>();

    PendingOperators(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    void addOperator(List<ColumnReference> results, LogicalOperator operator, @Nullable LogicalNode subquery) {
        Entry entry = new Entry(operator, subquery);
        results.forEach(column -> entriesByColumnId.put(column.index(), entry));
    }

    boolean isPending(ColumnReference column) {
        return entriesByColumnId.containsKey(column.index());
    }

    boolean hasPendingColumn(Expression expression) {
        return ColumnSet.of(expression).getIds().stream().anyMatch(entriesByColumnId::containsKey);
    }

    boolean hasWindow(Expression expression) {
        return ColumnSet.of(expression).getIds().stream()
                .map(entriesByColumnId::get)
                .anyMatch(entry -> entry != null && entry.operator instanceof Window);
    }

    /** Returns the columns that {@code expressions} read, with each pending column replaced by those that it needs. */
    ColumnSet findInputColumns(List<Expression> expressions) {
        return findInputColumns(ColumnSet.of(expressions));
    }

    private ColumnSet findInputColumns(ColumnSet columns) {
        ColumnSet result = ColumnSet.EMPTY;
        ColumnSet added = columns;
        while (!added.isEmpty()) {
            result = result.unite(added);
            added = added.getIds().stream()
                    .map(entriesByColumnId::get)
                    .filter(Objects::nonNull)
                    .map(Entry::getUsedColumns)
                    .reduce(ColumnSet.EMPTY, ColumnSet::unite)
                    .subtract(result);
        }
        return result;
    }

    /** Rewrites the expressions of the operator that computes {@code column}, and those of its subquery. */
    void rewriteOperator(
            ColumnReference column, UnaryOperator<Expression> operandMapper, UnaryOperator<Expression> subqueryMapper) {
        Entry entry = Objects.requireNonNull(entriesByColumnId.get(column.index()));
        Entry rewritten = new Entry(
                OperatorRewriter.mapExpressions(entry.operator, operandMapper),
                entry.subquery == null ? null : entry.subquery.rewriteExpressions(subqueryMapper));
        entriesByColumnId.put(column.index(), rewritten);
        OperatorRewriter.getDefinedColumns(entry.operator)
                .forEach(defined -> entriesByColumnId.put(defined.index(), rewritten));
    }

    /** Removes the order of the window that computes {@code column}. */
    void removeWindowOrder(ColumnReference column) {
        Window window = (Window) Objects.requireNonNull(entriesByColumnId.get(column.index())).operator;
        addOperator(List.of(column), new Window(window.partitionKeys(), List.of(), window.calls()), null);
    }

    /** Adds to {@code plan} the pending operators that {@code expressions} need. */
    LogicalNode attachOperators(LogicalNode plan, List<Expression> expressions) {
        // A volatile subquery runs for each row of the select list's set-returning functions.
        ColumnSet columns = ColumnSet.of(expressions);
        boolean hasFunction = findInputColumns(columns).getIds().stream()
                .map(entriesByColumnId::get)
                .anyMatch(entry -> entry != null && entry.operator instanceof TableFunction);
        List<Expression> volatileColumns = new ArrayList<>();
        expressions.forEach(expression -> Expressions.visitNodes(expression, node -> {
            if (hasFunction && node instanceof ColumnReference column && isVolatileWithoutWindow(column)) {
                volatileColumns.add(column);
            }
        }));
        return attachLevels(attachLevels(plan, columns.subtract(ColumnSet.of(volatileColumns))), columns);
    }

    /** Returns whether the operators that {@code column} needs have a volatile call, and are only subqueries and guards. */
    private boolean isVolatileWithoutWindow(ColumnReference column) {
        List<Entry> entries = findInputColumns(ColumnSet.of(column)).getIds().stream()
                .map(entriesByColumnId::get)
                .filter(Objects::nonNull)
                .toList();
        return entries.stream().allMatch(entry -> entry.operator instanceof Join || entry.operator instanceof Compute)
                && entries.stream().anyMatch(Entry::isVolatile);
    }

    /** As in PostgreSQL, set-returning functions follow all windows, and those of equal nesting depth are paired, from the innermost. */
    private LogicalNode attachLevels(LogicalNode input, ColumnSet columns) {
        LogicalNode plan = input;
        while (true) {
            FunctionLevel level = new FunctionLevel();
            plan = attachFunctions(attachColumns(plan, columns, level), level.functions);
            if (level.dependentEntries.isEmpty()) {
                return plan;
            }
            entriesByColumnId.putAll(level.dependentEntries);
        }
    }

    /** Defers set-returning functions, and the operators that read their results, to {@code level}. */
    private LogicalNode attachColumns(LogicalNode input, ColumnSet columns, FunctionLevel level) {
        LogicalNode plan = input;
        for (int id : columns.getIds()) {
            Entry entry = entriesByColumnId.remove(id);
            if (entry == null) {
                continue;
            }
            List<Integer> resultIds = new ArrayList<>(List.of(id));
            for (ColumnReference defined : OperatorRewriter.getDefinedColumns(entry.operator)) {
                if (entriesByColumnId.remove(defined.index()) != null) {
                    resultIds.add(defined.index());
                }
            }
            ColumnSet operands = entry.getUsedColumns();
            plan = attachColumns(plan, operands, level);
            if (operands.getIds().stream().anyMatch(level.deferredIds::contains)) {
                resultIds.forEach(resultId -> level.dependentEntries.put(resultId, entry));
                level.deferredIds.addAll(resultIds);
            } else if (entry.operator instanceof TableFunction function) {
                level.functions.add(function);
                level.deferredIds.addAll(resultIds);
            } else if (entry.subquery != null) {
                plan = LogicalNode.of(entry.operator, plan, entry.subquery);
            } else if (entry.operator instanceof Window window) {
                plan = attachWindow(plan, window);
            } else {
                plan = LogicalNode.of(entry.operator, plan);
            }
        }
        return plan;
    }

    /** Merges {@code window} into a lower one that sorts the same way, if that one's input has its operands. */
    private static LogicalNode attachWindow(LogicalNode plan, Window window) {
        ColumnSet operands =
                ColumnSet.of(OperatorRewriter.getExpressions(window)).intersect(plan.getOutputColumns());
        if (plan.getOperator() instanceof Window lower
                && plan.getInput().getOutputColumns().containsAll(operands)) {
            if (!lower.partitionKeys().equals(window.partitionKeys())
                    || !lower.orderKeys().equals(window.orderKeys())) {
                return plan.withInputs(attachWindow(plan.getInput(), window));
            }
            List<WindowInvocation> calls = Stream.concat(lower.calls().stream(), window.calls().stream())
                    .toList();
            return LogicalNode.of(new Window(window.partitionKeys(), window.orderKeys(), calls), plan.getInput());
        }
        return LogicalNode.of(window, plan);
    }

    private LogicalNode attachFunctions(LogicalNode plan, List<TableFunction> functions) {
        if (functions.size() <= 1) {
            return functions.isEmpty() ? plan : LogicalNode.of(functions.getFirst(), plan);
        }
        Join join = new Join(JoinType.INNER, List.of());
        List<Expression> calls = functions.stream().map(TableFunction::call).toList();
        if (calls.stream().noneMatch(ExpressionProperties::isVolatile)) {
            return LogicalNode.of(join, plan, pairFunctionRows(functions).plan());
        }
        // A volatile call runs for each row, so the join must be dependent even if no argument reads a column.
        Assignment hasRow = allocator.createAssignment(Literal.TRUE);
        Expression marker = calls.stream().anyMatch(ExpressionProperties::hasSideEffect)
                ? DeferredEffects.attachEffects(hasRow.column())
                : hasRow.column();
        BoundQuery rows =
                pairFunctionRows(functions, LogicalNode.createEmptyRow().addFilter(List.of(marker)));
        return LogicalNode.of(join, plan.addColumns(List.of(hasRow)), rows.plan());
    }

    /** Pairs the rows of {@code functions} by ordinal, padded with nulls. The result's one column is the ordinal. */
    BoundQuery pairFunctionRows(List<TableFunction> functions) {
        return pairFunctionRows(functions, LogicalNode.createEmptyRow());
    }

    private BoundQuery pairFunctionRows(List<TableFunction> functions, LogicalNode firstInput) {
        LogicalNode plan = LogicalNode.of(functions.getFirst(), firstInput);
        Expression ordinal = Objects.requireNonNull(functions.getFirst().ordinality());
        for (TableFunction function : functions.subList(1, functions.size())) {
            Expression nextOrdinal = Objects.requireNonNull(function.ordinality());
            Join join =
                    new Join(JoinType.FULL, List.of(new Comparison(ComparisonOperator.EQUAL, ordinal, nextOrdinal)));
            Assignment merged =
                    allocator.createAssignment(new Expression.Coalesce(List.of(ordinal, nextOrdinal), DataType.BIGINT));
            plan = LogicalNode.of(join, plan, LogicalNode.of(function, LogicalNode.createEmptyRow()))
                    .addColumns(List.of(merged));
            ordinal = merged.column();
        }
        if (functions.size() > 1) {
            plan = LogicalNode.of(new Sort(List.of(OrderKey.createAscending(ordinal))), plan);
        }
        return new BoundQuery(plan, List.of(NamedColumn.of("ordinality", ordinal)));
    }
}
