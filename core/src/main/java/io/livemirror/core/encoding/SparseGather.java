package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_MASK;

import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.memory.NativeMemory;
import java.util.function.Supplier;

/**
 * Reads a few packed values from each of many blocks of one column. It computes all addresses before it loads any value,
 * so that the cache misses of different blocks overlap.
 */
public final class SparseGather {
    private static final int ADDRESS_SHIFT = Byte.SIZE;

    private final BlockHeader firstHeader;

    /** Each value's address, above the number of its bits. */
    private final long[] locations;

    /** Each value's base, and then the value. */
    private final long[] values;

    /** The address of each value's null flag in bits, or 0. It is empty until a block has nulls. */
    private long[] nullLocations = {};

    private int count;

    public SparseGather(BlockHeader firstHeader, int valueCount) {
        this.firstHeader = firstHeader;
        locations = new long[valueCount];
        values = new long[valueCount];
    }

    public static boolean isPacked(BlockHeader header) {
        return header.encoding() != Encoding.BYTES && header.encoding() != Encoding.COMPRESSED;
    }

    /** Adds {@code rowIndexes[from..to)} of the block at {@code address}, unless it is encoded unlike the first. */
    public boolean tryAddRows(BlockHeader header, long address, int[] rowIndexes, int from, int to) {
        if (header.encoding() != firstHeader.encoding() || header.prefixLength() != firstHeader.prefixLength()) {
            return false;
        }
        int width = header.width();
        long base = PackedBlock.computeBase(header.statistics(), width);
        long valuesAddress = address + NullBitmaps.computeByteSize(header.rowCount(), header.statistics());
        int shift = count - from;
        for (int index = from; index < to; index++) {
            long valueAddress = width == 0 ? address : valuesAddress + (long) (rowIndexes[index] & BLOCK_MASK) * width;
            locations[index + shift] = valueAddress << ADDRESS_SHIFT | ((long) width * Byte.SIZE);
            values[index + shift] = base;
        }
        if (header.statistics().hasNulls()) {
            nullLocations = nullLocations.length == 0 ? new long[values.length] : nullLocations;
            for (int index = from; index < to; index++) {
                nullLocations[index + shift] = address * Byte.SIZE + (rowIndexes[index] & BLOCK_MASK);
            }
        }
        count += to - from;
        return true;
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
        if (target.acceptsCodes(dictionary)) {
            int[] codes = target.extendCodes(dictionary, count);
            for (int index = 0; index < count; index++) {
                codes[offset + index] = (int) values[index];
            }
        } else {
            for (long code : values) {
                target.appendRow(dictionary.values(), (int) code);
            }
        }
    }
}
