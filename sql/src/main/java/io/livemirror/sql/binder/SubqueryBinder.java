package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the subqueries of expressions, each as a join with the enclosing query or as a constant that is computed once. */
final class SubqueryBinder {
    private final ExpressionBinder binder;
    private final BindingContext context;

    SubqueryBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.context();
    }

    Expression bindSubquery(ExpressionNode.Subquery subquery) {
        BoundQuery query = bindQuery(subquery.query());
        return switch (subquery.kind()) {
            case SCALAR -> {
                ColumnReference column = getOnlyColumn(query);
                context.subqueryNames.put(subquery, query.columns().getFirst().name());
                yield addScalar(query.plan(), column);
            }
            case ARRAY -> addArray(query);
            case EXISTS -> addExists(query.plan());
        };
    }

    Expression bindComparison(ExpressionNode.SubqueryComparison comparison) {
        BoundQuery query = bindQuery(comparison.query());
        List<Expression> operands = binder.bindRow(comparison.operand()).stream()
                .map(operand -> Expressions.canFail(operand) && canGuard(ColumnSet.of(operand))
                        ? new Guard(binder.clause().combineGuards()).protectValue(operand)
                        : operand)
                .toList();
        if (operands.size() != query.columns().size()) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too " + (operands.size() < query.columns().size() ? "many" : "few") + " columns");
        }
        if (comparison.symbol().equals(comparison.isAll() ? "<>" : "=")) {
            List<Expression> tests = RowComparisons.compareFields(
                    ComparisonOperator.EQUAL, operands, NamedColumn.getValues(query.columns()));
            Expression mark = addMark(query.plan(), tests);
            return comparison.isAll() ? new Expression.Not(mark) : mark;
        }
        if (operands.size() != 1) {
            throw LivemirrorException.createUnsupported(
                    "comparing a row with a subquery by an operator other than IN or NOT IN");
        }
        return ExpressionResolver.resolveArrayComparison(
                comparison.symbol(), operands.getFirst(), addArray(query), comparison.isAll());
    }

    private BoundQuery bindQuery(Query query) {
        if (binder.clause().name().equals(Clause.CONSTANT.name())) {
            throw LivemirrorException.createUnsupported("a subquery in " + Clause.CONSTANT.name());
        }
        return new QueryBinder(context).bindQuery(query, binder.scope());
    }

    private static ColumnReference getOnlyColumn(BoundQuery query) {
        if (query.columns().size() != 1) {
            throw new LivemirrorException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        return (ColumnReference) query.columns().getFirst().getScalarValue();
    }

    private Expression addScalar(LogicalNode plan, ColumnReference column) {
        // A second row is an error only for the rows that evaluate the subquery.
        boolean isCorrelated = !plan.getFreeColumns().isEmpty();
        List<Expression> guards =
                plan.hasAtMostOneRow() || !(isCorrelated || binder.clause().isConditional())
                        ? List.of()
                        : Expressions.splitConjuncts(binder.clause().combineGuards());
        if (!isCorrelated && guards.isEmpty()) {
            return context.addInitialQuery(plan, column);
        }
        Guard guard = createGuard(plan);
        context.pendingOperators.addOperator(
                List.of(column),
                new Join(JoinType.SINGLE, guards),
                guard == null ? plan : guard.protectOutputs(guard.protectSubquery(plan)));
        return column;
    }

    /** Returns null unless {@code plan} is correlated and guarded. The condition is a column, which GROUP BY can rewrite. */
    private @Nullable Guard createGuard(LogicalNode plan) {
        Expression condition =
                plan.getFreeColumns().isEmpty() ? Literal.TRUE : binder.clause().combineGuards();
        if (condition.equals(Literal.TRUE) || !canGuard(plan.getFreeColumns())) {
            return null;
        }
        Assignment isEvaluated = context.allocator.createAssignment(condition);
        context.pendingOperators.addOperator(List.of(isEvaluated.column()), new Compute(List.of(isEvaluated)), null);
        return new Guard(isEvaluated.column());
    }

    /** In ON, a subquery joins one input, so its guard must not read a FROM item that {@code columns} do not. */
    private boolean canGuard(ColumnSet columns) {
        if (!binder.clause().isJoinCondition()) {
            return true;
        }
        ColumnSet guardColumns = context.pendingOperators.findInputColumns(
                List.of(binder.clause().combineGuards()));
        return binder.scope().ranges().stream()
                .map(range -> ColumnSet.of(
                        range.columns().stream().map(NamedColumn::value).toList()))
                .allMatch(range -> range.intersects(columns) || !range.intersects(guardColumns));
    }

    private Expression addArray(BoundQuery query) {
        ColumnReference element = getOnlyColumn(query);
        DataType arrayType = AggregateFunctions.getResultType("array_agg", List.of(element.type()));
        AggregateInvocation call = new AggregateInvocation(
                context.allocator.allocateColumn(arrayType),
                "array_agg",
                List.of(element),
                false,
                null,
                query.plan().findOrdering());
        Expression array =
                addScalar(LogicalNode.of(new Aggregate(List.of(), List.of(call)), query.plan()), call.column());
        return new Expression.Coalesce(
                List.of(array, Coercions.coerceImplicitly(Literal.ofUnknown("{}"), arrayType)), arrayType);
    }

    private Expression addExists(LogicalNode plan) {
        if (!plan.getFreeColumns().isEmpty()) {
            return addMark(plan, List.of());
        }
        LogicalNode firstRow = LogicalNode.of(new Limit(Literal.ofLong(DataType.BIGINT, 1), null, List.of()), plan);
        return new Expression.Not(new Expression.IsNull(context.addInitialQuery(firstRow, Literal.TRUE)));
    }

    private Expression addMark(LogicalNode plan, List<Expression> membershipTests) {
        ColumnReference mark = context.allocator.allocateColumn(DataType.BOOLEAN);
        Guard guard = createGuard(plan);
        context.pendingOperators.addOperator(
                List.of(mark),
                new Join(JoinType.MARK, List.of(), membershipTests, mark, false),
                guard == null ? plan : guard.protectSubquery(plan));
        return mark;
    }
}
