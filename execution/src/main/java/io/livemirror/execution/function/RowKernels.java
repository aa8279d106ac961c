package io.livemirror.execution.function;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds kernels from functions of one row. They skip null rows, whose values are unspecified. */
public final class RowKernels {
    /** A function of a shorter byte string is too quick to need a cancellation check. */
    private static final int MIN_CHECKED_LENGTH = 1024;

    private static final int MIN_SEARCH_COUNT = 32;
    private static final int MIN_CACHED_ROW_COUNT = 256;
    private static final int CACHE_SLOT_COUNT = 4096;

    private RowKernels() {}

    static Kernel.Factory fromRowFunction(RowFunction function, boolean strict) {
        return (call, context) -> {
            Arguments arguments = new Arguments(call, context);
            return (vectors, rowCount) -> {
                @Nullable Object[] results = new Object[rowCount];
                long byteCount = 0;
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    // One call, such as a regular expression match, can take a second.
                    ThreadBudget.checkCancellation();
                    if (arguments.loadRow(vectors, rowIndex) || !strict) {
                        results[rowIndex] = Values.compactValue(function.apply(arguments));
                        byteCount += Values.estimateLength(results[rowIndex]);
                        Values.checkByteCount(byteCount);
                    }
                }
                return Values.createVector(call.type(), results, rowCount);
            };
        };
    }

    static Kernel fromLongFunction(LongUnaryOperator function) {
        return (arguments, rowCount) -> mapLongs((LongVector) arguments[0], rowCount, function, 0);
    }

    /** Returns a kernel that remembers the results of a slow function of its last argument, which has close values, such as dates. */
    static Kernel fromCachedFunction(LongUnaryOperator function, int resultScale) {
        return new Kernel() {
            // An argument and its result for each slot. It is allocated for the first large batch.
            private long[] entries = {};

            @Override
            public LongVector apply(ColumnVector[] arguments, int rowCount) {
                LongVector input = (LongVector) arguments[arguments.length - 1];
                if (rowCount < MIN_CACHED_ROW_COUNT) {
                    return mapLongs(input, rowCount, function, resultScale);
                }
                if (entries.length == 0) {
                    ThreadBudget.holdBytes(2L * Long.BYTES * CACHE_SLOT_COUNT);
                    entries = new long[2 * CACHE_SLOT_COUNT];
                    // No initial entry is an argument that maps to its slot.
                    entries[0] = 1;
                }
                long[] results = ResultArrays.repeatLong(0, rowCount);
                for (int row = 0; row < rowCount; row++) {
                    long value = input.values()[row];
                    int offset = 2 * ((int) value & (CACHE_SLOT_COUNT - 1));
                    if (entries[offset] != value && !input.isNull(row)) {
                        entries[offset + 1] = function.applyAsLong(value);
                        entries[offset] = value;
                    }
                    results[row] = entries[offset + 1];
                }
                return new LongVector(results, input.nulls(), resultScale);
            }
        };
    }

    static LongVector mapLongs(LongVector input, int rowCount, LongUnaryOperator function, int resultScale) {
        long[] values = input.values();
        boolean[] nulls = input.nulls();
        long[] results = ResultArrays.repeatLong(0, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] = function.applyAsLong(values[rowIndex]);
            }
        }
        return new LongVector(results, nulls, resultScale);
    }

    static Kernel fromLongOperator(LongBinaryOperator function) {
        return (arguments, rowCount) ->
                combineLongs((LongVector) arguments[0], (LongVector) arguments[1], rowCount, function, 0);
    }

    static LongVector combineLongs(
            LongVector left, LongVector right, int rowCount, LongBinaryOperator function, int resultScale) {
        long[] leftValues = left.values();
        long[] rightValues = right.values();
        boolean[] nulls = mergeNulls(left, right, rowCount);
        long[] results = ResultArrays.repeatLong(0, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] = function.applyAsLong(leftValues[rowIndex], rightValues[rowIndex]);
            }
        }
        return new LongVector(results, nulls, resultScale);
    }

    /** A function of a byte string whose result is a long. */
    @FunctionalInterface
    interface SliceToLongFunction {
        long apply(byte[] data, int start, int length);
    }

    static Kernel fromSliceFunction(SliceToLongFunction function) {
        return fromSliceFunction(function, SubstringSearch.EMPTY, 0);
    }

    /**
     * Gives {@code resultIfAbsent} to rows that do not contain {@code requiredText}. If the strings follow one another, one
     * search skips all rows up to the next occurrence. {@code function} may still receive any row.
     */
    static Kernel fromSliceFunction(SliceToLongFunction function, SubstringSearch requiredText, long resultIfAbsent) {
        return (arguments, rowCount) -> {
            BytesVector input = Vectors.toBytes(arguments[0], rowCount);
            byte[] data = input.data();
            int[] starts = input.starts();
            int[] lengths = input.lengths();
            boolean[] nulls = input.nulls();
            long[] results = ResultArrays.repeatLong(0, rowCount);
            int spanEnd = requiredText.getLength() == 0 ? 0 : findDenseSpanEnd(starts, lengths, rowCount);
            int occurrence = -1;
            int searchCount = 0;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                // If most rows have the text, the search only repeats the function's work.
                if (spanEnd > 0 && occurrence < starts[rowIndex] && ++searchCount > MIN_SEARCH_COUNT + rowIndex / 2) {
                    spanEnd = 0;
                }
                if (spanEnd > 0 && occurrence < starts[rowIndex]) {
                    occurrence = requiredText.findFirst(data, starts[rowIndex], spanEnd) & Integer.MAX_VALUE;
                }
                if (occurrence >= starts[rowIndex] + lengths[rowIndex]) {
                    results[rowIndex] = resultIfAbsent;
                } else if (nulls == null || !nulls[rowIndex]) {
                    if (lengths[rowIndex] >= MIN_CHECKED_LENGTH) {
                        ThreadBudget.checkCancellation();
                    }
                    results[rowIndex] = function.apply(data, starts[rowIndex], lengths[rowIndex]);
                }
            }
            return new LongVector(results, input.nulls());
        };
    }

    /** Returns the end of the last string if they are in ascending order and fill much of their span, and otherwise 0. */
    private static int findDenseSpanEnd(int[] starts, int[] lengths, int rowCount) {
        int gapBits = 0;
        int byteCount = 0;
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            gapBits |= starts[rowIndex] - starts[rowIndex - 1] - lengths[rowIndex - 1];
            byteCount += lengths[rowIndex];
        }
        if (rowCount == 0 || gapBits < 0) {
            return 0;
        }
        int end = starts[rowCount - 1] + lengths[rowCount - 1];
        return end - starts[0] <= 4L * byteCount ? end : 0;
    }

    /** Returns the rows that are null in either vector. The result may be one of their own arrays. */
    public static boolean @Nullable [] mergeNulls(ColumnVector left, ColumnVector right, int rowCount) {
        boolean[] leftNulls = left.nulls();
        boolean[] rightNulls = right.nulls();
        if (leftNulls == null || rightNulls == null) {
            return leftNulls == null ? rightNulls : leftNulls;
        }
        boolean[] merged = Arrays.copyOf(leftNulls, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            merged[rowIndex] |= rightNulls[rowIndex];
        }
        return merged;
    }

    /** Returns the argument's boxed value if it is a constant other than null. */
    static @Nullable Object findConstant(Call call, int argumentIndex) {
        return call.arguments().get(argumentIndex) instanceof Literal literal ? Literals.toObject(literal) : null;
    }
}
