package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps subqueries from failing on rows that SQL does not evaluate: outer rows that do not pass their guard, and inner rows that no
 * outer row selects. The binder gives the guard as the only conjunct of a SINGLE or MARK join.
 */
final class FallibleSubqueries {
    /** Decorrelation replaces a subquery's join, so the columns of its inputs identify it. */
    private record Subquery(ColumnSet outerColumns, ColumnSet innerColumns, Expression guard) {}

    private final ColumnAllocator allocator;
    private final List<Subquery> subqueries = new ArrayList<>();

    FallibleSubqueries(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Before decorrelation: records the subqueries, and protects what they compute for each outer row. */
    LogicalNode recordSubqueries(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Join join ? recordJoin(join, node) : node);
    }

    private LogicalNode recordJoin(Join join, LogicalNode node) {
        boolean isGuarded = (join.type() == JoinType.SINGLE || join.type() == JoinType.MARK)
                && !join.conjuncts().isEmpty();
        Guard guard = new Guard(isGuarded ? join.conjuncts().getFirst() : Literal.TRUE);
        LogicalNode inner = node.getSecondInput();
        ColumnSet outerColumns = node.getInput().getOutputColumns();
        if (join.type() == JoinType.MARK
                && !isGuarded
                && !node.isDependentJoin()
                && !outerColumns.isEmpty()
                && inner.hasSideEffect()) {
            // A hash join would run this IN subquery even without an outer row. With one, it runs for all of its own
            // rows.
            subqueries.add(new Subquery(outerColumns, findDefinedColumns(inner), Literal.TRUE));
            return node.withInputs(node.getInput(), LogicalNode.of(Limit.ZERO_OFFSET, inner));
        }
        if ((isGuarded || node.isDependentJoin()) && Guard.isFallible(inner)) {
            subqueries.add(new Subquery(
                    inner.getFreeColumns()
                            .unite(ColumnSet.of(guard.condition()))
                            .intersect(outerColumns),
                    findDefinedColumns(inner),
                    guard.condition()));
        }
        if (!isGuarded) {
            return node;
        }
        inner = guard.protectSubquery(inner);
        if (join.type() == JoinType.SINGLE) {
            return LogicalNode.of(
                    inner.hasAtMostOneRow() ? join.withConjuncts(List.of()) : join,
                    node.getInput(),
                    guard.protectOutputs(inner));
        }
        List<Expression> tests = join.membershipTests().stream()
                .map(Comparison.class::cast)
                .<Expression>map(test -> new Comparison(test.operator(), guard.protectValue(test.left()), test.right()))
                .toList();
        List<Expression> conjuncts = List.of();
        if (tests.size() > 1 && !tests.equals(join.membershipTests())) {
            // A partly null row is compared with every inner row. A null in an ordinary key excludes it at once.
            Assignment key = allocator.createAssignment(Literal.TRUE);
            inner = inner.addColumns(List.of(key));
            conjuncts = List.of(new Comparison(ComparisonOperator.EQUAL, guard.createCase(Literal.TRUE), key.column()));
        }
        return LogicalNode.of(new Join(JoinType.MARK, conjuncts, tests, join.mark(), false), node.getInput(), inner);
    }

    /** After predicate pushdown: restricts the subqueries that have become joins. An enclosing one comes first. */
    LogicalNode restrictJoins(LogicalNode node, ColumnSet required) {
        if (subqueries.isEmpty()) {
            return node;
        }
        ColumnSet inputColumns = node.findRequiredInputColumns(required);
        if (!(node.getOperator() instanceof Join join) || node.isDependentJoin()) {
            return node.mapInputs(input -> restrictJoins(input, inputColumns));
        }
        LogicalNode outer = restrictJoins(node.getInput(), inputColumns);
        LogicalNode inner = node.getSecondInput();
        SubqueryRestriction restriction = createRestriction(outer, inner, inputColumns);
        if (restriction == null) {
            return node.withInputs(outer, restrictJoins(inner, inputColumns));
        }
        LogicalNode restricted = restrictJoins(restriction.restrictRows(inner, join.conjuncts(), false), inputColumns);
        return restriction.joinOuterRows(rows -> node.withInputs(rows, restricted));
    }

    /** Returns null unless {@code inner} is a subquery of the rows of {@code outer} that can fail. */
    @Nullable
    SubqueryRestriction createRestriction(LogicalNode outer, LogicalNode inner, ColumnSet required) {
        Expression guard = findGuard(outer, inner);
        return guard == null ? null : new SubqueryRestriction(outer, guard, required, allocator);
    }

    /** Returns whether {@code inner} is a subquery that can fail, and that only some rows of {@code outer} evaluate. */
    boolean isGuarded(LogicalNode outer, LogicalNode inner) {
        Expression guard = findGuard(outer, inner);
        return guard != null && !guard.equals(Literal.TRUE);
    }

    /** After decorrelation: skips a subquery that still runs for each outer row, for the rows that do not pass its guard. */
    LogicalNode protectDependentJoins(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> {
            Expression guard = node.isDependentJoin() ? findGuard(node.getInput(), node.getSecondInput()) : null;
            return guard == null || guard.equals(Literal.TRUE) ? node : skipSubquery(node, guard);
        });
    }

    private static LogicalNode skipSubquery(LogicalNode node, Expression guard) {
        Join join = (Join) node.getOperator();
        LogicalNode inner = node.getSecondInput();
        if (join.type() == JoinType.INNER
                && (inner.getOperator() instanceof Filter || inner.getOperator() instanceof Compute)) {
            // Predicate pushdown has moved the reader's conjuncts here, and they must also test the rows that skip the
            // subquery.
            LogicalNode rows = LogicalNode.of(join.withConjuncts(List.of()), node.getInput(), inner.getInput());
            return inner.withInputs(skipSubquery(rows, guard)).addFilter(join.conjuncts());
        }
        Expression rowCount = new Expression.Case(
                List.of(new Expression.When(guard, Literal.ofNull(DataType.BIGINT))),
                Literal.ofLong(DataType.BIGINT, 0),
                DataType.BIGINT);
        LogicalNode limited = LogicalNode.of(new Limit(rowCount, null, List.of()), inner);
        // Any other subquery is an inner join only if its reader rejects a null.
        boolean needsRow = join.type() == JoinType.INNER && inner.hasExactlyOneRow();
        return node.withInputs(node.getInput(), needsRow ? addNullRow(limited, new Expression.Not(guard)) : limited);
    }

    private static LogicalNode addNullRow(LogicalNode rows, Expression condition) {
        List<ColumnReference> columns = rows.listOutputColumns(rows.getOutputColumns());
        List<Expression> nulls = columns.stream()
                .<Expression>map(column -> Literal.ofNull(column.type()))
                .toList();
        return LogicalNode.of(
                new SetOperation(SetOperator.UNION, true, columns, List.of(List.copyOf(columns), nulls)),
                rows,
                LogicalNode.createEmptyRow().addFilter(List.of(condition)));
    }

    private @Nullable Expression findGuard(LogicalNode outer, LogicalNode inner) {
        ColumnSet innerColumns = subqueries.isEmpty() ? ColumnSet.EMPTY : findDefinedColumns(inner);
        return subqueries.stream()
                .filter(subquery -> outer.getOutputColumns().containsAll(subquery.outerColumns)
                        && innerColumns.intersects(subquery.innerColumns))
                .map(Subquery::guard)
                .findFirst()
                .orElse(null);
    }

    private static ColumnSet findDefinedColumns(LogicalNode plan) {
        return ColumnSet.of(plan.listDefinedColumns());
    }
}
