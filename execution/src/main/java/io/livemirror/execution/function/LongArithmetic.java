package io.livemirror.execution.function;

import io.livemirror.core.type.Numeric;
import io.livemirror.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on arrays of longs, in loops that the JIT compiler vectorizes. Instead of testing each row for overflow,
 * a loop ORs the operands' magnitudes together, and returns null if those bounds cannot rule overflow out. The caller
 * then repeats the batch with exact checks. Numeric NaN is the greatest long, so it always takes that path.
 */
public final class LongArithmetic {
    /** The magnitude, in bits, below which a sum of two values can neither overflow nor equal numeric NaN. */
    static final int SAFE_BITS = 61;

    private LongArithmetic() {}

    /** Returns the number of bits, without the sign, that holds each of the first {@code count} values. */
    public static int measureBits(long[] values, int count) {
        long magnitudes = 0;
        for (int index = 0; index < count; index++) {
            magnitudes |= values[index] ^ (values[index] >> 63);
        }
        return countBits(magnitudes);
    }

    private static int countBits(long magnitude) {
        return Long.SIZE - Long.numberOfLeadingZeros(magnitude);
    }

    /** Returns {@code left * leftFactor + right * rightFactor}, or null if a term may need more than {@code maxBits}. */
    static long @Nullable [] addScaled(
            long[] left, long leftFactor, long[] right, long rightFactor, int count, int maxBits) {
        long[] results = ResultArrays.allocateLongs(count);
        long leftMagnitudes = 0;
        long rightMagnitudes = 0;
        for (int index = 0; index < count; index++) {
            long leftValue = left[index];
            long rightValue = right[index];
            results[index] = leftValue * leftFactor + rightValue * rightFactor;
            leftMagnitudes |= leftValue ^ (leftValue >> 63);
            rightMagnitudes |= rightValue ^ (rightValue >> 63);
        }
        boolean isSafe = countBits(leftMagnitudes) + countBits(leftFactor - 1) <= maxBits
                && countBits(rightMagnitudes) + countBits(Math.abs(rightFactor) - 1) <= maxBits;
        return isSafe ? results : null;
    }

    /** Returns {@code values * factor + offset}, or null if a term may need more than {@code maxBits}. */
    static long @Nullable [] applyAffine(long[] values, long factor, long offset, int count, int maxBits) {
        long[] results = ResultArrays.allocateLongs(count);
        long magnitudes = 0;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            results[index] = value * factor + offset;
            magnitudes |= value ^ (value >> 63);
        }
        boolean isSafe = countBits(magnitudes) + countBits(factor ^ (factor >> 63)) <= maxBits
                && countBits(offset ^ (offset >> 63)) <= maxBits;
        return isSafe ? results : null;
    }

    /** Returns the products, or null if one may need more than {@code maxBits}. */
    static long @Nullable [] multiply(long[] left, long[] right, int count, int maxBits) {
        long[] results = ResultArrays.allocateLongs(count);
        long leftMagnitudes = 0;
        long rightMagnitudes = 0;
        for (int index = 0; index < count; index++) {
            long leftValue = left[index];
            long rightValue = right[index];
            results[index] = leftValue * rightValue;
            leftMagnitudes |= leftValue ^ (leftValue >> 63);
            rightMagnitudes |= rightValue ^ (rightValue >> 63);
        }
        return countBits(leftMagnitudes) + countBits(rightMagnitudes) <= maxBits ? results : null;
    }

    /** Returns {@code vector} with a {@code scale} that is not smaller, or null if a value may not fit or is NaN. */
    public static @Nullable LongVector increaseScale(LongVector vector, int count, int scale) {
        if (scale == vector.scale()) {
            return vector;
        }
        long factor = Numeric.getPowerOfTen(scale - vector.scale());
        long[] values = vector.values();
        if (measureBits(values, count) + countBits(factor) > SAFE_BITS + 1) {
            return null;
        }
        long[] results = ResultArrays.allocateLongs(count);
        for (int index = 0; index < count; index++) {
            results[index] = values[index] * factor;
        }
        return new LongVector(results, vector.nulls(), scale);
    }

    /** Divides by a positive {@code divisor} and rounds half away from zero. */
    static long divideRounded(long value, long divisor) {
        long quotient = value / divisor;
        return Math.abs(value - quotient * divisor) * 2 >= divisor ? quotient + Long.signum(value) : quotient;
    }
}
