package io.livemirror.sql.relation;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.KeyColumns;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions on a {@link RowSample} while one statement is planned. A column's index in them is its id plus 1. */
public final class SampleEvaluator {
    /** Bounds the planning time of costly expressions. */
    private static final long MAX_EVALUATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MAX_MEMOIZED_COUNT = 64;

    private final RowSample sample;
    private final EvaluationContext context;
    private final Map<Expression, Optional<LongVector>> codes = new HashMap<>();
    private long evaluationNanos;

    public SampleEvaluator(RowSample sample, EvaluationContext context) {
        this.sample = sample;
        this.context = context;
    }

    public int getRowCount() {
        return sample.rowCount();
    }

    public boolean isComplete() {
        return sample.isComplete();
    }

    /** Returns an estimate about unfiltered columns of this sample and {@code other}, which later statements reuse. A collision only costs time. */
    public double memoizeEstimate(List<Integer> columnIds, SampleEvaluator other, DoubleSupplier estimator) {
        List<Object> key = List.of(columnIds, System.identityHashCode(other.sample));
        Double estimate = sample.estimates().get(key);
        if (estimate == null) {
            estimate = estimator.getAsDouble();
            if (sample.estimates().size() < MAX_MEMOIZED_COUNT && estimate > 0) {
                sample.estimates().put(key, estimate);
            }
        }
        return estimate;
    }

    /** Returns each row's value if that is a long, and otherwise its hash. Returns null if the value is unknown or fails on a row. */
    public @Nullable LongVector findCodes(Expression value) {
        return codes.computeIfAbsent(value, _ -> Optional.ofNullable(tryComputeCodes(value)))
                .orElse(null);
    }

    private @Nullable LongVector tryComputeCodes(Expression value) {
        int[] indexes = Expressions.findColumns(value).stream().toArray();
        List<List<byte[]>> columns = Arrays.stream(indexes)
                .mapToObj(index -> sample.columns().getOrDefault(index - 1, List.of()))
                .toList();
        if (columns.isEmpty()
                || columns.stream().anyMatch(List::isEmpty)
                || ExpressionProperties.isVolatile(value)
                || ExpressionProperties.requiresSession(value)
                || Expressions.containsNode(
                        value,
                        node -> node instanceof Expression.Parameter || node instanceof Expression.OuterReference)) {
            return null;
        }
        long startNanos = System.nanoTime();
        try {
            Expression folded = ConstantFolder.fold(
                    Expressions.remapColumns(value, index -> Arrays.binarySearch(indexes, index)), context);
            return tryEvaluate(
                    ExpressionCompiler.compile(folded, context),
                    value.type(),
                    columns,
                    startNanos + MAX_EVALUATION_NANOS - evaluationNanos);
        } catch (RuntimeException _) {
            // The query may never evaluate the row that has failed, and the context has none of a session's services.
            ThreadBudget.checkCancellation();
            return null;
        } finally {
            evaluationNanos += System.nanoTime() - startNanos;
        }
    }

    private @Nullable LongVector tryEvaluate(
            Evaluator evaluator, DataType type, List<List<byte[]>> columns, long deadlineNanos) {
        long[] values = new long[sample.rowCount()];
        boolean[] nulls = new boolean[values.length];
        int firstRow = 0;
        for (int batchIndex = 0; firstRow < values.length; batchIndex++) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return null;
            }
            ColumnVector[] vectors = new ColumnVector[columns.size()];
            int rowCount = 0;
            for (int index = 0; index < vectors.length; index++) {
                Batch column = BatchCodec.decodeBatch(
                        ByteBuffer.wrap(columns.get(index).get(batchIndex)));
                vectors[index] = column.columns()[0];
                rowCount = column.rowCount();
            }
            ColumnVector result = evaluator.evaluate(new Batch(vectors, rowCount));
            System.arraycopy(
                    result instanceof LongVector longs
                            ? longs.values()
                            : KeyColumns.ofAllColumns(List.of(type))
                                    .computeHashes(new Batch(new ColumnVector[] {result}, rowCount)),
                    0,
                    values,
                    firstRow,
                    rowCount);
            boolean[] resultNulls = result.nulls();
            if (resultNulls != null) {
                System.arraycopy(resultNulls, 0, nulls, firstRow, rowCount);
            }
            firstRow += rowCount;
        }
        return new LongVector(values, nulls);
    }
}
