package io.livemirror.core.file;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.LargeBytesBlock;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.VectorBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that become one block of a column that is being written. */
record SourceBlock(List<Range> ranges) {
    /** Compressing a block takes five times its size, in each of up to 16 threads. */
    static final long MAX_COMPRESSED_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 1024, LargeBytesBlock.THRESHOLD_BYTES, 8 << 20);

    /** A scan sizes its batches by a compressed block's mean value, so with a longer one the block has the lower limit. */
    private static final int MAX_COMPRESSED_VALUE_BYTES = 64 << 10;

    /** The elements of a slice's {@code rowIndexes} that belong to the block. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record Range(EncodedColumn column, int[] rowIndexes, int from, int to) {
        @Nullable
        SymbolTable findSymbols() {
            return column instanceof FileColumnReader stored ? stored.findSymbols(rowIndexes, from, to) : null;
        }

        long sumByteLengths() {
            return column.sumByteLengths(rowIndexes, from, to);
        }
    }

    static List<SourceBlock> splitIntoBlocks(List<ColumnSlice> slices) {
        List<SourceBlock> blocks = new ArrayList<>();
        int freeRowCount = 0;
        for (ColumnSlice slice : slices) {
            for (int from = 0; from < slice.count(); ) {
                if (freeRowCount == 0) {
                    blocks.add(new SourceBlock(new ArrayList<>()));
                    freeRowCount = EncodedColumn.BLOCK_ROW_COUNT;
                }
                int to = Math.min(slice.count(), from + freeRowCount);
                blocks.getLast().ranges.add(new Range(slice.column(), slice.rowIndexes(), from, to));
                freeRowCount -= to - from;
                from = to;
            }
        }
        return blocks;
    }

    int getRowCount() {
        return ranges.stream().mapToInt(range -> range.to - range.from).sum();
    }

    int getMaxByteLength() {
        return ranges.stream()
                .mapToInt(range -> range.column.getMaxByteLength())
                .max()
                .orElse(0);
    }

    /** Returns whether the strings are too many bytes to be encoded on the heap. */
    boolean isLarge(boolean compressesText) {
        long maxBytes = 0;
        boolean isCompressible = compressesText;
        for (Range range : ranges) {
            maxBytes += (long) range.column.getMaxByteLength() * (range.to - range.from);
            isCompressible &= range.column.getMaxByteLength() <= MAX_COMPRESSED_VALUE_BYTES;
        }
        long limitBytes = isCompressible ? MAX_COMPRESSED_BYTES : LargeBytesBlock.THRESHOLD_BYTES;
        return maxBytes > limitBytes
                && ranges.stream().mapToLong(Range::sumByteLengths).sum() > limitBytes;
    }

    /** Replaces the content of {@code buffer} with the values. */
    VectorBuffer gatherValues(VectorBuffer buffer) {
        buffer.reset();
        ranges.forEach(range -> range.column.gather(range.rowIndexes, range.from, range.to, buffer));
        return buffer;
    }

    void releaseBlocks() {
        ranges.forEach(range -> range.column.releaseBlocks());
    }
}
