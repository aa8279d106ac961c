package io.livemirror.execution.function;

import io.livemirror.core.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that one operator's expressions reuse from batch to batch. A new array is never in the processor's cache, and costs
 * about ten times the arithmetic on it.
 */
public final class ResultArrays {
    private static final ThreadLocal<@Nullable ResultArrays> CURRENT = new ThreadLocal<>();
    private static final int MIN_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;
    private static final int MAX_ARRAY_COUNT = 8;
    /** A short query, or a cursor that is left after one page, retains no array. */
    private static final int MIN_BATCH_COUNT = 4;

    private final List<long[]> arrays = new ArrayList<>();
    private int usedCount;
    private long batchCount;

    /** Returns at least {@code rowCount} elements of any value. Only an evaluator's result for the current batch may hold them. */
    public static long[] allocateLongs(int rowCount) {
        ResultArrays owner = rowCount >= MIN_ROW_COUNT && rowCount <= Batch.TARGET_ROW_COUNT ? CURRENT.get() : null;
        if (owner == null || owner.usedCount == MAX_ARRAY_COUNT) {
            return new long[rowCount];
        }
        if (owner.usedCount == owner.arrays.size()) {
            owner.arrays.add(new long[Batch.TARGET_ROW_COUNT]);
        }
        return owner.arrays.get(owner.usedCount++);
    }

    /** Like {@link #allocateLongs}, but the first {@code rowCount} elements have {@code value}. */
    static long[] repeatLong(long value, int rowCount) {
        long[] values = allocateLongs(rowCount);
        Arrays.fill(values, 0, rowCount, value);
        return values;
    }

    /** Runs the {@code evaluation} of one batch, which invalidates the result of the previous one. */
    public <T> T evaluateBatch(Supplier<T> evaluation) {
        usedCount = 0;
        return evaluateWith(++batchCount > MIN_BATCH_COUNT ? this : null, evaluation);
    }

    /** Runs an {@code evaluation} whose result is kept for later batches. */
    public static <T> T evaluateRetained(Supplier<T> evaluation) {
        return evaluateWith(null, evaluation);
    }

    private static <T> T evaluateWith(@Nullable ResultArrays owner, Supplier<T> evaluation) {
        ResultArrays previous = CURRENT.get();
        CURRENT.set(owner);
        try {
            return evaluation.get();
        } finally {
            CURRENT.set(previous);
        }
    }
}
