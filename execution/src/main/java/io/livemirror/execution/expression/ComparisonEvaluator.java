package io.livemirror.execution.expression;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.function.LongArithmetic;
import io.livemirror.execution.function.ResultArrays;
import io.livemirror.execution.function.RowKernels;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares two vectors through their order keys. The loops over longs have no branches, so they are vectorized. */
final class ComparisonEvaluator implements Evaluator {
    private static final int MIN_ROWS_PER_PAIR = 4;

    private final ComparisonOperator operator;
    private final DataType leftType;
    private final DataType rightType;
    private final Evaluator leftEvaluator;
    private final Evaluator rightEvaluator;

    ComparisonEvaluator(Comparison comparison, ExpressionCompiler compiler) {
        operator = comparison.operator();
        UnaryOperator<DataType> keyType =
                !operator.dependsOnOrder() ? ValueOrder::getEqualityType : UnaryOperator.identity();
        leftType = keyType.apply(comparison.left().type());
        rightType = keyType.apply(comparison.right().type());
        leftEvaluator = compiler.compileNode(comparison.left());
        rightEvaluator = compiler.compileNode(comparison.right());
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        ColumnVector left = leftEvaluator.evaluate(batch);
        ColumnVector right = rightEvaluator.evaluate(batch);
        boolean[] nulls = RowKernels.mergeNulls(left, right, rowCount);
        long[] results = leftType.kind() == TypeKind.NUMERIC
                ? compareNumerics(left, right, nulls, rowCount)
                : leftType.kind() == TypeKind.INTERVAL
                        ? compareIntervals(
                                Vectors.toBytes(left, rowCount), Vectors.toBytes(right, rowCount), nulls, rowCount)
                        : ValueOrder.needsComparator(leftType)
                                ? compareRows(left, right, nulls, rowCount)
                                : compareKeys(
                                        ValueOrder.toKeyVector(leftType, left, rowCount),
                                        ValueOrder.toKeyVector(rightType, right, rowCount),
                                        nulls,
                                        rowCount);
        if (nulls == null || operator.isStrict()) {
            return new LongVector(results, nulls);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls[rowIndex]) {
                results[rowIndex] =
                        operator.acceptsOrder(left.isNull(rowIndex) == right.isNull(rowIndex) ? 0 : 1) ? 1 : 0;
            }
        }
        return new LongVector(results, null);
    }

    private long[] compareRows(ColumnVector left, ColumnVector right, boolean @Nullable [] nulls, int rowCount) {
        long[] results = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] =
                        operator.acceptsOrder(ValueOrder.compare(leftType, left, rowIndex, right, rowIndex)) ? 1 : 0;
            }
        }
        return results;
    }

    private long[] compareNumerics(ColumnVector left, ColumnVector right, boolean @Nullable [] nulls, int rowCount) {
        if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            int scale = Math.max(leftLongs.scale(), rightLongs.scale());
            LongVector leftScaled = LongArithmetic.increaseScale(leftLongs, rowCount, scale);
            LongVector rightScaled = LongArithmetic.increaseScale(rightLongs, rowCount, scale);
            if (leftScaled != null && rightScaled != null) {
                return compareKeys(leftScaled, rightScaled, nulls, rowCount);
            }
        }
        long[] results = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] =
                        operator.acceptsOrder(NumericVectors.compareRows(left, rowIndex, right, rowIndex)) ? 1 : 0;
            }
        }
        return results;
    }

    private long[] compareIntervals(BytesVector left, BytesVector right, boolean @Nullable [] nulls, int rowCount) {
        long[] orders = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                orders[rowIndex] = Interval.fromBytes(left.data(), left.starts()[rowIndex], Interval.BYTES)
                        .compareTo(Interval.fromBytes(right.data(), right.starts()[rowIndex], Interval.BYTES));
            }
        }
        return compareKeys(new LongVector(orders, null), new LongVector(new long[rowCount], null), nulls, rowCount);
    }

    private long[] compareKeys(ColumnVector left, ColumnVector right, boolean @Nullable [] nulls, int rowCount) {
        if (left instanceof DictionaryVector leftCodes
                && right instanceof DictionaryVector rightCodes
                && (long) leftCodes.dictionarySize() * rightCodes.dictionarySize() <= rowCount / MIN_ROWS_PER_PAIR) {
            return compareCodes(leftCodes, rightCodes, nulls, rowCount);
        }
        if (!(left instanceof LongVector leftLongs)) {
            return compareBytes(Vectors.toBytes(left, rowCount), Vectors.toBytes(right, rowCount), nulls, rowCount);
        }
        long[] leftValues = leftLongs.values();
        long[] rightValues = ((LongVector) right).values();
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> testDifferent(leftValues, rightValues, 1, rowCount);
            case NOT_EQUAL, DISTINCT -> testDifferent(leftValues, rightValues, 0, rowCount);
            case LESS -> testLess(leftValues, rightValues, 0, rowCount);
            case GREATER_OR_EQUAL -> testLess(leftValues, rightValues, 1, rowCount);
            case GREATER -> testLess(rightValues, leftValues, 0, rowCount);
            case LESS_OR_EQUAL -> testLess(rightValues, leftValues, 1, rowCount);
        };
    }

    /** Compares each pair of dictionary entries once. */
    private long[] compareCodes(
            DictionaryVector left, DictionaryVector right, boolean @Nullable [] nulls, int rowCount) {
        int rightSize = right.dictionarySize();
        int pairCount = left.dictionarySize() * rightSize;
        int[] leftEntries = new int[pairCount];
        int[] rightEntries = new int[pairCount];
        for (int pair = 0; pair < pairCount; pair++) {
            leftEntries[pair] = pair / rightSize;
            rightEntries[pair] = pair % rightSize;
        }
        long[] pairResults = compareBytes(
                left.dictionary().select(leftEntries, pairCount),
                right.dictionary().select(rightEntries, pairCount),
                null,
                pairCount);
        int[] leftCodes = left.codes();
        int[] rightCodes = right.codes();
        long[] results = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] = pairResults[leftCodes[rowIndex] * rightSize + rightCodes[rowIndex]];
            }
        }
        return results;
    }

    private static long[] testDifferent(long[] first, long[] second, long negation, int rowCount) {
        long[] results = ResultArrays.allocateLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = first[rowIndex] ^ second[rowIndex];
            results[rowIndex] = ((difference | -difference) >>> 63) ^ negation;
        }
        return results;
    }

    /** Takes the sign of the difference, corrected for overflow (Hacker's Delight, section 2-12). */
    private static long[] testLess(long[] first, long[] second, long negation, int rowCount) {
        long[] results = ResultArrays.allocateLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long minuend = first[rowIndex];
            long difference = minuend - second[rowIndex];
            results[rowIndex] =
                    ((difference ^ ((minuend ^ second[rowIndex]) & (difference ^ minuend))) >>> 63) ^ negation;
        }
        return results;
    }

    private long[] compareBytes(BytesVector left, BytesVector right, boolean @Nullable [] nulls, int rowCount) {
        boolean testsEquality = !operator.dependsOnOrder();
        long[] resultByOrder = IntStream.of(-1, 0, 1)
                .mapToLong(order -> operator.acceptsOrder(order) ? 1 : 0)
                .toArray();
        long[] results = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                int leftStart = left.starts()[rowIndex];
                int leftLength = left.lengths()[rowIndex];
                int rightStart = right.starts()[rowIndex];
                int rightLength = right.lengths()[rowIndex];
                int order = testsEquality && leftLength != rightLength
                        ? 1
                        : ByteArrays.compareRanges(
                                left.data(), leftStart, leftLength, right.data(), rightStart, rightLength);
                results[rowIndex] = resultByOrder[Integer.signum(order) + 1];
            }
        }
        return results;
    }
}
