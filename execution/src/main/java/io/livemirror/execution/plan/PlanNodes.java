package io.livemirror.execution.plan;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Apply;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNode.Broadcast;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.DistinctOn;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.RecursiveUnion;
import io.livemirror.execution.plan.PlanNode.SetOperation;
import io.livemirror.execution.plan.PlanNode.Sort;
import io.livemirror.execution.plan.PlanNode.TableFunction;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNode.TopN;
import io.livemirror.execution.plan.PlanNode.UnionAll;
import io.livemirror.execution.plan.PlanNode.Values;
import io.livemirror.execution.plan.PlanNode.VirtualScan;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNode.With;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Structural properties of plan nodes. */
public final class PlanNodes {
    private static final long BYTES_PER_OPERATOR = 512;
    private static final long BYTES_PER_EXPRESSION = 64;

    private PlanNodes() {}

    public static List<PlanNode> getInputs(PlanNode node) {
        return switch (node) {
            case TableScan _, Values _, VirtualScan _, CteScan _ -> List.of();
            case TableFunction function -> List.of(function.input());
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Aggregate aggregate -> List.of(aggregate.input());
            case ExpandGroupingSets expand -> List.of(expand.input());
            case Join join -> List.of(join.left(), join.right());
            case Apply apply -> List.of(apply.input(), apply.subquery());
            case BindReferences bind -> List.of(bind.subquery(), bind.body());
            case Sort sort -> List.of(sort.input());
            case TopN topN -> List.of(topN.input());
            case Limit limit -> List.of(limit.input());
            case DistinctOn distinct -> List.of(distinct.input());
            case Window window -> List.of(window.input());
            case UnionAll union -> union.inputs();
            case SetOperation operation -> List.of(operation.left(), operation.right());
            case With with -> List.of(with.definition(), with.body());
            case RecursiveUnion union -> List.of(union.initial(), union.step());
            case GroupTopN topN -> List.of(topN.input());
            case Gather gather -> List.of(gather.input());
            case Exchange exchange -> List.of(exchange.input());
            case Broadcast broadcast -> List.of(broadcast.input());
        };
    }

    /** Calls {@code visitor} for {@code root} and all its descendants, parents first. */
    public static void visitNodes(PlanNode root, Consumer<PlanNode> visitor) {
        visitor.accept(root);
        for (PlanNode input : getInputs(root)) {
            visitNodes(input, visitor);
        }
    }

    /** Returns whether the fragment that starts at {@code node} has an {@link Exchange}. */
    public static boolean hasExchange(PlanNode node) {
        return node instanceof Exchange
                || (!(node instanceof Broadcast) && getInputs(node).stream().anyMatch(PlanNodes::hasExchange));
    }

    public static List<DataType> getOutputTypes(PlanNode node) {
        return switch (node) {
            case TableScan scan -> getColumnTypes(scan).subList(0, scan.outputColumnCount());
            case Values values -> values.types();
            case VirtualScan scan -> scan.types();
            case CteScan scan -> scan.types();
            case Project project ->
                project.expressions().stream().map(Expression::type).toList();
            case TableFunction function ->
                concatenateTypes(
                        concatenateTypes(getOutputTypes(function.input()), function.functionTypes()),
                        function.hasOrdinality() ? List.of(DataType.BIGINT) : List.of());
            case Aggregate aggregate -> getAggregateTypes(aggregate);
            case ExpandGroupingSets expand -> {
                List<DataType> inputTypes = getOutputTypes(expand.input());
                yield concatenateTypes(
                        concatenateTypes(inputTypes, selectTypes(inputTypes, expand.groupColumns())),
                        List.of(DataType.INTEGER));
            }
            case Join join -> {
                List<DataType> types = getJoinTypes(join.type(), join.left(), join.right());
                List<Integer> outputColumns = join.outputColumns();
                yield outputColumns == null ? types : selectTypes(types, outputColumns);
            }
            case Apply apply -> getJoinTypes(apply.type(), apply.input(), apply.subquery());
            case Window window ->
                concatenateTypes(
                        getOutputTypes(window.input()),
                        window.calls().stream().map(WindowCall::resultType).toList());
            case BindReferences bind -> getOutputTypes(bind.body());
            case With with -> getOutputTypes(with.body());
            case UnionAll union -> getCommonTypes(union.inputs());
            case SetOperation operation -> getCommonTypes(getInputs(operation));
            case RecursiveUnion union -> getCommonTypes(getInputs(union));
            case Filter _, Sort _, TopN _, GroupTopN _, Limit _, DistinctOn _, Gather _, Broadcast _, Exchange _ ->
                getOutputTypes(getInputs(node).getFirst());
        };
    }

    /** Returns the type of each of the scan's column ids, including those that only the filter reads. */
    public static List<DataType> getColumnTypes(TableScan scan) {
        TableSchema table = scan.table();
        List<DataType> types = new ArrayList<>();
        for (int columnId : scan.columnIds()) {
            types.add(
                    columnId == TableScan.SOURCE_COLUMN_ID
                            ? DataType.TEXT
                            : table.columns()
                                    .get(table.findColumnIndex(columnId))
                                    .type());
        }
        return types;
    }

    /** Returns the input column that a projection outputs as {@code column}, or -1 if it is computed. For any other node it returns {@code column}. */
    public static int findInputColumn(PlanNode node, int column) {
        return !(node instanceof Project project)
                ? column
                : project.expressions().get(column) instanceof Expression.ColumnReference reference
                        ? reference.index()
                        : -1;
    }

    public static List<DataType> selectTypes(List<DataType> types, List<Integer> columns) {
        return columns.stream().map(types::get).toList();
    }

    public static List<DataType> concatenateTypes(List<DataType> first, List<DataType> second) {
        List<DataType> types = new ArrayList<>(first);
        types.addAll(second);
        return types;
    }

    /** Returns the first input's types, without the modifiers in which another input differs. */
    private static List<DataType> getCommonTypes(List<PlanNode> inputs) {
        List<DataType> types = new ArrayList<>(getOutputTypes(inputs.getFirst()));
        for (PlanNode input : inputs.subList(1, inputs.size())) {
            List<DataType> inputTypes = getOutputTypes(input);
            for (int column = 0; column < types.size(); column++) {
                if (!types.get(column).equals(inputTypes.get(column))) {
                    types.set(column, DataType.of(types.get(column).kind()));
                }
            }
        }
        return types;
    }

    private static List<DataType> getAggregateTypes(Aggregate aggregate) {
        List<DataType> types =
                new ArrayList<>(selectTypes(getOutputTypes(aggregate.input()), aggregate.groupColumns()));
        for (AggregateCall call : aggregate.calls()) {
            types.addAll(aggregate.step() == Aggregate.Step.PARTIAL ? call.stateTypes() : List.of(call.resultType()));
        }
        return types;
    }

    private static List<DataType> getJoinTypes(JoinType type, PlanNode left, PlanNode right) {
        List<DataType> leftTypes = type.hasLeftColumns() ? getOutputTypes(left) : List.of();
        if (type == JoinType.MARK) {
            return concatenateTypes(leftTypes, List.of(DataType.BOOLEAN));
        }
        return type.hasRightColumns() ? concatenateTypes(leftTypes, getOutputTypes(right)) : leftTypes;
    }

    /** Returns about how much heap a plan takes, with its constants. */
    public static long estimateRetainedBytes(PlanNode root) {
        AtomicLong byteCount = new AtomicLong();
        visitNodes(root, _ -> byteCount.addAndGet(BYTES_PER_OPERATOR));
        PlanRewriter.rewriteExpressions(root, expression -> {
            Expressions.visitNodes(
                    expression,
                    node -> byteCount.addAndGet(BYTES_PER_EXPRESSION
                            + (node instanceof Literal literal ? literal.bytesValue().length : 0)));
            return expression;
        });
        return byteCount.get();
    }
}
