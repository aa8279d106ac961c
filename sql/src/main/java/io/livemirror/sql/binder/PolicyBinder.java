package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.relation.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Filters a scan by its row policies: a row needs one permissive policy and all restrictive ones. */
record PolicyBinder(BindingContext context) {
    private record Condition(LogicalNode plan, Expression predicate) {}

    LogicalNode filterRows(Relation.MirroredTable table, BoundQuery scan, List<Relation.Policy> policies) {
        LogicalNode plan = scan.plan();
        List<Expression> alternatives = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        if (policies.stream().noneMatch(Relation.Policy::isPermissive)) {
            return plan.addFilter(List.of(Literal.ofBoolean(false)));
        }
        for (Relation.Policy policy : policies) {
            Condition condition = bindPolicy(table, scan.withPlan(plan), policy);
            plan = condition.plan;
            (policy.isPermissive() ? alternatives : conjuncts).add(condition.predicate);
        }
        conjuncts.addFirst(alternatives.size() == 1 ? alternatives.getFirst() : new Expression.Or(alternatives));
        return plan.addFilter(conjuncts.stream()
                .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream())
                .toList());
    }

    private Condition bindPolicy(Relation.MirroredTable table, BoundQuery input, Relation.Policy policy) {
        if (context.openViews.stream().anyMatch(open -> open.getView().equals(policy.view()))) {
            throw new LivemirrorException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"" + table.name() + "\"");
        }
        ViewExpansion expansion = new ViewExpansion(context, policy.view());
        context.openViews.addLast(expansion);
        context.openPolicies.add(expansion);
        try {
            return Coercions.runWithLabelMapper(expansion::restoreLabel, () -> bindCondition(table, input, expansion));
        } catch (LivemirrorException e) {
            throw new LivemirrorException(
                    e.getSqlState(),
                    e.getMessage()
                                    .replace(
                                            "the view must be defined again with CREATE OR REPLACE VIEW",
                                            "the policy or its view must be defined again")
                            + " (in policy \"" + policy.name() + "\")",
                    e);
        } finally {
            context.openPolicies.remove(context.openViews.removeLast());
        }
    }

    private Condition bindCondition(Relation.MirroredTable table, BoundQuery input, ViewExpansion expansion) {
        Query.SelectBody select = (Query.SelectBody)
                SqlParser.parseSelect(expansion.getView().queryText()).query().body();
        QualifiedName name = ((FromItem.Table) select.from().getFirst()).name();
        ViewBinding.Reference reference = expansion.findReference(name);
        if (reference == null
                || !(context.getLookup().findRelation(name.schemaName(), name.name())
                        instanceof Relation.MirroredTable named)
                || named.schema().id() != table.schema().id()) {
            throw ViewExpansion.createOutdatedError("its table has been replaced");
        }
        int droppedCount = context.droppedColumns.size();
        expansion.addDroppedColumns(named, reference);
        if (context.droppedColumns.size() > droppedCount) {
            throw context.droppedColumns.getLast().createError();
        }
        int initialQueryCount = context.getOutermostQueries().size();
        FromBinder.BoundFrom from = FromBinder.BoundFrom.of(
                new BoundQuery(input.plan(), expansion.restoreColumns(name, table, input.columns(), reference)),
                name.schemaName(),
                name.name(),
                null);
        Expression predicate = new ExpressionBinder(
                        context,
                        Scope.EMPTY.createChild(from.ranges(), from.columns(), context),
                        Clause.ofScalar("WHERE"))
                .bindFilter(Objects.requireNonNull(select.where()), "WHERE");
        return new Condition(
                expansion.restorePlan(
                        context.pendingOperators.attachOperators(input.plan(), List.of(predicate)), initialQueryCount),
                expansion.restoreMeaning(predicate));
    }
}
