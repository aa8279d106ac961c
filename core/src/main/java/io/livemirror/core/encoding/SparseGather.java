package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.memory.NativeMemory;
import java.util.function.Supplier;

/**
 * Reads a few packed values from each of many blocks of one column. It computes all addresses before it loads any value,
 * so that the cache misses of different blocks overlap.
 */
public final class SparseGather {
    private static final long[] NO_LOCATIONS = {};
    private static final int ADDRESS_SHIFT = Byte.SIZE;

    private final BlockHeader firstHeader;

    /** Each value's address, above the number of its bits. */
    private final long[] locations;

    /** Each value's base, and then the value. */
    private final long[] values;

    /** The address of each value's null flag in bits, or 0. It is empty until a block has nulls. */
    private long[] nullLocations = NO_LOCATIONS;

    private int count;

    public SparseGather(BlockHeader firstHeader, int valueCount) {

        this.firstHeader = firstHeader;
        locations = new long[valueCount];
        values = new long[valueCount];
    }

    public static boolean isPacked(BlockHeader header) {
        return header.encoding() != Encoding.BYTES && header.encoding() != Encoding.COMPRESSED;
    }

    /** Returns whether a block is encoded like the first, so that its values may be added. */
    public boolean hasEncoding(Encoding encoding, int prefixLength) {
        return encoding == firstHeader.encoding() && prefixLength == firstHeader.prefixLength();
    }

    /** Adds a row of the block at {@code address}, whose null bitmap has {@code nullFlagCount} bits. */
    public void addValue(long address, int nullFlagCount, int width, long base, int blockRowIndex) {
        int bitmapBytes = (nullFlagCount + Long.SIZE - 1) / Long.SIZE * Long.BYTES;
        long valueAddress = width == 0 ? address : address + bitmapBytes + (long) blockRowIndex * width;
        locations[count] = valueAddress << ADDRESS_SHIFT | ((long) width * Byte.SIZE);
        values[count] = base;
        if (nullFlagCount > 0) {
            nullLocations = nullLocations.length == 0 ? new long[values.length] : nullLocations;
            nullLocations[count] = address * Byte.SIZE + blockRowIndex;
        }
        count++;
    }

    /** Reads the blocks, which are not needed afterwards. */
    public void loadValues() {
        for (int index = 0; index < count; index++) {
            int bitCount = (byte) locations[index];
            long difference = PackedValues.loadDifference(locations[index] >>> ADDRESS_SHIFT, bitCount);
            values[index] += bitCount == 0 ? 0 : difference;
        }
        for (int index = 0; index < nullLocations.length; index++) {
            long location = nullLocations[index];
            nullLocations[index] = location == 0 ? 0 : NativeMemory.getByte(location >>> 3) >> (location & 7) & 1;
        }
    }

    /** Appends the loaded values. {@code dictionarySupplier} is called only if they are codes. */
    public void appendValues(Supplier<Dictionary> dictionarySupplier, VectorBuffer target) {
        int offset = target.getRowCount();
        if (firstHeader.encoding() == Encoding.DICTIONARY) {
            appendCodes(dictionarySupplier.get(), target);
        } else if (firstHeader.encoding() == Encoding.PACKED || target.tryHoldDigits(firstHeader.prefixLength())) {
            System.arraycopy(values, 0, target.extendLongs(count), offset, count);
        } else {
            for (long digits : values) {
                target.appendNumeric(digits, firstHeader.prefixLength());
            }
        }
        if (nullLocations.length > 0) {
            boolean[] nulls = target.getMutableNulls();
            for (int index = 0; index < count; index++) {
                nulls[offset + index] = nullLocations[index] != 0;
            }
        }
    }

    private void appendCodes(Dictionary dictionary, VectorBuffer target) {
        int offset = target.getRowCount();
        if (dictionary.size() > 0 && target.acceptsCodes(dictionary)) {
            int[] codes = target.extendCodes(dictionary, count);
            for (int index = 0; index < count; index++) {
                codes[offset + index] = (int) values[index];
            }
        } else {
            for (int index = 0; index < count; index++) {
                if (nullLocations.length > 0 && nullLocations[index] != 0) {
                    target.appendNull();
                } else {
                    target.appendRow(dictionary.values(), (int) values[index]);
                }
            }
        }
    }
}
