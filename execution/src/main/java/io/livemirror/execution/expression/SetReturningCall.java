package io.livemirror.execution.expression;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.function.Arguments;
import io.livemirror.execution.function.FunctionDefinition;
import io.livemirror.execution.function.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A compiled call of a function that returns rows, such as {@code generate_series} or {@code jsonb_each}. */
public final class SetReturningCall {
    private static final long TARGET_ARGUMENT_BYTES = 256 << 10;

    private final List<Column> columns;
    private final FunctionDefinition.RowGenerator generator;
    private final List<Evaluator> argumentEvaluators;
    private final Arguments arguments;
    private final boolean unnestsStrings;
    private int preferredRowCount = 1;

    public record Column(String name, DataType type) {}

    public SetReturningCall(Call call, EvaluationContext context) {
        columns = getColumns(call);
        generator = Objects.requireNonNull(CallResolver.findDefinition(call).rowGenerator(), call.name());
        argumentEvaluators = call.arguments().stream()
                .map(argument -> ExpressionCompiler.compile(argument, context))
                .toList();
        arguments = new Arguments(call, context);
        unnestsStrings =
                call.name().equals("unnest") && columns.getFirst().type().kind() == TypeKind.TEXT;
    }

    public static List<Column> getColumns(Call call) {
        Signature signature = CallResolver.findDefinition(call).signature();
        DataType elementType = CallResolver.resolveElementType(
                signature.expandParameters(call.arguments().size()), call.arguments());
        Locales locales = Locales.fromOperands(
                call.type().findCollation() != null ? List.of(call.type()) : CallResolver.getTypes(call.arguments()));
        return IntStream.range(0, signature.results().size())
                .mapToObj(index -> new Column(
                        signature.resultNames().get(index),
                        locales.applyToType(signature.results().get(index).resolveType(elementType))))
                .toList();
    }

    /** Receives result rows, each with the index of its input row and its 1-based position among that row's results. */
    @FunctionalInterface
    public interface ResultConsumer {
        void acceptResults(Batch results, int[] inputRows, long[] ordinals);
    }

    /** Returns how many input rows to pass next, so that their arguments, which can be large arrays, take little memory. */
    public int getPreferredRowCount() {
        return preferredRowCount;
    }

    /** Passes the function's rows for all of {@code input} to {@code consumer}, in order and as they are computed. */
    public void evaluateRows(Batch input, ResultConsumer consumer) {
        ColumnVector[] vectors = argumentEvaluators.stream()
                .map(evaluator -> evaluator.evaluate(input))
                .toArray(ColumnVector[]::new);
        long argumentBytes = 1 + new Batch(vectors, input.rowCount()).measureBytes();
        preferredRowCount = Math.clamp(
                TARGET_ARGUMENT_BYTES * input.rowCount() / argumentBytes,
                1,
                Math.min(2 * preferredRowCount, Batch.TARGET_ROW_COUNT));
        if (unnestsStrings
                && ArrayElements.tryUnnest(Vectors.toBytes(vectors[0], input.rowCount()), input.rowCount(), consumer)) {
            return;
        }
        int[] inputRows = new int[Batch.TARGET_ROW_COUNT];
        long[] ordinals = new long[Batch.TARGET_ROW_COUNT];
        List<@Nullable Object> collected = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < input.rowCount(); rowIndex++) {
            ThreadBudget.checkCancellation();
            Iterator<?> rows = arguments.loadRow(vectors, rowIndex)
                    ? generator.generateRows(arguments)
                    : Collections.emptyIterator();
            for (long ordinal = 1; rows.hasNext(); ordinal++) {
                inputRows[collected.size()] = rowIndex;
                ordinals[collected.size()] = ordinal;
                collected.add(rows.next());
                if (collected.size() == Batch.TARGET_ROW_COUNT) {
                    consumer.acceptResults(createBatch(collected), inputRows, ordinals);
                    collected.clear();
                }
            }
        }
        if (!collected.isEmpty()) {
            consumer.acceptResults(createBatch(collected), inputRows, ordinals);
        }
    }

    private Batch createBatch(List<@Nullable Object> collected) {
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            @Nullable Object[] values = new Object[collected.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] =
                        collected.get(index) instanceof Object[] fields ? fields[columnIndex] : collected.get(index);
            }
            vectors[columnIndex] = Values.createVector(columns.get(columnIndex).type(), values, values.length);
        }
        return new Batch(vectors, collected.size());
    }
}
