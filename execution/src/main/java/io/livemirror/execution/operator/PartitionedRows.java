package io.livemirror.execution.operator;

import io.livemirror.core.batch.TransferBuffer;
import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.NativeArena;
import io.livemirror.execution.memory.NativeBuffer;
import io.livemirror.execution.memory.NativeRows;
import io.livemirror.execution.memory.NativeRows.Slice;
import io.livemirror.execution.memory.RowPacker;
import io.livemirror.execution.memory.SpillFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Rows divided by the hash of their keys. Each thread collects a block of rows that fits its cache, and copies it in
 * partition order to native memory or, if that is short, to disk. With a {@link Network}, each node of a stage has its own partitions, and the part of a
 * block that belongs to another node is sent there, ready to be read.
 */
public final class PartitionedRows implements AutoCloseable {
    private static final int MAX_PARTITION_BITS = 7;
    private static final int MIN_BLOCK_BYTES = 128 << 10;
    private static final int MAX_BLOCK_BYTES = 512 << 10;
    private static final int MAX_BLOCK_ROW_COUNT = 30_000;
    /** A block for several nodes is up to this many times larger. */
    private static final int MAX_BLOCK_FACTOR = 4;
    /** The same on all nodes, whatever their memory is. */
    private static final int NETWORK_PARTITION_COUNT = 64;

    /** Smaller blocks have fewer partitions, so that a write to disk has this size. */
    private static final int MIN_SLICE_BYTES = 4096;

    private final List<DataType> types;
    private final KeyColumns keys;
    private final int level;
    private final OperatorContext context;
    private final MemoryReservation reservation;
    private final NativeArena arena;
    private final int blockBytes;
    private final List<Block> blocks = new ArrayList<>();
    private final Partition[] partitions;
    private final @Nullable Network network;
    private final int nodeCount;
    private final List<StringInterner> dictionaries;
    private @Nullable SpillFile spillFile;

    /** The nodes that divide the keys among them. Thread-safe. */
    public interface Network {
        int getNodeCount();

        int getLocalIndex();

        /** Sends a message for {@link #receiveBlock}. The caller may then reuse its array. */
        void sendBlock(int nodeIndex, ByteBuffer message, int rowCount);
    }

    /** Partition {@code i} has the rows from {@code starts[i]} to before {@code starts[i + 1]}. */
    private record Block(NativeRows rows, int[] starts, long bytesPerRow) {}

    private static final class Partition {
        final IntArrayList spilledBatchIndexes = new IntArrayList();
        long rowCount;
        long byteCount;
    }

    public PartitionedRows(List<DataType> types, KeyColumns keys, OperatorContext context) {
        this(types, keys, 0, null, context);
    }

    public PartitionedRows(List<DataType> types, KeyColumns keys, Network network, OperatorContext context) {
        this(types, keys, 0, network, context);
    }

    private PartitionedRows(
            List<DataType> types, KeyColumns keys, int level, @Nullable Network network, OperatorContext context) {
        this.network = network;
        nodeCount = network == null ? 1 : network.getNodeCount();
        dictionaries = Stream.generate(StringInterner::new).limit(types.size()).toList();
        this.types = types;
        this.keys = keys;
        this.level = level;
        this.context = context;
        reservation = context.createReservation();
        arena = new NativeArena(reservation);
        // A builder takes up to twice its rows, so all threads' blocks stay within an eighth of the limit.
        blockBytes = Math.clamp(
                reservation.getLimitBytes() / 16 / context.getParallelism(),
                MIN_BLOCK_BYTES,
                MAX_BLOCK_BYTES * Math.min(nodeCount, MAX_BLOCK_FACTOR));
        partitions = new Partition
                [network != null
                        ? NETWORK_PARTITION_COUNT
                        : Math.min(Integer.highestOneBit(blockBytes / MIN_SLICE_BYTES), 1 << MAX_PARTITION_BITS)];
        Arrays.setAll(partitions, _ -> new Partition());
    }

    public int getLevel() {
        return level;
    }

    /** Returns empty partitions that use other hash bits, so that they divide one of these. */
    public PartitionedRows createNextLevel() {
        return new PartitionedRows(types, keys, level + 1, null, context);
    }

    public Writer createWriter() {
        return new Writer();
    }

    public int getPartitionCount() {
        return partitions.length;
    }

    public synchronized long estimateBytes(int partitionIndex) {
        return partitions[partitionIndex].byteCount;
    }

    public synchronized long getRowCount(int partitionIndex) {
        return partitions[partitionIndex].rowCount;
    }

    public long countRows() {
        return IntStream.range(0, partitions.length)
                .mapToLong(this::getRowCount)
                .sum();
    }

    /** Returns the partitions that have rows, the largest first, so that threads that take them in order finish together. */
    public List<Integer> listPartitionsBySize() {
        return IntStream.range(0, partitions.length)
                .filter(index -> getRowCount(index) > 0)
                .boxed()
                .sorted(Comparator.comparingLong(index -> -getRowCount(index)))
                .toList();
    }

    /** Passes the rows of a partition to {@code consumer}, once all writers have finished. */
    public void readPartition(int partitionIndex, Consumer<Batch> consumer) {
        readBlocks(blocks, partitionIndex, consumer);
        readSpilledRows(partitionIndex, consumer);
    }

    /** Returns the rows of a large partition for several threads. */
    public MorselSource getMorsels(int partitionIndex) {
        return MorselSource.ofReader(blocks.size() + 1, (index, sink) -> {
            if (index == 0) {
                readSpilledRows(partitionIndex, sink::accept);
            } else {
                readBlocks(blocks.subList(index - 1, index), partitionIndex, sink::accept);
            }
        });
    }

    private void readBlocks(List<Block> selectedBlocks, int partitionIndex, Consumer<Batch> consumer) {
        NativeRows.Reader reader = new NativeRows.Reader(types.size());
        List<Slice> slices = new ArrayList<>();
        int rowCount = 0;
        long byteCount = 0;
        for (Block block : selectedBlocks) {
            int start = block.starts[partitionIndex];
            int count = block.starts[partitionIndex + 1] - start;
            for (int offset = 0; offset < count; offset += Batch.TARGET_ROW_COUNT) {
                int sliceRowCount = Math.min(count - offset, Batch.TARGET_ROW_COUNT);
                if (rowCount + sliceRowCount > Batch.TARGET_ROW_COUNT
                        || byteCount > MIN_BLOCK_BYTES
                        || (rowCount > 0
                                && !block.rows.hasSameRepresentation(
                                        slices.getFirst().rows()))) {
                    outputSlices(reader, slices, consumer);
                    rowCount = 0;
                    byteCount = 0;
                }
                slices.add(new Slice(block.rows, start + offset, start + offset + sliceRowCount));
                rowCount += sliceRowCount;
                byteCount += sliceRowCount * block.bytesPerRow;
            }
        }
        if (rowCount > 0) {
            outputSlices(reader, slices, consumer);
        }
    }

    private void readSpilledRows(int partitionIndex, Consumer<Batch> consumer) {
        partitions[partitionIndex].spilledBatchIndexes.forEachInt(batchIndex -> {
            context.yieldToScheduler();
            consumer.accept(getSpillFile().readBatch(batchIndex));
        });
    }

    private void outputSlices(NativeRows.Reader reader, List<Slice> slices, Consumer<Batch> consumer) {
        context.yieldToScheduler();
        consumer.accept(reader.readSlices(slices));
        slices.clear();
    }

    @Override
    public synchronized void close() {
        blocks.clear();
        reservation.close();
        if (spillFile != null) {
            spillFile.close();
        }
    }

    /** Adds the rows that a writer on another node has sent. */
    public void receiveBlock(ByteBuffer message) {
        int[] starts = new int[partitions.length + 1];
        Arrays.setAll(starts, _ -> message.getInt());
        MemorySegment buffer = tryAllocate(message.remaining());
        if (buffer != null) {
            addBlock(RowPacker.decodeRows(message, types.size(), buffer), starts);
            return;
        }
        // The message's own size bounds this memory, so it needs no reservation.
        try (MemoryReservation temporary = new MemoryPool(Long.MAX_VALUE).createReservation()) {
            NativeBuffer copy = temporary.createNativeBuffer();
            copy.resize(message.remaining(), "a received block");
            int rowCount = starts[partitions.length];
            spillBlock(
                    RowPacker.decodeRows(message, types.size(), copy.getSegment())
                            .readRows(0, rowCount),
                    Vectors.createRange(0, rowCount),
                    0,
                    starts);
        }
    }

    private void spillBlock(Batch rows, int[] permutation, int offset, int[] starts) {
        for (int index = 0; index < partitions.length; index++) {
            int count = starts[index + 1] - starts[index];
            if (count > 0) {
                spillRows(
                        partitions[index],
                        rows.select(
                                Arrays.copyOfRange(permutation, offset + starts[index], offset + starts[index + 1]),
                                count));
            }
        }
    }

    private synchronized void addBlock(NativeRows rows, int[] starts) {
        long bytesPerRow = rows.estimateRowBytes();
        rows.shareDictionaries(dictionaries);
        blocks.add(new Block(rows, starts, bytesPerRow));
        for (int index = 0; index < partitions.length; index++) {
            partitions[index].rowCount += starts[index + 1] - starts[index];
            partitions[index].byteCount += (starts[index + 1] - starts[index]) * bytesPerRow;
        }
    }

    /** Once a block is on disk all later ones are, which keeps the rows of one writer in order. */
    private synchronized @Nullable MemorySegment tryAllocate(long byteCount) {
        return spillFile == null ? arena.tryAllocate(byteCount) : null;
    }

    private void spillRows(Partition partition, Batch rows) {
        int batchIndex = getSpillFile().appendBatch(rows);
        long byteCount = rows.measureBytes();
        context.addCounter("Rows spilled", rows.rowCount());
        synchronized (this) {
            partition.spilledBatchIndexes.addInt(batchIndex);
            partition.rowCount += rows.rowCount();
            partition.byteCount += byteCount;
        }
    }

    private synchronized SpillFile getSpillFile() {
        if (spillFile == null) {
            spillFile = context.createSpillFile();
        }
        return spillFile;
    }

    /** One thread's block. */
    public final class Writer implements BatchSink {
        private TransferBuffer builder = new TransferBuffer(types);
        /** Each row's partition, among those of all nodes. */
        private int[] partitionIndexes = {};

        private int[] permutation = {};
        private long[] hashBuffer = {};
        private ByteBuffer message = ByteBuffer.allocate(0);
        private final byte[][] packBuffers = new byte[types.size()][0];
        private long byteCount;

        @Override
        public void accept(Batch batch) {
            hashBuffer = keys.computeHashes(batch, hashBuffer);
            appendRows(batch, hashBuffer);
        }

        /** Adds rows whose keys have the {@code hashes} of {@link KeyColumns#computeHashes}. */
        public void appendRows(Batch batch, long[] hashes) {
            int firstRow = builder.getRowCount();
            int rowCount = batch.rowCount();
            int maxRowCount = MAX_BLOCK_ROW_COUNT * Math.clamp(nodeCount / 3, 1, MAX_BLOCK_FACTOR);
            byteCount += builder.appendAll(batch);
            if (partitionIndexes.length < firstRow + rowCount) {
                // A thread with several batches will probably fill a block, and doubling would allocate it twice.
                int capacity = firstRow
                        + rowCount
                        + (firstRow < Batch.TARGET_ROW_COUNT
                                ? firstRow
                                : Batch.TARGET_ROW_COUNT
                                        + (int) Math.min(
                                                maxRowCount, (long) blockBytes * firstRow / Math.max(1, byteCount)));
                partitionIndexes = Arrays.copyOf(partitionIndexes, capacity);
                builder.reserveRows(capacity - firstRow - rowCount);
            }
            findPartitions(hashes, rowCount, firstRow);
            if (byteCount >= blockBytes || builder.getRowCount() >= maxRowCount) {
                flushBlock();
            }
        }

        private void findPartitions(long[] hashes, int rowCount, int firstRow) {
            int[] indexes = partitionIndexes;
            // Hash tables use the lower half, which must stay random within a partition.
            int shift = Integer.SIZE + level * MAX_PARTITION_BITS;
            int count = partitions.length;
            int nodes = nodeCount;
            for (int row = 0; row < rowCount; row++) {
                indexes[firstRow + row] = KeyHashes.findNodeIndex(hashes[row], nodes) * count
                        + ((int) (hashes[row] >>> shift) & (count - 1));
            }
        }

        @Override
        public void finish() {
            if (builder.getRowCount() > 0) {
                flushBlock();
            }
            builder = new TransferBuffer(types);
            partitionIndexes = new int[0];
            permutation = partitionIndexes;
            Arrays.fill(packBuffers, new byte[0]);
            message = ByteBuffer.allocate(0);
        }

        private void flushBlock() {
            int[] allStarts = sortRows();
            Batch rows = builder.build();
            RowPacker packer = new RowPacker(rows, permutation, packBuffers);
            int localIndex = network == null ? 0 : network.getLocalIndex();
            for (int step = 1; step <= nodeCount; step++) {
                int nodeIndex = (localIndex + step) % nodeCount;
                int start = allStarts[nodeIndex * partitions.length];
                int end = allStarts[(nodeIndex + 1) * partitions.length];
                if (start == end) {
                    continue;
                }
                int[] starts = new int[partitions.length + 1];
                Arrays.setAll(starts, index -> allStarts[nodeIndex * partitions.length + index] - start);
                if (network != null && nodeIndex != localIndex) {
                    message = packer.encodeRows(start, end, Integer.BYTES * starts.length, message);
                    message.asIntBuffer().put(starts);

                    network.sendBlock(nodeIndex, message, end - start);
                    continue;
                }
                NativeRows copy = packer.tryCopyRows(start, end, PartitionedRows.this::tryAllocate);
                if (copy == null) {
                    spillBlock(rows, permutation, start, starts);
                } else {
                    addBlock(copy, starts);
                }
            }
            builder.clear();
            byteCount = 0;
        }

        /** Fills the permutation by a counting sort, and returns the start of each partition in it, and the end of the last. */
        private int[] sortRows() {
            int rowCount = builder.getRowCount();
            int[] indexes = partitionIndexes;
            int[] starts = new int[nodeCount * partitions.length + 1];
            for (int row = 0; row < rowCount; row++) {
                starts[indexes[row] + 1]++;
            }
            for (int index = 1; index < starts.length; index++) {
                starts[index] += starts[index - 1];
            }
            int[] sortedRows = permutation.length < rowCount ? new int[indexes.length] : permutation;
            int[] positions = starts.clone();
            for (int row = 0; row < rowCount; row++) {
                sortedRows[positions[indexes[row]]++] = row;
            }
            permutation = sortedRows;
            return starts;
        }
    }
}
