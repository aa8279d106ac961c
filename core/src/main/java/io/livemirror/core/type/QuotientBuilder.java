package io.livemirror.core.type;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** Builds a vector of the results of {@link Numeric#divide}, computed with 128-bit integers where they suffice. */
public final class QuotientBuilder {
    private static final int MAX_RESULT_DIGITS = 37;
    private static final long MAX_OPERAND = Numeric.getPowerOfTen(DataType.MAX_LONG_PRECISION - 1);

    private final VectorBuilder results;
    private final byte[] encoded = new byte[Numeric.HEADER_LENGTH + 2 * Long.BYTES + ByteArrays.COPY_PADDING];

    public QuotientBuilder(int expectedRowCount) {
        results = new VectorBuilder(DataType.NUMERIC, expectedRowCount);
    }

    public void appendValue(@Nullable Numeric value) {
        if (value == null) {
            results.appendNull();
        } else {
            results.appendBytes(value.toBytes());
        }
    }

    /** Appends the quotient of two unscaled values. Returns false, with no effect, for large ones or a zero divisor. */
    public boolean tryAppendQuotient(long dividend, int dividendScale, long divisor, int divisorScale) {
        return tryAppend(dividend, dividendScale, divisor, divisorScale, false);
    }

    /** Like {@link #tryAppendQuotient}, but appends the square root of a positive quotient, rounded to the same scale. */
    public boolean tryAppendRootOfQuotient(long dividend, int dividendScale, long divisor) {
        return tryAppend(dividend, dividendScale, divisor, 0, true);
    }

    private boolean tryAppend(long dividend, int dividendScale, long divisor, int divisorScale, boolean takesRoot) {
        long numerator = Math.abs(dividend);
        long denominator = Math.abs(divisor);
        if (numerator < 0 || numerator >= MAX_OPERAND || denominator <= 0 || denominator >= MAX_OPERAND) {
            return false;
        }
        int numeratorDigits = NumericVectors.countDigits(numerator);
        int denominatorDigits = NumericVectors.countDigits(denominator);
        int numeratorWeight = numerator == 0 ? 0 : (numeratorDigits - dividendScale - 1) >> 2;
        int denominatorWeight = (denominatorDigits - divisorScale - 1) >> 2;
        boolean borrows = getLeadingDigit(numerator, dividendScale + 4 * numeratorWeight)
                <= getLeadingDigit(denominator, divisorScale + 4 * denominatorWeight);
        int scale = Numeric.selectResultScale(
                4 * (numeratorWeight - denominatorWeight - (borrows ? 1 : 0)), Math.max(dividendScale, divisorScale));
        int remainingDigits = scale - dividendScale + divisorScale;
        if (numeratorDigits + remainingDigits - denominatorDigits + (takesRoot ? scale : 0) >= MAX_RESULT_DIGITS) {
            return false;
        }
        // Long division, with as many digits per step as a long holds.
        long high = 0;
        long low = numerator / denominator;
        long remainder = numerator - low * denominator;
        while (remainingDigits > 0) {
            int stepDigits = Math.min(remainingDigits, DataType.MAX_LONG_PRECISION - denominatorDigits);
            long factor = Numeric.getPowerOfTen(stepDigits);
            long digits = remainder * factor / denominator;
            remainder = remainder * factor - digits * denominator;
            high = high * factor + Math.unsignedMultiplyHigh(low, factor);
            low = low * factor + digits;
            high += Long.compareUnsigned(low, digits) < 0 ? 1 : 0;
            remainingDigits -= stepDigits;
        }
        long increment = (denominator - 1 - 2 * remainder) >>> (Long.SIZE - 1);
        low += increment;
        high += low == 0 ? increment : 0;
        if (takesRoot) {
            appendWide(0, computeRoot(high, low, scale), scale);
        } else if ((dividend ^ divisor) < 0) {
            appendWide(low == 0 ? -high : ~high, -low, scale);
        } else {
            appendWide(high, low, scale);
        }
        return true;
    }

    /** Returns the integer nearest to the root of a 128-bit value times 10 to the power of {@code exponent}. That product is at most 10^37. */
    private static long computeRoot(long high, long low, int exponent) {
        for (int remaining = exponent; remaining > 0; remaining -= DataType.MAX_LONG_PRECISION) {
            long factor = Numeric.getPowerOfTen(Math.min(remaining, DataType.MAX_LONG_PRECISION));
            high = high * factor + Math.unsignedMultiplyHigh(low, factor);
            low *= factor;
        }
        long root = (long) Math.sqrt(approximateValue(high, low));
        // The estimate has 52 exact bits, and one Newton step leaves an error of at most 1.
        long differenceHigh =
                high - Math.multiplyHigh(root, root) - (Long.compareUnsigned(low, root * root) < 0 ? 1 : 0);
        root += Math.round(approximateValue(differenceHigh, low - root * root) / (2.0 * (double) root));
        long difference = low - root * root;
        return difference > root ? root + 1 : difference <= -root ? root - 1 : root;
    }

    private static double approximateValue(long high, long low) {
        return 0x1p64 * (double) (high + (low >>> (Long.SIZE - 1))) + (double) low;
    }

    /** Returns the first base-10,000 digit, which ends {@code shift} decimal digits before the end of {@code magnitude}. */
    static long getLeadingDigit(long magnitude, int shift) {
        return shift >= 0 ? magnitude / Numeric.getPowerOfTen(shift) : magnitude * Numeric.getPowerOfTen(-shift);
    }

    private void appendWide(long high, long low, int scale) {
        long sign = high >> (Long.SIZE - 1);
        int signBitCount = high == sign
                ? Long.SIZE + Long.numberOfLeadingZeros(low ^ sign)
                : Long.numberOfLeadingZeros(high ^ sign);
        int start = (signBitCount - 1) / Byte.SIZE;
        ByteArrays.putLong(encoded, Numeric.HEADER_LENGTH, Long.reverseBytes(high));
        ByteArrays.putLong(encoded, Numeric.HEADER_LENGTH + Long.BYTES, Long.reverseBytes(low));
        Numeric.writeHeader(encoded, start, scale);
        results.appendBytes(encoded, start, Numeric.HEADER_LENGTH + 2 * Long.BYTES - start);
    }

    public ColumnVector build() {
        return NumericVectors.narrowVector(results.build(), results.getRowCount());
    }
}
