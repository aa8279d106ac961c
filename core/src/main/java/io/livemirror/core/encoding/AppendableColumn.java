package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column of a write buffer. One thread appends; any thread may read the rows of the completed appends. Each full
 * block is encoded exactly as in a data file, into the caller's memory, so write buffers scan as fast as files. Only the
 * last, incomplete block is on the heap.
 */
public final class AppendableColumn implements EncodedColumn {
    private final DataType type;
    private final SegmentAllocator allocator;
    private final BlockEncoder encoder = new BlockEncoder();
    private ColumnBlock[] blocks = new ColumnBlock[4];
    private int encodedBlockCount;
    private long encodedByteSize;
    private ColumnStatistics encodedStatistics = ColumnStatistics.EMPTY;
    private VectorBuffer tail;
    private ColumnStatistics tailStatistics = ColumnStatistics.EMPTY;
    private volatile Prefix published;

    /** What readers see. Appends modify nothing that it covers. */
    private record Prefix(
            int rowCount,
            ColumnBlock[] blocks,
            VectorBlock tail,
            @Nullable Dictionary dictionary,
            ColumnStatistics encodedStatistics,
            long byteSize) {}

    /** Creates an empty column. Memory from {@code allocator} must stay valid while the column is read. */
    public AppendableColumn(DataType type, SegmentAllocator allocator) {
        this.type = type;
        this.allocator = allocator;
        tail = new VectorBuffer(type);
        published = new Prefix(0, blocks, new VectorBlock(tail.toVector(), tailStatistics), null, encodedStatistics, 0);
    }

    /** Appends {@code count} rows of {@code vector}, which has the column's stored representation. */
    public void append(ColumnVector vector, int offset, int count) {
        int end = offset + count;
        int position = offset;
        while (position < end) {
            int runLength = Math.min(end - position, BLOCK_ROW_COUNT - tail.getRowCount());
            tail.appendRange(vector, position, runLength);
            if (tail.getRowCount() == BLOCK_ROW_COUNT) {
                encodeTail();
            } else {
                tailStatistics = tailStatistics.merge(computeStatistics(vector, position, position + runLength));
            }
            position += runLength;
        }
        published = new Prefix(
                encodedBlockCount * BLOCK_ROW_COUNT + tail.getRowCount(),
                blocks,
                new VectorBlock(tail.toVector(), tailStatistics),
                encoder.getDictionary(),
                encodedStatistics,
                encodedByteSize + (long) tail.getRowCount() * Long.BYTES + tail.getDataSize());
    }

    private static ColumnStatistics computeStatistics(ColumnVector vector, int from, int to) {
        return vector instanceof LongVector longs
                ? BlockEncoder.computeStatistics(longs.values(), longs.nulls(), from, to)
                : new ColumnStatistics(Long.MIN_VALUE, Long.MAX_VALUE, vector.nulls() != null);
    }

    private void encodeTail() {
        EncodedBlock encoded = encoder.encodeBlock(tail.toVector(), BLOCK_ROW_COUNT);
        MemorySegment data = encoded.size() == 0 ? MemorySegment.NULL : allocator.allocate(encoded.size(), Long.BYTES);
        MemorySegment.copy(encoded.data(), 0, data, Layouts.BYTE, 0, encoded.size());
        if (encodedBlockCount == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * blocks.length);
        }
        blocks[encodedBlockCount++] =
                encoded.header().openBlock(data, () -> Objects.requireNonNull(encoder.getDictionary()));
        encodedByteSize += encoded.size();
        encodedStatistics = encodedStatistics.merge(encoded.header().statistics());
        // Readers may still hold the old tail, so it cannot be reused.
        tail = tail.createEmptyCopy();
        tailStatistics = ColumnStatistics.EMPTY;
    }

    /** Returns the memory that the rows occupy, on and off the heap. */
    public long getByteSize() {
        return published.byteSize;
    }

    @Override
    public DataType getType() {
        return type;
    }

    @Override
    public int getRowCount() {
        return published.rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        Prefix prefix = published;
        return prefix.encodedStatistics.merge(prefix.tail.statistics());
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        Prefix prefix = published;
        if (blockIndex == prefix.rowCount >>> BLOCK_SHIFT) {
            return prefix.tail;
        }
        ColumnBlock block = prefix.blocks[blockIndex];
        // The newest dictionary extends the block's own. Sharing it lets readers reuse their per-entry results.
        return block instanceof DictionaryBlock coded && prefix.dictionary != null
                ? new DictionaryBlock(coded.codes(), prefix.dictionary)
                : block;
    }
}
