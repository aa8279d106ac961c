package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.EmptyGroups;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds GROUP BY, checks that the later clauses read only grouped values, and builds the aggregation. */
final class GroupingBinder {
    /** The width of GROUPING's result. */
    private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

    private final BindingContext context;
    private final Scope scope;
    private final SelectCalls calls;
    private final List<Assignment> keys = new ArrayList<>();
    /** Indexes into {@link #keys}. */
    private final List<List<Integer>> sets = new ArrayList<>();

    private final Set<ColumnReference> rewrittenPendingColumns = new HashSet<>();

    GroupingBinder(BindingContext context, Scope scope, SelectCalls calls) {
        this.context = context;
        this.scope = scope;
        this.calls = calls;
    }

    void bindKeys(Query.@Nullable GroupBy groupBy, OutputReferences references) {
        List<List<ExpressionNode>> nodeSets = groupBy == null ? List.of(List.of()) : groupBy.sets();
        Map<ExpressionNode, Expression> boundKeys = new HashMap<>();
        for (List<ExpressionNode> nodes : nodeSets) {
            Set<Integer> set = new TreeSet<>();
            for (ExpressionNode node : nodes) {
                Expression value =
                        boundKeys.computeIfAbsent(node, _ -> references.bindKey(node, "GROUP BY", scope.columns()));
                if (calls.getAggregateColumns().isReadBy(value)) {
                    throw BindingErrors.createError(
                            SqlState.GROUPING_ERROR,
                            node.position(),
                            "aggregate functions are not allowed in GROUP BY");
                } else if (context.pendingOperators.hasWindow(value)) {
                    throw BindingErrors.createError(
                            SqlState.WINDOWING_ERROR, node.position(), "window functions are not allowed in GROUP BY");
                }
                set.add(addKey(value, nodeSets.size() > 1));
            }
            if (groupBy == null || !groupBy.distinct() || !sets.contains(List.copyOf(set))) {
                sets.add(new ArrayList<>(set));
            }
        }
    }

    private int addKey(Expression value, boolean isNullable) {
        if (findKeyIndex(value) < 0) {
            boolean isInputColumn = value instanceof ColumnReference column
                    && calls.input.getOutputColumns().contains(column);
            keys.add(
                    isInputColumn && !isNullable
                            ? context.allocator.createKey(value)
                            : context.allocator.createAssignment(value));
        }
        return findKeyIndex(value);
    }

    private int findKeyIndex(Expression value) {
        List<Expression> values = Assignment.getValues(keys);
        return values.indexOf(context.resultDefinitions.findEquivalent(value, values));
    }

    /** Rewrites an expression over the FROM clause as one over the aggregation's output. */
    Expression replaceKeys(Expression expression) {
        if (expression.type().kind() == TypeKind.UNKNOWN
                && !(expression instanceof Expression.Parameter)
                && findKeyIndex(Coercions.resolveUnknown(expression)) >= 0
                && sets.size() > 1) {
            return replaceKeys(Coercions.resolveUnknown(expression));
        }
        int keyIndex = findKeyIndex(expression);
        return keyIndex >= 0 ? keys.get(keyIndex).column() : replaceOperandKeys(expression);
    }

    private Expression replaceOperandKeys(Expression expression) {
        if (!(expression instanceof ColumnReference column)) {
            // A constant operand is not a grouped value, even if GROUP BY has the same constant.
            return Expressions.mapChildren(expression, child -> child instanceof Literal ? child : replaceKeys(child));
        }
        if (context.pendingOperators.isPending(column) && rewrittenPendingColumns.add(column)) {
            context.pendingOperators.rewriteOperator(column, this::replaceKeys, this::replaceOuterColumns);
        }
        return replaceInputColumn(
                column, "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function");
    }

    private Expression replaceOuterColumns(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case ColumnReference column when context.pendingOperators.isPending(column) -> replaceOperandKeys(column);
            case ColumnReference column ->
                replaceInputColumn(column, "subquery uses ungrouped column \"%s\" from outer query");
            default -> node;
        });
    }

    private Expression replaceInputColumn(ColumnReference column, String errorMessage) {
        if (!calls.input.getOutputColumns().contains(column)) {
            return column;
        }
        if (findKeyIndex(column) < 0) {
            List<ColumnReference> primaryKey = context.primaryKeys.get(column.index());
            if (primaryKey == null
                    || !sets.stream()
                            .allMatch(set -> set.containsAll(
                                    primaryKey.stream().map(this::findKeyIndex).toList()))) {
                throw new LivemirrorException(
                        SqlState.GROUPING_ERROR, errorMessage.replace("%s", scope.formatColumnName(column)));
            }
            // The primary key determines the column within a source. As a key, it also separates sources that differ.
            int keyIndex = addKey(column, sets.size() > 1);
            sets.forEach(set -> set.add(keyIndex));
        }
        return keys.get(findKeyIndex(column)).column();
    }

    LogicalNode addAggregate(LogicalNode input) {
        calls.aggregates.forEach(this::checkDirectArguments);
        Aggregate aggregate = new Aggregate(List.copyOf(keys), List.copyOf(calls.aggregates));
        LogicalNode plan = context.pendingOperators.attachOperators(input, OperatorRewriter.getExpressions(aggregate));
        if (sets.size() == 1) {
            return LogicalNode.of(aggregate, plan).addColumns(bindGroupingCalls(Literal.ofLong(DataType.INTEGER, 0)));
        }
        ColumnReference setIndex = context.allocator.allocateColumn(DataType.INTEGER);
        plan = LogicalNode.of(new GroupingSets(List.copyOf(keys), sets, setIndex), plan);
        List<Assignment> setKeys = Stream.concat(Assignment.getColumns(keys).stream(), Stream.of(setIndex))
                .map(context.allocator::createKey)
                .toList();
        aggregate = new Aggregate(setKeys, aggregate.calls());
        List<List<Expression>> emptySetIndexes = IntStream.range(0, sets.size())
                .filter(index -> sets.get(index).isEmpty())
                .mapToObj(index -> List.<Expression>of(Literal.ofLong(DataType.INTEGER, index)))
                .toList();
        if (emptySetIndexes.isEmpty()) {
            return LogicalNode.of(aggregate, plan).addColumns(bindGroupingCalls(setIndex));
        }
        // An empty grouping set has a row even if the input has none.
        EmptyGroups groups = EmptyGroups.of(aggregate, context.allocator);
        ColumnReference emptySetIndex = context.allocator.allocateColumn(DataType.INTEGER);
        Join join = new Join(JoinType.FULL, List.of(new Comparison(ComparisonOperator.EQUAL, setIndex, emptySetIndex)));
        return LogicalNode.of(
                        join,
                        LogicalNode.of(groups.aggregate(), plan),
                        LogicalNode.of(new Values(List.of(emptySetIndex), emptySetIndexes)))
                .addColumns(groups.corrections())
                .addColumns(
                        bindGroupingCalls(new Expression.Coalesce(List.of(setIndex, emptySetIndex), DataType.INTEGER)));
    }

    /** An ordered-set aggregate takes its fraction from a group's first row, so that must be the same in all its rows. */
    private void checkDirectArguments(AggregateInvocation call) {
        if (AggregateFunctions.isOrderedSet(call.name())) {
            for (Expression argument :
                    call.arguments().subList(1, call.arguments().size())) {
                if (!context.pendingOperators.hasPendingColumn(argument)) {
                    ColumnSet columns = ColumnSet.of(replaceKeys(argument));
                    if (IntStream.range(0, keys.size())
                            .anyMatch(index -> columns.contains(keys.get(index).column())
                                    && !sets.stream().allMatch(set -> set.contains(index)))) {
                        throw LivemirrorException.createUnsupported(
                                "a direct argument of " + call.name() + " that some grouping sets omit");
                    }
                }
            }
        }
    }

    private List<Assignment> bindGroupingCalls(Expression setIndex) {
        List<Assignment> assignments = new ArrayList<>();
        calls.groupingArguments.forEach((column, arguments) -> {
            List<Integer> keyIndexes =
                    arguments.stream().map(this::findKeyIndex).toList();
            if (keyIndexes.contains(-1) || keyIndexes.isEmpty() || keyIndexes.size() > MAX_GROUPING_ARGUMENT_COUNT) {
                throw new LivemirrorException(
                        SqlState.GROUPING_ERROR,
                        "arguments to GROUPING must be 1 to 31 grouping expressions of the associated query level");
            }
            List<Expression.When> branches = new ArrayList<>();
            for (int index = 0; index < sets.size(); index++) {
                long mask = 0;
                for (int keyIndex : keyIndexes) {
                    mask = mask * 2 + (sets.get(index).contains(keyIndex) ? 0 : 1);
                }
                branches.add(new Expression.When(
                        new Comparison(ComparisonOperator.EQUAL, setIndex, Literal.ofLong(DataType.INTEGER, index)),
                        Literal.ofLong(DataType.INTEGER, mask)));
            }
            assignments.add(new Assignment(
                    column, new Expression.Case(branches, Literal.ofNull(DataType.INTEGER), DataType.INTEGER)));
        });
        return assignments;
    }
}
