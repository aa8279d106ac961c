package io.livemirror.core.encoding;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link BytesBlock} in place, for byte strings that are too long to pass through the heap. The block always
 * has a null bitmap and 4-byte offsets, and no prefix.
 */
public final class LargeBytesBlock {
    /** A block whose byte strings total more than this is large. */
    public static final int THRESHOLD_BYTES = 1 << 20;

    /** Lets readers copy the last value in whole words. */
    public static final int PADDING_BYTES = Long.BYTES;

    private static final ColumnStatistics STATISTICS = new ColumnStatistics(0, Integer.MAX_VALUE, true);

    private final int capacity;
    private final SegmentAllocator allocator;
    private final int offsetsStart;
    private final int valuesStart;
    private MemorySegment data;
    private int rowCount;
    private int valueBytes;

    /** Creates a block of {@code capacity} rows, with room for {@code expectedBytes} of values. */
    public LargeBytesBlock(int capacity, long expectedBytes, SegmentAllocator allocator) {
        this.capacity = capacity;
        this.allocator = allocator;
        offsetsStart = NullBitmaps.computeByteSize(capacity, STATISTICS);
        valuesStart = offsetsStart + (capacity + 1) * Integer.BYTES;
        data = allocator.allocate(valuesStart + expectedBytes + PADDING_BYTES, Long.BYTES);
        data.asSlice(0, valuesStart).fill((byte) 0);
    }

    /** Appends a value or a null. If the block moves to a larger allocation, the old one stays valid for its readers. */
    void appendValue(@Nullable MemorySegment value) {
        if (value != null) {
            long position = (long) valuesStart + valueBytes;
            long requiredBytes = position + value.byteSize() + PADDING_BYTES;
            if (requiredBytes > data.byteSize()) {
                data = allocator
                        .allocate(Math.max(requiredBytes, 2 * data.byteSize()), Long.BYTES)
                        .copyFrom(data.asSlice(0, position));
            }
            MemorySegment.copy(value, 0, data, position, value.byteSize());
        }
        appendLength(value == null, value == null ? 0 : value.byteSize());
    }

    /** Records a row in the bitmap and the offsets only, for a caller that writes the values elsewhere. */
    public void appendLength(boolean isNull, long length) {
        if (isNull) {
            data.set(Layouts.BYTE, rowCount >>> 3, (byte)
                    (data.get(Layouts.BYTE, rowCount >>> 3) | 1 << (rowCount & 7)));
        } else if (length > Integer.MAX_VALUE - PADDING_BYTES - valuesStart - valueBytes) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%d values of one column total over 2 GiB".formatted(rowCount + 1));
        } else {
            valueBytes += (int) length;
        }
        data.set(Layouts.INT, offsetsStart + (long) ++rowCount * Integer.BYTES, valueBytes);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the bytes that precede the values. */
    public byte[] copyBitmapAndOffsets() {
        return data.asSlice(0, valuesStart).toArray(Layouts.BYTE);
    }

    public BlockHeader getHeader() {
        return new BlockHeader(BlockHeader.Encoding.BYTES, capacity, Integer.BYTES, 0, STATISTICS);
    }

    /** Returns a view of the rows so far. */
    BytesBlock openBlock() {
        return new BytesBlock(data, capacity, Integer.BYTES, 0, STATISTICS);
    }
}
