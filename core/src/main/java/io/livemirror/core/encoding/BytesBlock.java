package io.livemirror.core.encoding;

import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;

/**
 * Byte strings stored one after another without their common prefix. After the null bitmap come {@code rowCount + 1}
 * unsigned offsets of {@code width} bytes, the prefix, and the suffixes. If the width is 0, every suffix has the length
 * {@code statistics.maximum()}.
 */
public record BytesBlock(MemorySegment data, int rowCount, int width, int prefixLength, ColumnStatistics statistics)
        implements ColumnBlock {
    /** One bulk copy beats a copy per value until it moves this many bytes for each selected row. */
    private static final int MAX_BULK_BYTES_PER_ROW = 128;

    private static final int MAX_WORD_COPY_BYTES = 32;

    @Override
    public boolean isNull(int rowIndex) {
        return statistics.hasNulls() && NullBitmaps.isNull(data, rowIndex);
    }

    @Override
    public int getByteLength(int rowIndex) {
        return prefixLength + getSuffixStart(rowIndex + 1) - getSuffixStart(rowIndex);
    }

    @Override
    public MemorySegment readBytes(int rowIndex) {
        int length = getByteLength(rowIndex);
        if (prefixLength == 0) {
            return data.asSlice(getSuffixPosition(rowIndex), length);
        }
        MemorySegment value = MemorySegment.ofArray(new byte[length]);
        MemorySegment.copy(data, getPrefixOffset(), value, 0, prefixLength);
        MemorySegment.copy(data, getSuffixPosition(rowIndex), value, prefixLength, length - prefixLength);
        return value;
    }

    @Override
    public boolean equalsBytes(int rowIndex, byte[] other, int start, int length) {
        int suffixStart = getSuffixStart(rowIndex);
        if (prefixLength + getSuffixStart(rowIndex + 1) - suffixStart != length) {
            return false;
        }
        long prefixOffset = getPrefixOffset();
        return equalsRange(
                        prefixOffset + prefixLength + suffixStart, other, start + prefixLength, length - prefixLength)
                && equalsRange(prefixOffset, other, start, prefixLength);
    }

    /** Keeps the selected rows that equal {@code value}. Most rows are rejected by their first word. */
    public void filterEqual(byte[] value, BlockSelection selection) {
        filterNulls(false, selection);
        int suffixLength = value.length - prefixLength;
        if (suffixLength < statistics.minimum()
                || suffixLength > statistics.maximum()
                || !equalsRange(getPrefixOffset(), value, 0, prefixLength)) {
            selection.clear();
            return;
        }
        long firstWord = ByteArrays.getPartialLong(value, prefixLength, suffixLength);
        long wordMask = suffixLength >= Long.BYTES ? -1 : (1L << (suffixLength * Byte.SIZE)) - 1;
        long suffixesOffset = getPrefixOffset() + prefixLength;
        int count = selection.getCount();
        int[] rowIndexes = selection.getRowIndexes();
        selection.clear();
        long[] words = selection.getMutableWords();
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            if ((data.get(Layouts.LONG, suffixesOffset + getSuffixStart(rowIndex)) & wordMask) == firstWord
                    && equalsBytes(rowIndex, value, 0, value.length)) {
                words[rowIndex >>> 6] |= 1L << rowIndex;
            }
        }
    }

    private boolean equalsRange(long offset, byte[] other, int start, int length) {
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            if (data.get(Layouts.LONG, offset + index) != ByteArrays.getLong(other, start + index)) {
                return false;
            }
        }
        for (; index < length; index++) {
            if (data.get(Layouts.BYTE, offset + index) != other[start + index]) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int offset = target.getRowCount();
        int firstRowIndex = EncodedColumn.BLOCK_MASK;
        int lastRowIndex = 0;
        for (int index = from; index < to; index++) {
            firstRowIndex = Math.min(firstRowIndex, rowIndexes[index] & EncodedColumn.BLOCK_MASK);
            lastRowIndex = Math.max(lastRowIndex, rowIndexes[index] & EncodedColumn.BLOCK_MASK);
        }
        if (from == to) {
            return;
        }
        int spanStart = getSuffixStart(firstRowIndex);
        int spanLength = getSuffixStart(lastRowIndex + 1) - spanStart;
        if (prefixLength == 0 && spanLength <= (to - from) * MAX_BULK_BYTES_PER_ROW) {
            copySpan(rowIndexes, from, to, spanStart, spanLength, target);
        } else {
            copyEachValue(rowIndexes, from, to, target);
        }
        if (statistics.hasNulls()) {
            NullBitmaps.gatherNulls(data, rowIndexes, from, to, target.getMutableNulls(), offset);
        }
    }

    private void copySpan(int[] rowIndexes, int from, int to, int spanStart, int spanLength, VectorBuffer target) {
        int targetIndex = target.getRowCount();
        BytesVector arrays = target.extendBytes(to - from, spanLength);
        int targetStart = target.getDataSize() - spanLength;
        MemorySegment.copy(data, Layouts.BYTE, getPrefixOffset() + spanStart, arrays.data(), targetStart, spanLength);
        for (int index = from; index < to; index++, targetIndex++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            int suffixStart = getSuffixStart(rowIndex);
            arrays.starts()[targetIndex] = targetStart + suffixStart - spanStart;
            arrays.lengths()[targetIndex] = getSuffixStart(rowIndex + 1) - suffixStart;
        }
    }

    private void copyEachValue(int[] rowIndexes, int from, int to, VectorBuffer target) {
        long byteCount = (long) prefixLength * (to - from);
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            byteCount += getSuffixStart(rowIndex + 1) - getSuffixStart(rowIndex);
        }
        int targetIndex = target.getRowCount();
        BytesVector arrays = target.extendBytes(to - from, byteCount);
        int targetStart = target.getDataSize() - (int) byteCount;
        long prefixOffset = getPrefixOffset();
        for (int index = from; index < to; index++, targetIndex++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            int suffixStart = getSuffixStart(rowIndex);
            int suffixLength = getSuffixStart(rowIndex + 1) - suffixStart;
            copyWords(prefixOffset, arrays.data(), targetStart, prefixLength);
            copyWords(
                    prefixOffset + prefixLength + suffixStart, arrays.data(), targetStart + prefixLength, suffixLength);
            arrays.starts()[targetIndex] = targetStart;
            arrays.lengths()[targetIndex] = prefixLength + suffixLength;
            targetStart += prefixLength + suffixLength;
        }
    }

    /** Copies up to 7 bytes more than {@code length}. The block and the target are both padded for that. */
    private void copyWords(long offset, byte[] target, int targetStart, int length) {
        if (length > MAX_WORD_COPY_BYTES) {
            MemorySegment.copy(data, Layouts.BYTE, offset, target, targetStart, length);
            return;
        }
        for (int index = 0; index < length; index += Long.BYTES) {
            ByteArrays.putLong(target, targetStart + index, data.get(Layouts.LONG, offset + index));
        }
    }

    public int getOffsetPosition(int rowIndex) {
        return NullBitmaps.computeByteSize(rowCount, statistics) + rowIndex * width;
    }

    /** Needs only the bytes of {@code data} before the first suffix. */
    public long getSuffixPosition(int rowIndex) {
        return getPrefixOffset() + prefixLength + getSuffixStart(rowIndex);
    }

    private long getPrefixOffset() {
        return computePrefixOffset(rowCount, width, statistics);
    }

    public static long computePrefixOffset(int rowCount, int width, ColumnStatistics statistics) {
        return NullBitmaps.computeByteSize(rowCount, statistics) + (long) (rowCount + 1) * width;
    }

    private int getSuffixStart(int rowIndex) {
        if (width == 0) {
            return rowIndex * (int) statistics.maximum();
        }
        int offset = getOffsetPosition(rowIndex);
        return width == Short.BYTES
                ? Short.toUnsignedInt(data.get(Layouts.SHORT, offset))
                : data.get(Layouts.INT, offset);
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        NullBitmaps.filterNulls(data, rowCount, statistics, isNullKept, selection);
    }
}
