package io.livemirror.sql.logical;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LogicalNode} computes. There is no projection: unless stated, an operator outputs its inputs' columns
 * and those that it defines, and the physical plan keeps only the columns in use.
 */
public sealed interface LogicalOperator {
    /** Reads a mirrored table. {@code columns} has one entry per column of the schema, and then {@code _source}. */
    record Scan(
            Relation.MirroredTable table,
            RelationStatistics statistics,
            List<ColumnReference> columns,
            @Nullable TableSample sample)
            implements LogicalOperator {
        public ColumnReference getSourceColumn() {
            return columns.getLast();
        }

        public List<ColumnReference> findColumns(List<Integer> columnIds) {
            return columnIds.stream()
                    .map(id -> columns.get(table.schema().findColumnIndex(id)))
                    .toList();
        }
    }

    record VirtualScan(String qualifiedName, List<ColumnReference> columns) implements LogicalOperator {}

    record Values(List<ColumnReference> columns, List<List<Expression>> rows) implements LogicalOperator {}

    record TableFunction(
            Expression call,
            List<ColumnReference> columns,
            @Nullable ColumnReference ordinality) implements LogicalOperator {}

    record Filter(List<Expression> conjuncts) implements LogicalOperator {}

    /** Appends columns. An assignment cannot read another one of the same operator. */
    record Compute(List<Assignment> assignments) implements LogicalOperator {}

    /**
     * Outputs only its keys and results.
     *
     * @param isTwoPhase whether the input is a {@link Gather} or an {@link Exchange} below which partial states are computed
     */
    record Aggregate(List<Assignment> keys, List<AggregateInvocation> calls, boolean isTwoPhase)
            implements LogicalOperator {
        public Aggregate(List<Assignment> keys, List<AggregateInvocation> calls) {
            this(keys, calls, false);
        }
    }

    /** Repeats each row per set, with the keys outside that set null. A set holds indexes into {@code keys}. */
    record GroupingSets(List<Assignment> keys, List<List<Integer>> sets, ColumnReference setIndex)
            implements LogicalOperator {}

    /**
     * Joins two inputs. The right one may read columns of the left, which makes the join dependent.
     *
     * @param membershipTests the equalities of an IN subquery, each with its left operand from the left input, whose
     *     null result makes a MARK null
     * @param mark the result of a MARK join
     */
    record Join(
            JoinType type,
            List<Expression> conjuncts,
            List<Expression> membershipTests,
            @Nullable ColumnReference mark,
            boolean isColocated)
            implements LogicalOperator {
        public Join(JoinType type, List<Expression> conjuncts) {
            this(type, conjuncts, List.of(), null, false);
        }

        public Join withConjuncts(List<Expression> newConjuncts) {
            return new Join(type, newConjuncts, membershipTests, mark, isColocated);
        }

        public Join withType(JoinType newType) {
            return new Join(newType, conjuncts, membershipTests, mark, isColocated);
        }
    }

    /** Runs the first input once, and outputs the second with {@code value} as the outer reference {@code referenceId}. */
    record BindReference(int referenceId, Expression value) implements LogicalOperator {
        public boolean isReadBy(Expression expression) {
            return Expressions.containsNode(
                    expression, node -> node instanceof OuterReference reference && reference.id() == referenceId);
        }
    }

    record Sort(List<OrderKey> keys) implements LogicalOperator {}

    record Limit(@Nullable Expression limit, @Nullable Expression offset, List<Expression> tieKeys)
            implements LogicalOperator {
        /** Passes all rows, and keeps a reader's expressions that can fail away from the rows that a view filters. */
        public static final Limit BARRIER = new Limit(null, null, List.of());

        /** Passes all rows, and keeps all of a reader's conditions from its input, as {@code OFFSET 0} does. */
        public static final Limit ZERO_OFFSET = new Limit(null, Literal.ofLong(DataType.BIGINT, 0), List.of());

        /** Returns the limit if it is a valid constant without an offset or ties, and otherwise null. */
        public @Nullable Literal findPlainCount() {
            return limit instanceof Literal count
                            && !count.isNull()
                            && count.longValue() >= 0
                            && offset == null
                            && tieKeys.isEmpty()
                    ? count
                    : null;
        }
    }

    /** Keeps the rows that a {@link Limit} over a {@link Sort} can need, including those of its offset. */
    record TopN(
            List<OrderKey> keys, Expression limit, @Nullable Expression offset) implements LogicalOperator {}

    /** Keeps the first row of each run of equal keys in its sorted input. */
    record DistinctOn(List<Expression> keys) implements LogicalOperator {}

    record Window(List<Expression> partitionKeys, List<OrderKey> orderKeys, List<WindowInvocation> calls)
            implements LogicalOperator {}

    /** Outputs only {@code columns}, for which {@code inputValues} has one list per input. UNION always has ALL. */
    record SetOperation(
            SetOperator kind, boolean isAll, List<ColumnReference> columns, List<List<Expression>> inputValues)
            implements LogicalOperator {}

    /** Outputs only {@code columns}: those of the first input, then those of each iteration of the second. */
    record RecursiveUnion(int cteId, boolean isAll, List<ColumnReference> columns, List<List<Expression>> inputValues)
            implements LogicalOperator {}

    /**
     * Outputs the second input, whose {@link CteScan}s read {@code values} of the first.
     *
     * @param materialized null unless the query chose
     * @param isPairwise whether the first input numbers the rows of one input of an outer join. One scan then has the ids of {@code values}.
     */
    record With(
            int cteId, List<Expression> values, @Nullable Boolean materialized, boolean isPairwise)
            implements LogicalOperator {
        public With(int cteId, List<Expression> values, @Nullable Boolean materialized) {
            this(cteId, values, materialized, false);
        }
    }

    record CteScan(int cteId, List<ColumnReference> columns) implements LogicalOperator {}

    /** Runs its input beside the data of {@code sourceNames}, or of all sources if that is null. */
    record Gather(@Nullable List<String> sourceNames, boolean requiresSingleSource) implements LogicalOperator {}

    /** See {@link io.livemirror.execution.plan.PlanNode.Broadcast}. */
    record Broadcast(long probeRowCount, boolean maySwapInputs) implements LogicalOperator {}

    /** See {@link io.livemirror.execution.plan.PlanNode.Exchange}. */
    record Exchange(
            List<Expression> keys, List<Expression> shardKeys, long maxGatheredGroupCount, long maxReplicatedRowCount)
            implements LogicalOperator {}

    /** May omit each row of which {@code limit} others have the same {@code groupKeys} and an earlier {@code key}. */
    record GroupTopN(List<Expression> groupKeys, OrderKey key, int limit) implements LogicalOperator {}
}
