package io.livemirror.execution.function;

import static io.livemirror.execution.function.SliceKernels.UNDECIDED;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;

/** Casts between numbers and their plain decimal text, without a string per row. */
final class NumberTextKernels {
    private static final int MAX_INTEGER_LENGTH = 20;
    private static final long MAX_EXACT_DOUBLE = 1L << Double.PRECISION;

    private NumberTextKernels() {}

    /** Returns whether a value of {@code kind} that looks like a plain number is cast as that number. */
    static boolean readsText(TypeKind kind) {
        return kind == TypeKind.TEXT || kind == TypeKind.VARCHAR || kind == TypeKind.JSONB;
    }

    /** Any text but a minus sign, up to 18 digits and a decimal point goes to {@code general}. */
    static Kernel createParser(DataType target, Kernel general) {
        if (target.kind().isInteger()) {
            return SliceKernels.fromPartialFunction(
                    (data, start, length) -> {
                        long value = parseDigits(data, start, start + length, start + length);
                        return ValueValidator.isValidLong(target, value) ? value : UNDECIDED;
                    },
                    general);
        }
        if (target.kind() == TypeKind.DOUBLE) {
            return SliceKernels.fromPartialFunction(NumberTextKernels::parseDouble, general);
        }
        return target.equals(DataType.NUMERIC)
                ? (arguments, rowCount) -> parseNumerics(arguments, rowCount, general)
                : general;
    }

    private static long parseDouble(byte[] data, int start, int length) {
        int end = start + length;
        int pointIndex = findPoint(data, start, end);
        long digits = parseDigits(data, start, end, pointIndex);
        if (digits <= -MAX_EXACT_DOUBLE || digits >= MAX_EXACT_DOUBLE || (digits == 0 && data[start] == '-')) {
            return UNDECIDED;
        }
        // Both operands are exact, so the quotient is correctly rounded.
        return Double.doubleToRawLongBits(
                (double) digits / (double) Numeric.getPowerOfTen(Math.max(0, end - pointIndex - 1)));
    }

    private static ColumnVector parseNumerics(ColumnVector[] arguments, int rowCount, Kernel general) {
        BytesVector input = Vectors.toBytes(arguments[0], rowCount);
        VectorBuilder results = new VectorBuilder(DataType.NUMERIC, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (input.isNull(rowIndex)) {
                results.appendNull();
                continue;
            }
            int start = input.starts()[rowIndex];
            int end = start + input.lengths()[rowIndex];
            int pointIndex = findPoint(input.data(), start, end);
            long digits = parseDigits(input.data(), start, end, pointIndex);
            if (digits == UNDECIDED) {
                return general.apply(arguments, rowCount);
            }
            results.appendNumeric(digits, Math.max(0, end - pointIndex - 1));
        }
        return results.build();
    }

    private static int findPoint(byte[] data, int start, int end) {
        return ByteArrays.findEitherByte(data, start, end, (byte) '.', (byte) '.');
    }

    private static long parseDigits(byte[] data, int start, int end, int pointIndex) {
        int firstDigit = start < end && data[start] == '-' ? start + 1 : start;
        if (firstDigit == pointIndex || end - firstDigit > DataType.MAX_LONG_PRECISION) {
            return UNDECIDED;
        }
        long value = 0;
        for (int index = firstDigit; index < end; index++) {
            int digit = data[index] - '0';
            if (digit >= 0 && digit <= 9) {
                value = value * 10 + digit;
            } else if (index != pointIndex) {
                return UNDECIDED;
            }
        }
        return firstDigit == start ? value : -value;
    }

    static ColumnVector formatIntegers(ColumnVector[] arguments, int rowCount) {
        LongVector input = (LongVector) arguments[0];
        byte[] data = new byte[rowCount * MAX_INTEGER_LENGTH];
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        int position = data.length;
        for (int rowIndex = rowCount - 1; rowIndex >= 0; rowIndex--) {
            int end = position;
            long remaining = input.values()[rowIndex];
            do {
                data[--position] = (byte) ('0' + Math.abs(remaining % 10));
                remaining /= 10;
            } while (remaining != 0);
            if (input.values()[rowIndex] < 0) {
                data[--position] = '-';
            }
            starts[rowIndex] = position;
            lengths[rowIndex] = end - position;
        }
        return new BytesVector(data, starts, lengths, input.nulls());
    }
}
