package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.BlockAddressTable.BYTES;
import static io.livemirror.core.encoding.BlockAddressTable.COMPRESSED;
import static io.livemirror.core.encoding.BlockAddressTable.DICTIONARY;
import static io.livemirror.core.encoding.BlockAddressTable.ENTRY_WORD_COUNT;
import static io.livemirror.core.encoding.BlockAddressTable.NUMERIC;
import static io.livemirror.core.encoding.BlockAddressTable.PACKED;
import static io.livemirror.core.encoding.BlockAddressTable.UNKNOWN;
import static io.livemirror.core.encoding.BlockAddressTable.countBitmaps;
import static io.livemirror.core.encoding.BlockAddressTable.getAddress;
import static io.livemirror.core.encoding.BlockAddressTable.getKind;
import static io.livemirror.core.encoding.BlockAddressTable.getPrefixLength;
import static io.livemirror.core.encoding.BlockAddressTable.getWidth;
import static io.livemirror.core.encoding.EncodedColumn.BLOCK_MASK;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads some columns of single rows of many row groups. Nearly every value is a cache miss, so each step is taken for a
 * whole round of rows, and the misses overlap. It pins nothing: a value whose block is unknown, or leaves the buffer pool
 * meanwhile, is read through its column instead. For one thread.
 */
public final class ScatteredReader {
    /** The cache lines of this many values are still in the L2 cache when they are decoded. It exceeds a table's columns. */
    private static final int MAX_VALUE_COUNT = 2048;

    private static final int ROW_BITS = 8;
    private static final int MAX_ROW_COUNT = 1 << ROW_BITS;
    private static final int MAX_COPIED_BYTES = 4096;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_LINES_PER_VALUE = 5;

    /** Replaces the descriptor of a null value. */
    private static final int NULL = 7;

    /** Replaces the descriptor of a value in the incomplete block of a write buffer. */
    private static final int TAIL = 6;

    // By row of the round.
    private final BlockAddressTable[] tables = new BlockAddressTable[MAX_ROW_COUNT];
    private final int[] rowIndexes = new int[MAX_ROW_COUNT];
    private final int[] entryIndexes = new int[MAX_ROW_COUNT];
    private final int[] removalCounts = new int[MAX_ROW_COUNT];

    // By value of the round, a column after another.
    private final long[] descriptors = new long[MAX_VALUE_COUNT];

    /** The address of the packed value or of the offset, and then that of the suffix. */
    private final long[] addresses = new long[MAX_VALUE_COUNT];

    /** The second word of the entry, and then the value, the code, or the suffix's length above the prefix's offset. */
    private final long[] values = new long[MAX_VALUE_COUNT];

    // Positions of values, each with its column of the round above its row.
    private final int[] codedValues = new int[MAX_VALUE_COUNT];
    private final int[] bufferedValues = new int[MAX_VALUE_COUNT];

    private final long[] touchAddresses = new long[MAX_LINES_PER_VALUE * MAX_VALUE_COUNT + 1];
    private final byte[] copiedBytes = new byte[MAX_COPIED_BYTES + ByteArrays.COPY_PADDING];
    private int[] columnIndexes = {};
    private int maxRowCount;
    private int rowCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads that only fill the cache.
    private long touchedBits;

    /** Starts a round that reads {@code newColumnIndexes}, which ascend, of the columns of its rows' tables. */
    public void startRound(int[] newColumnIndexes) {
        columnIndexes = newColumnIndexes;
        maxRowCount = Math.min(MAX_ROW_COUNT, MAX_VALUE_COUNT / newColumnIndexes.length);
        rowCount = 0;
    }

    public boolean isRoundFull() {
        return rowCount == maxRowCount;
    }

    /** Adds a row to the round, and returns its position there. Its row group must stay open until the round ends. */
    public int addRow(BlockAddressTable table, int rowIndex) {
        tables[rowCount] = table;
        rowIndexes[rowCount] = rowIndex;
        return rowCount++;
    }

    /** Finds the values of the round, and loads them into the processor's cache. */
    public void loadValues() {
        touchEntries();
        touchLines(readEntries());
        int touchCount = 0;
        for (int column = 0; column < columnIndexes.length; column++) {
            touchCount = readValuesOrOffsets(column * rowCount, touchCount);
        }
        if (validateRows()) {
            touchLines(touchCount);
        }
        touchHeapValues();
    }

    private void touchEntries() {
        for (int row = 0; row < rowCount; row++) {
            removalCounts[row] = tables[row].getRemovalCount();
            entryIndexes[row] = tables[row].findEntries(rowIndexes[row]);
        }
        int firstWord = columnIndexes[0] * ENTRY_WORD_COUNT;
        int lastWord = columnIndexes[columnIndexes.length - 1] * ENTRY_WORD_COUNT + 1;
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            long[] entries = tables[row].entries;
            for (int word = firstWord; word < lastWord; word += CACHE_LINE_BYTES / Long.BYTES) {
                bits += entries[entryIndexes[row] + word];
            }
            bits += entries[entryIndexes[row] + lastWord];
        }
        touchedBits = bits;
    }

    /** Returns the number of addresses to touch. */
    private int readEntries() {
        int touchCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long[] entries = tables[row].entries;
            int bitmapBytes = tables[row].getBitmapBytes(rowIndexes[row]);
            int blockRowIndex = rowIndexes[row] & BLOCK_MASK;
            for (int column = 0; column < columnIndexes.length; column++) {
                int entryIndex = entryIndexes[row] + columnIndexes[column] * ENTRY_WORD_COUNT;
                long descriptor = entries[entryIndex];
                long address = getAddress(descriptor)
                        + (long) countBitmaps(descriptor) * bitmapBytes
                        + (long) blockRowIndex * getWidth(descriptor);
                int index = column * rowCount + row;
                descriptors[index] = descriptor;
                values[index] = entries[entryIndex + 1];
                addresses[index] = address;
                touchAddresses[touchCount] = address;
                touchCount += countIfPositive(getWidth(descriptor));
                touchAddresses[touchCount] = getAddress(descriptor) + blockRowIndex / Byte.SIZE;
                touchCount += countBitmaps(descriptor);
            }
        }
        return touchCount;
    }

    private static int countIfPositive(int value) {
        return -value >>> (Integer.SIZE - 1);
    }

    private void touchLines(int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += NativeMemory.getByte(touchAddresses[index]);
        }
        touchedBits = bits;
    }

    /** Reads the column that starts at {@code firstIndex}, and returns the new number of addresses to touch. */
    private int readValuesOrOffsets(int firstIndex, int previousTouchCount) {
        int touchCount = previousTouchCount;
        for (int row = 0; row < rowCount; row++) {
            int index = firstIndex + row;
            long descriptor = descriptors[index];
            int blockRowIndex = rowIndexes[row] & BLOCK_MASK;
            int bitCount = getWidth(descriptor) * Byte.SIZE;
            if (countBitmaps(descriptor) != 0 && isNull(getAddress(descriptor), blockRowIndex)) {
                descriptors[index] = NULL;
            } else if (getKind(descriptor) >= BYTES) {
                touchCount = readOffsets(index, blockRowIndex, bitCount, touchCount);
            } else if (bitCount != 0) {
                values[index] += PackedValues.loadDifference(addresses[index], bitCount);
            }
        }
        return touchCount;
    }

    private static boolean isNull(long bitmapAddress, int blockRowIndex) {
        return (NativeMemory.getByte(bitmapAddress + blockRowIndex / Byte.SIZE) >> (blockRowIndex % Byte.SIZE) & 1)
                != 0;
    }

    private int readOffsets(int index, int blockRowIndex, int bitCount, int previousTouchCount) {
        int prefixOffset = (int) values[index];
        int length = (int) (values[index] >>> Integer.SIZE);
        long start = (long) blockRowIndex * length;
        if (bitCount != 0) {
            long offsets = NativeMemory.getLong(addresses[index]);
            long mask = (1L << bitCount) - 1;
            start = offsets & mask;
            length = (int) ((offsets >>> bitCount & mask) - start);
        }
        int prefixLength = getPrefixLength(descriptors[index]);
        long prefixAddress = getAddress(descriptors[index]) + prefixOffset;
        long address = prefixAddress + prefixLength + start;
        addresses[index] = address;
        values[index] = (long) length << Integer.SIZE | prefixOffset;
        int touchCount = previousTouchCount;
        touchAddresses[touchCount++] = address;
        touchAddresses[touchCount++] = address + length;
        touchAddresses[touchCount] = prefixAddress;
        touchCount += countIfPositive(prefixLength);
        touchAddresses[touchCount] = address + CACHE_LINE_BYTES;
        touchCount += countIfPositive(length - CACHE_LINE_BYTES);
        touchAddresses[touchCount] = address + 2 * CACHE_LINE_BYTES;
        return touchCount + countIfPositive(length - 2 * CACHE_LINE_BYTES);
    }

    /** Discards what has been read of the rows whose tables have lost a block, and returns whether there are none. */
    private boolean validateRows() {
        boolean areAllValid = true;
        for (int row = 0; row < rowCount; row++) {
            if (!isValid(row)) {
                areAllValid = false;
                for (int column = 0; column < columnIndexes.length; column++) {
                    descriptors[column * rowCount + row] = UNKNOWN;
                }
            }
        }
        return areAllValid;
    }

    private boolean isValid(int row) {
        return tables[row].getRemovalCount() == removalCounts[row];
    }

    /** Lists the values that are in dictionaries or in no known block, without following their references, and loads them. */
    private void touchHeapValues() {
        int codeCount = 0;
        int bufferedCount = 0;
        for (int column = 0; column < columnIndexes.length; column++) {
            int columnIndex = columnIndexes[column];
            for (int row = 0; row < rowCount; row++) {
                int index = column * rowCount + row;
                if (getKind(descriptors[index]) == DICTIONARY) {
                    codedValues[codeCount++] = column << ROW_BITS | row;
                } else if (descriptors[index] == UNKNOWN && tables[row].bufferColumns[columnIndex] != null) {
                    bufferedValues[bufferedCount++] = column << ROW_BITS | row;
                }
            }
        }
        touchDictionaries(codeCount);
        touchTails(bufferedCount);
    }

    private int getValueIndex(int position) {
        return (position >>> ROW_BITS) * rowCount + position % MAX_ROW_COUNT;
    }

    private BytesVector getDictionary(int position) {
        return tables[position % MAX_ROW_COUNT].dictionaries[columnIndexes[position >>> ROW_BITS]];
    }

    private AppendableColumn getBufferColumn(int position) {
        return Objects.requireNonNull(
                tables[position % MAX_ROW_COUNT].bufferColumns[columnIndexes[position >>> ROW_BITS]]);
    }

    /** No loop follows more than one reference that an earlier loop has not loaded. */
    private void touchDictionaries(int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += getDictionary(codedValues[index]).nulls() == null ? 0 : 1;
        }
        for (int index = 0; index < count; index++) {
            BytesVector entries = getDictionary(codedValues[index]);
            int code = (int) values[getValueIndex(codedValues[index])];
            bits += (long) entries.starts()[code] + entries.lengths()[code] + entries.data().length;
        }
        for (int index = 0; index < count; index++) {
            BytesVector entries = getDictionary(codedValues[index]);
            int start = entries.starts()[(int) values[getValueIndex(codedValues[index])]];
            bits += start < entries.data().length ? entries.data()[start] : 0;
        }
        touchedBits = bits;
    }

    private void touchTails(int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += getBufferColumn(bufferedValues[index]).touchTailObjects();
        }
        int tailCount = 0;
        for (int index = 0; index < count; index++) {
            int position = bufferedValues[index];
            int rowIndex = rowIndexes[position % MAX_ROW_COUNT];
            VectorBuffer tail = getBufferColumn(position).findTail(rowIndex);
            if (tail != null) {
                descriptors[getValueIndex(position)] = TAIL;
                bufferedValues[tailCount++] = position;
                bits += tail.touchRow(rowIndex & BLOCK_MASK);
            }
        }
        for (int index = 0; index < tailCount; index++) {
            int position = bufferedValues[index];
            bits += getTail(position).touchBytes(rowIndexes[position % MAX_ROW_COUNT] & BLOCK_MASK);
        }
        touchedBits = bits;
    }

    private VectorBuffer getTail(int position) {
        return Objects.requireNonNull(getBufferColumn(position).findTail(rowIndexes[position % MAX_ROW_COUNT]));
    }

    /** Drops the references to the row groups of all rounds. */
    public void releaseRows() {
        Arrays.fill(tables, null);
    }

    /**
     * Appends all values of the round, whose rows ascend within each table, to one target for each column. Unlike {@link #loadValues}, it may
     * run beside the writer of a write buffer. Returns false if a column's values are too long.
     */
    public boolean tryCollectValues(ValueCollector[] targets) {
        touchEntries();
        touchLines(readEntries());
        for (int column = 0; column < targets.length; column++) {
            readValuesOrOffsets(column * rowCount, 0);
        }
        validateRows();
        for (int column = 0; column < targets.length; column++) {
            for (int row = 0; row < rowCount; ) {
                row = collectRun(column, row, targets[column]);
                if (row < 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Appends the rows from {@code start} that are read in the same way. Returns their end, or -1 if their values are too long. */
    @SuppressWarnings("ReferenceEquality")
    private int collectRun(int column, int start, ValueCollector target) {
        int offset = column * rowCount;
        int kind = getKind(descriptors[offset + start]);
        BlockAddressTable table = tables[start];
        int end = start + 1;
        while (end < rowCount
                && getKind(descriptors[offset + end]) == kind
                && (kind == PACKED || tables[end] == table)) {
            end++;
        }
        VectorBuffer buffer = target.buffer;
        StringInterner interner = target.interner;
        if (kind == PACKED) {
            int firstRow = buffer.getRowCount();
            System.arraycopy(values, offset + start, buffer.extendLongs(end - start), firstRow, end - start);
        } else if (kind == NULL && interner != null) {
            Arrays.fill(target.codes, target.codeCount, target.codeCount + end - start, StringInterner.NULL_CODE);
            target.codeCount += end - start;
        } else if (kind == NULL || kind == NUMERIC) {
            for (int row = start; row < end; row++) {
                appendValue(column, row, buffer);
            }
        } else if (!(kind == DICTIONARY && interner != null && tryCollectCodes(column, start, end, interner, target))
                && !table.tryCollectThroughColumn(
                        columnIndexes[column], rowIndexes, start, end, kind == UNKNOWN, target)) {
            return -1;
        }
        return end;
    }

    /** Returns false, with no row appended, if an entry is long. */
    private boolean tryCollectCodes(int column, int start, int end, StringInterner interner, ValueCollector target) {
        int[] internedCodes = tables[start].getInternedCodes(columnIndexes[column], interner);
        for (int row = start; row < end; row++) {
            int code = (int) values[column * rowCount + row];
            if (internedCodes[code] == 0) {
                BytesVector entries = tables[start].dictionaries[columnIndexes[column]];
                if (entries.lengths()[code] > ValueCollector.MAX_AVERAGE_VALUE_BYTES) {
                    return false;
                }
                synchronized (interner) {
                    internedCodes[code] =
                            1 + interner.internValue(entries.data(), entries.starts()[code], entries.lengths()[code]);
                }
            }
            target.codes[target.codeCount + row - start] = internedCodes[code] - 1;
        }
        target.codeCount += end - start;
        return true;
    }

    /** Appends the value of the round's {@code column}-th column and {@code row}-th row to {@code target}. */
    public void appendValue(int column, int row, VectorBuffer target) {
        int index = column * rowCount + row;
        switch (getKind(descriptors[index])) {
            case NULL -> target.appendNull();
            case TAIL -> target.appendPlainRow(getTail(column << ROW_BITS | row), rowIndexes[row] & BLOCK_MASK);
            case PACKED -> target.appendLong(values[index]);
            case NUMERIC -> target.appendNumeric(values[index], getPrefixLength(descriptors[index]));
            case DICTIONARY -> target.appendRow(tables[row].dictionaries[columnIndexes[column]], (int) values[index]);
            case BYTES, COMPRESSED -> appendString(column, row, target);
            default -> tables[row].appendThroughColumn(columnIndexes[column], rowIndexes[row], target);
        }
    }

    private void appendString(int column, int row, VectorBuffer target) {
        int index = column * rowCount + row;
        long descriptor = descriptors[index];
        int prefixLength = getPrefixLength(descriptor);
        long length = prefixLength + (values[index] >>> Integer.SIZE);
        if (length <= MAX_COPIED_BYTES) {
            copyWords(getAddress(descriptor) + (int) values[index], 0, prefixLength);
            copyWords(addresses[index], prefixLength, (int) length);
        }
        if (length > MAX_COPIED_BYTES || !isValid(row)) {
            tables[row].appendThroughColumn(columnIndexes[column], rowIndexes[row], target);
        } else if (getKind(descriptor) == BYTES) {
            target.appendBytes(copiedBytes, 0, (int) length);
        } else {
            target.appendDecoded(tables[row].symbols[columnIndexes[column]], copiedBytes, 0, (int) length);
        }
    }

    /** Reads up to 7 bytes too many, for which a block of strings is padded. */
    private void copyWords(long address, int start, int end) {
        for (int position = start; position < end; position += Long.BYTES) {
            ByteArrays.putLong(copiedBytes, position, NativeMemory.getLong(address + position - start));
        }
    }
}
