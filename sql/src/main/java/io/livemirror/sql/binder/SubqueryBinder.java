package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import java.util.ArrayList;
import java.util.List;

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
                yield keepSideEffects(query.plan(), addScalar(query.plan(), column));
            }
            case ARRAY -> addArray(query);
            case EXISTS -> {
                LogicalNode plan = removeSideEffects(query.plan());
                yield keepSideEffects(plan, addExists(plan));
            }
        };
    }

    /** As in PostgreSQL, a select list evaluates such a subquery even if nothing reads its {@code result}. */
    private static Expression keepSideEffects(LogicalNode plan, Expression result) {
        return plan.hasSideEffect() ? DeferredEffects.attachEffects(result) : result;
    }

    Expression bindComparison(ExpressionNode.SubqueryComparison comparison) {
        BoundQuery query = bindQuery(comparison.query());
        List<Expression> operands = binder.bindRow(comparison.operand());
        if (operands.size() != query.columns().size()) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too " + (operands.size() < query.columns().size() ? "many" : "few") + " columns");
        }
        // A join would not defer its side effects.
        boolean needsArray = operands.size() == 1
                && getOnlyColumn(query).type().kind() != TypeKind.ARRAY
                && query.plan().hasSideEffect()
                && query.plan().getFreeColumns().isEmpty();
        if (comparison.symbol().equals(comparison.isAll() ? "<>" : "=") && !needsArray) {
            List<Expression> tests = RowComparisons.compareFields(
                    ComparisonOperator.EQUAL, operands, NamedColumn.getValues(query.columns()));
            Expression mark = keepSideEffects(query.plan(), addMark(query.plan(), tests));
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
        return plan.getFreeColumns().isEmpty()
                ? context.addInitialQuery(plan, column)
                : addJoin(column, new Join(JoinType.SINGLE, List.of()), plan);
    }

    /** If the subquery can fail or has a side effect, its guard is the join's conjunct. That is a column, whose value GROUP BY can rewrite. */
    private Expression addJoin(ColumnReference result, Join join, LogicalNode plan) {
        boolean isFallible = (join.type() == JoinType.SINGLE ? !plan.hasAtMostOneRow() : Guard.isFallible(join))
                || Guard.isFallible(plan)
                || plan.listOperators().stream().anyMatch(CteScan.class::isInstance);
        List<Expression> guards = isFallible ? listGuards(join, plan) : List.of();
        context.pendingOperators.addOperator(
                List.of(result),
                guards.isEmpty()
                        ? join
                        : join.withConjuncts(List.of(context.addPendingValue(Clause.combineGuards(guards)))),
                plan);
        context.resultDefinitions.addDefinition(result, LogicalNode.of(join, plan));
        return result;
    }

    /**
     * In an outer join's condition, a subquery joins one input if it can. Its guard then lacks the join's conjuncts that read the other, and
     * the later ones that could fail without those. With any other guard on that input, it joins the pairs of rows instead.
     */
    private List<Expression> listGuards(Join join, LogicalNode plan) {
        Clause clause = binder.clause();
        Clause.OuterJoin outerJoin = clause.outerJoin();
        if (outerJoin == null) {
            return clause.listGuards();
        }
        ColumnSet columns = context.pendingOperators
                .findInputColumns(join.membershipTests())
                .unite(plan.getFreeColumns());
        List<Expression> conditionalGuards = clause.listConditionalGuards();
        columns = columns.unite(context.pendingOperators.findInputColumns(conditionalGuards));
        // Listing a volatile guard sets needsPairs too.
        List<Expression> allGuards = clause.listGuards();
        outerJoin.needsPairs |= !conditionalGuards.isEmpty() && outerJoin.spansInputs(columns);
        if (outerJoin.needsPairs) {
            return allGuards;
        }
        ColumnSet preserved = outerJoin.preservedColumns;
        ColumnSet optional = outerJoin.optionalColumns;
        // A subquery that reads neither input joins the one that its innermost guard reads.
        for (Expression guard : allGuards.reversed()) {
            ColumnSet guardColumns = context.pendingOperators.findInputColumns(List.of(guard));
            if (!columns.intersects(preserved.unite(optional))
                    && guardColumns.intersects(preserved) != guardColumns.intersects(optional)) {
                columns = guardColumns;
            }
        }
        ColumnSet unavailable =
                !columns.intersects(optional) ? optional : columns.intersects(preserved) ? ColumnSet.EMPTY : preserved;
        List<Expression> guards = new ArrayList<>();
        boolean isComplete = true;
        for (Expression guard : allGuards) {
            if (context.pendingOperators.findInputColumns(List.of(guard)).intersects(unavailable)) {
                isComplete = false;
            } else if (isComplete || !Expressions.canFail(guard)) {
                guards.add(guard);
            } else if (conditionalGuards.contains(guard)) {
                outerJoin.needsPairs = true;
                return allGuards;
            }
        }
        return guards;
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
                List.of(
                        keepSideEffects(query.plan(), array),
                        Coercions.coerceImplicitly(Literal.ofUnknown("{}"), arrayType)),
                arrayType);
    }

    /** EXISTS does not evaluate its select list, which the optimizer would keep for a side effect. */
    private static LogicalNode removeSideEffects(LogicalNode plan) {
        return switch (plan.getOperator()) {
            case LogicalOperator.Limit limit
            when limit.tieKeys().isEmpty() -> plan.mapInputs(SubqueryBinder::removeSideEffects);
            default -> plan.computesSideEffect() ? plan.getInput() : plan;
        };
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
        return addJoin(mark, new Join(JoinType.MARK, List.of(), membershipTests, mark, false), plan);
    }
}
