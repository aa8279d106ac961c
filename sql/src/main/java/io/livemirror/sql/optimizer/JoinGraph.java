package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A tree of joins as a set of relations and predicates. A set of relations is a bit mask. A left, semi, anti or mark
 * join commutes with the inner joins of its left input, so its right input is a relation too, which can be joined to
 * any set that has the columns of its condition.
 */
final class JoinGraph {
    /** A relation. {@code join} is null unless it is the right input of a join that is not inner. */
    record Member(LogicalNode plan, @Nullable Join join) {}

    /** A conjunct with the relations that it reads. */
    record Edge(Expression conjunct, long relations) {}

    /** A column of an equivalence class, with its relation. */
    record ClassMember(ColumnReference column, long relation) {}

    private static final int MAX_RELATION_COUNT = Long.SIZE;

    final List<Member> members = new ArrayList<>();
    final List<Edge> edges = new ArrayList<>();
    /** Each class is ordered by decreasing relation size, so that a join's key and runtime filter use the largest. */
    final List<List<ClassMember>> equivalenceClasses = new ArrayList<>();

    private final List<Expression> conjuncts = new ArrayList<>();
    final JoinSelectivity selectivity;
    private int relationCount = 1;

    JoinGraph(LogicalNode root, UnaryOperator<LogicalNode> relationOptimizer, CardinalityEstimator estimator) {
        addTree(root, relationOptimizer);
        members.forEach(member -> estimator.estimateRowCount(member.plan));
        selectivity = new JoinSelectivity(
                estimator, members.stream().map(Member::plan).toList());
        ColumnSet innerColumns = members.stream()
                .filter(member -> member.join == null)
                .map(member -> member.plan.getOutputColumns())
                .reduce(ColumnSet.EMPTY, ColumnSet::unite);
        List<Expression> equalities = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (!JoinConditions.getEqualColumns(conjunct).isEmpty()
                    && innerColumns.containsAll(ColumnSet.of(conjunct))) {
                equalities.add(conjunct);
            } else {
                addEdge(conjunct);
            }
        }
        JoinConditions.findEquivalenceClasses(equalities).forEach(columns -> addEquivalenceClass(columns, estimator));
    }

    static boolean isReorderable(LogicalNode node) {
        return switch (node.getOperator()) {
            case Filter filter ->
                filter.conjuncts().stream().noneMatch(ExpressionProperties::isVolatile)
                        && isReorderable(node.getInput());
            // A scalar subquery must not fail for a row that a lower join discards.
            case Join join ->
                join.type() != JoinType.FULL
                        && join.type() != JoinType.SINGLE
                        && !node.isDependentJoin()
                        && join.conjuncts().stream().noneMatch(ExpressionProperties::isVolatile);
            default -> false;
        };
    }

    /** Returns the relations that have any of {@code columns}. */
    long findRelations(ColumnSet columns) {
        long relations = 0;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            boolean hasMark = member.join != null && member.join.mark() != null && columns.contains(member.join.mark());
            relations |= hasMark || member.plan.getOutputColumns().intersects(columns) ? 1L << index : 0;
        }
        return relations;
    }

    private void addTree(LogicalNode node, UnaryOperator<LogicalNode> relationOptimizer) {
        if (relationCount == MAX_RELATION_COUNT || !isReorderable(node)) {
            members.add(new Member(relationOptimizer.apply(node), null));
        } else if (node.getOperator() instanceof Join join) {
            relationCount++;
            if (join.type() != JoinType.INNER && Guard.isFallible(join)) {
                // Its keys must not be computed for a row that a lower join discards.
                members.add(new Member(relationOptimizer.apply(node.getInput()), null));
            } else {
                addTree(node.getInput(), relationOptimizer);
            }
            if (join.type() == JoinType.INNER) {
                addTree(node.getSecondInput(), relationOptimizer);
                conjuncts.addAll(join.conjuncts());
            } else {
                members.add(new Member(relationOptimizer.apply(node.getSecondInput()), join));
            }
        } else {
            addTree(node.getInput(), relationOptimizer);
            conjuncts.addAll(((Filter) node.getOperator()).conjuncts());
        }
    }

    private void addEdge(Expression conjunct) {
        // The first relation is always an inner one, so it can take the conjuncts that read no relation.
        long relations = findRelations(ColumnSet.of(conjunct));
        int index = relations == 0 ? 0 : Long.numberOfTrailingZeros(relations);
        if (Long.bitCount(relations) <= 1 && members.get(index).join == null) {
            members.set(index, new Member(members.get(index).plan.addFilter(List.of(conjunct)), null));
        } else {
            edges.add(new Edge(conjunct, relations));
        }
    }

    private void addEquivalenceClass(Set<ColumnReference> columns, CardinalityEstimator estimator) {
        estimator.recordEquivalence(
                columns.stream().map(selectivity::findOrigin).toList());
        Map<Long, ClassMember> membersByRelation = new LinkedHashMap<>();
        for (ColumnReference column : columns) {
            long relation = findRelations(ColumnSet.of(column));
            ClassMember first = membersByRelation.putIfAbsent(relation, new ClassMember(column, relation));
            if (first != null) {
                addEdge(new Comparison(ComparisonOperator.EQUAL, first.column, column));
            }
        }
        equivalenceClasses.add(membersByRelation.values().stream()
                .sorted(Comparator.comparingDouble(member ->
                        -estimator.estimateRowCount(members.get(Long.numberOfTrailingZeros(member.relation)).plan)))
                .toList());
    }
}
