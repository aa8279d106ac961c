package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchOutput.MAX_UNALIGNED_BIT_WIDTH;

import io.livemirror.core.memory.ByteArrays;

/**
 * Encodes the selected integers of a column as one run, or as one for the inserts and one for the others. A value of a run is
 * {@code minimum + factor * code}, plus its row's commit timestamp if the run is relative. The arithmetic wraps around.
 *
 * <pre>
 * run: a byte with the flags and the bit width, minimum, [factor], bit-packed codes
 * </pre>
 */
final class IntegerCodec {
    private static final int BIT_WIDTH_MASK = 63;
    private static final int IS_RELATIVE = 64;
    private static final int HAS_FACTOR = 128;
    private static final int RUN_HEADER_BITS = 48;
    /** The search for a factor takes about 100 ns, which a shorter or narrower run does not justify. */
    private static final int MIN_FACTORED_COUNT = 8;

    private static final int MIN_FACTORED_BIT_WIDTH = 10;

    private long[] values = {};
    private long[] relativeValues = {};
    private boolean isTimestamp;
    private long minimum;
    private long maximum;
    private long firstMinimum;
    private long firstMaximum;

    /**
     * Takes each selected row's value from {@code source[offset + rowIndex * stride]}, and returns whether two runs are
     * smaller than one.
     */
    boolean gatherValues(long[] source, int offset, int stride, RowSelection rows, boolean hasTimestamps) {
        int count = rows.selectedCount;
        int firstCount = rows.selectedInsertCount;
        if (values.length < count) {
            values = new long[2 * count];
            relativeValues = new long[2 * count];
        }
        isTimestamp = hasTimestamps;
        gatherRun(source, offset, stride, rows.selectedRows, 0, firstCount);
        firstMinimum = minimum;
        firstMaximum = maximum;
        gatherRun(source, offset, stride, rows.selectedRows, firstCount, count);
        int splitBits = firstCount * BatchOutput.computeBitWidth(firstMaximum - firstMinimum)
                + (count - firstCount) * BatchOutput.computeBitWidth(maximum - minimum);
        int jointBits =
                count * BatchOutput.computeBitWidth(Math.max(maximum, firstMaximum) - Math.min(minimum, firstMinimum));
        return splitBits + RUN_HEADER_BITS < jointBits;
    }

    void writeValues(BatchOutput output, RowSelection rows, boolean hasTwoRuns) {
        if (hasTwoRuns) {
            writeRun(output, rows, 0, rows.selectedInsertCount, firstMinimum, firstMaximum);
            writeRun(output, rows, rows.selectedInsertCount, rows.selectedCount, minimum, maximum);
        } else {
            writeRun(
                    output,
                    rows,
                    0,
                    rows.selectedCount,
                    Math.min(minimum, firstMinimum),
                    Math.max(maximum, firstMaximum));
        }
    }

    /** Sets the elements of {@code target} that {@code rows} selects. */
    static void readValues(BatchInput input, RowSelection rows, boolean hasTwoRuns, long[] target) {
        int splitIndex = hasTwoRuns ? rows.selectedInsertCount : 0;
        readRun(input, rows, 0, splitIndex, target);
        readRun(input, rows, splitIndex, rows.selectedCount, target);
    }

    private void gatherRun(long[] source, int offset, int stride, int[] rowIndexes, int from, int to) {
        long[] target = values;
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            long value = source[offset + rowIndexes[index] * stride];
            target[index] = value;
            lowest = Math.min(lowest, value);
            highest = Math.max(highest, value);
        }
        minimum = lowest;
        maximum = highest;
    }

    private void writeRun(BatchOutput output, RowSelection rows, int from, int to, long lowest, long highest) {
        if (from == to) {
            return;
        }
        if (isTimestamp) {
            long relativeLowest = Long.MAX_VALUE;
            long relativeHighest = Long.MIN_VALUE;
            for (int index = from; index < to; index++) {
                long value = values[index] - rows.commitTimestamps[rows.selectedRows[index]];
                relativeValues[index] = value;
                relativeLowest = Math.min(relativeLowest, value);
                relativeHighest = Math.max(relativeHighest, value);
            }
            if (BatchOutput.computeBitWidth(relativeHighest - relativeLowest)
                    < BatchOutput.computeBitWidth(highest - lowest)) {
                writeCodes(output, IS_RELATIVE, relativeValues, from, to, relativeLowest, relativeHighest);
                return;
            }
        }
        writeCodes(output, 0, values, from, to, lowest, highest);
    }

    private static void writeCodes(
            BatchOutput output, int flags, long[] run, int from, int to, long lowest, long highest) {
        long range = highest - lowest;
        long factor = to - from >= MIN_FACTORED_COUNT && range >= 1 << MIN_FACTORED_BIT_WIDTH
                ? computeCommonFactor(run, from, to, lowest, range)
                : 1;
        int bitWidth = BatchOutput.computeBitWidth(factor == 1 ? range : range / factor);
        output.writeByte(flags | (factor == 1 ? 0 : HAS_FACTOR) | Math.min(bitWidth, BIT_WIDTH_MASK));
        output.writeSigned(lowest);
        if (factor > 1) {
            output.writeUnsigned(factor);
            for (int index = from; index < to; index++) {
                run[index] = lowest + (run[index] - lowest) / factor;
            }
        }
        output.writeBits(run, from, to, lowest, bitWidth);
    }

    private static long computeCommonFactor(long[] run, int from, int to, long lowest, long range) {
        long factor = range;
        for (int index = from; index < to && factor > 1; index++) {
            for (long remainder = (run[index] - lowest) % factor; remainder != 0; ) {
                long next = factor % remainder;
                factor = remainder;
                remainder = next;
            }
        }
        return factor;
    }

    private static void readRun(BatchInput input, RowSelection rows, int from, int to, long[] target) {
        if (from == to) {
            return;
        }
        int header = input.readByte();
        int bitWidth = (header & BIT_WIDTH_MASK) > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : header & BIT_WIDTH_MASK;
        long lowest = input.readSigned();
        long factor = (header & HAS_FACTOR) == 0 ? 1 : input.readUnsigned();
        int start = input.advance(((to - from) * bitWidth + 7) / 8);
        long mask = bitWidth == 0 ? 0 : -1L >>> (Long.SIZE - bitWidth);
        byte[] source = input.getBytes();
        int[] rowIndexes = rows.selectedRows;
        for (int index = from, bitOffset = 0; index < to; index++, bitOffset += bitWidth) {
            long word = ByteArrays.getLong(source, start + (bitOffset >>> 3));
            target[rowIndexes[index]] = lowest + factor * ((word >>> (bitOffset & 7)) & mask);
        }
        if ((header & IS_RELATIVE) != 0) {
            for (int index = from; index < to; index++) {
                target[rowIndexes[index]] += rows.commitTimestamps[rowIndexes[index]];
            }
        }
    }
}
