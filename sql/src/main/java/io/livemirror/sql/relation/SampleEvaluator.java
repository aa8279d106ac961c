package io.livemirror.sql.relation;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.KeyColumns;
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

    /** A function can be arbitrarily slow, so an expression with one is abandoned after this long, and its batches start small. */
    private static final long MAX_FUNCTION_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Each evaluated row extends that by more than an ordinary function takes before it is compiled. */
    private static final long FUNCTION_NANOS_PER_ROW = 2000;

    private static final int FIRST_SLICE_ROW_COUNT = 4;

    private static final int MAX_MEMOIZED_COUNT = 256;

    private final RowSample sample;
    private final EvaluationContext context;
    private final Map<Expression, Optional<LongVector>> codes = new HashMap<>();
    private long evaluationNanos;
    private int[] allRows = {};

    public SampleEvaluator(RowSample sample, EvaluationContext context) {
        this.sample = sample;
        this.context = context;
    }

    public int getRowCount() {
        return sample.rowCount();
    }

    /** Returns the indexes of all rows, which the caller must not modify. */
    public int[] getAllRows() {
        if (allRows.length == 0) {
            allRows = Vectors.createRange(0, sample.rowCount());
        }
        return allRows;
    }

    public boolean isComplete() {
        return sample.isComplete();
    }

    /** Returns an estimate about unfiltered columns of this sample and {@code other}, which later statements reuse. A collision only costs time. */
    public double memoizeEstimate(List<?> columnIds, SampleEvaluator other, DoubleSupplier estimator) {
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
        return codes.computeIfAbsent(value, _ -> Optional.ofNullable(findOrComputeCodes(value)))
                .orElse(null);
    }

    private @Nullable LongVector findOrComputeCodes(Expression value) {
        return value instanceof Expression.ColumnReference column && sample.decodedBytes() > 0
                ? sample.columnCodes().computeIfAbsent(column.index() - 1, _ -> tryComputeCodes(value))
                : tryComputeCodes(value);
    }

    private @Nullable LongVector tryComputeCodes(Expression value) {
        int[] indexes = Expressions.findColumns(value).stream().toArray();
        if (indexes.length == 0
                || Arrays.stream(indexes)
                        .anyMatch(index -> sample.columns()
                                .getOrDefault(index - 1, List.of())
                                .isEmpty())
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
                    value,
                    indexes,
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
            Evaluator evaluator, Expression value, int[] columnIndexes, long deadlineNanos) {
        long[] values = new long[sample.rowCount()];
        boolean[] nulls = null;
        boolean maybeSlow = Expressions.canFail(value);
        int firstRow = 0;
        for (int batchIndex = 0; firstRow < values.length; batchIndex++) {
            Batch batch = readBatch(columnIndexes, batchIndex);
            for (int start = 0; start < batch.rowCount(); ) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    return null;
                }
                int rowCount = maybeSlow
                        ? Math.min(batch.rowCount() - start, FIRST_SLICE_ROW_COUNT + firstRow)
                        : batch.rowCount();
                ColumnVector result = evaluator.evaluate(
                        rowCount == batch.rowCount()
                                ? batch
                                : batch.select(Vectors.createRange(start, rowCount), rowCount));
                System.arraycopy(
                        result instanceof LongVector longs
                                ? longs.values()
                                : KeyColumns.ofAllColumns(List.of(value.type()))
                                        .computeHashes(new Batch(new ColumnVector[] {result}, rowCount)),
                        0,
                        values,
                        firstRow,
                        rowCount);
                boolean[] resultNulls = result.nulls();
                if (resultNulls != null) {
                    nulls = nulls == null ? new boolean[values.length] : nulls;
                    System.arraycopy(resultNulls, 0, nulls, firstRow, rowCount);
                }
                // The first slice also loads classes.
                if (maybeSlow && firstRow == 0) {
                    deadlineNanos = System.nanoTime() + MAX_FUNCTION_NANOS;
                }
                firstRow += rowCount;
                start += rowCount;
                deadlineNanos += FUNCTION_NANOS_PER_ROW * rowCount;
            }
        }
        return new LongVector(values, nulls);
    }

    private Batch readBatch(int[] columnIndexes, int batchIndex) {
        List<Batch> parts = Arrays.stream(columnIndexes)
                .mapToObj(index -> sample.readBatch(index - 1, batchIndex))
                .toList();
        return new Batch(
                parts.stream().map(part -> part.columns()[0]).toArray(ColumnVector[]::new),
                parts.getFirst().rowCount());
    }
}
