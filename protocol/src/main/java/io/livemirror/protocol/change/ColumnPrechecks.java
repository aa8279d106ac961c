package io.livemirror.protocol.change;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.type.ValueValidator;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;

/** Accepts a whole decoded column at once in the common cases. Any other column is validated a value at a time. */
final class ColumnPrechecks {
    private ColumnPrechecks() {}

    static boolean isKnownValid(DataType type, ColumnVector vector, int rowCount) {
        if (rowCount == 0) {
            return true;
        }
        return vector instanceof LongVector longs
                ? hasValidRange(type, longs.values(), rowCount)
                : isValidText(type, (BytesVector) vector, rowCount);
    }

    private static boolean hasValidRange(DataType type, long[] values, int rowCount) {
        boolean hasNoInvalidGaps = switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, DATE -> true;
            case TIMESTAMP, TIMESTAMPTZ -> type.precision() == DataType.UNSPECIFIED;
            default -> false;
        };
        if (!hasNoInvalidGaps) {
            return false;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            minimum = Math.min(minimum, values[rowIndex]);
            maximum = Math.max(maximum, values[rowIndex]);
        }
        // The extremes stand for infinity and NaN, which are valid although their neighbors are not.
        return minimum > Long.MIN_VALUE
                && maximum < Long.MAX_VALUE
                && ValueValidator.isValidLong(type, minimum)
                && ValueValidator.isValidLong(type, maximum);
    }

    /** Decoded strings follow one another. If together they are valid, so is each that does not split a character. */
    private static boolean isValidText(DataType type, BytesVector strings, int rowCount) {
        if (type.kind() != TypeKind.TEXT && type.kind() != TypeKind.VARCHAR) {
            return false;
        }
        int maxLength = type.precision() == DataType.UNSPECIFIED ? Integer.MAX_VALUE : type.precision();
        int end = strings.starts()[rowCount - 1] + strings.lengths()[rowCount - 1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int start = strings.starts()[rowIndex];
            if (strings.lengths()[rowIndex] > maxLength || (start < end && isContinuation(strings.data()[start]))) {
                return false;
            }
        }
        return Utf8.isValidText(strings.data(), strings.starts()[0], end - strings.starts()[0]);
    }

    private static boolean isContinuation(byte value) {
        return (value & 0xC0) == 0x80;
    }
}
