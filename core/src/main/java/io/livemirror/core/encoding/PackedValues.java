package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;

/** Scalar access to the values of packed blocks. */
final class PackedValues {
    private PackedValues() {}

    static long loadDifference(MemorySegment data, int offset, int width, int rowIndex) {
        // The compiler moves these loop-invariant branches out of the callers' loops.
        if (width == 1) {
            return data.get(Layouts.BYTE, offset + rowIndex);
        } else if (width == 2) {
            return data.get(Layouts.SHORT, offset + rowIndex * Short.BYTES);
        } else if (width == 4) {
            return data.get(Layouts.INT, offset + rowIndex * Integer.BYTES);
        }
        return width == 0 ? 0 : data.get(Layouts.LONG, offset + rowIndex * Long.BYTES);
    }

    static void gatherLongs(PackedBlock block, int[] rowIndexes, int from, int to, long[] target, int targetOffset) {
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        long base = block.getBase();
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            target[targetOffset + index - from] = base + loadDifference(data, offset, width, rowIndex);
        }
    }

    static void gatherInts(PackedBlock block, int[] rowIndexes, int from, int to, int[] target, int targetOffset) {
        int base = (int) block.getBase();
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            target[targetOffset + index - from] = base + (int) loadDifference(data, offset, width, rowIndex);
        }
    }
}
