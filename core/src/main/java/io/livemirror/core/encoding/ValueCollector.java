package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import org.jspecify.annotations.Nullable;

/** The copied values of one column. With an interner, strings are kept as its codes, and only pass through the buffer. For one thread. */
public final class ValueCollector {
    static final int MAX_AVERAGE_VALUE_BYTES = 128;

    final VectorBuffer buffer;
    /** Other threads share it, under its monitor. */
    final @Nullable StringInterner interner;

    final int[] codes;
    int codeCount;
    private boolean hasLongValues;

    public ValueCollector(DataType type, @Nullable StringInterner interner, int maxRowCount) {
        buffer = new VectorBuffer(type);
        if (interner == null) {
            buffer.expectRows(maxRowCount);
        }
        this.interner = interner;
        codes = new int[interner == null ? 0 : maxRowCount];
    }

    /** Returns false, and appends nothing, if the values are too long to be worth a copy. */
    public boolean tryAppendRows(EncodedColumn column, int[] ascendingRowIndexes, int from, int to) {
        try {
            if (column.getType().getPhysicalType() != PhysicalType.LONG
                    && column.getMaxByteLength() > MAX_AVERAGE_VALUE_BYTES
                    && column.sumByteLengths(ascendingRowIndexes, from, to)
                            > (long) MAX_AVERAGE_VALUE_BYTES * (to - from)) {
                hasLongValues = true;
                return false;
            }
            column.gather(ascendingRowIndexes, from, to, buffer);
        } finally {
            column.releaseBlocks();
        }
        if (interner != null) {
            int[] newCodes = new int[to - from];
            synchronized (interner) {
                interner.internRows(buffer.toVector(), newCodes.length, newCodes);
            }
            System.arraycopy(newCodes, 0, codes, codeCount, newCodes.length);
            codeCount += newCodes.length;
            buffer.reset();
        }
        return true;
    }

    public boolean hasLongValues() {
        return hasLongValues;
    }

    public VectorBuffer getBuffer() {
        return buffer;
    }

    public int[] getCodes() {
        return codes;
    }

    public int getCodeCount() {
        return codeCount;
    }
}
