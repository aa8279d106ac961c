package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates a batch in slices if its computed strings would take megabytes, as those of repeat() can. */
final class SlicingEvaluator implements Evaluator {
    private final Evaluator evaluator;
    private final DataType type;

    private SlicingEvaluator(Evaluator evaluator, DataType type) {
        this.evaluator = evaluator;
        this.type = type;
    }

    /** Returns {@code evaluator} itself if {@code expression} computes no string and has no call with many arguments. */
    static Evaluator wrapIfNeeded(Evaluator evaluator, Expression expression) {
        boolean mayNeedSlices = Expressions.containsNode(
                expression,
                node -> node instanceof Expression.Call call
                        && (call.arguments().size() > ExpressionCompiler.MAX_UNRESERVED_ARGUMENT_COUNT
                                || (call.type().getPhysicalType() == PhysicalType.BYTES
                                        && call.type().kind() != TypeKind.NUMERIC)));
        return mayNeedSlices ? new SlicingEvaluator(evaluator, expression.type()) : evaluator;
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        ColumnVector whole = tryApply(batch, evaluator::evaluate);
        if (whole != null) {
            return whole;
        }
        VectorBuilder result = new VectorBuilder(type, batch.rowCount());
        int sliceRowCount = batch.rowCount() / 2;
        while (result.getRowCount() < batch.rowCount()) {
            int rowCount = Math.min(sliceRowCount, batch.rowCount() - result.getRowCount());
            ColumnVector slice = tryApply(
                    batch.select(Vectors.createRange(result.getRowCount(), rowCount), rowCount), evaluator::evaluate);
            if (slice == null) {
                sliceRowCount = rowCount / 2;
            } else {
                result.appendAll(slice, rowCount);
                ThreadBudget.reserveForVector(result.getRetainedBytes(), 2);
            }
        }
        return result.build();
    }

    @Override
    public int filter(Batch batch, int[] selection) {
        Integer count = tryApply(batch, whole -> evaluator.filter(whole, selection));
        return count != null ? count : Evaluator.super.filter(batch, selection);
    }

    /** Returns null if {@code batch} has several rows and computes too long a vector. */
    private static <T> @Nullable T tryApply(Batch batch, Function<Batch, T> action) {
        ThreadBudget budget = ThreadBudget.findCurrent();
        if (batch.rowCount() <= 1 || budget == null) {
            return action.apply(batch);
        }
        boolean wasRefusing = budget.setRefusesLongVectors(true);
        try {
            return action.apply(batch);
        } catch (LivemirrorException e) {
            if (e.getSqlState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return null;
        } finally {
            budget.setRefusesLongVectors(wasRefusing);
        }
    }
}
