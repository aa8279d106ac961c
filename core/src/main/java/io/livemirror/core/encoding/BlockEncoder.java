package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes the consecutive blocks of one column. Strings use the column's dictionary until it is full. */
public final class BlockEncoder {
    /** A shorter common prefix saves too little to give up decoding a block with one bulk copy. */
    private static final int MIN_PREFIX_LENGTH = 3;

    private static final int MAX_PREFIX_LENGTH = 255;
    private static final int MAX_DICTIONARY_SIZE = 1 << 14;
    private static final int MAX_DICTIONARY_BYTES = 1 << 19;
    /** A first block with more distinct values than this comes from a column of over 30,000 distinct values. */
    private static final int MAX_FIRST_BLOCK_DISTINCT_PERCENT = 97;
    /** Shared by the columns that one thread encodes, because a node has thousands of open columns. */
    private static final ThreadLocal<Workspace> WORKSPACES = ThreadLocal.withInitial(Workspace::new);

    private final boolean isNumeric;
    private final int maxDictionarySize;
    private final @Nullable TextCompressor compressor;
    private @Nullable StringInterner interner;
    private @Nullable Dictionary dictionary;
    private boolean isDictionaryClosed;

    /** The first {@code size} bytes of {@code data}, which are valid until the thread encodes another block. */
    public record EncodedBlock(BlockHeader header, byte[] data, int size) {}

    private static final class Workspace {
        final int[] codes = new int[EncodedColumn.BLOCK_ROW_COUNT];
        final long[] widenedCodes = new long[EncodedColumn.BLOCK_ROW_COUNT];
        /** Grows up to the size of a large block, in the threads that encode wide columns. */
        byte[] output = new byte[1 << 17];

        final ShortStringCache shortStrings = new ShortStringCache();

        byte[] reserveOutput(int byteCount) {
            if (byteCount > LargeBytesBlock.THRESHOLD_BYTES) {
                return new byte[byteCount];
            }
            if (byteCount > output.length) {
                output = new byte[byteCount + byteCount / 8];
            }
            return output;
        }
    }

    /** Creates an encoder for a data file. */
    public BlockEncoder(DataType type, @Nullable TextCompressor compressor) {
        this(type, MAX_DICTIONARY_SIZE, type.kind() == TypeKind.UUID ? null : compressor);
    }

    BlockEncoder(DataType type, int maxDictionarySize, @Nullable TextCompressor compressor) {
        this.isNumeric = type.kind() == TypeKind.NUMERIC && type.getPhysicalType() == PhysicalType.BYTES;
        this.compressor = compressor;
        this.maxDictionarySize = maxDictionarySize;
    }

    /** Returns the dictionary that covers all blocks so far, or null if none of them uses one. */
    public @Nullable Dictionary getDictionary() {
        return dictionary;
    }

    /** Returns the size of the arrays of the dictionary, and of the table that extends it. */
    long getRetainedBytes() {
        if (interner != null) {
            // The dictionary shares the interner's arrays.
            return interner.getRetainedBytes();
        }
        return dictionary == null
                ? 0
                : dictionary.values().data().length
                        + 2L * Integer.BYTES * dictionary.values().starts().length;
    }

    /** Frees what extends the dictionary. Later blocks do not use it. */
    public void closeDictionary() {
        isDictionaryClosed = true;
        interner = null;
    }

    /** The values of a wide numeric column may be longs. */
    public EncodedBlock encodeBlock(ColumnVector vector, int rowCount) {
        if (isNumeric && NumericVectors.narrowVector(vector, rowCount) instanceof LongVector digits) {
            EncodedBlock packed =
                    encodeLongs(digits, rowCount, computeStatistics(digits.values(), digits.nulls(), 0, rowCount));
            return new EncodedBlock(
                    new BlockHeader(
                            Encoding.NUMERIC,
                            rowCount,
                            packed.header.width(),
                            digits.scale(),
                            packed.header.statistics()),
                    packed.data,
                    packed.size);
        }
        if (vector instanceof LongVector longs) {
            return encodeLongs(longs, rowCount, computeStatistics(longs.values(), longs.nulls(), 0, rowCount));
        }
        if (!isDictionaryClosed) {
            EncodedBlock block = tryEncodeCodes(vector, rowCount);
            if (block != null) {
                return block;
            }
            closeDictionary();
        }
        BytesVector values = Vectors.toBytes(vector, rowCount);
        EncodedBlock compressed = compressor == null ? null : compressor.tryCompress(values, rowCount);
        return compressed != null ? compressed : encodeBytes(values, rowCount, false);
    }

    /** Encodes longs whose exact {@code statistics} are known. */
    static EncodedBlock encodeLongs(LongVector longs, int rowCount, ColumnStatistics statistics) {
        return packLongs(Encoding.PACKED, longs.values(), longs.nulls(), rowCount, statistics);
    }

    private @Nullable EncodedBlock tryEncodeCodes(ColumnVector vector, int rowCount) {
        if (interner == null) {
            interner = new StringInterner();
        }
        Workspace workspace = WORKSPACES.get();
        if (!(vector instanceof BytesVector bytes
                && workspace.shortStrings.tryInternRows(interner, bytes, rowCount, workspace.codes))) {
            if (interner.getSize() > maxDictionarySize) {
                return null;
            }
            interner.internRows(vector, rowCount, workspace.codes);
        }
        if (interner.getSize() == 0) {
            // All rows are null, and a dictionary vector needs an entry.
            return encodeBytes(Vectors.toBytes(vector, rowCount), rowCount, false);
        }
        int valueCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            workspace.widenedCodes[rowIndex] = workspace.codes[rowIndex];
            valueCount += ~workspace.codes[rowIndex] >>> 31;
        }
        boolean isMostlyDistinct = dictionary == null
                && valueCount >= EncodedColumn.BLOCK_ROW_COUNT / 8
                && interner.getSize() * 100 > valueCount * MAX_FIRST_BLOCK_DISTINCT_PERCENT;
        if (isMostlyDistinct
                || interner.getSize() > maxDictionarySize
                || interner.getDataSize() > MAX_DICTIONARY_BYTES) {
            return null;
        }
        dictionary = interner.getDictionary();
        ColumnStatistics statistics = computeStatistics(workspace.widenedCodes, vector.nulls(), 0, rowCount);
        return packLongs(Encoding.DICTIONARY, workspace.widenedCodes, vector.nulls(), rowCount, statistics);
    }

    static ColumnStatistics computeStatistics(long[] values, boolean @Nullable [] nulls, int from, int to) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        if (nulls == null) {
            for (int rowIndex = from; rowIndex < to; rowIndex++) {
                minimum = Math.min(minimum, values[rowIndex]);
                maximum = Math.max(maximum, values[rowIndex]);
            }
            return new ColumnStatistics(minimum, maximum, false);
        }
        long anyNull = 0;
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            long nullMask = NullFlags.countPresent(nulls, rowIndex) - 1L;
            long value = values[rowIndex] & ~nullMask;
            minimum = Math.min(minimum, value | (nullMask & Long.MAX_VALUE));
            maximum = Math.max(maximum, value | (nullMask & Long.MIN_VALUE));
            anyNull |= nullMask;
        }
        return new ColumnStatistics(minimum, maximum, anyNull != 0);
    }

    private static EncodedBlock packLongs(
            Encoding encoding, long[] values, boolean @Nullable [] nulls, int rowCount, ColumnStatistics statistics) {
        int width = PackedBlock.computeWidth(statistics);
        long base = PackedBlock.computeBase(statistics, width);
        int offset = NullBitmaps.computeByteSize(rowCount, statistics);
        int size = offset + PackedBlock.padRowCount(rowCount) * width;
        byte[] output = WORKSPACES.get().output;
        if (width > 0) {
            PackedValues.packDifferences(values, rowCount, base, width, output, offset);
            Arrays.fill(output, offset + rowCount * width, size, (byte) 0);
        }
        if (nulls != null && statistics.hasNulls()) {
            writeNullBitmap(nulls, rowCount, output);
            for (int wordIndex = 0; wordIndex * Long.BYTES < offset; wordIndex++) {
                for (long word = ByteArrays.getLong(output, wordIndex * Long.BYTES); word != 0; word &= word - 1) {
                    int rowIndex = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                    putValue(output, offset + rowIndex * width, width, statistics.minimum() - base);
                }
            }
        }
        return new EncodedBlock(new BlockHeader(encoding, rowCount, width, 0, statistics), output, size);
    }

    private static void putValue(byte[] output, int offset, int width, long value) {
        switch (width) {
            case 0 -> {}
            case 1 -> output[offset] = (byte) value;
            case 2 -> ByteArrays.putShort(output, offset, (short) value);
            case 4 -> ByteArrays.putInt(output, offset, (int) value);
            default -> ByteArrays.putLong(output, offset, value);
        }
    }

    private static void writeNullBitmap(boolean[] nulls, int rowCount, byte[] output) {
        for (int wordStart = 0; wordStart < rowCount; wordStart += Long.SIZE) {
            long word = NullFlags.packFlags(nulls, wordStart, Math.min(Long.SIZE, rowCount - wordStart));
            ByteArrays.putLong(output, wordStart / Byte.SIZE, word);
        }
    }

    private static int findFirstValue(BytesVector vector, int rowCount) {
        int rowIndex = 0;
        while (rowIndex < rowCount - 1 && vector.isNull(rowIndex)) {
            rowIndex++;
        }
        return rowIndex;
    }

    /** Symbol codes always have offsets, and no prefix. */
    static EncodedBlock encodeBytes(BytesVector vector, int rowCount, boolean holdsCodes) {
        int firstValueIndex = findFirstValue(vector, rowCount);
        int prefixLength = holdsCodes ? 0 : findPrefixLength(vector, rowCount);
        int minimumLength = Integer.MAX_VALUE;
        int maximumLength = 0;
        long suffixByteCount = 0;
        boolean hasNulls = false;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            boolean isNull = vector.isNull(rowIndex);
            int length = isNull ? 0 : vector.lengths()[rowIndex] - prefixLength;
            minimumLength = Math.min(minimumLength, length);
            maximumLength = Math.max(maximumLength, length);
            suffixByteCount += length;
            hasNulls |= isNull;
        }
        ColumnStatistics statistics = new ColumnStatistics(minimumLength, maximumLength, hasNulls);
        int width = minimumLength == maximumLength && !holdsCodes
                ? 0
                : suffixByteCount <= 0xFFFF ? Short.BYTES : Integer.BYTES;
        int offsetsStart = NullBitmaps.computeByteSize(rowCount, statistics);
        int prefixStart = offsetsStart + (rowCount + 1) * width;
        int suffixesStart = prefixStart + prefixLength;
        // The padding lets readers copy a value in whole words.
        int size = Math.toIntExact(suffixesStart + suffixByteCount + Long.BYTES);
        byte[] output = WORKSPACES.get().reserveOutput(size + Long.BYTES);
        boolean[] nulls = vector.nulls();
        if (nulls != null && hasNulls) {
            writeNullBitmap(nulls, rowCount, output);
        }
        System.arraycopy(vector.data(), vector.starts()[firstValueIndex], output, prefixStart, prefixLength);
        int position = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            putValue(output, offsetsStart + rowIndex * width, width, position);
            if (!vector.isNull(rowIndex)) {
                int length = vector.lengths()[rowIndex] - prefixLength;
                int start = vector.starts()[rowIndex] + prefixLength;
                ByteArrays.copyPadded(vector.data(), start, output, suffixesStart + position, length);
                position += length;
            }
        }
        putValue(output, offsetsStart + rowCount * width, width, position);
        ByteArrays.putLong(output, suffixesStart + position, 0);
        return new EncodedBlock(
                new BlockHeader(Encoding.BYTES, rowCount, width, prefixLength, statistics), output, size);
    }

    static int findPrefixLength(BytesVector vector, int rowCount) {
        int firstValueIndex = findFirstValue(vector, rowCount);
        byte[] data = vector.data();
        int firstStart = vector.starts()[firstValueIndex];
        int prefixLength =
                vector.isNull(firstValueIndex) ? 0 : Math.min(MAX_PREFIX_LENGTH, vector.lengths()[firstValueIndex]);
        for (int rowIndex = firstValueIndex + 1; rowIndex < rowCount && prefixLength >= MIN_PREFIX_LENGTH; rowIndex++) {
            if (!vector.isNull(rowIndex)) {
                int start = vector.starts()[rowIndex];
                int length = Math.min(prefixLength, vector.lengths()[rowIndex]);
                int mismatch = Arrays.mismatch(data, firstStart, firstStart + length, data, start, start + length);
                prefixLength = mismatch < 0 ? length : mismatch;
            }
        }
        return prefixLength >= MIN_PREFIX_LENGTH ? prefixLength : 0;
    }
}
