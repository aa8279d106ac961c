package io.livemirror.execution.operator.join;

import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.ValueRange;
import io.livemirror.execution.plan.JoinKey;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Turns the leading keys of a row into the 64-bit code of a {@link JoinIndex}. Fixed-width keys whose ranges on the
 * build side fit 63 bits together are packed, so that equal codes mean equal keys. Other keys are hashed.
 */
final class KeyEncoding {
    /** The code of a probe row with a key outside the build side's range. Packed codes are not negative. */
    private static final long NO_MATCH_CODE = -1;

    private final int keyCount;
    private final long[] minimums;
    private final long[] valueCounts;
    private final boolean isExact;

    KeyEncoding(
            JoinDefinition definition, ColumnVector[] buildKeys, int keyCount, int rowCount, OperatorContext context) {
        this.keyCount = keyCount;
        minimums = new long[keyCount];
        valueCounts = new long[keyCount];
        boolean isPackable = IntStream.range(0, keyCount)
                .allMatch(index -> definition.keys.get(index).nullMode() != JoinKey.NullMode.EQUAL
                        && definition.rightKeys.keyTypes().get(index).getPhysicalType() == PhysicalType.LONG);
        int bitCount = 0;
        for (int index = 0; isPackable && keyCount > 1 && index < keyCount; index++) {
            LongVector key = (LongVector) buildKeys[index];
            ValueRange range = ValueRange.findRange(key.values(), key.nulls(), rowCount, context);
            minimums[index] = range.minimum();
            valueCounts[index] = range.maximum() - range.minimum() + 1;
            bitCount += Long.SIZE - Long.numberOfLeadingZeros(range.maximum() - range.minimum());
        }
        isExact = isPackable && bitCount < Long.SIZE - 1;
    }

    /** Returns whether equal codes mean equal keys, for rows without nulls. */
    boolean isExact() {
        return isExact;
    }

    /** Returns whether the only key is its own code. */
    boolean isIdentity() {
        return isExact && keyCount == 1;
    }

    /** Writes the codes of the rows from {@code start} to before {@code end}, unless this {@link #isIdentity}. */
    void computeCodes(ColumnVector[] keys, int start, int end, long[] codes) {
        if (!isExact) {
            KeyHashes.hashRange(Arrays.copyOf(keys, keyCount), start, end, codes);
            return;
        }
        Arrays.fill(codes, start, end, 0);
        for (int index = 0; index < keyCount; index++) {
            long[] values = ((LongVector) keys[index]).values();
            long minimum = minimums[index];
            long valueCount = valueCounts[index];
            for (int row = start; row < end; row++) {
                long digit = values[row] - minimum;
                boolean isInRange = Long.compareUnsigned(digit, valueCount) < 0 && codes[row] != NO_MATCH_CODE;
                codes[row] = isInRange ? codes[row] * valueCount + digit : NO_MATCH_CODE;
            }
        }
    }
}
