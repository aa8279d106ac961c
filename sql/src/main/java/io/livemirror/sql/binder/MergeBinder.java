package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.ConstantKind;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.WriteStatement.MatchKind;
import io.livemirror.sql.binder.FromBinder.BoundFrom;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the query of MERGE. One join pairs the target with the source, and one column has each row's WHEN clause, so the source and
 * every condition are evaluated once.
 */
record MergeBinder(BindingContext context, Scope outerScope) {
    BoundQuery bindMerge(Query.MergeBody merge) {
        FromBinder from = new FromBinder(context);
        BoundFrom target = from.bindItems(List.of(merge.target()), outerScope);
        BoundFrom source = from.bindItems(List.of(merge.source()), outerScope);
        Assignment sourceMarker = context.allocator.createAssignment(Literal.TRUE);
        BoundFrom pairs = from.bindMergeJoin(
                chooseJoinKind(merge),
                target,
                new BoundFrom(source.plan().addColumns(List.of(sourceMarker)), source.ranges(), source.columns()),
                merge.condition(),
                outerScope);
        Function<MatchKind, Scope> scopes = match -> {
            BoundFrom visible = switch (match) {
                case MATCHED -> pairs;
                case NOT_MATCHED -> source;
                case NOT_MATCHED_BY_SOURCE -> target;
            };
            return outerScope.createChild(visible.ranges(), visible.columns(), context);
        };

        Join join = findJoinWithoutPairs(merge, pairs.plan());
        boolean isAntiJoin = join != null && join.type() == JoinType.LEFT;
        LogicalNode rows = join == null ? pairs.plan() : selectUnmatchedRows(join, pairs.plan());
        // The last column of a writable table is its row id.
        Assignment clauseIndex = context.allocator.createAssignment(bindClauseIndex(
                merge.clauses(),
                scopes,
                isAntiJoin
                        ? Literal.TRUE
                        : new Expression.IsNull(target.columns().getLast().value()),
                isAntiJoin ? Literal.TRUE : new Expression.IsNull(sourceMarker.column())));
        LogicalNode plan = context.pendingOperators
                .attachOperators(rows, List.of(clauseIndex.value()))
                .addColumns(List.of(clauseIndex))
                .addFilter(List.of(new Expression.Not(new Expression.IsNull(clauseIndex.column()))));

        List<Expression> values = bindValues(merge.clauses(), scopes, clauseIndex.column());
        List<Assignment> outputs =
                values.stream().map(context.allocator::createAssignment).toList();
        return new BoundQuery(
                context.pendingOperators.attachOperators(plan, values).addColumns(outputs),
                outputs.stream()
                        .map(output -> NamedColumn.of("value", output.column()))
                        .toList());
    }

    private static FromItem.JoinKind chooseJoinKind(Query.MergeBody merge) {
        List<MatchKind> matches =
                merge.clauses().stream().map(Query.MergeCase::match).toList();
        boolean keepsSourceRows = matches.contains(MatchKind.NOT_MATCHED);
        if (matches.contains(MatchKind.NOT_MATCHED_BY_SOURCE)) {
            return keepsSourceRows ? FromItem.JoinKind.FULL : FromItem.JoinKind.LEFT;
        }
        return keepsSourceRows ? FromItem.JoinKind.RIGHT : FromItem.JoinKind.INNER;
    }

    /** Returns the operator of {@code outerJoin} if it need not output the matching pairs, whose count can be quadratic. */
    private static @Nullable Join findJoinWithoutPairs(Query.MergeBody merge, LogicalNode outerJoin) {
        return merge.clauses().stream().noneMatch(clause -> clause.match() == MatchKind.MATCHED)
                        && outerJoin.getOperator() instanceof Join join
                        && (join.type() == JoinType.LEFT
                                || join.conjuncts().stream().noneMatch(ExpressionProperties::isVolatile))
                        && !outerJoin.isDependentJoin()
                ? join
                : null;
    }

    private LogicalNode selectUnmatchedRows(Join join, LogicalNode outerJoin) {
        return join.type() == JoinType.LEFT
                ? new LogicalNode(join.withType(JoinType.ANTI), outerJoin.getInputs())
                : PairwiseOuterJoin.createUnmatchedPlan(
                        join, outerJoin.getInput(), outerJoin.getSecondInput(), context.allocator);
    }

    /** Returns the index of the first clause that applies to a row, or null if none does. */
    private Expression bindClauseIndex(
            List<Query.MergeCase> clauses,
            Function<MatchKind, Scope> scopes,
            Expression lacksTarget,
            Expression lacksSource) {
        List<Expression.When> branches = new ArrayList<>();
        for (MatchKind match :
                clauses.stream().map(Query.MergeCase::match).distinct().toList()) {
            Expression guard = switch (match) {
                case MATCHED -> new Expression.Not(new Expression.Or(List.of(lacksTarget, lacksSource)));
                case NOT_MATCHED -> lacksTarget;
                case NOT_MATCHED_BY_SOURCE -> lacksSource;
            };
            List<ExpressionNode.WhenClause> conditions = IntStream.range(0, clauses.size())
                    .filter(index -> clauses.get(index).match() == match)
                    .mapToObj(index -> new ExpressionNode.WhenClause(
                            clauses.get(index).condition(),
                            new Constant(ConstantKind.INTEGER, Integer.toString(index), 0)))
                    .toList();
            branches.add(new Expression.When(
                    guard,
                    createBinder(scopes.apply(match), "MERGE WHEN conditions", guard)
                            .bindExpression(new ExpressionNode.Case(null, conditions, null, 0))));
        }
        return ExpressionResolver.resolveCase(branches, null);
    }

    private List<Expression> bindValues(
            List<Query.MergeCase> clauses, Function<MatchKind, Scope> scopes, Expression clauseIndex) {
        List<Expression> guards = new ArrayList<>();
        List<List<Expression>> rows = new ArrayList<>();
        for (Query.MergeCase clause : clauses) {
            guards.add(ExpressionResolver.resolveOperator(
                    "=", clauseIndex, Literal.ofLong(DataType.INTEGER, guards.size())));
            rows.add(createBinder(scopes.apply(clause.match()), "MERGE", guards.getLast())
                    .bindExpressions(clause.values()));
        }
        List<Expression> values = new ArrayList<>();
        for (Expression lastValue : rows.getLast()) {
            List<Expression.When> branches = IntStream.range(0, rows.size() - 1)
                    .mapToObj(index -> new Expression.When(
                            guards.get(index), rows.get(index).get(values.size())))
                    .toList();
            values.add(branches.isEmpty() ? lastValue : ExpressionResolver.resolveCase(branches, lastValue));
        }
        return values;
    }

    private ExpressionBinder createBinder(Scope scope, String clauseName, Expression guard) {
        return new ExpressionBinder(context, scope, Clause.ofScalar(clauseName).addGuard(() -> List.of(guard)));
    }
}
