package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the cheapest bushy join tree of a graph: exactly for few relations, and greedily for more. */
final class JoinEnumerator {
    /**
     * A plan for a set of relations.
     *
     * @param builder creates the plan, which most candidates never need
     */
    private record Candidate(
            long relations, double rowCount, double width, double cost, Supplier<LogicalNode> builder) {}

    /** The exact search considers 3^n pairs. */
    private static final int MAX_EXACT_RELATION_COUNT = 9;
    /** The estimate of a join is less certain than that of a table, and too large a hash table costs more than too large a probe input. */
    private static final double JOINED_BUILD_RISK_RATIO = 1.5;

    private final JoinGraph graph;
    private final CardinalityEstimator estimator;
    private final OperatorCosts costs;
    /** For a relation that is not inner, the other relations that its condition reads. */
    private final long[] dependencies;

    JoinEnumerator(JoinGraph graph, CardinalityEstimator estimator, OperatorCosts costs) {
        this.costs = costs;
        this.graph = graph;
        this.estimator = estimator;
        dependencies = new long[graph.members.size()];
        for (int index = 0; index < dependencies.length; index++) {
            Join join = graph.members.get(index).join();
            dependencies[index] = join == null
                    ? 0
                    : graph.findRelations(ColumnSet.of(OperatorRewriter.getExpressions(join))) & ~(1L << index);
        }
    }

    LogicalNode findBestPlan() {
        List<Candidate> candidates = new ArrayList<>();
        for (JoinGraph.Member member : graph.members) {
            candidates.add(new Candidate(
                    1L << candidates.size(),
                    estimator.estimateRowCount(member.plan()),
                    costs.estimateWidth(member.plan()),
                    0,
                    member::plan));
        }
        Candidate best = candidates.size() <= MAX_EXACT_RELATION_COUNT ? searchExactly(candidates) : null;
        return (best == null ? searchGreedily(candidates) : best).builder.get();
    }

    /** Returns null if the relations cannot be joined without a cross product. */
    private @Nullable Candidate searchExactly(List<Candidate> relations) {
        @Nullable Candidate[] best = new Candidate[1 << relations.size()];
        relations.forEach(relation -> best[(int) relation.relations] = relation);
        for (int set = 1; set < best.length; set++) {
            for (int left = (set - 1) & set; left > 0; left = (left - 1) & set) {
                Candidate first = best[left];
                Candidate second = best[set & ~left];
                Candidate joined = first == null || second == null ? null : joinCandidates(first, second, false);
                Candidate previous = best[set];
                if (joined != null && (previous == null || joined.cost < previous.cost)) {
                    best[set] = joined;
                }
            }
        }
        return best[best.length - 1];
    }

    private Candidate searchGreedily(List<Candidate> candidates) {
        while (candidates.size() > 1) {
            Candidate connected = findSmallestJoin(candidates, false);
            Candidate joined =
                    connected != null ? connected : Objects.requireNonNull(findSmallestJoin(candidates, true));
            candidates.removeIf(candidate -> (candidate.relations & joined.relations) != 0);
            candidates.add(joined);
        }
        return candidates.getFirst();
    }

    private @Nullable Candidate findSmallestJoin(List<Candidate> candidates, boolean allowsCrossProduct) {
        Candidate best = null;
        for (Candidate left : candidates) {
            for (Candidate right : candidates) {
                Candidate joined =
                        left.relations == right.relations ? null : joinCandidates(left, right, allowsCrossProduct);
                if (joined != null && (best == null || joined.rowCount < best.rowCount)) {
                    best = joined;
                }
            }
        }
        return best;
    }

    /** Returns null if the join is invalid, or if swapping the candidates gives the same plan. */
    private @Nullable Candidate joinCandidates(Candidate left, Candidate right, boolean allowsCrossProduct) {
        Join rightJoin = findJoin(right);
        if (findJoin(left) != null
                || (rightJoin == null
                        ? Long.compareUnsigned(left.relations, right.relations) > 0
                        : (dependencies[Long.numberOfTrailingZeros(right.relations)] & ~left.relations) != 0)) {
            return null;
        }
        List<Expression> conjuncts = findConjuncts(left.relations, right.relations, rightJoin != null);
        if (rightJoin == null && conjuncts.isEmpty() && !allowsCrossProduct) {
            return null;
        }
        Join join = rightJoin == null ? new Join(JoinType.INNER, conjuncts) : rightJoin;
        List<Expression> filter = rightJoin == null ? List.of() : conjuncts;
        double rowCount = graph.selectivity.estimateJoin(join.type(), left.rowCount, right.rowCount, join.conjuncts());
        JoinType otherType = join.type().findSwappedType();
        JoinType swappedType = otherType != null
                        && estimateCost(otherType, right, left, rowCount)
                                < estimateCost(join.type(), left, right, rowCount)
                ? otherType
                : null;
        Candidate probe = swappedType == null ? left : right;
        Candidate build = swappedType == null ? right : left;
        boolean hasKey = !join.membershipTests().isEmpty()
                || join.conjuncts().stream()
                        .anyMatch(conjunct -> conjunct instanceof Comparison comparison
                                && comparison.operator().isEquality());
        double cost = left.cost
                + right.cost
                + estimateCost(
                        swappedType == null ? join.type() : swappedType,
                        probe,
                        build,
                        hasKey ? rowCount : probe.rowCount * build.rowCount);
        return new Candidate(
                left.relations | right.relations,
                rowCount,
                left.width + right.width,
                cost,
                () -> LogicalNode.of(
                                swappedType == null ? join : join.withType(swappedType),
                                probe.builder.get(),
                                build.builder.get())
                        .addFilter(filter));
    }

    private double estimateCost(JoinType type, Candidate probe, Candidate build, double pairCount) {
        return costs.estimateJoinCost(
                type,
                new OperatorCosts.Input(probe.rowCount, probe.width),
                new OperatorCosts.Input(
                        build.rowCount * (Long.bitCount(build.relations) > 1 ? JOINED_BUILD_RISK_RATIO : 1),
                        build.width),
                pairCount);
    }

    private @Nullable Join findJoin(Candidate candidate) {
        return Long.bitCount(candidate.relations) == 1
                ? graph.members
                        .get(Long.numberOfTrailingZeros(candidate.relations))
                        .join()
                : null;
    }

    /** Returns the conjuncts that can be evaluated once {@code left} and {@code right} are joined, but not before. */
    private List<Expression> findConjuncts(long left, long right, boolean includesRightOnly) {
        List<Expression> conjuncts = new ArrayList<>();
        for (List<JoinGraph.ClassMember> equalColumns : graph.equivalenceClasses) {
            ColumnReference leftColumn = findFirstColumn(equalColumns, left);
            ColumnReference rightColumn = leftColumn == null ? null : findFirstColumn(equalColumns, right);
            if (leftColumn != null && rightColumn != null) {
                conjuncts.add(new Comparison(ComparisonOperator.EQUAL, leftColumn, rightColumn));
            }
        }
        for (JoinGraph.Edge edge : graph.edges) {
            long relations = edge.relations();
            if ((relations & ~(left | right)) == 0
                    && (relations & right) != 0
                    && (includesRightOnly || (relations & left) != 0)) {
                conjuncts.add(edge.conjunct());
            }
        }
        return conjuncts;
    }

    private static @Nullable ColumnReference findFirstColumn(List<JoinGraph.ClassMember> equalColumns, long relations) {
        for (JoinGraph.ClassMember member : equalColumns) {
            if ((member.relation() & relations) != 0) {
                return member.column();
            }
        }
        return null;
    }
}
