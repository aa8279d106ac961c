package io.livemirror.core.encoding;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable, growable vector of a table column's stored representation, into which blocks decode. Byte strings stay
 * dictionary codes while all of them come from one dictionary. Appending never modifies earlier rows, so a vector from
 * {@link #toVector} is valid until {@link #reset} or {@link #moveLastRow}.
 */
public final class VectorBuffer {
    /** Spare elements after the last row, which kernels that store whole vectors may overwrite. */
    private static final int PADDING = 64;

    private static final int MAX_DATA_SIZE = Integer.MAX_VALUE - (1 << 16);
    private static final int MAX_INHERITED_DATA_SIZE = 1 << 16;
    private static final int LONGS_PER_LINE = 8;
    private static final int TOUCHED_BYTES_PER_STRING = 10;
    private static final int[] NO_INTS = {};

    private final boolean holdsLongs;
    private final int scale;
    private long[] longs = {};
    private int[] codes = NO_INTS;
    private int[] starts = NO_INTS;
    private int[] lengths = NO_INTS;
    private byte[] data = {};
    private boolean[] nulls = {};
    private @Nullable Dictionary dictionary;
    /** The scale of a wide numeric column's rows while {@link #longs} holds them, and otherwise negative. */
    private int digitScale = -1;

    private boolean hasNulls;
    private int rowCount;
    private int capacity;
    private int dataSize;
    private int arrayVersion;

    public VectorBuffer(DataType type) {
        holdsLongs = type.getPhysicalType() == PhysicalType.LONG;
        scale = type.scale();
    }

    private VectorBuffer(VectorBuffer template) {
        holdsLongs = template.holdsLongs;
        scale = template.scale;
        capacity = template.capacity;
        data = new byte[Math.min(template.data.length, MAX_INHERITED_DATA_SIZE)];
    }

    /** Returns an empty buffer of the same type and capacity that shares no array with this one. */
    VectorBuffer createEmptyCopy() {
        return new VectorBuffer(this);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes that the strings occupy. */
    public int getDataSize() {
        return dataSize;
    }

    /** Returns the size of the arrays, including their unused capacity. */
    public long getRetainedBytes() {
        return (long) Long.BYTES * longs.length
                + (long) Integer.BYTES * (codes.length + starts.length + lengths.length)
                + data.length
                + nulls.length;
    }

    /** Returns a meaningless value that depends on the array lengths, on which {@link #touchEnd} branches. */
    long touchArrayLengths() {
        return (long) longs.length + starts.length + lengths.length + data.length + nulls.length;
    }

    /**
     * Returns a meaningless value that depends on the cache lines that appending {@code count} rows writes. Stores
     * complete in order, so their misses would not overlap as those of loads do.
     */
    long touchEnd(int count) {
        int endIndex = rowCount + count + LONGS_PER_LINE - 1;
        long bits = rowCount < nulls.length && nulls[rowCount] ? 1 : 0;
        for (int index = rowCount; index < Math.min(endIndex, longs.length); index += LONGS_PER_LINE) {
            bits += longs[index];
        }
        for (int index = rowCount; index < Math.min(endIndex, starts.length); index += 2 * LONGS_PER_LINE) {
            bits += starts[index] + lengths[index];
        }
        int dataEnd = holdsLongs ? 0 : Math.min(data.length, dataSize + count * TOUCHED_BYTES_PER_STRING);
        for (int index = dataSize; index < dataEnd; index += LONGS_PER_LINE * Long.BYTES) {
            bits += data[index];
        }
        return bits;
    }

    /** Returns a meaningless value that depends on a row's long, or on the bounds of its string. */
    long touchRow(int rowIndex) {
        return (hasNulls ? NullFlags.countPresent(nulls, rowIndex) : 0)
                + (holdsLongs ? longs[rowIndex] : starts[rowIndex] + lengths[rowIndex]);
    }

    /** Like {@link #touchRow}, for the bytes of the string. */
    long touchBytes(int rowIndex) {
        return holdsLongs ? 0 : data[starts[rowIndex]] + data[starts[rowIndex] + lengths[rowIndex]];
    }

    /** Copies a row of a buffer that holds neither dictionary codes nor digits. */
    void appendPlainRow(VectorBuffer source, int rowIndex) {
        if (source.hasNulls && source.nulls[rowIndex]) {
            appendNull();
        } else if (holdsLongs) {
            appendLong(source.longs[rowIndex]);
        } else {
            appendBytes(source.data, source.starts[rowIndex], source.lengths[rowIndex]);
        }
    }

    /** Returns a number that changes whenever an earlier result of {@link #toVector} stops seeing the appended rows. */
    int getArrayVersion() {
        return arrayVersion;
    }

    public void reset() {
        if (hasNulls) {
            Arrays.fill(nulls, 0, rowCount, false);
        }
        hasNulls = false;
        dictionary = null;
        digitScale = -1;
        rowCount = 0;
        dataSize = 0;
    }

    /** Like {@link #toVector}, but wide numerics that were stored as longs stay longs. */
    public ColumnVector toNarrowVector() {
        return digitScale < 0 ? toVector() : new LongVector(longs, hasNulls ? nulls : null, digitScale);
    }

    public ColumnVector toVector() {
        if (digitScale >= 0) {
            reserveBytes(0, 0);
        }
        boolean[] nullFlags = hasNulls ? nulls : null;
        if (holdsLongs) {
            return new LongVector(longs, nullFlags, scale);
        }
        return dictionary == null
                ? new BytesVector(data, starts, lengths, nullFlags)
                : new DictionaryVector(codes, nullFlags, dictionary.values(), dictionary.size());
    }

    public void appendNull() {
        int rowIndex = rowCount;
        if (holdsLongs) {
            extendLongs(1)[rowIndex] = 0;
        } else {
            appendBytes(data, 0, 0);
        }
        getMutableNulls()[rowIndex] = true;
    }

    public void appendLong(long value) {
        int rowIndex = rowCount;
        extendLongs(1)[rowIndex] = value;
    }

    public void appendBytes(byte[] source, int start, int length) {
        reserveBytes(1, length);
        storeBytes(rowCount++, source, start, length);
    }

    /** Appends the value whose {@code length} codes are at {@code start} of {@code source}. */
    public void appendDecoded(SymbolTable symbols, byte[] source, int start, int length) {
        reserveBytes(1, (long) length * SymbolTable.MAX_SYMBOL_LENGTH);
        int end = symbols.decodeValue(source, start, start + length, data, dataSize);
        starts[rowCount] = dataSize;
        lengths[rowCount++] = end - dataSize;
        dataSize = end;
    }

    /** Decodes all rows of {@code source} in one loop, with the bytes between them. {@code positions} needs one element more than those. */
    void appendAllDecoded(SymbolTable symbols, VectorBuffer source, int[] positions) {
        reserveBytes(source.rowCount, (long) source.dataSize * SymbolTable.MAX_SYMBOL_LENGTH);
        dataSize = symbols.decodeValues(source.data, source.dataSize, data, dataSize, positions);
        for (int index = 0; index < source.rowCount; index++) {
            int codeStart = source.starts[index];
            starts[rowCount + index] = positions[codeStart];
            lengths[rowCount + index] = positions[codeStart + source.lengths[index]] - positions[codeStart];
        }
        rowCount += source.rowCount;
    }

    /** Appends a value of a wide numeric column. */
    public void appendNumeric(long unscaled, int valueScale) {
        reserveBytes(1, 0);
        storeNumeric(rowCount++, unscaled, valueScale);
    }

    /** Returns whether the caller may append wide numerics of {@code valueScale} with {@link #extendLongs}. */
    boolean tryHoldDigits(int valueScale) {
        if (rowCount == 0) {
            dictionary = null;
            digitScale = valueScale;
        }
        return digitScale == valueScale;
    }

    /** Copies one row of {@code vector}, which may be this buffer's own. */
    public void appendRow(ColumnVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            appendNull();
        } else if (vector instanceof LongVector source) {
            appendLong(source.values()[rowIndex]);
        } else {
            appendString(vector, rowIndex);
        }
    }

    /** Copies {@code count} rows of {@code vector} from {@code offset}. */
    public void appendRange(ColumnVector vector, int offset, int count) {
        int targetIndex = rowCount;
        if (vector instanceof LongVector source) {
            System.arraycopy(source.values(), offset, extendLongs(count), targetIndex, count);
        } else if (!(vector instanceof BytesVector bytes && tryAppendContiguous(bytes, offset, count))) {
            for (int rowIndex = offset; rowIndex < offset + count; rowIndex++) {
                appendString(vector, rowIndex);
            }
        }
        boolean[] sourceNulls = vector.nulls();
        if (sourceNulls != null) {
            System.arraycopy(sourceNulls, offset, getMutableNulls(), targetIndex, count);
        }
    }

    /** Copies strings that fill one range of their array, in any order, in one step. Returns false for any others. */
    private boolean tryAppendContiguous(BytesVector source, int offset, int count) {
        int[] sourceStarts = source.starts();
        int[] sourceLengths = source.lengths();
        int start = Integer.MAX_VALUE;
        int end = 0;
        long byteCount = 0;
        for (int index = offset; index < offset + count; index++) {
            start = Math.min(start, sourceStarts[index]);
            end = Math.max(end, sourceStarts[index] + sourceLengths[index]);
            byteCount += sourceLengths[index];
        }
        if (byteCount != end - start) {
            return false;
        }
        reserveBytes(count, byteCount);
        System.arraycopy(source.data(), start, data, dataSize, end - start);
        System.arraycopy(sourceLengths, offset, lengths, rowCount, count);
        for (int index = 0; index < count; index++) {
            starts[rowCount + index] = sourceStarts[offset + index] - start + dataSize;
        }
        rowCount += count;
        dataSize += end - start;
        return true;
    }

    /** Removes the last row of a buffer that holds neither codes nor digits, and gives its value to row {@code rowIndex}. */
    public void moveLastRow(int rowIndex) {
        int lastIndex = --rowCount;
        if (holdsLongs) {
            longs[rowIndex] = longs[lastIndex];
        } else {
            starts[rowIndex] = starts[lastIndex];
            lengths[rowIndex] = lengths[lastIndex];
        }
        if (hasNulls) {
            nulls[rowIndex] = nulls[lastIndex];
            nulls[lastIndex] = false;
        }
    }

    /** Copies the rows {@code rowIndexes[from..to)} of {@code vector}. */
    public void appendRows(ColumnVector vector, int[] rowIndexes, int from, int to) {
        appendRows(vector, rowIndexes, from, to, -1);
    }

    void appendRows(ColumnVector vector, int[] rowIndexes, int from, int to, int rowIndexMask) {
        int shift = rowCount - from;
        if (vector instanceof LongVector source) {
            long[] target = extendLongs(to - from);
            for (int index = from; index < to; index++) {
                target[index + shift] = source.values()[rowIndexes[index] & rowIndexMask];
            }
        } else {
            for (int index = from; index < to; index++) {
                appendString(vector, rowIndexes[index] & rowIndexMask);
            }
        }
        boolean[] sourceNulls = vector.nulls();
        if (sourceNulls != null) {
            boolean[] target = getMutableNulls();
            for (int index = from; index < to; index++) {
                target[index + shift] = sourceNulls[rowIndexes[index] & rowIndexMask];
            }
        }
    }

    private void appendString(ColumnVector vector, int rowIndex) {
        if (vector instanceof DictionaryVector coded) {
            appendString(coded.dictionary(), coded.codes()[rowIndex]);
        } else {
            BytesVector source = (BytesVector) vector;
            appendBytes(source.data(), source.starts()[rowIndex], source.lengths()[rowIndex]);
        }
    }

    /** Adds {@code count} rows and returns the array in which the caller stores their values. */
    long[] extendLongs(int count) {
        reserveRows(count);
        if (longs.length < capacity) {
            longs = Arrays.copyOf(longs, capacity);
            arrayVersion++;
        }
        rowCount += count;
        return longs;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean acceptsCodes(Dictionary candidate) {
        return rowCount == 0 || candidate == dictionary;
    }

    /** Adds {@code count} rows and returns the array in which the caller stores their codes. */
    int[] extendCodes(Dictionary codeDictionary, int count) {
        reserveRows(count);
        if (codes.length < capacity) {
            codes = Arrays.copyOf(codes, capacity);
        }
        dictionary = codeDictionary;
        digitScale = -1;
        rowCount += count;
        return codes;
    }

    /**
     * Adds {@code count} rows and {@code byteCount} bytes, and returns the arrays in which the caller stores them. The
     * data size can grow by more, because earlier dictionary codes become bytes.
     */
    BytesVector extendBytes(int count, long byteCount) {
        reserveBytes(count, byteCount);
        rowCount += count;
        dataSize += (int) byteCount;
        return new BytesVector(data, starts, lengths, null);
    }

    /** Returns the null flags, which are false unless the caller has set them. */
    boolean[] getMutableNulls() {
        if (nulls.length < capacity) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
        arrayVersion += hasNulls ? 0 : 1;
        hasNulls = true;
        return nulls;
    }

    /** Makes an empty buffer allocate its arrays for exactly {@code count} rows. */
    void expectRows(int count) {
        capacity = Math.max(capacity, count + PADDING);
    }

    private void reserveRows(int count) {
        if (rowCount + count + PADDING > capacity) {
            int requiredCount = rowCount + count;
            capacity = Math.max(Long.SIZE, Integer.highestOneBit(Math.max(1, requiredCount - 1)) << 1) + PADDING;
            if (hasNulls) {
                nulls = Arrays.copyOf(nulls, capacity);
            }
        }
    }

    private void reserveBytes(int count, long byteCount) {
        reserveRows(count);
        if (starts.length < capacity) {
            starts = Arrays.copyOf(starts, capacity);
            lengths = Arrays.copyOf(lengths, capacity);
            arrayVersion++;
        }
        if (dictionary != null) {
            replaceCodesWithBytes(dictionary.values());
        } else if (digitScale >= 0) {
            replaceDigitsWithBytes();
        }
        reserveData(byteCount);
    }

    private void reserveData(long byteCount) {
        long requiredSize = dataSize + byteCount + PADDING;
        if (requiredSize > data.length) {
            if (requiredSize > MAX_DATA_SIZE) {
                throw new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "%d values of one column need %d bytes, above the limit of %d"
                                .formatted(rowCount, requiredSize, MAX_DATA_SIZE));
            }
            int newSize = Math.clamp(2L * data.length, (int) requiredSize, MAX_DATA_SIZE);
            ThreadBudget.reserveForVector(newSize, 1);
            data = Arrays.copyOf(data, newSize);
            arrayVersion++;
        }
    }

    private void replaceCodesWithBytes(BytesVector values) {
        dictionary = null;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int code = codes[rowIndex];
            reserveData(values.lengths()[code]);
            storeBytes(rowIndex, values.data(), values.starts()[code], values.lengths()[code]);
        }
    }

    private void replaceDigitsWithBytes() {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            storeNumeric(rowIndex, longs[rowIndex], digitScale);
        }
        digitScale = -1;
    }

    private void storeNumeric(int rowIndex, long unscaled, int valueScale) {
        reserveData(Numeric.MAX_UNSCALED_LENGTH);
        starts[rowIndex] = dataSize;
        lengths[rowIndex] = Numeric.writeUnscaled(unscaled, valueScale, data, dataSize);
        dataSize += lengths[rowIndex];
    }

    private void storeBytes(int rowIndex, byte[] source, int start, int length) {
        ByteArrays.copyPadded(source, start, data, dataSize, length);
        starts[rowIndex] = dataSize;
        lengths[rowIndex] = length;
        dataSize += length;
    }
}
