package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Binds WITH clauses, including recursive ones. */
final class CommonTableBinder {
    private final BindingContext context;
    private final QueryBinder queries;

    CommonTableBinder(BindingContext context, QueryBinder queries) {
        this.context = context;
        this.queries = queries;
    }

    BoundQuery bindWith(Query.With with, Scope outerScope, Function<Scope, BoundQuery> bodyBinder) {
        Scope scope = outerScope;
        Set<String> names = new HashSet<>();
        List<UnaryOperator<LogicalNode>> wrappers = new ArrayList<>();
        for (Query.CommonTable table : with.tables()) {
            if (!names.add(table.name())) {
                throw BindingErrors.createError(
                        SqlState.DUPLICATE_ALIAS,
                        table.position(),
                        "WITH query name \"" + table.name() + "\" specified more than once");
            }
            List<String> laterNames = with.tables().stream()
                    .skip(with.recursive() ? names.size() : with.tables().size())
                    .map(Query.CommonTable::name)
                    .toList();
            BoundQuery definition = with.recursive()
                    ? bindRecursive(table, scope.addLaterTables(laterNames))
                    : queries.bindQuery(table.query(), scope);
            // The sort keys follow the visible columns, so that each reader can restore the definition's order.
            List<Expression> values = new ArrayList<>(NamedColumn.getValues(definition.columns()));
            List<Assignment> assignments = new ArrayList<>();
            List<OrderKey> ordering = definition.plan().findOrdering().stream()
                    .map(key -> key.withValue(context.materializeValue(key.value(), definition.plan(), assignments)))
                    .toList();
            OrderKey.getValues(ordering).stream()
                    .filter(value -> !values.contains(value))
                    .forEachOrdered(values::add);
            With operator = new With(context.allocator.allocateId(), List.copyOf(values), table.materialized());
            wrappers.add(body -> LogicalNode.of(operator, definition.plan().addColumns(assignments), body));
            scope = scope.addCommonTable(
                    table.name(),
                    describeTable(
                            operator.cteId(),
                            table,
                            definition.columns(),
                            values,
                            ordering,
                            definition.plan().hasSideEffect()));
        }
        BoundQuery body = bodyBinder.apply(scope);
        LogicalNode plan = body.plan();
        for (UnaryOperator<LogicalNode> wrapper : wrappers.reversed()) {
            plan = wrapper.apply(plan);
        }
        return body.withPlan(plan);
    }

    /** Returns a scan in the definition's order. The optimizer removes the sort if nothing depends on it. */
    static BoundQuery bindScan(Scope.CommonTable table, ColumnAllocator allocator) {
        List<ColumnReference> columns = table.values().stream()
                .map(value -> allocator.allocateColumn(value.type()))
                .toList();
        List<OrderKey> keys = table.ordering().stream()
                .map(key -> key.withValue(columns.get(table.values().indexOf(key.value()))))
                .toList();
        LogicalNode scan = LogicalNode.of(new CteScan(table.cteId(), columns));
        if (table.hasSideEffect()) {
            // The first scan runs the definition, so a subquery with one needs the same guards.
            scan = scan.addFilter(List.of(DeferredEffects.attachEffects(Literal.TRUE)));
        }
        return new BoundQuery(
                keys.isEmpty() ? scan : LogicalNode.of(new Sort(keys), scan),
                QueryBinder.nameColumns(
                        table.columns().stream().map(NamedColumn::name).toList(),
                        columns.subList(0, table.columns().size())));
    }

    private static Scope.CommonTable describeTable(
            int cteId,
            Query.CommonTable table,
            List<NamedColumn> columns,
            List<Expression> values,
            List<OrderKey> ordering,
            boolean hasSideEffect) {
        return new Scope.CommonTable(
                cteId,
                NamedColumn.renameColumns(table.name(), columns, table.columnNames()),
                values,
                ordering,
                hasSideEffect);
    }

    private BoundQuery bindRecursive(Query.CommonTable table, Scope scope) {
        Query query = table.query();
        if (!(query.body() instanceof Query.SetOperation union) || union.operator() != Query.SetOperator.UNION) {
            return queries.bindQuery(query, scope);
        }
        Function<Scope, BoundQuery> unionBinder = unionScope -> bindUnion(table, union, unionScope, List.of());
        return query.with() == null ? unionBinder.apply(scope) : bindWith(query.with(), scope, unionBinder);
    }

    /** {@code stepTypes} are those of an earlier attempt, whose step has given a column a collation, or are empty. */
    private BoundQuery bindUnion(
            Query.CommonTable table, Query.SetOperation union, Scope scope, List<DataType> stepTypes) {
        List<Query> initialOperands =
                union.operands().subList(0, union.operands().size() - 1);
        BoundQuery initial = queries.bindQuery(
                initialOperands.size() == 1
                        ? initialOperands.getFirst()
                        : Query.of(new Query.SetOperation(
                                union.operator(), union.all(), initialOperands, union.position())),
                scope);
        // The step can change a value's length or scale, so the columns have no modifiers.
        List<ColumnReference> columns = new ArrayList<>();
        for (Expression value : NamedColumn.getValues(initial.columns())) {
            DataType type = value.type().removeModifiers();
            columns.add(context.allocator.allocateColumn(stepTypes.isEmpty() ? type : stepTypes.get(columns.size())));
        }
        List<NamedColumn> outputs = QueryBinder.nameColumns(
                initial.columns().stream().map(NamedColumn::name).toList(), columns);
        int cteId = context.allocator.allocateId();
        BoundQuery step = queries.bindQuery(
                union.operands().getLast(),
                scope.addCommonTable(
                        table.name(), describeTable(cteId, table, outputs, List.copyOf(columns), List.of(), false)),
                true);
        long referenceCount = step.plan().listOperators().stream()
                .filter(operator -> operator instanceof CteScan scan && scan.cteId() == cteId)
                .count();
        Query query = table.query();
        if (referenceCount == 0) {
            return queries.bindQuery(
                    new Query(null, union, query.orderBy(), query.limit(), query.offset(), query.withTies()), scope);
        }
        if (referenceCount > 1) {
            throw BindingErrors.createError(
                    SqlState.INVALID_RECURSION,
                    table.position(),
                    "recursive reference to query \"" + table.name() + "\" must not appear more than once");
        }
        if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
            throw LivemirrorException.createUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
        }
        List<List<Expression>> inputValues = QueryBinder.getOperandValues(SetOperator.UNION, List.of(initial, step));
        checkStepTypes(table, columns, inputValues.getLast());
        List<DataType> types = columns.stream().map(ColumnReference::type).toList();
        List<DataType> collatedTypes = new ArrayList<>();
        for (DataType type : types) {
            Collation added =
                    inputValues.getLast().get(collatedTypes.size()).type().findCollation();
            collatedTypes.add(
                    type.findCollation() == null && added != null && added.isSourceDefault()
                            ? type.withCollation(added)
                            : type);
        }
        if (!collatedTypes.equals(types)) {
            // On the source, a constant of the first term has the database's collation too.
            return bindUnion(table, union, scope, collatedTypes);
        }
        inputValues.replaceAll(values -> QueryBinder.coerceRow(values, columns));
        return new BoundQuery(
                LogicalNode.of(
                        new RecursiveUnion(cteId, union.all(), columns, inputValues), initial.plan(), step.plan()),
                outputs);
    }

    private static void checkStepTypes(
            Query.CommonTable table, List<ColumnReference> columns, List<Expression> stepValues) {
        for (int index = 0; index < columns.size(); index++) {
            DataType initialType = columns.get(index).type();
            DataType overallType = Coercions.findCommonType(
                    "UNION", List.of(initialType, stepValues.get(index).type()));
            if (overallType.kind() != initialType.kind()) {
                throw BindingErrors.createError(
                        SqlState.DATATYPE_MISMATCH,
                        table.position(),
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                                .formatted(
                                        table.name(), index + 1, initialType.formatName(), overallType.formatName()));
            }
        }
    }
}
