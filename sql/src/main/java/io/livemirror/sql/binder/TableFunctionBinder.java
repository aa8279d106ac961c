package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.SetReturningCall;
import io.livemirror.execution.function.JsonRecords;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.binder.FromBinder.BoundFrom;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Binds the functions of a FROM clause. */
final class TableFunctionBinder {
    private final BindingContext context;
    private final ExpressionBinder binder;

    TableFunctionBinder(BindingContext context, Scope scope) {
        this.context = context;
        this.binder = new ExpressionBinder(context, scope, Clause.ofScalar("functions in FROM"));
    }

    static TableFunction createFunction(Expression.Call call, ColumnAllocator allocator) {
        return new TableFunction(
                call,
                SetReturningCall.getColumns(call).stream()
                        .map(column -> allocator.allocateColumn(column.type()))
                        .toList(),
                allocator.allocateColumn(DataType.BIGINT));
    }

    static List<NamedColumn> nameResults(TableFunction function) {
        return QueryBinder.nameColumns(
                SetReturningCall.getColumns((Expression.Call) function.call()).stream()
                        .map(column -> column.name())
                        .toList(),
                function.columns());
    }

    BoundFrom bindFunctions(FromItem.Functions item) {
        if (item.alias() != null && !item.alias().columnTypes().isEmpty()) {
            return bindRecords(item, item.alias());
        }
        return bindCalls(item).markScalarIfOneColumn();
    }

    /** Binds a function such as {@code jsonb_to_recordset} as its JSON objects, and a conversion for each defined column. */
    private BoundFrom bindRecords(FromItem.Functions item, FromItem.Alias alias) {
        if (item.withOrdinality()
                || item.calls().size() > 1
                || !(item.calls().getFirst() instanceof ExpressionNode.FunctionCall call)) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR, "a column definition list needs one function, without WITH ORDINALITY");
        }
        String objectFunctionName = JsonRecords.findObjectFunction(call.name().name());
        if (objectFunctionName == null) {
            throw LivemirrorException.createUnsupported(
                    "a column definition list for function " + call.name().name());
        }
        if (Set.copyOf(alias.columnNames()).size() < alias.columnNames().size()) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN, "a column name is specified more than once in " + alias.columnNames());
        }
        BoundFrom objects = bindCalls(new FromItem.Functions(
                List.of(ExpressionNode.FunctionCall.of(objectFunctionName, call.arguments(), call.position())),
                false,
                null));
        List<Assignment> fields = new ArrayList<>();
        for (int index = 0; index < alias.columnNames().size(); index++) {
            DataType type =
                    ConstantBinder.resolveType(alias.columnTypes().get(index), context.getLookup()::findSourceType);
            fields.add(context.allocator.createAssignment(binder.applyDefaultCollation(JsonRecords.resolveField(
                    objects.columns().getFirst().value(), alias.columnNames().get(index), type))));
        }
        return BoundFrom.of(
                new BoundQuery(
                        objects.plan().addColumns(fields),
                        QueryBinder.nameColumns(alias.columnNames(), Assignment.getColumns(fields))),
                null,
                alias.name(),
                null);
    }

    private BoundFrom bindCalls(FromItem.Functions item) {
        List<ExpressionNode> nodes =
                item.calls().stream().flatMap(TableFunctionBinder::expandUnnest).toList();
        String name = ColumnNames.deriveName(nodes.getFirst(), context.subqueryNames);
        String scalarName =
                item.alias() != null && nodes.size() == 1 ? item.alias().name() : name;
        if (nodes.size() == 1 && !isSetReturning(nodes.getFirst())) {
            return BoundFrom.of(
                    bindScalar(nodes.getFirst(), scalarName, item.withOrdinality()), null, name, item.alias());
        }
        List<TableFunction> functions = new ArrayList<>();
        List<NamedColumn> columns = new ArrayList<>();
        for (ExpressionNode node : nodes) {
            if (!isSetReturning(node)) {
                throw LivemirrorException.createUnsupported("a scalar function in ROWS FROM");
            }
            Expression.Call call = BindingErrors.runAtPosition(
                    node.position(), () -> new FunctionBinder(binder).bindSetCall((ExpressionNode.FunctionCall) node));
            functions.add(createFunction(call, context.allocator));
            List<NamedColumn> results = nameResults(functions.getLast());
            // Only a result without a name of its own takes the alias.
            boolean takesAlias = results.size() == 1
                    && nodes.size() == 1
                    && results.getFirst().name().equals(name);
            columns.addAll(takesAlias ? List.of(results.getFirst().withName(scalarName)) : results);
        }
        BoundQuery rows = context.pendingOperators.pairFunctionRows(functions);
        if (item.withOrdinality()) {
            columns.addAll(rows.columns());
        }
        LogicalNode arguments = context.pendingOperators.attachOperators(
                LogicalNode.createEmptyRow(),
                functions.stream().map(TableFunction::call).toList());
        LogicalNode plan = arguments.isEmptyRow()
                ? rows.plan()
                : LogicalNode.of(new Join(JoinType.INNER, List.of()), arguments, rows.plan());
        return BoundFrom.of(new BoundQuery(plan, columns), null, name, item.alias());
    }

    private BoundQuery bindScalar(ExpressionNode node, String name, boolean withOrdinality) {
        List<Assignment> assignments = List.of(
                context.allocator.createAssignment(Coercions.resolveUnknown(binder.bindExpression(node))),
                context.allocator.createAssignment(Literal.ofLong(DataType.BIGINT, 1)));
        LogicalNode plan = context.pendingOperators
                .attachOperators(LogicalNode.createEmptyRow(), Assignment.getValues(assignments))
                .addColumns(assignments);
        return new BoundQuery(
                plan,
                QueryBinder.nameColumns(List.of(name, "ordinality"), Assignment.getColumns(assignments))
                        .subList(0, withOrdinality ? 2 : 1));
    }

    private static boolean isSetReturning(ExpressionNode node) {
        return node instanceof ExpressionNode.FunctionCall call
                && ExpressionResolver.isSetReturning(call.name().name());
    }

    /** In FROM, {@code unnest(a, b)} means {@code ROWS FROM (unnest(a), unnest(b))}. */
    private static Stream<ExpressionNode> expandUnnest(ExpressionNode node) {
        if (node instanceof ExpressionNode.FunctionCall call
                && call.name().name().equals("unnest")
                && call.arguments().size() > 1) {
            return call.arguments().stream()
                    .map(argument -> ExpressionNode.FunctionCall.of("unnest", List.of(argument), call.position()));
        }
        return Stream.of(node);
    }
}
