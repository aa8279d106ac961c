package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchBuilder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.OperatorContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows divided by the hash of their keys, in memory up to a third of the query's limit and then on disk. */
final class PartitionedRows implements AutoCloseable {
    private static final int PARTITION_BITS = 6;
    static final int PARTITION_COUNT = 1 << PARTITION_BITS;

    private final List<DataType> types;
    private final List<Integer> keyColumns;
    private final int level;
    private final OperatorContext context;
    private final MemoryReservation reservation;
    private final List<List<Chunk>> partitions = new ArrayList<>();
    private final KeySample sample = new KeySample();
    private @Nullable SpillFile spillFile;

    private record Chunk(Supplier<Batch> rows, int rowCount, long byteCount, boolean isInMemory) {}

    /** Each {@code level} uses other hash bits, so it divides a partition of the level before. Only level 0 uses memory. */
    PartitionedRows(List<DataType> types, List<Integer> keyColumns, int level, OperatorContext context) {
        this.types = types;
        this.keyColumns = keyColumns;
        this.level = level;
        this.context = context;
        reservation = context.createReservation();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            partitions.add(new ArrayList<>());
        }
    }

    /** Returns the approximate fraction of the rows whose key an earlier row has. */
    double estimateRepeatedFraction() {
        return sample.estimateRepeatedFraction();
    }

    int getLevel() {
        return level;
    }

    PartitionedRows createNextLevel() {
        return new PartitionedRows(types, keyColumns, level + 1, context);
    }

    Writer createWriter() {
        return new Writer();
    }

    synchronized long getByteCount(int partitionIndex) {
        return partitions.get(partitionIndex).stream()
                .mapToLong(Chunk::byteCount)
                .sum();
    }

    synchronized long getRowCount(int partitionIndex) {
        return partitions.get(partitionIndex).stream()
                .mapToLong(Chunk::rowCount)
                .sum();
    }

    /** Passes the rows of a partition to {@code consumer} and discards them. */
    void drainPartition(int partitionIndex, Consumer<Batch> consumer) {
        List<Chunk> chunks;
        synchronized (this) {
            chunks = partitions.set(partitionIndex, List.of());
        }
        long releasedBytes = 0;
        for (Chunk chunk : chunks) {
            context.yieldToScheduler();
            consumer.accept(chunk.rows.get());
            releasedBytes += chunk.isInMemory ? chunk.byteCount : 0;
        }
        synchronized (this) {
            reservation.tryResize(reservation.getReservedBytes() - releasedBytes);
        }
    }

    @Override
    public synchronized void close() {
        reservation.close();
        if (spillFile != null) {
            spillFile.close();
        }
    }

    private void addChunk(int partitionIndex, BatchBuilder builder) {
        Batch rows = builder.build();
        long byteCount = builder.getRetainedBytes() + rows.rowCount();
        SpillFile file;
        synchronized (this) {
            long reservedBytes = reservation.getReservedBytes() + byteCount;
            if (level == 0
                    && reservedBytes <= reservation.getLimitBytes() / 3
                    && reservation.tryResize(reservedBytes)) {
                partitions.get(partitionIndex).add(new Chunk(() -> rows, rows.rowCount(), byteCount, true));
                return;
            }
            if (spillFile == null) {
                spillFile = context.createSpillFile();
            }
            file = spillFile;
        }
        int batchIndex = file.appendBatch(rows);
        context.addCounter("Rows spilled", rows.rowCount());
        synchronized (this) {
            partitions
                    .get(partitionIndex)
                    .add(new Chunk(() -> file.readBatch(batchIndex), rows.rowCount(), byteCount, false));
        }
    }

    /** One thread's buffers. Together they take at most an eighth of the thread's share of the memory limit. */
    final class Writer {
        private static final int MIN_CHUNK_BYTES = 2048;

        private final @Nullable BatchBuilder[] builders = new BatchBuilder[PARTITION_COUNT];
        private final long maxChunkBytes =
                Math.max(MIN_CHUNK_BYTES, reservation.getLimitBytes() / 8 / context.getParallelism() / PARTITION_COUNT);
        private long[] hashes = {};
        private int[] sortedRows = {};

        /** Computes the rows' hashes, and counts them in the estimate of the repeated fraction. */
        private void sampleRows(Batch batch) {
            int rowCount = batch.rowCount();
            hashes = GroupArrays.ensureLength(hashes, rowCount);
            ColumnVector[] keys = new ColumnVector[keyColumns.size()];
            Arrays.setAll(keys, index -> {
                int column = keyColumns.get(index);
                return ValueOrder.toKeyVector(types.get(column), batch.columns()[column], rowCount);
            });
            KeyHashes.hashRows(keys, rowCount, hashes);
            sample.addRows(hashes, rowCount);
        }

        void appendRows(Batch batch) {
            sampleRows(batch);
            int rowCount = batch.rowCount();
            sortedRows = GroupArrays.ensureLength(sortedRows, rowCount);
            int[] ends = new int[PARTITION_COUNT + 1];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                ends[getPartition(rowIndex) + 1]++;
            }
            for (int index = 0; index < PARTITION_COUNT; index++) {
                ends[index + 1] += ends[index];
            }
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                sortedRows[ends[getPartition(rowIndex)]++] = rowIndex;
            }
            int start = 0;
            for (int index = 0; index < PARTITION_COUNT; index++) {
                if (ends[index] > start) {
                    appendToPartition(index, batch, start, ends[index] - start);
                }
                start = ends[index];
            }
        }

        private int getPartition(int rowIndex) {
            return (int) (hashes[rowIndex] >>> (level * PARTITION_BITS)) & (PARTITION_COUNT - 1);
        }

        private void appendToPartition(int partitionIndex, Batch batch, int start, int count) {
            BatchBuilder builder = builders[partitionIndex];
            if (builder != null
                    && (builder.getRowCount() + count > Batch.TARGET_ROW_COUNT
                            || builder.getRetainedBytes() > maxChunkBytes)) {
                addChunk(partitionIndex, builder);
                builder = builder.getRowCount() > Batch.TARGET_ROW_COUNT * 3 / 4
                                && builder.getRetainedBytes() <= maxChunkBytes
                        ? builder.createSimilar()
                        : new BatchBuilder(types);
            } else if (builder == null) {
                builder = new BatchBuilder(types);
            }
            builder.appendSelected(batch, sortedRows, start, count);
            builders[partitionIndex] = builder;
        }

        double estimateRepeatedFraction() {
            return sample.estimateRepeatedFraction();
        }

        void flushBuffers() {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                BatchBuilder builder = builders[index];
                if (builder != null) {
                    addChunk(index, builder);
                    builders[index] = null;
                }
            }
        }
    }
}
