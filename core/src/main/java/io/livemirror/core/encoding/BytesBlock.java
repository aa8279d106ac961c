package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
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
        readSuffixRanges(rowIndexes, from, to, targetStart - spanStart, arrays, targetIndex);
    }

    private void copyEachValue(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int firstIndex = target.getRowCount();
        BytesVector arrays = target.extendBytes(to - from, 0);
        int endIndex = target.getRowCount();
        readSuffixRanges(rowIndexes, from, to, prefixLength, arrays, firstIndex);
        int targetStart = target.getDataSize();
        byte[] targetData = target.extendBytes(
                        0, (long) prefixLength * (to - from) + arrays.sumLengths(firstIndex, endIndex))
                .data();
        int[] starts = arrays.starts();
        int[] lengths = arrays.lengths();
        long prefixOffset = getPrefixOffset();
        long firstPrefixWord = prefixLength == 0 ? 0 : data.get(Layouts.LONG, prefixOffset);
        for (int index = firstIndex; index < endIndex; index++) {
            if (prefixLength <= Long.BYTES) {
                ByteArrays.putLong(targetData, targetStart, firstPrefixWord);
            } else {
                copyWords(prefixOffset, targetData, targetStart, prefixLength);
            }
            copyWords(prefixOffset + starts[index], targetData, targetStart + prefixLength, lengths[index]);
            starts[index] = targetStart;
            lengths[index] += prefixLength;
            targetStart += lengths[index];
        }
    }

    /** Stores each row's suffix start plus {@code shift}, and its suffix length, in {@code target} from {@code targetIndex}. */
    private void readSuffixRanges(int[] rowIndexes, int from, int to, int shift, BytesVector target, int targetIndex) {
        int[] starts = target.starts();
        int[] lengths = target.lengths();
        int firstOffsetPosition = getOffsetPosition(0);
        int indexShift = targetIndex - from;
        if (width == Short.BYTES) {
            MemorySegment segment = data;
            for (int index = from; index < to; index++) {
                int bounds = segment.get(
                        Layouts.INT,
                        firstOffsetPosition + (long) Short.BYTES * (rowIndexes[index] & EncodedColumn.BLOCK_MASK));
                starts[index + indexShift] = (bounds & 0xFFFF) + shift;
                lengths[index + indexShift] = (bounds >>> Short.SIZE) - (bounds & 0xFFFF);
            }
            return;
        }
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            int suffixStart = getSuffixStart(rowIndex);
            starts[index + indexShift] = suffixStart + shift;
            lengths[index + indexShift] = getSuffixStart(rowIndex + 1) - suffixStart;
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

    private int getOffsetPosition(int rowIndex) {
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
