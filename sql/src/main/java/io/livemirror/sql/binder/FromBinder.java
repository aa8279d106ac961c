package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.binder.Scope.Range;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause: its joins, subqueries and functions. */
final class FromBinder {
    /** A plan with the names that it brings into scope. */
    record BoundFrom(LogicalNode plan, List<Range> ranges, List<NamedColumn> columns) {
        /** Creates a single item, whose default {@code name} and column names {@code alias} replaces. */
        static BoundFrom of(
                BoundQuery query, @Nullable String schemaName, String name, FromItem.@Nullable Alias alias) {
            Range range = alias == null
                    ? new Range(schemaName, name, query.columns(), false, false)
                    : new Range(
                            null,
                            alias.name(),
                            NamedColumn.renameColumns(alias.name(), query.columns(), alias.columnNames()),
                            false,
                            false);
            return new BoundFrom(query.plan(), List.of(range), range.columns());
        }

        BoundFrom markScalarIfOneColumn() {
            return columns.size() == 1
                    ? new BoundFrom(plan, List.of(ranges.getFirst().markScalar()), columns)
                    : this;
        }

        BoundFrom markOptionalIf(boolean isOptional) {
            return isOptional
                    ? new BoundFrom(
                            plan, ranges.stream().map(Range::markOptional).toList(), columns)
                    : this;
        }
    }

    private final BindingContext context;

    FromBinder(BindingContext context) {
        this.context = context;
    }

    BoundFrom bindItems(List<FromItem> items, Scope outerScope) {
        if (items.isEmpty()) {
            return new BoundFrom(LogicalNode.createEmptyRow(), List.of(), List.of());
        }
        BoundFrom left = bindItem(items.getFirst(), outerScope, outerScope);
        for (FromItem item : items.subList(1, items.size())) {
            BoundFrom right = bindItem(item, outerScope, outerScope.createChild(left.ranges, left.columns, context));
            LogicalNode plan = LogicalNode.of(new Join(JoinType.INNER, List.of()), left.plan, right.plan);
            left = new BoundFrom(plan, mergeRanges(left, right), concatenateLists(left.columns, right.columns));
        }
        return left;
    }

    /** {@code lateralScope} adds the preceding items to {@code outerScope}. */
    private BoundFrom bindItem(FromItem item, Scope outerScope, Scope lateralScope) {
        return switch (item) {
            case FromItem.Table table ->
                BindingErrors.runAtPosition(
                        table.name().position(), () -> new RelationBinder(context).bindTable(table, outerScope));
            case FromItem.Subquery subquery -> {
                BoundQuery query = new QueryBinder(context)
                        .bindQuery(subquery.query(), subquery.lateral() ? lateralScope : outerScope);
                yield subquery.alias() == null
                        ? new BoundFrom(query.plan(), List.of(), query.columns())
                        : BoundFrom.of(query, null, "", subquery.alias());
            }
            case FromItem.Functions functions ->
                new TableFunctionBinder(context, lateralScope).bindFunctions(functions);
            case FromItem.Join join -> {
                BoundFrom left = bindItem(join.left(), outerScope, lateralScope);
                BoundFrom right = bindItem(
                        join.right(), outerScope, lateralScope.createChild(left.ranges, left.columns, context));
                BoundFrom result =
                        BindingErrors.runAtPosition(join.position(), () -> bindJoin(join, left, right, outerScope));
                yield join.alias() == null
                        ? result
                        : BoundFrom.of(new BoundQuery(result.plan, result.columns), null, "", join.alias());
            }
        };
    }

    private BoundFrom bindJoin(FromItem.Join join, BoundFrom left, BoundFrom right, Scope outerScope) {
        JoinType type = JoinType.valueOf(join.kind().name());
        if ((type == JoinType.RIGHT || type == JoinType.FULL)
                && right.plan.getFreeColumns().intersects(left.plan.getOutputColumns())) {
            throw new LivemirrorException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        List<Range> ranges = mergeRanges(
                left.markOptionalIf(type == JoinType.RIGHT || type == JoinType.FULL),
                right.markOptionalIf(type == JoinType.LEFT || type == JoinType.FULL));
        if (join.condition() == null) {
            return bindUsing(
                    type, join.natural() ? findCommonNames(left, right) : join.usingColumns(), left, right, ranges);
        }
        List<NamedColumn> columns = concatenateLists(left.columns, right.columns);
        return new BoundFrom(
                bindCondition(
                        type, left, right, join.condition(), outerScope.createChild(ranges, columns, context), false),
                ranges,
                columns);
    }

    /** The result has the names of a matching pair, in which neither row is padded. */
    BoundFrom bindMergeJoin(
            FromItem.JoinKind kind, BoundFrom left, BoundFrom right, ExpressionNode condition, Scope outerScope) {
        List<Range> ranges = mergeRanges(left, right);
        List<NamedColumn> columns = concatenateLists(left.columns, right.columns);
        return new BoundFrom(
                bindCondition(
                        JoinType.valueOf(kind.name()),
                        left,
                        right,
                        condition,
                        outerScope.createChild(ranges, columns, context),
                        true),
                ranges,
                columns);
    }

    /** With {@code acceptsAnySubquery}, a FULL JOIN whose condition has a subquery is planned pairwise. */
    private LogicalNode bindCondition(
            JoinType type,
            BoundFrom left,
            BoundFrom right,
            ExpressionNode conditionNode,
            Scope scope,
            boolean acceptsAnySubquery) {
        Clause.OuterJoin outerJoin = type == JoinType.INNER
                ? null
                : new Clause.OuterJoin(
                        (type == JoinType.RIGHT ? right : left).plan.getOutputColumns(),
                        (type == JoinType.RIGHT ? left : right).plan.getOutputColumns(),
                        conditionNode);
        ExpressionBinder binder = new ExpressionBinder(context, scope, Clause.ofJoin(outerJoin));
        Expression condition = outerJoin == null
                ? binder.bindFilter(conditionNode, "JOIN/ON")
                : binder.bindCondition(conditionNode, "JOIN/ON");
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        boolean needsPairs = (outerJoin != null && outerJoin.needsPairs)
                || (acceptsAnySubquery
                        && type == JoinType.FULL
                        && context.pendingOperators.hasPendingColumn(condition));
        return needsPairs
                ? PairwiseOuterJoin.createPlan(
                        type == JoinType.FULL ? type : JoinType.LEFT,
                        (type == JoinType.RIGHT ? right : left).plan,
                        (type == JoinType.RIGHT ? left : right).plan,
                        (first, second) -> createJoin(JoinType.INNER, first, second, conjuncts),
                        context.allocator)
                : createJoin(type, left.plan, right.plan, conjuncts);
    }

    private LogicalNode createJoin(
            JoinType type, LogicalNode leftInput, LogicalNode rightInput, List<Expression> conjuncts) {
        PendingOperators pending = context.pendingOperators;
        if (type == JoinType.INNER) {
            return pending.attachOperators(LogicalNode.of(new Join(type, List.of()), leftInput, rightInput), conjuncts)
                    .addFilter(conjuncts);
        } else if (type == JoinType.RIGHT) {
            return createJoin(JoinType.LEFT, rightInput, leftInput, conjuncts);
        }
        List<Expression> subqueryResults = new ArrayList<>();
        conjuncts.forEach(conjunct -> Expressions.visitNodes(conjunct, node -> {
            if (node instanceof ColumnReference column && pending.isPending(column)) {
                subqueryResults.add(column);
            }
        }));
        LogicalNode left = pending.attachOperators(
                leftInput,
                subqueryResults.stream()
                        .filter(column ->
                                !pending.findInputColumns(List.of(column)).intersects(rightInput.getOutputColumns()))
                        .toList());
        // A subquery that reads both inputs makes the right one lateral.
        LogicalNode join =
                LogicalNode.of(new Join(type, conjuncts), left, pending.attachOperators(rightInput, conjuncts));
        if (type == JoinType.FULL && join.isDependentJoin()) {
            throw LivemirrorException.createUnsupported(
                    "a subquery that reads both inputs in the condition of a FULL JOIN");
        }
        return join;
    }

    private static List<String> findCommonNames(BoundFrom left, BoundFrom right) {
        return left.columns.stream()
                .filter(column -> !column.isHidden())
                .map(NamedColumn::name)
                .filter(name -> right.columns.stream()
                        .anyMatch(column -> !column.isHidden() && column.name().equals(name)))
                .toList();
    }

    private BoundFrom bindUsing(
            JoinType type, List<String> names, BoundFrom left, BoundFrom right, List<Range> ranges) {
        List<Expression> conjuncts = new ArrayList<>();
        List<NamedColumn> mergedColumns = new ArrayList<>();
        for (String name : names) {
            if (Collections.frequency(names, name) > 1) {
                throw new LivemirrorException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            NamedColumn leftColumn = findUsingColumn(left, name, "left");
            Expression leftValue = leftColumn.readColumn().getScalarValue();
            Expression rightValue =
                    findUsingColumn(right, name, "right").readColumn().getScalarValue();
            DataType commonType =
                    QueryBinder.findColumnType("JOIN/USING", List.of(leftValue.type(), rightValue.type()));
            conjuncts.add(ExpressionResolver.resolveOperator("=", leftValue, rightValue));
            List<Expression> values = List.of(
                    Coercions.coerceImplicitly(leftValue, commonType),
                    Coercions.coerceImplicitly(rightValue, commonType));
            Expression merged = type == JoinType.FULL
                    ? new Expression.Coalesce(values, commonType)
                    : values.get(type == JoinType.RIGHT ? 1 : 0);
            mergedColumns.add(new NamedColumn(name, merged, List.of(), leftColumn.isHidden(), () -> {}));
        }
        LogicalNode plan = createJoin(type, left.plan, right.plan, conjuncts);
        List<Assignment> assignments = new ArrayList<>();
        mergedColumns.replaceAll(
                column -> column.mapValues(value -> context.materializeValue(value, plan, assignments)));
        List<NamedColumn> otherColumns = concatenateLists(left.columns, right.columns).stream()
                .filter(column -> !names.contains(column.name()))
                .toList();
        return new BoundFrom(plan.addColumns(assignments), ranges, concatenateLists(mergedColumns, otherColumns));
    }

    private static NamedColumn findUsingColumn(BoundFrom input, String name, String side) {
        NamedColumn column = Scope.findColumn(input.columns, name);
        if (column == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
        }
        return column;
    }

    private static List<Range> mergeRanges(BoundFrom left, BoundFrom right) {
        for (Range leftRange : left.ranges) {
            for (Range rightRange : right.ranges) {
                boolean areInDifferentSchemas = leftRange.schemaName() != null
                        && rightRange.schemaName() != null
                        && !leftRange.schemaName().equals(rightRange.schemaName());
                if (leftRange.name().equals(rightRange.name()) && !areInDifferentSchemas) {
                    throw new LivemirrorException(
                            SqlState.DUPLICATE_ALIAS,
                            "table name \"" + leftRange.name() + "\" specified more than once");
                }
            }
        }
        return concatenateLists(left.ranges, right.ranges);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
