package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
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
    private final List<Column> columns;
    private final FunctionDefinition.RowGenerator generator;
    private final List<Evaluator> argumentEvaluators;
    private final Arguments arguments;

    public record Column(String name, DataType type) {}

    public SetReturningCall(Call call, EvaluationContext context) {
        columns = getColumns(call);
        generator = Objects.requireNonNull(CallResolver.findDefinition(call).rowGenerator(), call.name());
        argumentEvaluators = call.arguments().stream()
                .map(argument -> ExpressionCompiler.compile(argument, context))
                .toList();
        arguments = new Arguments(call, context);
    }

    public static List<Column> getColumns(Call call) {
        Signature signature = CallResolver.findDefinition(call).signature();
        DataType elementType = CallResolver.resolveElementType(
                signature.expandParameters(call.arguments().size()), call.arguments());
        return IntStream.range(0, signature.results().size())
                .mapToObj(index -> new Column(
                        signature.resultNames().get(index),
                        Locales.fromOperands(CallResolver.getTypes(call.arguments()))
                                .applyToType(signature.results().get(index).resolveType(elementType))))
                .toList();
    }

    /** Returns the function's rows for one input row. They are computed as the iterator advances. */
    public Iterator<Batch> evaluateRow(Batch batch, int rowIndex) {
        Batch row = batch.select(new int[] {rowIndex}, 1);
        ColumnVector[] vectors = argumentEvaluators.stream()
                .map(evaluator -> evaluator.evaluate(row))
                .toArray(ColumnVector[]::new);
        Iterator<?> rows =
                arguments.loadRow(vectors, 0) ? generator.generateRows(arguments) : Collections.emptyIterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return rows.hasNext();
            }

            @Override
            public Batch next() {
                return collectBatch(rows);
            }
        };
    }

    private Batch collectBatch(Iterator<?> rows) {
        List<@Nullable Object> collected = new ArrayList<>();
        do {
            collected.add(rows.next());
        } while (collected.size() < Batch.TARGET_ROW_COUNT && rows.hasNext());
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
