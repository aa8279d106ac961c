package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A column of a write buffer. One thread appends; any thread may read the rows of the completed appends. Each full
 * block is encoded exactly as in a data file, into the caller's memory, so write buffers scan as fast as files. Only the
 * last, incomplete block is on the heap.
 */
public final class AppendableColumn implements EncodedColumn {
    /** Versions of hot rows make a unique column look repetitive, and a large dictionary costs replay a cache miss per row. */
    private static final int MAX_DICTIONARY_SIZE = 512;

    private final DataType type;
    private final SegmentAllocator allocator;
    private final BlockEncoder encoder = new BlockEncoder(MAX_DICTIONARY_SIZE);
    private final BooleanSupplier isUnread;
    private VectorBuffer tail;
    private volatile Generation generation;

    /**
     * The encoded blocks and the rows after them. An append allocates nothing: it widens the bounds, and then publishes
     * the row count. A reader reads that count first, so the bounds and the vector that it sees cover its rows.
     */
    private static final class Generation {
        private static final VarHandle TAIL_ROW_COUNT = findTailRowCountHandle();

        final ColumnBlock[] blocks;
        final int blockCount;
        final @Nullable Dictionary dictionary;
        final ColumnStatistics encodedStatistics;
        final long encodedByteSize;
        volatile ColumnVector tailVector;
        volatile int tailRowCount;
        long tailMinimum = Long.MAX_VALUE;
        long tailMaximum = Long.MIN_VALUE;
        boolean tailHasNulls;

        Generation(
                ColumnBlock[] blocks,
                int blockCount,
                @Nullable Dictionary dictionary,
                ColumnStatistics encodedStatistics,
                long encodedByteSize,
                ColumnVector tailVector) {
            this.blocks = blocks;
            this.blockCount = blockCount;
            this.dictionary = dictionary;
            this.encodedStatistics = encodedStatistics;
            this.encodedByteSize = encodedByteSize;
            this.tailVector = tailVector;
        }

        private static VarHandle findTailRowCountHandle() {
            try {
                return MethodHandles.lookup().findVarHandle(Generation.class, "tailRowCount", int.class);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("no field tailRowCount", e);
            }
        }

        ColumnStatistics getTailStatistics() {
            return tailRowCount == 0
                    ? ColumnStatistics.EMPTY
                    : new ColumnStatistics(tailMinimum, tailMaximum, tailHasNulls);
        }
    }

    /** Creates an empty column. Memory from {@code allocator} must stay valid while the column is read. */
    public AppendableColumn(DataType type, SegmentAllocator allocator) {
        this(type, allocator, () -> false);
    }

    /** Like the above, but reuses the arrays of the last block whenever {@code isUnread} says that no reader is open. */
    public AppendableColumn(DataType type, SegmentAllocator allocator, BooleanSupplier isUnread) {
        this.isUnread = isUnread;
        this.type = type;
        this.allocator = allocator;
        tail = new VectorBuffer(type);
        generation = new Generation(new ColumnBlock[4], 0, null, ColumnStatistics.EMPTY, 0, tail.toVector());
    }

    /** Appends {@code count} rows of {@code vector}, which has the column's stored representation. */
    public void append(ColumnVector vector, int offset, int count) {
        int end = offset + count;
        int position = offset;
        while (position < end) {
            int runLength = Math.min(end - position, BLOCK_ROW_COUNT - tail.getRowCount());
            int arrayVersion = tail.getArrayVersion();
            tail.appendRange(vector, position, runLength);
            ColumnStatistics appended = computeStatistics(vector, position, position + runLength);
            if (tail.getRowCount() == BLOCK_ROW_COUNT) {
                encodeTail(generation.getTailStatistics().merge(appended));
            } else {
                publishTail(appended, arrayVersion);
            }
            position += runLength;
        }
    }

    /**
     * Loads what an append of {@code count} rows to each of {@code columns} needs, in loops whose cache misses overlap. The caller must
     * store the meaningless result, or the compiler removes the loads.
     */
    public static long prefetchTails(AppendableColumn[] columns, int count) {
        long bits = 0;
        for (AppendableColumn column : columns) {
            bits += column.generation.tailMinimum + column.generation.encodedByteSize + column.tail.getRowCount();
        }
        for (AppendableColumn column : columns) {
            bits += column.tail.touchArrayLengths();
        }
        for (AppendableColumn column : columns) {
            bits += column.tail.touchEnd(count);
        }
        return bits;
    }

    private static ColumnStatistics computeStatistics(ColumnVector vector, int from, int to) {
        return vector instanceof LongVector longs
                ? BlockEncoder.computeStatistics(longs.values(), longs.nulls(), from, to)
                : new ColumnStatistics(Long.MIN_VALUE, Long.MAX_VALUE, vector.nulls() != null);
    }

    private void publishTail(ColumnStatistics appended, int previousArrayVersion) {
        Generation current = generation;
        current.tailMinimum = Math.min(current.tailMinimum, appended.minimum());
        current.tailMaximum = Math.max(current.tailMaximum, appended.maximum());
        current.tailHasNulls |= appended.hasNulls();
        if (tail.getArrayVersion() != previousArrayVersion) {
            current.tailVector = tail.toVector();
        }
        // A volatile store would wait for the cache misses of this column before the next column could start its own.
        Generation.TAIL_ROW_COUNT.setRelease(current, tail.getRowCount());
    }

    private void encodeTail(ColumnStatistics statistics) {
        ColumnVector vector = tail.toVector();
        EncodedBlock encoded = vector instanceof LongVector longs
                ? BlockEncoder.encodeLongs(longs, BLOCK_ROW_COUNT, statistics)
                : encoder.encodeBlock(vector, BLOCK_ROW_COUNT);
        MemorySegment data = encoded.size() == 0 ? MemorySegment.NULL : allocator.allocate(encoded.size(), Long.BYTES);
        MemorySegment.copy(encoded.data(), 0, data, Layouts.BYTE, 0, encoded.size());
        Generation previous = generation;
        ColumnBlock[] blocks = previous.blockCount < previous.blocks.length
                ? previous.blocks
                : Arrays.copyOf(previous.blocks, 2 * previous.blockCount);
        blocks[previous.blockCount] =
                encoded.header().openBlock(data, () -> Objects.requireNonNull(encoder.getDictionary()));
        Generation next = new Generation(
                blocks,
                previous.blockCount + 1,
                encoder.getDictionary(),
                previous.encodedStatistics.merge(encoded.header().statistics()),
                previous.encodedByteSize + encoded.size(),
                tail.toVector());
        generation = next;
        // A reader that opens after this check finds the new generation, which has no tail rows yet.
        if (isUnread.getAsBoolean()) {
            tail.reset();
        } else {
            tail = tail.createEmptyCopy();
        }
        next.tailVector = tail.toVector();
    }

    /** Returns the memory that the rows occupy, on and off the heap. It is exact only on the appending thread. */
    public long getByteSize() {
        return generation.encodedByteSize + (long) tail.getRowCount() * Long.BYTES + tail.getDataSize();
    }

    @Override
    public DataType getType() {
        return type;
    }

    @Override
    public int getRowCount() {
        Generation current = generation;
        return current.blockCount * BLOCK_ROW_COUNT + current.tailRowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        Generation current = generation;
        return current.encodedStatistics.merge(current.getTailStatistics());
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        Generation current = generation;
        if (blockIndex == current.blockCount) {
            ColumnStatistics statistics = current.getTailStatistics();
            return new VectorBlock(current.tailVector, statistics);
        }
        ColumnBlock block = current.blocks[blockIndex];
        // The newest dictionary extends the block's own. Sharing it lets readers reuse their per-entry results.
        return block instanceof DictionaryBlock coded && current.dictionary != null
                ? new DictionaryBlock(coded.codes(), current.dictionary)
                : block;
    }
}
