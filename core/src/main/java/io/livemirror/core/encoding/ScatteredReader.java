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

/**
 * Reads some columns of single rows of many row groups. Nearly every value is a cache miss, so each step is taken for a
 * whole round of rows, and the misses overlap. It pins nothing: a value whose block is unknown, or leaves the buffer pool
 * meanwhile, is read through its column instead. For one thread.
 */
public final class ScatteredReader {
    /** The cache lines of this many values are still in the L2 cache when they are decoded. It exceeds a table's columns. */
    private static final int MAX_VALUE_COUNT = 2048;

    private static final int MAX_ROW_COUNT = 256;
    private static final int MAX_COPIED_BYTES = 4096;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_LINES_PER_VALUE = 5;

    /** Replaces the descriptor of a null value. */
    private static final int NULL = 7;

    /** Replaces the descriptor of a value in the incomplete block of a write buffer. Its value is an index of {@link #tails}. */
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

    private final VectorBuffer[] tails = new VectorBuffer[MAX_VALUE_COUNT];
    private final int[] tailRowIndexes = new int[MAX_VALUE_COUNT];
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
        touchTails(touchHeapValues());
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

    /** Loads dictionary entries, and returns the number of {@link #tails} that it has found. */
    private int touchHeapValues() {
        long bits = 0;
        int tailCount = 0;
        for (int column = 0; column < columnIndexes.length; column++) {
            for (int row = 0; row < rowCount; row++) {
                int index = column * rowCount + row;
                if (getKind(descriptors[index]) == DICTIONARY) {
                    BytesVector entries = tables[row].dictionaries[columnIndexes[column]];
                    int code = (int) values[index];
                    bits += entries.lengths()[code] == 0 ? 0 : entries.data()[entries.starts()[code]];
                } else if (descriptors[index] == UNKNOWN) {
                    AppendableColumn buffered = tables[row].bufferColumns[columnIndexes[column]];
                    VectorBuffer tail = buffered == null ? null : buffered.findTail(rowIndexes[row]);
                    if (tail != null) {
                        descriptors[index] = TAIL;
                        values[index] = tailCount;
                        tails[tailCount] = tail;
                        tailRowIndexes[tailCount++] = rowIndexes[row] & BLOCK_MASK;
                    }
                }
            }
        }
        touchedBits = bits;
        return tailCount;
    }

    private void touchTails(int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits += tails[index].touchRow(tailRowIndexes[index]);
        }
        for (int index = 0; index < count; index++) {
            bits += tails[index].touchBytes(tailRowIndexes[index]);
        }
        touchedBits = bits;
    }

    /** Appends the value of the round's {@code column}-th column and {@code row}-th row to {@code target}. */
    public void appendValue(int column, int row, VectorBuffer target) {
        int index = column * rowCount + row;
        switch (getKind(descriptors[index])) {
            case NULL -> target.appendNull();
            case TAIL -> target.appendPlainRow(tails[(int) values[index]], rowIndexes[row] & BLOCK_MASK);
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
