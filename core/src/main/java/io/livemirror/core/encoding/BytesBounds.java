package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds of each block of a column of byte strings. A string's <em>key</em> is the 8 bytes that follow a prefix, or an extreme key if it
 * lacks that prefix. Keys are thus in the order of their strings, and different strings can share one.
 */
public final class BytesBounds {
    /** Stands for a column whose values do not follow its row order, so that bounds would prune nothing. */
    public static final BytesBounds NONE = new BytesBounds(new byte[0], 0);

    private static final int SAMPLED_ROW_COUNT = 8;
    private static final int MAX_VALUE_BYTES = 1024;

    private final byte[] prefix;
    private final long[] keys;

    private BytesBounds(byte[] prefix, int blockCount) {
        this.prefix = prefix;
        keys = new long[2 * blockCount];
    }

    /** Reads all of {@code column}, unless samples of its first and last blocks overlap. */
    public static BytesBounds computeBounds(EncodedColumn column) {
        int blockCount = EncodedColumn.countBlocks(column.getRowCount());
        if (blockCount < 3 || column.getMaxByteLength() > MAX_VALUE_BYTES) {
            return NONE;
        }
        List<byte[]> first = sampleValues(column, 0);
        List<byte[]> last = sampleValues(column, column.getRowCount() - EncodedColumn.BLOCK_ROW_COUNT);
        if (first.isEmpty()
                || last.isEmpty()
                || (Arrays.compareUnsigned(first.getLast(), last.getFirst()) >= 0
                        && Arrays.compareUnsigned(last.getLast(), first.getFirst()) >= 0)) {
            return NONE;
        }
        // The values beyond the samples can differ a little earlier.
        BytesBounds bounds = new BytesBounds(
                Arrays.copyOf(first.getFirst(), Math.max(0, Arrays.mismatch(first.getFirst(), last.getLast()) - 1)),
                blockCount);
        VectorBuffer buffer = new VectorBuffer(column.getType());
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            int firstRow = blockIndex << EncodedColumn.BLOCK_SHIFT;
            int rowCount = Math.min(EncodedColumn.BLOCK_ROW_COUNT, column.getRowCount() - firstRow);
            buffer.reset();
            column.decodeRange(firstRow, rowCount, buffer);
            bounds.recordBlock(blockIndex, Vectors.toBytes(buffer.toVector(), rowCount), rowCount);
        }
        return bounds;
    }

    private static List<byte[]> sampleValues(EncodedColumn column, int firstRow) {
        return IntStream.range(0, SAMPLED_ROW_COUNT)
                .map(index -> firstRow + index * (EncodedColumn.BLOCK_ROW_COUNT - 1) / (SAMPLED_ROW_COUNT - 1))
                .filter(row -> !column.isNull(row))
                .mapToObj(column::copyBytes)
                .sorted(Arrays::compareUnsigned)
                .toList();
    }

    private void recordBlock(int blockIndex, BytesVector values, int rowCount) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row)) {
                long key = computeKey(values.data(), values.starts()[row], values.lengths()[row]);
                minimum = Math.min(minimum, key);
                maximum = Math.max(maximum, key);
            }
        }
        keys[2 * blockIndex] = minimum;
        keys[2 * blockIndex + 1] = maximum;
    }

    public long computeKey(byte[] value) {
        return computeKey(value, 0, value.length);
    }

    private long computeKey(byte[] data, int start, int length) {
        int order =
                Arrays.compareUnsigned(data, start, start + Math.min(length, prefix.length), prefix, 0, prefix.length);
        if (order != 0) {
            return order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        int remainingLength = length - prefix.length;
        long word = remainingLength >= Long.BYTES
                ? ByteArrays.getLong(data, start + prefix.length)
                : ByteArrays.getPartialLong(data, start + prefix.length, remainingLength);
        return Long.reverseBytes(word) ^ Long.MIN_VALUE;
    }

    public boolean isEmpty() {
        return keys.length == 0;
    }

    /** Returns the bounds of the keys of a block. */
    public ColumnStatistics getBlockStatistics(int blockIndex) {
        return new ColumnStatistics(keys[2 * blockIndex], keys[2 * blockIndex + 1], true);
    }
}
