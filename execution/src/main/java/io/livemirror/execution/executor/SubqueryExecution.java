package io.livemirror.execution.executor;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.LimitOperator;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.operator.join.HashJoin;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Apply;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs {@link Apply} and {@link BindReferences}, which bind outer references to the values of rows. */
final class SubqueryExecution extends StreamingSink {
    private static final int MAX_MEMOIZED_RESULTS = 1024;
    private static final int MAX_MEMOIZED_BYTES = 4 << 20;

    private final Apply node;
    private final NodeRun run;
    private final List<DataType> inputTypes;
    private final List<DataType> subqueryTypes;
    private final boolean isMemoizing;
    private final Map<List<Literal>, Batch> memoizedResults = new HashMap<>();
    private long memoizedBytes;
    private final List<DataType> outputTypes;
    private BatchBuilder outputRows;

    private SubqueryExecution(Apply node, NodeRun run, BatchSink output) {
        super(output);
        this.node = node;
        this.run = run;
        inputTypes = PlanNodes.getOutputTypes(node.input());
        subqueryTypes = PlanNodes.getOutputTypes(node.subquery());
        isMemoizing = !PlanRewriter.containsExpression(node.subquery(), ExpressionProperties::isVolatile);
        outputTypes = PlanNodes.getOutputTypes(node);
        outputRows = new BatchBuilder(outputTypes);
    }

    static void executeApply(Apply node, NodeRun run) {
        SingleRowInput rows = new SingleRowInput(
                () -> hasSideEffect(node.subquery()),
                run.executor().getRuntime().task());
        run.streamInput(node.input(), List.of(), output -> rows.wrapSink(new SubqueryExecution(node, run, output)));
    }

    static boolean hasSideEffect(PlanNode plan) {
        return PlanRewriter.containsExpression(plan, ExpressionProperties::isSideEffectNode);
    }

    /**
     * If the subquery fails on its data, only a row that reads its value raises the error. The value is then a cast that fails on any
     * node, and whose message identifies the subquery.
     */
    static void executeBind(BindReferences node, NodeRun run) {
        if (hasSideEffect(node.subquery())) {
            executeDeferred(node, run);
            return;
        }
        List<? extends Expression> values;
        try {
            values = fetchValues(node, run);
        } catch (LivemirrorException error) {
            if (!isDeferrable(error)) {
                throw error;
            }
            executeWithError(node, run, error);
            return;
        }
        run.outputInput(node.body(), run.scope().withReferences(node.referenceIds(), values));
    }

    /** Returns whether {@code error} is a cardinality violation or a data exception. */
    static boolean isDeferrable(LivemirrorException error) {
        String code = error.getSqlState().getCode();
        return code.startsWith("21") || code.startsWith("22");
    }

    private static void executeWithError(BindReferences node, NodeRun run, LivemirrorException subqueryError) {
        String marker = "the failed subquery " + node.referenceIds();
        Expression failure = new Expression.Cast(Literal.ofText(marker), DataType.BOOLEAN, true);
        List<Expression.Case> values = PlanNodes.getOutputTypes(node.subquery()).stream()
                .map(type -> new Expression.Case(
                        List.of(new Expression.When(failure, Literal.ofNull(type))), Literal.ofNull(type), type))
                .toList();
        try {
            run.outputInput(node.body(), run.scope().withReferences(node.referenceIds(), values));
        } catch (LivemirrorException error) {
            throw error.getMessage().contains(marker) ? subqueryError : error;
        }
    }

    private static void executeDeferred(BindReferences node, NodeRun run) {
        run.context()
                .getEvaluationContext()
                .getService(DeferredEffects.class)
                .runWithSubquery(
                        new DeferredSubquery<>(run.executor().getRuntime().task(), () -> fetchValues(node, run)),
                        PlanNodes.getOutputTypes(node.subquery())
                                .subList(0, node.referenceIds().size()),
                        values ->
                                run.outputInput(node.body(), run.scope().withReferences(node.referenceIds(), values)));
    }

    private static List<Literal> fetchValues(BindReferences node, NodeRun run) {
        List<DataType> types = PlanNodes.getOutputTypes(node.subquery());
        Batch rows = fetchRows(node.subquery(), run.scope(), 2, run);
        if (rows.rowCount() > 1) {
            throw HashJoin.createCardinalityError();
        }
        return IntStream.range(0, node.referenceIds().size())
                .mapToObj(column -> rows.rowCount() == 0
                        ? Literal.ofNull(types.get(column))
                        : Literals.fromVector(types.get(column), rows.columns()[column], 0))
                .toList();
    }

    @Override
    public void accept(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            List<Literal> values = new ArrayList<>();
            for (int column : node.referenceColumns()) {
                values.add(Literals.fromVector(inputTypes.get(column), batch.columns()[column], row));
            }
            joinRow(batch, row, findResult(values));
            run.context().yieldToScheduler();
        }
        flushRows();
    }

    private Batch findResult(List<Literal> values) {
        Batch result = memoizedResults.get(values);
        if (result != null) {
            return result;
        }
        long rowLimit = switch (node.type()) {
            case INNER, LEFT -> Long.MAX_VALUE;
            case SINGLE -> 2;
            default -> 1;
        };
        result = fetchRows(node.subquery(), run.scope().withReferences(node.referenceIds(), values), rowLimit, run);
        long byteCount = BatchCodec.measureBatch(result);
        if (isMemoizing
                && memoizedResults.size() < MAX_MEMOIZED_RESULTS
                && memoizedBytes + byteCount <= MAX_MEMOIZED_BYTES) {
            memoizedResults.put(values, result);
            memoizedBytes += byteCount;
        }
        return result;
    }

    private void joinRow(Batch batch, int row, Batch result) {
        boolean hasMatch = result.rowCount() > 0;
        switch (node.type()) {
            case SEMI, ANTI -> {
                if (hasMatch == (node.type() == JoinType.SEMI)) {
                    outputRows.appendRow(batch, row);
                }
            }
            case MARK -> appendPair(batch, row, new ColumnVector[] {Vectors.repeatLong(hasMatch ? 1 : 0, 1)}, 0);
            default -> {
                if (node.type() == JoinType.SINGLE && result.rowCount() > 1) {
                    throw HashJoin.createCardinalityError();
                }
                for (int resultRow = 0; resultRow < result.rowCount(); resultRow++) {
                    appendPair(batch, row, result.columns(), resultRow);
                }
                if (!hasMatch && node.type() != JoinType.INNER) {
                    appendPair(
                            batch,
                            row,
                            subqueryTypes.stream()
                                    .map(type -> Values.createNulls(type, 1))
                                    .toArray(ColumnVector[]::new),
                            0);
                }
            }
        }
    }

    private void appendPair(Batch batch, int row, ColumnVector[] rightColumns, int rightRow) {
        for (int column = 0; column < inputTypes.size(); column++) {
            outputRows.getColumn(column).appendValue(batch.columns()[column], row);
        }
        for (int column = 0; column < rightColumns.length; column++) {
            outputRows.getColumn(inputTypes.size() + column).appendValue(rightColumns[column], rightRow);
        }
        outputRows.finishRow();
        if (outputRows.getRowCount() >= Batch.TARGET_ROW_COUNT
                || outputRows.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES) {
            flushRows();
        }
    }

    private void flushRows() {
        if (outputRows.getRowCount() > 0) {
            output.accept(outputRows.build());
            outputRows = new BatchBuilder(outputTypes);
        }
    }

    /** Returns the first {@code rowLimit} rows of a subquery, and stops it there. */
    private static Batch fetchRows(PlanNode subquery, ExecutionScope scope, long rowLimit, NodeRun run) {
        BatchBuilder rows = new BatchBuilder(PlanNodes.getOutputTypes(subquery));
        try (NodeContext context = run.executor().createContext(subquery)) {
            MemoryReservation reservation = context.createReservation();
            BatchSink sink = batch -> {
                synchronized (rows) {
                    rows.appendAll(batch);
                    reservation.resize(
                            Math.max(0, rows.getRetainedBytes() - RowBuffer.UNRESERVED_BYTES),
                            "the result of a subquery for one row");
                }
            };
            new LimitOperator(0, rowLimit, KeyColumns.ofAllColumns(List.of()))
                    .produceRows(run.executor().createProducer(subquery, scope), context, () -> sink);
        }
        return rows.build();
    }
}
