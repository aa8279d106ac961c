package io.livemirror.query;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A multiset of rows, as their fingerprints in a spill file. They are partitioned only for a match, which few queries need. Thread-safe. */
final class RowFingerprints implements AutoCloseable {
    private static final int PARTITION_COUNT = 256;
    private static final int BLOCK_BYTES = 256 * (RowHasher.FINGERPRINT_BYTES + 2 * Integer.BYTES);
    private static final int MAP_ENTRY_BYTES = 100;

    private final RowHasher hasher;
    private final OperatorContext context;
    private final SpillFile file;
    private final Queue<Integer> blockIndexes = new ConcurrentLinkedQueue<>();

    private record Entry(UUID fingerprint, int batchIndex, int rowIndex) {}

    private final class Partition {
        private final byte[] openBytes = new byte[BLOCK_BYTES];
        private final ByteBuffer openBlock = ByteBuffer.wrap(openBytes);
        private final List<Integer> fullBlockIndexes = new ArrayList<>();

        void addEntry(long highBits, long lowBits, int batchIndex, int rowIndex) {
            if (!openBlock.hasRemaining()) {
                fullBlockIndexes.add(file.appendBytes(openBytes));
                openBlock.clear();
            }
            openBlock.putLong(highBits).putLong(lowBits).putInt(batchIndex).putInt(rowIndex);
        }

        void readEntries(Consumer<Entry> consumer) {
            fullBlockIndexes.forEach(blockIndex -> readBlock(ByteBuffer.wrap(file.readBytes(blockIndex)), consumer));
            readBlock(openBlock.duplicate().flip(), consumer);
        }

        private void readBlock(ByteBuffer block, Consumer<Entry> consumer) {
            while (block.hasRemaining()) {
                consumer.accept(new Entry(new UUID(block.getLong(), block.getLong()), block.getInt(), block.getInt()));
            }
            context.yieldToScheduler();
        }
    }

    RowFingerprints(List<DataType> types, OperatorContext context) {
        this.context = context;
        hasher = new RowHasher(types);
        file = context.createSpillFile();
    }

    void addBatch(Batch batch) {
        blockIndexes.add(file.appendBytes(hasher.hashRows(batch)));
    }

    /**
     * Matches each added row with one row of {@code rows}, after the last batch was added.
     *
     * @return the matched row indexes of each batch, or null if an added row has no match
     */
    @Nullable
    List<BitSet> matchRows(RowBuffer rows) {
        List<BitSet> matches =
                Stream.generate(BitSet::new).limit(rows.getBatchCount()).toList();
        List<Integer> addedBlockIndexes = List.copyOf(blockIndexes);
        List<Partition> added =
                partitionBatches(addedBlockIndexes.size(), index -> file.readBytes(addedBlockIndexes.get(index)));
        List<Partition> others =
                partitionBatches(rows.getBatchCount(), index -> hasher.hashRows(rows.readBatch(index)));
        try (MemoryReservation memory = context.createReservation()) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                Map<UUID, Long> counts = new HashMap<>();
                added.get(index).readEntries(entry -> {
                    counts.merge(entry.fingerprint, 1L, Long::sum);
                    memory.resize(
                            rows.getRowCount() / Byte.SIZE + (long) MAP_ENTRY_BYTES * counts.size(),
                            "the rows that a failed fragment has delivered");
                });
                others.get(index)
                        .readEntries(entry -> counts.computeIfPresent(entry.fingerprint, (_, count) -> {
                            matches.get(entry.batchIndex).set(entry.rowIndex);
                            return count == 1 ? null : count - 1;
                        }));
                if (!counts.isEmpty()) {
                    return null;
                }
            }
        }
        return matches;
    }

    @Override
    public void close() {
        file.close();
    }

    private List<Partition> partitionBatches(int batchCount, IntFunction<byte[]> fingerprintsByBatch) {
        List<Partition> partitions =
                Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            ByteBuffer fingerprints = ByteBuffer.wrap(fingerprintsByBatch.apply(batchIndex));
            for (int rowIndex = 0; fingerprints.hasRemaining(); rowIndex++) {
                long highBits = fingerprints.getLong();
                partitions
                        .get(Math.floorMod(highBits, PARTITION_COUNT))
                        .addEntry(highBits, fingerprints.getLong(), batchIndex, rowIndex);
            }
            context.yieldToScheduler();
        }
        return partitions;
    }
}
