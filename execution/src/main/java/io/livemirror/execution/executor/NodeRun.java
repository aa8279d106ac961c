package io.livemirror.execution.executor;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One run of a plan node: its bindings, its resources, and the runtime filters and sinks of its consumer. */
record NodeRun(
        PlanExecutor executor,
        ExecutionScope scope,
        NodeContext context,
        List<ColumnFilter> filters,
        Supplier<BatchSink> sinks) {
    private static final Batch SINGLE_ROW = new Batch(new ColumnVector[0], 1);

    RowProducer getInput(PlanNode input) {
        return executor.createProducer(input, scope);
    }

    /** Runs {@code input} through one sink per thread, which {@code sinkWrapper} puts before the consumer's. */
    void streamInput(PlanNode input, List<ColumnFilter> inputFilters, UnaryOperator<BatchSink> sinkWrapper) {
        getInput(input).produceRows(inputFilters, () -> sinkWrapper.apply(sinks.get()));
    }

    /** Like {@link #streamInput}, for an operator that evaluates {@code expressions}. */
    void evaluateInput(
            PlanNode input,
            List<ColumnFilter> inputFilters,
            List<Expression> expressions,
            UnaryOperator<BatchSink> sinkWrapper) {
        SingleRowInput rows = new SingleRowInput(
                () -> expressions.stream().anyMatch(ExpressionProperties::hasSideEffect),
                executor.getRuntime().task());
        streamInput(input, inputFilters, output -> rows.wrapSink(sinkWrapper.apply(output)));
    }

    /** Outputs the rows of {@code input} unchanged. */
    void outputInput(PlanNode input, ExecutionScope inputScope) {
        executor.createProducer(input, inputScope).produceRows(filters, sinks);
    }

    void outputMorsels(MorselSource morsels) {
        context.runPipeline(morsels, sinks);
    }

    RowBuffer collectRows(PlanNode input, ExecutionScope inputScope) {
        return RowBuffer.collectRows(
                executor.createProducer(input, inputScope), List.of(), PlanNodes.getOutputTypes(input), context);
    }

    Evaluator compileExpression(Expression bound) {
        return ExpressionCompiler.compile(bound, context.getEvaluationContext());
    }

    /** Returns the one-row value of an unbound expression that refers to no column. */
    ColumnVector evaluateScalar(Expression expression) {
        return compileExpression(scope.bindExpression(expression)).evaluate(SINGLE_ROW);
    }
}
