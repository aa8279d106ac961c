package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.Query.SelectBody;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.ast.Query.ValuesBody;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds query expressions: VALUES, set operations, and the LIMIT clause of any query. */
final class QueryBinder {
    private final BindingContext context;

    QueryBinder(BindingContext context) {
        this.context = context;
    }

    BoundQuery bindQuery(Query query, Scope scope) {
        return bindQuery(query, scope, false);
    }

    /** With {@code keepsUnknown}, an untyped constant in the select list keeps its unknown type instead of becoming text. */
    BoundQuery bindQuery(Query query, Scope scope, boolean keepsUnknown) {
        Function<Scope, BoundQuery> bodyBinder = bodyScope -> context.bindWithInitialQueries(
                () -> bindLimit(query, bindBody(query, bodyScope, keepsUnknown), bodyScope));
        return query.with() == null
                ? bodyBinder.apply(scope)
                : new CommonTableBinder(context, this).bindWith(query.with(), scope, bodyBinder);
    }

    private BoundQuery bindBody(Query query, Scope scope, boolean keepsUnknown) {
        return switch (query.body()) {
            case SelectBody select ->
                new SelectBinder(context, select, scope)
                        .bindSelect(query.orderBy(), query.limit() != null, keepsUnknown);
            case Query.AssignedBody assigned -> bindAssignedRows(assigned, scope);
            case Query.MergeBody merge -> new MergeBinder(context, scope).bindMerge(merge);
            case ValuesBody values -> bindOrderBy(query, bindValues(values, scope), scope);
            case Query.SetOperation operation -> bindOrderBy(query, bindSetOperation(operation, scope), scope);
        };
    }

    private BoundQuery bindAssignedRows(Query.AssignedBody body, Scope scope) {
        BoundQuery input = bindQuery(body.query(), scope, true);
        WriteQueries.checkValueCount(input.columns().size(), body.types().size(), body.requiresAllTypes());
        List<Assignment> assignments = new ArrayList<>();
        List<NamedColumn> columns = new ArrayList<>();
        for (NamedColumn column : input.columns()) {
            Expression value = Coercions.coerceForAssignment(
                    column.getScalarValue(), body.types().get(columns.size()));
            columns.add(NamedColumn.of(column.name(), context.materializeValue(value, input.plan(), assignments)));
        }
        return new BoundQuery(
                assignments.isEmpty()
                        ? input.plan()
                        : LogicalNode.of(new LogicalOperator.Compute(assignments), input.plan()),
                columns);
    }

    private BoundQuery bindValues(ValuesBody body, Scope scope) {
        ExpressionBinder binder = new ExpressionBinder(context, scope, Clause.ofScalar("VALUES"));
        List<List<Expression>> rows = new ArrayList<>();
        for (List<ExpressionNode> row : body.rows()) {
            if (row.size() != body.rows().getFirst().size()) {
                throw BindingErrors.createError(
                        SqlState.SYNTAX_ERROR, row.getFirst().position(), "VALUES lists must all be the same length");
            }
            rows.add(binder.bindExpressions(row));
        }
        List<ColumnReference> columns = unifyColumns("VALUES", rows);
        List<String> names = IntStream.rangeClosed(1, columns.size())
                .mapToObj(number -> "column" + number)
                .toList();
        if (rows.stream().flatMap(List::stream).noneMatch(context.pendingOperators::hasPendingColumn)) {
            return new BoundQuery(LogicalNode.of(new Values(columns, rows)), nameColumns(names, columns));
        }
        List<LogicalNode> inputs = rows.stream()
                .map(row -> context.pendingOperators.attachOperators(LogicalNode.createEmptyRow(), row))
                .toList();
        return new BoundQuery(
                new LogicalNode(new SetOperation(SetOperator.UNION, true, columns, rows), inputs),
                nameColumns(names, columns));
    }

    private BoundQuery bindSetOperation(Query.SetOperation operation, Scope scope) {
        List<BoundQuery> operands = new ArrayList<>();
        for (Query operand : operation.operands()) {
            operands.add(bindQuery(operand, scope, true));
        }
        return BindingErrors.runAtPosition(
                operation.position(), () -> combineQueries(operation.operator(), operation.all(), operands));
    }

    BoundQuery combineQueries(SetOperator kind, boolean isAll, List<BoundQuery> operands) {
        List<List<Expression>> inputValues = getOperandValues(kind, operands);
        List<ColumnReference> columns = unifyColumns(kind.name(), inputValues);
        if (kind != SetOperator.UNION || !isAll) {
            columns.forEach(BindingErrors::checkComparable);
        }
        LogicalNode plan = new LogicalNode(
                new SetOperation(kind, isAll || kind == SetOperator.UNION, columns, inputValues),
                operands.stream().map(BoundQuery::plan).toList());
        if (kind == SetOperator.UNION && !isAll) {
            plan = removeDuplicates(plan, columns);
        }
        return new BoundQuery(
                plan,
                nameColumns(
                        operands.getFirst().columns().stream()
                                .map(NamedColumn::name)
                                .toList(),
                        columns));
    }

    static List<List<Expression>> getOperandValues(SetOperator kind, List<BoundQuery> operands) {
        List<List<Expression>> inputValues = new ArrayList<>();
        for (BoundQuery operand : operands) {
            if (operand.columns().size() != operands.getFirst().columns().size()) {
                throw new LivemirrorException(
                        SqlState.SYNTAX_ERROR, "each " + kind + " query must have the same number of columns");
            }
            inputValues.add(NamedColumn.getValues(operand.columns()));
        }
        return inputValues;
    }

    static LogicalNode removeDuplicates(LogicalNode plan, List<ColumnReference> columns) {
        if (columns.isEmpty()) {
            return LogicalNode.of(new Limit(Literal.ofLong(DataType.BIGINT, 1), null, List.of()), plan);
        }
        return LogicalNode.of(
                new Aggregate(
                        columns.stream()
                                .distinct()
                                .map(column -> new Assignment(column, column))
                                .toList(),
                        List.of()),
                plan);
    }

    /** Coerces each column of {@code rows} to its common type, in place, and returns new columns of those types. */
    private List<ColumnReference> unifyColumns(String clauseName, List<List<Expression>> rows) {
        List<ColumnReference> columns = new ArrayList<>();
        for (int index = 0; index < rows.getFirst().size(); index++) {
            List<DataType> types = new ArrayList<>();
            for (List<Expression> row : rows) {
                types.add(row.get(index).type());
            }
            columns.add(context.allocator.allocateColumn(findColumnType(clauseName, types)));
        }
        rows.replaceAll(row -> coerceRow(row, columns));
        return columns;
    }

    /** Returns the common type, which keeps its modifiers only if all of {@code types} have the same. */
    static DataType findColumnType(String clauseName, List<DataType> types) {
        DataType commonType = Coercions.findCommonType(clauseName, types);
        return types.stream().allMatch(types.getFirst()::equals)
                        && commonType.kind() == types.getFirst().kind()
                ? types.getFirst()
                : commonType.removeModifiers();
    }

    static List<Expression> coerceRow(List<Expression> row, List<ColumnReference> columns) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> Coercions.coerceImplicitly(
                        row.get(index), columns.get(index).type()))
                .toList();
    }

    static List<NamedColumn> nameColumns(List<String> names, List<ColumnReference> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> NamedColumn.of(names.get(index), columns.get(index)))
                .toList();
    }

    private BoundQuery bindOrderBy(Query query, BoundQuery input, Scope scope) {
        if (query.orderBy().isEmpty()) {
            return input;
        }
        ExpressionBinder binder = new ExpressionBinder(
                context, scope.createChild(List.of(), input.columns(), context), Clause.ofScalar("ORDER BY"));
        List<OrderKey> keys = new OutputReferences(input.columns(), List.of(), binder).bindSortItems(query.orderBy());
        List<Expression> values = OrderKey.getValues(keys);
        if (query.body() instanceof Query.SetOperation
                && !NamedColumn.getValues(input.columns()).containsAll(values)) {
            throw LivemirrorException.createUnsupported(
                    "an expression in the ORDER BY clause of UNION, INTERSECT or EXCEPT");
        }
        return input.withPlan(
                LogicalNode.of(new Sort(keys), context.pendingOperators.attachOperators(input.plan(), values)));
    }

    private BoundQuery bindLimit(Query query, BoundQuery input, Scope scope) {
        if (query.limit() == null && query.offset() == null) {
            return input;
        }
        List<Expression> tieKeys = query.withTies()
                ? OrderKey.getValues(input.plan().findOrdering())
                        .subList(0, query.orderBy().size())
                : List.of();
        Limit limit = new Limit(
                bindRowCount(query.limit(), "LIMIT", scope), bindRowCount(query.offset(), "OFFSET", scope), tieKeys);
        return input.withPlan(LimitedSideEffects.addLimit(input.plan(), limit));
    }

    private @Nullable Expression bindRowCount(@Nullable ExpressionNode node, String clauseName, Scope scope) {
        if (node == null) {
            return null;
        }
        Expression count = new ExpressionBinder(context, scope, Clause.ofScalar(clauseName)).bindExpression(node);
        if (context.pendingOperators.hasPendingColumn(count)) {
            throw LivemirrorException.createUnsupported("a correlated subquery in " + clauseName);
        }
        return BindingErrors.runAtPosition(
                node.position(),
                () -> ConstantFolder.foldImmutable(Coercions.coerceForAssignment(count, DataType.BIGINT)));
    }
}
