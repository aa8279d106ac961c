package io.livemirror.execution.operator;

import io.livemirror.core.batch.TransferBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.NativeBuffer;
import io.livemirror.execution.memory.NativeRows;
import io.livemirror.execution.memory.NativeRows.Slice;
import io.livemirror.execution.memory.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Rows divided by the hash of their keys. Each thread collects a block of rows that fits its cache, and copies it in
 * partition order to native memory or, if that is short, to disk.
 */
public final class PartitionedRows implements AutoCloseable {
    private static final int MAX_PARTITION_BITS = 7;
    private static final int MIN_BLOCK_BYTES = 128 << 10;
    private static final int MAX_BLOCK_BYTES = 512 << 10;
    private static final int MAX_BLOCK_ROW_COUNT = 30_000;
    /** Smaller blocks have fewer partitions, so that a write to disk has this size. */
    private static final int MIN_SLICE_BYTES = 4096;

    private final List<DataType> types;
    private final KeyColumns keys;
    private final int level;
    private final OperatorContext context;
    private final MemoryReservation reservation;
    private final int blockBytes;
    private final List<Block> blocks = new ArrayList<>();
    private final Partition[] partitions;
    private @Nullable SpillFile spillFile;

    /** Partition {@code i} has the rows from {@code starts[i]} to before {@code starts[i + 1]}. */
    private record Block(NativeRows rows, int[] starts, long bytesPerRow) {}

    private static final class Partition {
        final IntArrayList spilledBatchIndexes = new IntArrayList();
        long rowCount;
        long byteCount;
    }

    public PartitionedRows(List<DataType> types, KeyColumns keys, OperatorContext context) {
        this(types, keys, 0, context);
    }

    private PartitionedRows(List<DataType> types, KeyColumns keys, int level, OperatorContext context) {
        this.types = types;
        this.keys = keys;
        this.level = level;
        this.context = context;
        reservation = context.createReservation();
        // A builder takes up to twice its rows, so all threads' blocks stay within an eighth of the limit.
        blockBytes = Math.clamp(
                reservation.getLimitBytes() / 16 / context.getParallelism(), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
        partitions =
                new Partition[Math.min(Integer.highestOneBit(blockBytes / MIN_SLICE_BYTES), 1 << MAX_PARTITION_BITS)];
        Arrays.setAll(partitions, _ -> new Partition());
    }

    public int getLevel() {
        return level;
    }

    /** Returns empty partitions that use other hash bits, so that they divide one of these. */
    public PartitionedRows createNextLevel() {
        return new PartitionedRows(types, keys, level + 1, context);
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
                    outputSlices(slices, consumer);
                    rowCount = 0;
                    byteCount = 0;
                }
                slices.add(new Slice(block.rows, start + offset, start + offset + sliceRowCount));
                rowCount += sliceRowCount;
                byteCount += sliceRowCount * block.bytesPerRow;
            }
        }
        if (rowCount > 0) {
            outputSlices(slices, consumer);
        }
    }

    private void readSpilledRows(int partitionIndex, Consumer<Batch> consumer) {
        partitions[partitionIndex].spilledBatchIndexes.forEachInt(batchIndex -> {
            context.yieldToScheduler();
            consumer.accept(getSpillFile().readBatch(batchIndex));
        });
    }

    private void outputSlices(List<Slice> slices, Consumer<Batch> consumer) {
        context.yieldToScheduler();
        consumer.accept(NativeRows.readSlices(slices));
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

    private void addBlock(Batch rows, int[] permutation, int[] starts, List<Block> writerBlocks) {
        NativeBuffer buffer = tryCreateBuffer();
        NativeRows copy = buffer == null ? null : NativeRows.tryCopyRows(rows, permutation, buffer);
        if (copy == null) {
            for (int index = 0; index < partitions.length; index++) {
                int count = starts[index + 1] - starts[index];
                if (count > 0) {
                    spillRows(
                            partitions[index],
                            rows.select(Arrays.copyOfRange(permutation, starts[index], starts[index + 1]), count));
                }
            }
            return;
        }
        long bytesPerRow = Math.ceilDiv(rows.measureBytes(), rows.rowCount());
        synchronized (this) {
            writerBlocks.add(new Block(copy, starts, bytesPerRow));
            for (int index = 0; index < partitions.length; index++) {
                partitions[index].rowCount += starts[index + 1] - starts[index];
                partitions[index].byteCount += (starts[index + 1] - starts[index]) * bytesPerRow;
            }
        }
    }

    /** Once a block is on disk all later ones are, which keeps the rows of one writer in order. */
    private synchronized @Nullable NativeBuffer tryCreateBuffer() {
        return spillFile == null ? reservation.createNativeBuffer() : null;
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
        /** These share their dictionaries, so they are kept together and read in common batches. */
        private final List<Block> writerBlocks = new ArrayList<>();

        private byte[] partitionIndexes = {};
        private int[] permutation = {};
        private long byteCount;

        @Override
        public void accept(Batch batch) {
            appendRows(batch, keys.computeHashes(batch));
        }

        /** Adds rows whose keys have the {@code hashes} of {@link KeyColumns#computeHashes}. */
        public void appendRows(Batch batch, long[] hashes) {
            int firstRow = builder.getRowCount();
            if (partitionIndexes.length < firstRow + batch.rowCount()) {
                partitionIndexes = Arrays.copyOf(partitionIndexes, 2 * firstRow + batch.rowCount());
            }
            byte[] indexes = partitionIndexes;
            // Hash tables use the lower half, which must stay random within a partition.
            int shift = Integer.SIZE + level * MAX_PARTITION_BITS;
            int mask = partitions.length - 1;
            for (int row = 0; row < batch.rowCount(); row++) {
                indexes[firstRow + row] = (byte) ((hashes[row] >>> shift) & mask);
            }
            builder.appendAll(batch);
            byteCount += batch.measureBytes();
            if (byteCount >= blockBytes || builder.getRowCount() >= MAX_BLOCK_ROW_COUNT) {
                flushBlock();
            }
        }

        @Override
        public void finish() {
            if (builder.getRowCount() > 0) {
                flushBlock();
            }
            builder = new TransferBuffer(types);
            synchronized (PartitionedRows.this) {
                blocks.addAll(writerBlocks);
            }
            writerBlocks.clear();
        }

        private void flushBlock() {
            int rowCount = builder.getRowCount();
            byte[] indexes = partitionIndexes;
            int[] starts = new int[partitions.length + 1];
            for (int row = 0; row < rowCount; row++) {
                starts[indexes[row] + 1]++;
            }
            for (int index = 0; index < partitions.length; index++) {
                starts[index + 1] += starts[index];
            }
            int[] sortedRows = permutation.length < rowCount ? new int[indexes.length] : permutation;
            int[] positions = starts.clone();
            for (int row = 0; row < rowCount; row++) {
                sortedRows[positions[indexes[row]]++] = row;
            }
            addBlock(builder.build(), sortedRows, starts, writerBlocks);
            permutation = sortedRows;
            builder.clear();
            byteCount = 0;
        }
    }
}
