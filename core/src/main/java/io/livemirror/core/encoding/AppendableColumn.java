package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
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
 * last, incomplete block is on the heap, and only until it is a {@link LargeBytesBlock}.
 */
public final class AppendableColumn implements EncodedColumn {
    /** Versions of hot rows make a unique column look repetitive, and a large dictionary costs replay a cache miss per row. */
    private static final int MAX_DICTIONARY_SIZE = 512;
    /** The objects and array headers of an empty column, with references of 8 bytes. */
    private static final int FIXED_HEAP_BYTES = 640;
    /** The objects that describe one encoded block. */
    private static final int BLOCK_HEAP_BYTES = 192;

    private final DataType type;
    private int maxByteLength;
    private final SegmentAllocator allocator;
    private final BlockEncoder encoder;
    private final BooleanSupplier isUnread;
    private VectorBuffer tail;
    /** Replaces {@link #tail} for the rest of a block. */
    private @Nullable LargeBytesBlock largeTail;

    private long largeBlockBytes;
    /** The heap of everything but {@link #tail}. It changes once per block. */
    private long encodedHeapBytes = FIXED_HEAP_BYTES;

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
        volatile @Nullable BytesBlock largeTailBlock;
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
        encoder = new BlockEncoder(type, MAX_DICTIONARY_SIZE, null);
        tail = new VectorBuffer(type);
        generation = new Generation(new ColumnBlock[4], 0, null, ColumnStatistics.EMPTY, 0, tail.toVector());
    }

    /** Appends {@code count} rows of {@code vector}, which has the column's stored representation. */
    public void append(ColumnVector vector, int offset, int count) {
        int end = offset + count;
        int position = offset;
        maxByteLength = Math.max(maxByteLength, findMaxLength(vector, offset, end));
        while (position < end) {
            if (largeTail != null) {
                appendBytes(
                        vector.isNull(position)
                                ? null
                                : new VectorBlock(vector, ColumnStatistics.UNKNOWN).readBytes(position));
                position++;
                continue;
            }
            int runLength = Math.min(end - position, BLOCK_ROW_COUNT - tail.getRowCount());
            if (vector instanceof BytesVector bytes
                    && tryStartLargeTail(bytes.sumLengths(position, position + runLength))) {
                continue;
            }
            int arrayVersion = tail.getArrayVersion();
            tail.appendRange(vector, position, runLength);
            ColumnStatistics appended = computeStatistics(vector, position, position + runLength);
            if (tail.getRowCount() == BLOCK_ROW_COUNT) {
                encodeTail(generation.getTailStatistics().merge(appended));
            } else {
                if (tail.getArrayVersion() != arrayVersion) {
                    generation.tailVector = tail.toVector();
                }
                publishTail(appended, tail.getRowCount());
            }
            position += runLength;
        }
    }

    private static int findMaxLength(ColumnVector vector, int from, int to) {
        int maxLength = 0;
        if (vector instanceof BytesVector bytes) {
            for (int index = from; index < to; index++) {
                maxLength = Math.max(maxLength, bytes.lengths()[index]);
            }
        } else if (vector instanceof DictionaryVector coded) {
            for (int index = from; index < to; index++) {
                maxLength = coded.isNull(index)
                        ? maxLength
                        : Math.max(maxLength, coded.dictionary().lengths()[coded.codes()[index]]);
            }
        }
        return maxLength;
    }

    /** For the writer, or after the last append. */
    @Override
    public int getMaxByteLength() {
        return maxByteLength;
    }

    /** Appends one byte string or a null, without a copy on the heap if it is long. */
    public void appendBytes(@Nullable MemorySegment value) {
        maxByteLength = Math.max(maxByteLength, value == null ? 0 : Math.toIntExact(value.byteSize()));
        if (largeTail == null && !tryStartLargeTail(value == null ? 0 : value.byteSize())) {
            byte[] bytes = value == null ? new byte[0] : value.toArray(Layouts.BYTE);
            append(new BytesVector(bytes, new int[1], new int[] {bytes.length}, new boolean[] {value == null}), 0, 1);
            return;
        }
        LargeBytesBlock block = Objects.requireNonNull(largeTail);
        block.appendValue(value);
        if (block.getRowCount() == BLOCK_ROW_COUNT) {
            publishBlock(block.openBlock(), ColumnStatistics.UNKNOWN, 0);
            largeTail = null;
        } else {
            generation.largeTailBlock = block.openBlock();
            publishTail(ColumnStatistics.UNKNOWN, block.getRowCount());
        }
    }

    /** Moves the last block off the heap if {@code addedBytes} make it large, and returns whether they do. */
    private boolean tryStartLargeTail(long addedBytes) {
        long totalBytes = tail.getDataSize() + addedBytes;
        if (totalBytes <= LargeBytesBlock.THRESHOLD_BYTES) {
            return false;
        }
        LargeBytesBlock block = new LargeBytesBlock(BLOCK_ROW_COUNT, totalBytes, (size, alignment) -> {
            largeBlockBytes += size;
            return allocator.allocate(size, alignment);
        });
        BytesVector values = (BytesVector) tail.toVector();
        for (int rowIndex = 0; rowIndex < tail.getRowCount(); rowIndex++) {
            block.appendValue(values.isNull(rowIndex) ? null : values.getSegment(rowIndex));
        }
        largeTail = block;
        tail = new VectorBuffer(type);
        // A reader reads these two in the opposite order, so one that sees the empty vector also sees the block.
        generation.largeTailBlock = block.openBlock();
        generation.tailVector = tail.toVector();
        return true;
    }

    /**
     * Loads what an append of {@code count} rows to each of {@code columns} needs, in loops whose cache misses overlap. The caller must
     * store the meaningless result, or the compiler removes the loads.
     */
    public static long prefetchTails(AppendableColumn[] columns, int count) {
        long bits = 0;
        for (AppendableColumn column : columns) {
            bits += column.touchTailObjects();
        }
        for (AppendableColumn column : columns) {
            bits += column.tail.touchArrayLengths();
        }
        for (AppendableColumn column : columns) {
            bits += column.tail.touchEnd(count);
        }
        return bits;
    }

    /** Returns a meaningless value that depends on the objects that describe the last block. */
    long touchTailObjects() {
        Generation current = generation;
        return current.tailMinimum + current.encodedByteSize + tail.getRowCount();
    }

    @Override
    public @Nullable ColumnBlock findAddressableBlock(int blockIndex) {
        return blockIndex < generation.blockCount ? getBlock(blockIndex) : null;
    }

    /** Returns the last, incomplete block if it has {@code rowIndex} and is on the heap. For the writer, until its next append. */
    @Nullable
    VectorBuffer findTail(int rowIndex) {
        return rowIndex >>> BLOCK_SHIFT == generation.blockCount && largeTail == null ? tail : null;
    }

    private static ColumnStatistics computeStatistics(ColumnVector vector, int from, int to) {
        return vector instanceof LongVector longs
                ? BlockEncoder.computeStatistics(longs.values(), longs.nulls(), from, to)
                : new ColumnStatistics(Long.MIN_VALUE, Long.MAX_VALUE, vector.nulls() != null);
    }

    private void publishTail(ColumnStatistics appended, int rowCount) {
        Generation current = generation;
        current.tailMinimum = Math.min(current.tailMinimum, appended.minimum());
        current.tailMaximum = Math.max(current.tailMaximum, appended.maximum());
        current.tailHasNulls |= appended.hasNulls();
        // A volatile store would wait for the cache misses of this column before the next column could start its own.
        Generation.TAIL_ROW_COUNT.setRelease(current, rowCount);
    }

    private void encodeTail(ColumnStatistics statistics) {
        ColumnVector vector = tail.toVector();
        EncodedBlock encoded = vector instanceof LongVector longs
                ? BlockEncoder.encodeLongs(longs, BLOCK_ROW_COUNT, statistics)
                : encoder.encodeBlock(vector, BLOCK_ROW_COUNT);
        MemorySegment data = encoded.size() == 0 ? MemorySegment.NULL : allocator.allocate(encoded.size(), Long.BYTES);
        MemorySegment.copy(encoded.data(), 0, data, Layouts.BYTE, 0, encoded.size());
        publishBlock(
                encoded.header().openBlock(data, () -> Objects.requireNonNull(encoder.getDictionary())),
                encoded.header().statistics(),
                encoded.size());
        // A reader that opens after this check finds the new generation, which has no tail rows yet.
        if (isUnread.getAsBoolean()) {
            tail.reset();
        } else {
            tail = tail.createEmptyCopy();
        }
        generation.tailVector = tail.toVector();
    }

    private void publishBlock(ColumnBlock block, ColumnStatistics statistics, int byteSize) {
        Generation previous = generation;
        ColumnBlock[] blocks = previous.blockCount < previous.blocks.length
                ? previous.blocks
                : Arrays.copyOf(previous.blocks, 2 * previous.blockCount);
        blocks[previous.blockCount] = block;
        generation = new Generation(
                blocks,
                previous.blockCount + 1,
                encoder.getDictionary(),
                previous.encodedStatistics.merge(statistics),
                previous.encodedByteSize + byteSize,
                tail.toVector());
        updateEncodedHeapBytes();
    }

    private void updateEncodedHeapBytes() {
        encodedHeapBytes =
                FIXED_HEAP_BYTES + (long) generation.blockCount * BLOCK_HEAP_BYTES + encoder.getRetainedBytes();
    }

    /** Frees the arrays that only further appends would use. Those stay possible, but use no dictionary. */
    public void releaseAppendArrays() {
        encoder.closeDictionary();
        updateEncodedHeapBytes();
        if (tail.getRowCount() == 0 && tail.getRetainedBytes() > 0) {
            tail = new VectorBuffer(type);
            generation.tailVector = tail.toVector();
        }
    }

    /** Returns the heap that the column has allocated, used or not. For the appending thread. */
    public long getHeapBytes() {
        return encodedHeapBytes + tail.getRetainedBytes();
    }

    /** Returns the memory that the rows occupy, on and off the heap. It is exact only on the appending thread. */
    public long getByteSize() {
        return generation.encodedByteSize
                + largeBlockBytes
                + (long) tail.getRowCount() * Long.BYTES
                + tail.getDataSize();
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
            ColumnVector vector = current.tailVector;
            BytesBlock largeBlock = current.largeTailBlock;
            return largeBlock != null ? largeBlock : new VectorBlock(vector, current.getTailStatistics());
        }
        ColumnBlock block = current.blocks[blockIndex];
        // The newest dictionary extends the block's own. Sharing it lets readers reuse their per-entry results.
        return block instanceof DictionaryBlock coded && current.dictionary != null
                ? new DictionaryBlock(coded.codes(), current.dictionary)
                : block;
    }
}
