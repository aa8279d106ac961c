package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Binds one SELECT with its ORDER BY clause, in the order in which SQL evaluates its clauses. */
final class SelectBinder {
    private final BindingContext context;
    private final Query.SelectBody select;
    private final Scope scope;
    private final List<Map.Entry<ExpressionNode, NamedColumn>> outputsByNode = new ArrayList<>();
    private LogicalNode plan;
    private List<NamedColumn> outputs = List.of();
    private List<OrderKey> orderKeys = List.of();
    private List<Expression> distinctKeys = List.of();
    /** The outputs that are computed after the sort. */
    private List<Assignment> postponedAssignments = List.of();

    SelectBinder(BindingContext context, Query.SelectBody select, Scope outerScope) {
        this.context = context;
        this.select = select;
        FromBinder.BoundFrom from = new FromBinder(context).bindItems(select.from(), outerScope);
        this.scope = outerScope.createChild(from.ranges(), from.columns(), context);
        this.plan = from.plan();
    }

    BoundQuery bindSelect(List<Query.SortItem> orderBy, boolean hasLimit, boolean keepsUnknown) {
        SelectCalls calls = new SelectCalls(plan, select);
        ExpressionBinder outputBinder = new ExpressionBinder(context, scope, new Clause("SELECT", calls, true, true));
        outputs = bindItems(outputBinder);
        if (select.where() != null) {
            addFilter(
                    new ExpressionBinder(context, scope, Clause.ofScalar("WHERE")).bindFilter(select.where(), "WHERE"));
        }
        Expression having = select.having() == null
                ? Literal.TRUE
                : new ExpressionBinder(context, scope, new Clause("HAVING", calls, false, false))
                        .bindFilter(select.having(), "HAVING");
        OutputReferences references = new OutputReferences(outputs, outputsByNode, outputBinder);
        orderKeys = references.bindSortItems(orderBy);
        distinctKeys = select.distinctOn().stream()
                .map(node -> references.bindKey(node, "DISTINCT ON", List.of()))
                .toList();
        shareRepeatedKeys();
        if (select.groupBy() != null
                || select.having() != null
                || !calls.getAggregateColumns().isEmpty()) {
            calls.implicitlyOrderedWindows.forEach(context.pendingOperators::removeWindowOrder);
            GroupingBinder grouping = new GroupingBinder(context, scope, calls);
            grouping.bindKeys(select.groupBy(), references);
            mapValues(grouping::replaceKeys);
            having = grouping.replaceKeys(having);
            plan = grouping.addAggregate(plan);
            addFilter(having);
        }
        calls.windowInferences.forEach(Runnable::run);
        materializeValues(hasLimit, keepsUnknown && !select.distinct(), calls.input);
        if (orderKeys.isEmpty() && !select.distinct() && distinctKeys.isEmpty() && addsOnlySubqueries(calls.input)) {
            // PostgreSQL keeps the order of a sorted subquery or a series, which the joins of subqueries would lose.
            orderKeys = calls.input.findOrdering();
        }
        addDistinctAndSort(calls.input.findOrdering());
        mapValues(value -> {
            context.resultDefinitions.removeDefinition(value);
            return value;
        });
        return new BoundQuery(plan, outputs);
    }

    private List<NamedColumn> bindItems(ExpressionBinder binder) {
        List<NamedColumn> columns = new ArrayList<>();
        for (Query.SelectItem item : select.items()) {
            switch (item.expression()) {
                case ExpressionNode.Star star -> {
                    if (star.qualifier().isEmpty() && select.from().isEmpty()) {
                        throw BindingErrors.createError(
                                SqlState.SYNTAX_ERROR,
                                star.position(),
                                "SELECT * with no tables specified is not valid");
                    }
                    columns.addAll(
                            BindingErrors.runAtPosition(star.position(), () -> scope.expandStar(star.qualifier())));
                }
                case ExpressionNode.FieldSelection selection
                when selection.fieldName() == null -> columns.addAll(binder.bindFields(selection.operand()));
                case ExpressionNode node -> {
                    NamedColumn column = binder.bindColumn(node);
                    columns.add(column.withName(
                            item.alias() != null ? item.alias() : ColumnNames.deriveName(node, context.subqueryNames)));
                    outputsByNode.add(Map.entry(node, column));
                }
            }
        }
        return columns;
    }

    /** Gives a key that repeats an output or an earlier key the same value. */
    private void shareRepeatedKeys() {
        List<Expression> values =
                new ArrayList<>(outputs.stream().map(NamedColumn::value).toList());
        UnaryOperator<Expression> sharer = key -> {
            values.add(context.resultDefinitions.findEquivalent(key, values));
            return values.getLast();
        };
        orderKeys = orderKeys.stream()
                .map(key -> key.withValue(sharer.apply(key.value())))
                .toList();
        distinctKeys = distinctKeys.stream().map(sharer).toList();
    }

    private void addFilter(Expression predicate) {
        List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
        plan = context.pendingOperators.attachOperators(plan, conjuncts).addFilter(conjuncts);
    }

    /** Returns whether the plan adds subqueries or windows without keys to {@code input}, and otherwise only filters it and adds columns. */
    private boolean addsOnlySubqueries(LogicalNode input) {
        boolean hasSubquery = false;
        for (LogicalNode node = plan; !node.equals(input); node = node.getInput()) {
            switch (node.getOperator()) {
                case Join join
                when join.type() == JoinType.SINGLE || join.type() == JoinType.MARK -> hasSubquery = true;
                case Window window
                when window.partitionKeys().isEmpty()
                        && (window.orderKeys().isEmpty() || window.orderKeys().equals(input.findOrdering())) ->
                    hasSubquery = true;
                case Filter _, Compute _ -> {}
                default -> {
                    return false;
                }
            }
        }
        return hasSubquery;
    }

    private void mapValues(UnaryOperator<Expression> mapper) {
        outputs = outputs.stream().map(column -> column.mapValues(mapper)).toList();
        orderKeys = orderKeys.stream()
                .map(key -> key.withValue(mapper.apply(key.value())))
                .toList();
        distinctKeys = distinctKeys.stream().map(mapper).toList();
    }

    /** Turns every output, sort key and DISTINCT ON key into a column of the plan. */
    private void materializeValues(boolean hasLimit, boolean keepsUnknown, LogicalNode fromInput) {
        List<Expression> values = new ArrayList<>();
        mapValues(value -> {
            values.add(value);
            return value;
        });
        LogicalNode input = plan;
        plan = context.pendingOperators.attachOperators(input, values);
        List<Assignment> assignments = new ArrayList<>();
        UnaryOperator<Expression> materializer =
                value -> keepsUnknown && value.type().kind() == TypeKind.UNKNOWN
                        ? value
                        : context.materializeValue(Coercions.resolveUnknown(value), plan, assignments);
        // A key that equals an output shares its column. Equal outputs do not, since grouping sets can tell them apart.
        Map<Expression, Expression> outputColumns = new HashMap<>();
        outputs = outputs.stream()
                .map(column -> column.mapValues(value -> {
                    Expression materialized = materializer.apply(value);
                    if (materialized instanceof ColumnReference && materialized.equals(outputColumns.get(value))) {
                        assignments.add(context.allocator.createAssignment(value));
                        return assignments.getLast().column();
                    }
                    outputColumns.putIfAbsent(value, materialized);
                    return materialized;
                }))
                .toList();
        orderKeys = orderKeys.stream()
                .map(key -> key.withValue(outputColumns.computeIfAbsent(key.value(), materializer)))
                .toList();
        distinctKeys = distinctKeys.stream()
                .map(key -> outputColumns.computeIfAbsent(key, materializer))
                .toList();
        if (tryPostponeFunction(input, assignments)) {
            return;
        }
        postponeSideEffects(assignments);
        if (!distinctKeys.isEmpty()
                && !orderKeys.isEmpty()
                && LimitedSideEffects.addsUnrequiredFunctions(plan, input, findKeyColumns(assignments))) {
            // With ORDER BY, PostgreSQL expands only the rows that DISTINCT ON keeps.
            postponeSubqueries(input, assignments, true, fromInput.findOrdering());
        } else if (hasLimit
                && !select.distinct()
                && (distinctKeys.isEmpty() || !orderKeys.isEmpty())
                && LimitedSideEffects.addsSubqueryWithSideEffect(plan, input)) {
            postponeSubqueries(input, assignments, false, fromInput.findOrdering());
        } else {
            plan = plan.addColumns(assignments);
        }
    }

    /** Sorts the rows before a set-returning function with a side effect, which keeps their order, unless the keys need its results. */
    private boolean tryPostponeFunction(LogicalNode input, List<Assignment> assignments) {
        if (orderKeys.isEmpty()
                || select.distinct()
                || !distinctKeys.isEmpty()
                || plan.equals(input)
                || !plan.expandsWithSideEffect()) {
            return false;
        }
        ColumnSet keys = ColumnSet.of(OrderKey.getValues(orderKeys));
        List<Assignment> keyAssignments = assignments.stream()
                .filter(each -> keys.contains(each.column()))
                .toList();
        ColumnSet results = plan.getOutputColumns().subtract(plan.getInput().getOutputColumns());
        if (results.intersects(findKeyColumns(assignments))) {
            return false;
        }
        plan = LimitedSideEffects.replaceInput(
                        plan,
                        LimitedSideEffects.sortBeforeEffects(
                                plan.getInput(),
                                input,
                                findKeyColumns(assignments),
                                rows -> LogicalNode.of(new Sort(orderKeys), rows.addColumns(keyAssignments))))
                .addColumns(assignments.stream()
                        .filter(each -> !keys.contains(each.column()))
                        .toList());
        orderKeys = List.of();
        return true;
    }

    /** Applies the sort and DISTINCT ON before the subqueries that the keys do not need, so that the LIMIT can precede those too. */
    private void postponeSubqueries(
            LogicalNode input, List<Assignment> assignments, boolean postponesFunctions, List<OrderKey> inputOrdering) {
        ColumnSet keys = ColumnSet.of(OrderKey.getValues(orderKeys)).unite(ColumnSet.of(distinctKeys));
        Map<Boolean, List<Assignment>> assignmentsByIsKey =
                assignments.stream().collect(Collectors.partitioningBy(each -> keys.contains(each.column())));
        List<Assignment> keyAssignments = assignmentsByIsKey.getOrDefault(true, List.of());
        List<OrderKey> sortKeys = listSortKeys(inputOrdering);
        plan = LimitedSideEffects.sortBeforeSubqueries(
                        plan,
                        input,
                        findKeyColumns(assignments),
                        postponesFunctions,
                        rows -> orderKeys.isEmpty()
                                ? rows
                                : addSortAndDistinctOn(rows.addColumns(keyAssignments), sortKeys))
                .addColumns(assignmentsByIsKey.getOrDefault(false, List.of()));
        orderKeys = sortKeys;
        distinctKeys = List.of();
    }

    /** Returns the columns of the keys, and those from which {@code assignments} compute them. */
    private ColumnSet findKeyColumns(List<Assignment> assignments) {
        ColumnSet keys = ColumnSet.of(OrderKey.getValues(orderKeys)).unite(ColumnSet.of(distinctKeys));
        return keys.unite(ColumnSet.of(assignments.stream()
                .filter(each -> keys.contains(each.column()))
                .map(Assignment::value)
                .toList()));
    }

    /** As in PostgreSQL, side effects follow the order of the result, so that a LIMIT ends them. */
    private void postponeSideEffects(List<Assignment> assignments) {
        if (orderKeys.isEmpty() || select.distinct()) {
            return;
        }
        ColumnSet keys = ColumnSet.of(OrderKey.getValues(orderKeys)).unite(ColumnSet.of(distinctKeys));
        List<Assignment> others = assignments.stream()
                .filter(each -> !keys.contains(each.column()))
                .toList();
        if (others.stream().anyMatch(each -> ExpressionProperties.hasSideEffect(each.value()))) {
            postponedAssignments = others;
            assignments.removeIf(each -> !keys.contains(each.column()));
        }
    }

    private void addDistinctAndSort(List<OrderKey> inputOrdering) {
        List<Expression> orderValues = OrderKey.getValues(orderKeys);
        if (select.distinct()) {
            List<Expression> values = NamedColumn.getValues(outputs);
            if (!values.containsAll(orderValues)) {
                throw new LivemirrorException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            values.forEach(BindingErrors::checkComparable);
            plan = QueryBinder.removeDuplicates(
                    plan, values.stream().map(ColumnReference.class::cast).toList());
        }
        plan = addSortAndDistinctOn(plan, listSortKeys(inputOrdering)).addColumns(postponedAssignments);
    }

    private List<OrderKey> listSortKeys(List<OrderKey> inputOrdering) {
        List<Expression> orderValues = OrderKey.getValues(orderKeys);
        List<OrderKey> sortKeys = new ArrayList<>(orderKeys);
        List<Expression> leadingValues =
                orderValues.stream().takeWhile(distinctKeys::contains).toList();
        for (Expression key : distinctKeys) {
            if (!leadingValues.contains(key)) {
                if (leadingValues.size() < orderValues.size()) {
                    throw new LivemirrorException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
                }
                sortKeys.add(OrderKey.createAscending(key));
            }
        }
        if (!distinctKeys.isEmpty()
                && orderKeys.size() <= distinctKeys.size()
                && plan.getOutputColumns().containsAll(ColumnSet.of(OrderKey.getValues(inputOrdering)))) {
            // PostgreSQL keeps each key's first row of a sorted subquery.
            sortKeys.addAll(inputOrdering);
        }
        return sortKeys;
    }

    private LogicalNode addSortAndDistinctOn(LogicalNode rows, List<OrderKey> sortKeys) {
        LogicalNode sorted = sortKeys.isEmpty() ? rows : LogicalNode.of(new Sort(sortKeys), rows);
        return distinctKeys.isEmpty() ? sorted : LogicalNode.of(new DistinctOn(distinctKeys), sorted);
    }
}
