package io.livemirror.core.type;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.math.RoundingMode;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Reads the numerics of a vector without boxing them, whether it holds longs or the byte form. */
public final class NumericVectors {
    /** The scale of a value that is not finite, or that a {@link LongVector} cannot hold. */
    public static final int NO_SCALE = -1;

    public static final int LOW_PART_BYTES = 6;

    private static final long MAX_UNSCALED = Numeric.getPowerOfTen(DataType.MAX_LONG_PRECISION);
    /** Far above the relative error of {@link #approximateValue}. */
    private static final double MIN_DECISIVE_DIFFERENCE = 1e-13;

    private static final double[] INVERSE_POWERS_OF_TEN =
            IntStream.range(0, 64).mapToDouble(scale -> Math.pow(10, -scale)).toArray();
    private static final int MAX_APPROXIMATED_LENGTH = 64;

    private static final long NO_KEY = Long.MIN_VALUE;
    private static final long MAX_KEY_DIGITS = 1L << 56;
    /** A key has this scale if its value is no integer and that scale can hold it. */
    private static final int COMMON_KEY_SCALE = 6;
    /** Modulo 2^64. */
    private static final long INVERSE_OF_FIVE = 0xCCCCCCCCCCCCCCCDL;

    private NumericVectors() {}

    /** Returns the scale of a value in byte form, or {@link #NO_SCALE}. */
    public static int readShortScale(byte[] data, int start, int length) {
        if (length <= Numeric.HEADER_LENGTH || length > Numeric.HEADER_LENGTH + Long.BYTES) {
            return NO_SCALE;
        }
        int scale = readScale(data, start);
        if (length == Numeric.HEADER_LENGTH + Long.BYTES) {
            long unscaled = readUnscaled(data, start, length);
            if (unscaled <= -MAX_UNSCALED || unscaled >= MAX_UNSCALED) {
                return NO_SCALE;
            }
        }
        return scale <= DataType.MAX_LONG_PRECISION ? scale : NO_SCALE;
    }

    /** Returns the digits of a value that has a {@linkplain #readShortScale short scale}. */
    public static long readUnscaled(byte[] data, int start, int length) {
        int byteCount = length - Numeric.HEADER_LENGTH;
        return Long.reverseBytes(ByteArrays.getPartialLong(data, start + Numeric.HEADER_LENGTH, byteCount))
                >> (Long.SIZE - Byte.SIZE * byteCount);
    }

    /** Returns the scale of a finite value in byte form. */
    public static int readScale(byte[] data, int start) {
        return (data[start + 1] & 0xFF) << Byte.SIZE | (data[start + 2] & 0xFF);
    }

    /** Returns whether a value in byte form is {@link #readUnscaled} of all but its last {@link #LOW_PART_BYTES}, followed by {@link #readLowPart}. */
    public static boolean hasTwoParts(byte[] data, int start, int length) {
        int highLength = length - Numeric.HEADER_LENGTH - LOW_PART_BYTES;
        return highLength > 0 && highLength < Long.BYTES && readScale(data, start) < INVERSE_POWERS_OF_TEN.length;
    }

    public static long readLowPart(byte[] data, int start, int length) {
        return Long.reverseBytes(ByteArrays.getLong(data, start + length - Long.BYTES))
                & ((1L << (Byte.SIZE * LOW_PART_BYTES)) - 1);
    }

    /** Returns the values as longs if they all fit and have one scale, and otherwise {@code vector} itself. */
    public static ColumnVector narrowVector(ColumnVector vector, int rowCount) {
        if (vector instanceof LongVector) {
            return vector;
        }
        BytesVector bytes = Vectors.toBytes(vector, rowCount);
        byte[] data = bytes.data();
        long[] values = new long[rowCount];
        int commonScale = NO_SCALE;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!bytes.isNull(rowIndex)) {
                int start = bytes.starts()[rowIndex];
                int length = bytes.lengths()[rowIndex];
                int scale = readShortScale(data, start, length);
                if (scale == NO_SCALE || (scale != commonScale && commonScale != NO_SCALE)) {
                    return vector;
                }
                commonScale = scale;
                values[rowIndex] = readUnscaled(data, start, length);
            }
        }
        return commonScale == NO_SCALE ? vector : new LongVector(values, vector.nulls(), commonScale);
    }

    /**
     * Returns longs that are equal exactly if the values are, at any scale: the digits at one canonical scale, below that
     * scale. A value with too many digits for that gets the number, from 0 to 2^32, that {@code numbering} gives its key.
     */
    public static LongVector toEqualityKeys(ColumnVector vector, int rowCount, ToIntFunction<byte[]> numbering) {
        if (vector instanceof LongVector integers
                && integers.scale() == 0
                && hasShortKeys(integers.values(), rowCount, 1)) {
            return integers;
        }
        if (vector instanceof LongVector longs
                && longs.scale() > 0
                && longs.scale() <= COMMON_KEY_SCALE
                && hasShortKeys(longs.values(), rowCount, Numeric.getPowerOfTen(COMMON_KEY_SCALE - longs.scale()))) {
            return packShortKeys(longs, rowCount);
        }
        long[] keys = new long[rowCount];
        BytesVector bytes = vector instanceof LongVector ? null : Vectors.toBytes(vector, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (vector.isNull(rowIndex)) {
                continue;
            }
            long key = NO_KEY;
            if (vector instanceof LongVector longs) {
                key = packKey(longs.values()[rowIndex], longs.scale());
            } else if (bytes != null) {
                int start = bytes.starts()[rowIndex];
                int scale = readShortScale(bytes.data(), start, bytes.lengths()[rowIndex]);
                key = scale == NO_SCALE
                        ? NO_KEY
                        : packKey(readUnscaled(bytes.data(), start, bytes.lengths()[rowIndex]), scale);
            }
            keys[rowIndex] = key == NO_KEY ? computeWideKey(Numeric.read(vector, rowIndex), numbering) : key;
        }
        return new LongVector(keys, vector.nulls());
    }

    /** Equals {@link #packKey} for each row, without a division or a branch. */
    private static LongVector packShortKeys(LongVector vector, int rowCount) {
        long[] values = vector.values();
        int scale = vector.scale();
        long factor = Numeric.getPowerOfTen(COMMON_KEY_SCALE - scale);
        long maxQuotient = MAX_KEY_DIGITS / Numeric.getPowerOfTen(scale);
        long inverse = 1;
        for (int count = 0; count < scale; count++) {
            inverse *= INVERSE_OF_FIVE;
        }
        long[] keys = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            // The product with a modular inverse is small only for a multiple of the divisor, and is then the quotient.
            long quotient = (values[row] >> scale) * inverse;
            long fractionMask =
                    (-(values[row] & ((1L << scale) - 1)) | (maxQuotient + quotient) | (maxQuotient - quotient))
                            >> (Long.SIZE - 1);
            keys[row] = (quotient & ~fractionMask)
                    | ((COMMON_KEY_SCALE * 2 * MAX_KEY_DIGITS + values[row] * factor) & fractionMask);
        }
        return new LongVector(keys, vector.nulls());
    }

    private static boolean hasShortKeys(long[] values, int count, long factor) {
        long magnitudes = 0;
        for (int index = 0; index < count; index++) {
            magnitudes |= values[index] ^ (values[index] >> (Long.SIZE - 1));
        }
        return magnitudes < MAX_KEY_DIGITS / 2 / factor;
    }

    private static long packKey(long unscaled, int scale) {
        long digits = unscaled;
        long keyScale = scale;
        for (; keyScale > 0 && digits % 10 == 0; keyScale--) {
            digits /= 10;
        }
        long factor = keyScale > 0 && keyScale < COMMON_KEY_SCALE
                ? Numeric.getPowerOfTen(COMMON_KEY_SCALE - (int) keyScale)
                : 1;
        if (factor > 1 && digits > -MAX_KEY_DIGITS / factor && digits < MAX_KEY_DIGITS / factor) {
            digits *= factor;
            keyScale = COMMON_KEY_SCALE;
        }
        return digits > -MAX_KEY_DIGITS && digits < MAX_KEY_DIGITS ? keyScale * 2 * MAX_KEY_DIGITS + digits : NO_KEY;
    }

    private static long computeWideKey(Numeric value, ToIntFunction<byte[]> numbering) {
        long key = NO_KEY;
        if (value.isFinite() && value.getWeight() <= DataType.MAX_LONG_PRECISION / 4) {
            Numeric rounded = Numeric.of(value.toBigDecimal()
                    .setScale(DataType.MAX_LONG_PRECISION, RoundingMode.DOWN)
                    .stripTrailingZeros());
            key = rounded.fitsLong() && rounded.compareTo(value) == 0
                    ? packKey(rounded.toUnscaled(), rounded.getScale())
                    : NO_KEY;
        }
        return key != NO_KEY
                ? key
                : NO_KEY + Integer.toUnsignedLong(numbering.applyAsInt(ValueOrder.toKeyBytes(DataType.NUMERIC, value)));
    }

    /** Compares two rows that are not null. Only values that are very close are decoded. */
    public static int compareRows(ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        double leftValue = approximateValue(left, leftIndex);
        double rightValue = approximateValue(right, rightIndex);
        if (Math.abs(leftValue - rightValue) > MIN_DECISIVE_DIFFERENCE * Math.abs(leftValue)) {
            return leftValue < rightValue ? -1 : 1;
        }
        return Numeric.read(left, leftIndex).compareTo(Numeric.read(right, rightIndex));
    }

    /** Returns NaN for a value that is not finite or has very many digits. */
    public static double approximateValue(ColumnVector vector, int rowIndex) {
        if (vector instanceof LongVector longs) {
            long value = longs.values()[rowIndex];
            return value == LongVector.NUMERIC_NAN ? Double.NaN : (double) value * INVERSE_POWERS_OF_TEN[longs.scale()];
        }
        if (vector instanceof DictionaryVector coded) {
            return approximateValue(coded.dictionary(), coded.codes()[rowIndex]);
        }
        BytesVector bytes = (BytesVector) vector;
        int start = bytes.starts()[rowIndex];
        int length = bytes.lengths()[rowIndex];
        if (length == 1
                || length > MAX_APPROXIMATED_LENGTH
                || readScale(bytes.data(), start) >= INVERSE_POWERS_OF_TEN.length) {
            return Double.NaN;
        }
        int leadingLength = Math.min(length, Numeric.HEADER_LENGTH + Long.BYTES);
        return Math.scalb(
                        (double) readUnscaled(bytes.data(), start, leadingLength), Byte.SIZE * (length - leadingLength))
                * INVERSE_POWERS_OF_TEN[readScale(bytes.data(), start)];
    }

    /** Returns the number of decimal digits of a {@code magnitude} that is not negative; 0 has none. */
    public static int countDigits(long magnitude) {
        // 1233 / 4096 is just below the decimal logarithm of 2.
        int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
        return magnitude >= Numeric.getPowerOfTen(estimate) ? estimate + 1 : estimate;
    }
}
