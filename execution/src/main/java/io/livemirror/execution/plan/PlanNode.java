package io.livemirror.execution.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator of a physical plan. Expressions and column indexes refer to the input's columns, and in a join to the
 * left columns followed by the right ones. {@link PlanNodes} derives each node's inputs and output types.
 *
 * <p>Rows are unordered, except that {@link Sort}, {@link TopN} and {@link Values} produce an order, which {@link
 * Filter}, {@link Project}, {@link Limit} and {@link DistinctOn} preserve.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "@node")
public sealed interface PlanNode {
    /**
     * Reads a mirrored table in a fragment, or a writable table on the gateway.
     *
     * @param columnIds the columns to read, which may include {@link #SOURCE_COLUMN_ID}
     * @param outputColumnCount how many of the leading {@code columnIds} are output; the rest only serve the filter
     * @param filter a predicate whose column indexes refer to {@code columnIds}
     * @param sample null to read all rows, as it is below feature level 3
     */
    @JsonTypeName("1")
    record TableScan(
            TableSchema table,
            List<Integer> columnIds,
            int outputColumnCount,
            @Nullable Expression filter,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            TableSample sample)
            implements PlanNode {
        /** The hidden text column {@code _source}. */
        public static final int SOURCE_COLUMN_ID = -1;

        public TableScan(
                TableSchema table, List<Integer> columnIds, int outputColumnCount, @Nullable Expression filter) {
            this(table, columnIds, outputColumnCount, filter, null);
        }
    }

    /** Rows of expressions that refer to no column. A query without FROM has one row of no columns. */
    @JsonTypeName("2")
    record Values(List<DataType> types, List<List<Expression>> rows) implements PlanNode {}

    /** Reads all columns of a relation that the session supplies, such as {@code system.sources}, on the gateway. */
    @JsonTypeName("3")
    record VirtualScan(String qualifiedName, List<DataType> types) implements PlanNode {}

    /**
     * Calls a set-returning function for each input row, and outputs the row followed by the function's columns.
     *
     * @param functionTypes the function's columns, without the bigint column that {@code hasOrdinality} appends
     */
    @JsonTypeName("4")
    record TableFunction(PlanNode input, Expression.Call call, List<DataType> functionTypes, boolean hasOrdinality)
            implements PlanNode {}

    @JsonTypeName("5")
    record Filter(PlanNode input, Expression predicate) implements PlanNode {}

    @JsonTypeName("6")
    record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

    /**
     * Outputs the group columns, then each call's result, or its state columns if {@code step} is PARTIAL. The input of
     * FINAL is the output of PARTIAL with the same calls. Without group columns there is exactly one output row.
     */
    @JsonTypeName("7")
    record Aggregate(PlanNode input, Step step, List<Integer> groupColumns, List<AggregateCall> calls)
            implements PlanNode {
        /** Which part of a two-phase aggregation a node computes. */
        public enum Step {
            SINGLE,
            PARTIAL,
            FINAL
        }
    }

    /**
     * Repeats each row once per grouping set. It outputs the input columns, then a copy of each of {@code groupColumns}
     * that is null unless the set contains that column index, then the set's index as an integer.
     */
    @JsonTypeName("8")
    record ExpandGroupingSets(PlanNode input, List<Integer> groupColumns, List<List<Integer>> groupingSets)
            implements PlanNode {}

    /**
     * Builds a hash table of {@code right} and probes it with {@code left}. Both columns of a key have the same type
     * kind, or are both integer types or both character types. Without keys it is a nested-loop join.
     *
     * @param condition a further predicate that a matching pair must satisfy
     * @param outputColumns the columns to output, as indexes into those that {@code type} defines; null for all
     * @param isColocated whether rows match only within one source, so that the inputs are run source by source
     */
    @JsonTypeName("9")
    record Join(
            PlanNode left,
            PlanNode right,
            JoinType type,
            List<JoinKey> keys,
            @Nullable Expression condition,
            @Nullable List<Integer> outputColumns,
            boolean isColocated)
            implements PlanNode {}

    /**
     * Runs {@code subquery} for each input row, with each outer reference of {@code referenceIds} bound to the corresponding one of
     * {@code referenceColumns}, and joins the row to every row of the result. The type is INNER, LEFT, SEMI, ANTI, MARK
     * or SINGLE.
     */
    @JsonTypeName("10")
    record Apply(
            PlanNode input,
            PlanNode subquery,
            JoinType type,
            List<Integer> referenceColumns,
            List<Integer> referenceIds)
            implements PlanNode {}

    /**
     * Runs an uncorrelated scalar {@code subquery} once, then outputs {@code body} with each of {@code
     * referenceIds} bound to a column of the result, or to null if it has no row. A second row is an error.
     */
    @JsonTypeName("11")
    record BindReferences(PlanNode subquery, List<Integer> referenceIds, PlanNode body) implements PlanNode {}

    @JsonTypeName("12")
    record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {}

    /**
     * Outputs the first {@code offset + limit} rows in order; a {@link Limit} above it skips the offset. Both are
     * bigint expressions that refer to no column. A null limit value means all rows.
     */
    @JsonTypeName("13")
    record TopN(
            PlanNode input,
            List<SortKey> keys,
            Expression limit,
            @Nullable Expression offset) implements PlanNode {}

    /**
     * Skips {@code offset} rows and outputs at most {@code limit}. Both are bigint expressions that refer to no column.
     *
     * @param tieColumns for WITH TIES, the sort columns: rows that equal the last row in these are output too
     */
    @JsonTypeName("14")
    record Limit(
            PlanNode input,
            @Nullable Expression limit,
            @Nullable Expression offset,
            List<Integer> tieColumns) implements PlanNode {}

    /** Outputs the first row of each run of equal {@code keyColumns}. The input is sorted by them. */
    @JsonTypeName("15")
    record DistinctOn(PlanNode input, List<Integer> keyColumns) implements PlanNode {}

    /** Sorts its input itself, and outputs the input columns followed by one column per call. */
    @JsonTypeName("16")
    record Window(PlanNode input, List<Integer> partitionColumns, List<SortKey> orderKeys, List<WindowCall> calls)
            implements PlanNode {}

    /** The inputs have the same type kinds. UNION without ALL is an {@link Aggregate} above this node. */
    @JsonTypeName("17")
    record UnionAll(List<PlanNode> inputs) implements PlanNode {}

    /** INTERSECT or EXCEPT. The inputs have the same type kinds. */
    @JsonTypeName("18")
    record SetOperation(PlanNode left, PlanNode right, Kind kind, boolean isAll) implements PlanNode {
        /** The set operator. */
        public enum Kind {
            INTERSECT,
            EXCEPT
        }
    }

    /** Outputs {@code body}, whose {@link CteScan}s of {@code cteId} share one run of {@code definition}. */
    @JsonTypeName("19")
    record With(int cteId, PlanNode definition, PlanNode body) implements PlanNode {}

    /** Outputs {@code initial}, then repeats {@code step}, whose {@link CteScan} reads the previous iteration. */
    @JsonTypeName("20")
    record RecursiveUnion(int cteId, PlanNode initial, PlanNode step, boolean isAll) implements PlanNode {}

    /** Reads the rows of an enclosing {@link With} or {@link RecursiveUnion}. No {@link Gather} is between them. */
    @JsonTypeName("21")
    record CteScan(int cteId, List<DataType> types) implements PlanNode {}

    /**
     * Runs {@code input} beside the data, once for each of some disjoint groups of the snapshot's sources, and outputs
     * the union on the gateway. If the snapshot has no source, it runs once over none.
     *
     * @param sourceNames restricts the sources, for a predicate on {@code _source}; null for all
     * @param requiresSingleSource whether {@code input} is only correct for at most one source; more fail the query
     */
    @JsonTypeName("22")
    record Gather(PlanNode input, @Nullable List<String> sourceNames, boolean requiresSingleSource)
            implements PlanNode {}

    /**
     * Below a {@link Gather}: runs {@code input} once on the gateway and gives all its rows to every fragment. It is never sent.
     *
     * @param probeRowCount the estimated rows of the join's other input, with which the observed rows of this one are compared
     * @param maySwapInputs whether all nodes can swap the inputs of a join that replaces this broadcast
     */
    @JsonTypeName("23")
    record Broadcast(PlanNode input, long probeRowCount, boolean maySwapInputs) implements PlanNode {
        public Broadcast(PlanNode input) {
            this(input, Long.MAX_VALUE, false);
        }
    }

    /**
     * Below a {@link Gather}: moves rows between the fragments, so that those with equal {@code keyColumns} are in one. A {@link
     * Join} has it on both inputs or on neither.
     *
     * @param shardKeyColumns key columns whose equal values are usually in one fragment already, or none
     * @param maxGatheredGroupCount if positive, the input is a partial aggregate, and the gateway finishes it unless a fragment has more groups
     * @param maxReplicatedRowCount for a join's right input: how many copies of its rows may be sent so that the left rows stay. Without keys, any number may.
     *     For its left input: if positive, the right row count beyond which the join compares both inputs and may swap them.
     */
    @JsonTypeName("24")
    record Exchange(
            PlanNode input,
            List<Integer> keyColumns,
            List<Integer> shardKeyColumns,
            long maxGatheredGroupCount,
            long maxReplicatedRowCount)
            implements PlanNode {}

    /** May omit each row of which {@code limit} others have the same {@code groupColumns} and an earlier {@code key}. */
    @JsonTypeName("25")
    record GroupTopN(PlanNode input, List<Integer> groupColumns, SortKey key, int limit) implements PlanNode {}
}
