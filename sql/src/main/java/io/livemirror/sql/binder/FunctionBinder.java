package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Locales;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.FunctionCall;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Binds function calls, and sends aggregates and set-returning functions to their SELECT. */
final class FunctionBinder {
    private static final List<String> MAKE_INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    /** The aggregates whose result shows the order of their input. */
    static final Set<String> ORDER_SENSITIVE_AGGREGATES =
            Set.of("array_agg", "string_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg");

    private final ExpressionBinder binder;
    private final BindingContext context;
    private final Clause clause;

    FunctionBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.context();
        this.clause = binder.clause();
    }

    Expression bindCall(FunctionCall call) {
        Expression result = bindCallByKind(call);
        boolean aggregatesRows = call.name().name().equals("json_agg")
                && isRecordName(call.arguments().getFirst());
        return aggregatesRows ? RecordArguments.removeFirstRowPrefix(result) : result;
    }

    private boolean isRecordName(ExpressionNode node) {
        return node instanceof ExpressionNode.Star
                || (node instanceof ExpressionNode.ColumnName
                        && !binder.bindColumn(node).fields().isEmpty());
    }

    private Expression bindCallByKind(FunctionCall call) {
        String name = call.name().name();
        if (call.window() != null) {
            return new WindowBinder(binder).bindCall(call, call.window());
        } else if (WindowBinder.isWindowFunction(name)) {
            throw call.withinGroup()
                    ? LivemirrorException.createUnsupported("the hypothetical-set aggregate " + name)
                    : new LivemirrorException(
                            SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        } else if (AggregateFunctions.isAggregate(name)) {
            return addAggregate(call);
        } else if (ExpressionResolver.isSetReturning(name)) {
            return bindSetColumn(call).getScalarValue();
        } else if (name.equals("coalesce")) {
            return new ConditionalBinder(binder).bindCoalesce(call.arguments());
        } else if (name.equals("grouping")) {
            SelectCalls calls = getSelectCalls("grouping operations");
            ColumnReference column = context.allocator.allocateColumn(DataType.INTEGER);
            calls.groupingArguments.put(
                    column, binder.withClause(Clause.ofScalar("GROUPING")).bindExpressions(call.arguments()));
            return column;
        }
        return bindOrdinaryCall(call);
    }

    private Expression bindOrdinaryCall(FunctionCall call) {
        String name = call.name().name();
        Expression result = ExpressionResolver.resolveFunction(
                name.equals("row_to_json") ? "to_json" : name, bindArguments(call, binder));
        if (call.star()
                || call.distinct()
                || call.filter() != null
                || !call.orderBy().isEmpty()) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "*, DISTINCT, ORDER BY or FILTER specified, but "
                            + call.name().name() + " is not an aggregate function");
        }
        return result;
    }

    Expression.Call bindSetCall(FunctionCall call) {
        return (Expression.Call) binder.applyDefaultCollation(bindOrdinaryCall(call));
    }

    NamedColumn bindSetColumn(FunctionCall call) {
        SelectCalls calls = clause.selectCalls();
        if (!clause.allowsSets() || calls == null) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + clause.name());
        }
        Expression.Call bound = bindSetCall(call);
        TableFunction function = calls.setFunctions.computeIfAbsent(bound, _ -> {
            TableFunction created = TableFunctionBinder.createFunction(bound, context.allocator);
            context.pendingOperators.addOperator(created.columns(), created, null);
            return created;
        });
        return NamedColumn.ofFields(call.name().name(), TableFunctionBinder.nameResults(function));
    }

    private static List<Expression> bindArguments(FunctionCall call, ExpressionBinder argumentBinder) {
        String name = call.name().name();
        if (name.equals("make_interval")) {
            return bindIntervalArguments(call, argumentBinder);
        }
        if (name.equals("count")
                && call.distinct()
                && call.arguments().size() == 1
                && call.arguments().getFirst() instanceof ExpressionNode.Row row) {
            return List.of(RecordArguments.createDistinctKey(argumentBinder.bindRow(row)));
        }
        if (!RecordArguments.acceptsRecord(name) || call.arguments().size() != 1 || call.distinct()) {
            return argumentBinder.bindExpressions(call.arguments());
        }
        return List.of(RecordArguments.convertArgument(
                name, argumentBinder.bindColumn(call.arguments().getFirst())));
    }

    private static List<Expression> bindIntervalArguments(FunctionCall call, ExpressionBinder argumentBinder) {
        List<Expression> arguments = new ArrayList<>(Collections.nCopies(
                Math.max(MAKE_INTERVAL_PARAMETERS.size(), call.arguments().size()),
                Literal.ofLong(DataType.INTEGER, 0)));
        for (int index = 0; index < call.arguments().size(); index++) {
            ExpressionNode node = call.arguments().get(index);
            if (!(node instanceof ExpressionNode.NamedArgument named)) {
                arguments.set(index, argumentBinder.bindExpression(node));
            } else if (MAKE_INTERVAL_PARAMETERS.contains(named.name())) {
                arguments.set(
                        MAKE_INTERVAL_PARAMETERS.indexOf(named.name()), argumentBinder.bindExpression(named.value()));
            } else {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function make_interval has no parameter \"" + named.name() + "\"");
            }
        }
        return arguments;
    }

    private SelectCalls getSelectCalls(String callKind) {
        SelectCalls calls = clause.selectCalls();
        if (calls == null) {
            throw new LivemirrorException(SqlState.GROUPING_ERROR, callKind + " are not allowed in " + clause.name());
        }
        return calls;
    }

    private Expression addAggregate(FunctionCall call) {
        AggregateInvocation invocation =
                bindAggregate(call, binder.withClause(Clause.ofScalar("the arguments of an aggregate")));
        ColumnSet columns = context.pendingOperators.findInputColumns(
                OperatorRewriter.getExpressions(new Aggregate(List.of(), List.of(invocation))));
        ColumnSet localColumns = clause.selectCalls() != null
                ? clause.selectCalls().input.getOutputColumns()
                : ColumnSet.of(binder.scope().ranges().stream()
                        .flatMap(range -> range.columns().stream())
                        .map(NamedColumn::value)
                        .toList());
        if ((clause.selectCalls() != null || clause.name().equals("WHERE"))
                && !columns.intersects(localColumns)
                && !columns.isEmpty()
                && invocation.arguments().stream().noneMatch(context.pendingOperators::hasPendingColumn)) {
            throw LivemirrorException.createUnsupported("an aggregate that reads only columns of an outer query");
        }
        SelectCalls calls = getSelectCalls("aggregate functions");
        if (invocation.orderKeys().isEmpty() && ORDER_SENSITIVE_AGGREGATES.contains(invocation.name())) {
            // PostgreSQL feeds these in the order of a sorted subquery, or in sorted order with DISTINCT.
            List<OrderKey> keys = invocation.isDistinct()
                    ? List.of(OrderKey.createAscending(invocation.arguments().getFirst()))
                    : calls.input.findOrdering();
            invocation = new AggregateInvocation(
                    invocation.column(),
                    invocation.name(),
                    invocation.arguments(),
                    invocation.isDistinct(),
                    invocation.filter(),
                    keys);
        }
        context.resultDefinitions.addDefinition(
                invocation.column(), LogicalNode.of(new Aggregate(List.of(), List.of(invocation))));
        return calls.addAggregate(invocation);
    }

    /** Binds the call of an aggregate, which may have an OVER clause. */
    static AggregateInvocation bindAggregate(FunctionCall call, ExpressionBinder callBinder) {
        String name = call.name().name();
        if (call.withinGroup() != AggregateFunctions.isOrderedSet(name)) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    call.withinGroup()
                            ? name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
                            : "WITHIN GROUP is required for ordered-set aggregate " + name);
        }
        if (name.equals("count") && !call.star() && call.arguments().isEmpty()) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        GuardedOperands filters = new GuardedOperands(callBinder, condition -> condition);
        ExpressionBinder argumentBinder = callBinder;
        ParameterTypes parameters = callBinder.context().parameters;
        List<DataType> previousTypes = parameters.copyTypes();
        if (call.filter() != null) {
            filters.addOperand(callBinder.withClause(Clause.ofScalar("FILTER")).bindCondition(call.filter(), "FILTER"));
            argumentBinder = callBinder.withClause(callBinder.clause().addGuard(() -> filters.listDecision(0)));
        }
        List<OrderKey> orderKeys = bindSortItems(call.orderBy(), argumentBinder);
        Runnable inferences = parameters.deferInferences(previousTypes);
        List<Expression> arguments = new ArrayList<>(call.withinGroup() ? OrderKey.getValues(orderKeys) : List.of());
        arguments.addAll(bindArguments(call, call.withinGroup() ? callBinder : argumentBinder));
        inferences.run();
        orderKeys = orderKeys.stream()
                .map(key ->
                        key.withValue(callBinder.context().resultDefinitions.findEquivalent(key.value(), arguments)))
                .toList();
        if (call.distinct() && !arguments.containsAll(OrderKey.getValues(orderKeys))) {
            throw new LivemirrorException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        List<DataType> types = AggregateFunctions.resolveArgumentTypes(
                name, arguments.stream().map(Expression::type).toList());
        for (int index = 0; index < arguments.size(); index++) {
            Expression argument =
                    Coercions.resolveUnknown(Coercions.coerceArgument(arguments.get(index), types.get(index)));
            if (index == 0
                    && name.equals("string_agg")
                    && !call.distinct()
                    && argument.type().findCollation() == null) {
                // The result can take its collation from the delimiter.
                argument = Locales.applyCollation(argument, types.getFirst().findCollation());
            }
            arguments.set(index, call.distinct() ? BindingErrors.checkComparable(argument) : argument);
        }
        if (call.withinGroup()) {
            orderKeys = List.of(orderKeys.getFirst().withValue(arguments.getFirst()));
        }
        // Arguments are computed for all rows. The direct arguments of an ordered-set aggregate belong to the group.
        boolean isFallible = Stream.concat(arguments.stream(), OrderKey.getValues(orderKeys).stream())
                .anyMatch(Guard::isFallible);
        Guard guard = new Guard(
                call.filter() != null && isFallible ? filters.listDecision(0).getFirst() : Literal.TRUE);
        arguments.subList(0, call.withinGroup() ? 1 : arguments.size()).replaceAll(guard::protectValue);
        orderKeys = orderKeys.stream()
                .map(key -> key.withValue(guard.protectValue(key.value())))
                .toList();
        DataType resultType = AggregateFunctions.getResultType(
                name, arguments.stream().map(Expression::type).toList());
        return new AggregateInvocation(
                argumentBinder.context().allocator.allocateColumn(resultType),
                name,
                List.copyOf(arguments),
                call.distinct(),
                call.filter() == null ? null : filters.getOperands().getFirst(),
                orderKeys);
    }

    static List<OrderKey> bindSortItems(List<Query.SortItem> items, ExpressionBinder keyBinder) {
        return items.stream()
                .map(item -> new OrderKey(
                        BindingErrors.checkComparable(keyBinder.bindExpression(item.expression())),
                        item.descending(),
                        item.nullsFirst()))
                .toList();
    }
}
