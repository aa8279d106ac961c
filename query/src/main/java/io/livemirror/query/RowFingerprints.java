package io.livemirror.query;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A multiset of rows, as 128 bits of each one's SHA-256 in a spill file. Thread-safe. */
final class RowFingerprints implements AutoCloseable {
    private static final int PARTITION_COUNT = 256;
    private static final int FINGERPRINT_BYTES = 16;
    private static final int BLOCK_BYTES = 256 * (FINGERPRINT_BYTES + 2 * Integer.BYTES);
    private static final int MAP_ENTRY_BYTES = 100;

    private final List<DataType> types;
    private final OperatorContext context;
    private final SpillFile file;
    private final List<Partition> partitions =
            Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();
    private int batchCount;

    private record Entry(UUID fingerprint, int batchIndex, int rowIndex) {}

    private static final class Partition {
        final byte[] openBytes = new byte[BLOCK_BYTES];
        final ByteBuffer openBlock = ByteBuffer.wrap(openBytes);
        final List<Integer> blockIndexes = new ArrayList<>();
    }

    RowFingerprints(List<DataType> types, OperatorContext context) {
        this.types = types;
        this.context = context;
        file = context.createSpillFile();
    }

    void addBatch(Batch batch) {
        List<byte[]> digests = computeDigests(batch);
        synchronized (this) {
            for (int rowIndex = 0; rowIndex < digests.size(); rowIndex++) {
                byte[] digest = digests.get(rowIndex);
                Partition partition = partitions.get(Byte.toUnsignedInt(digest[FINGERPRINT_BYTES]));
                ByteBuffer block = partition.openBlock;
                if (!block.hasRemaining()) {
                    partition.blockIndexes.add(file.appendBytes(partition.openBytes));
                    block.clear();
                }
                block.put(digest, 0, FINGERPRINT_BYTES).putInt(batchCount).putInt(rowIndex);
            }
            batchCount++;
        }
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
        try (RowFingerprints others = new RowFingerprints(types, context);
                MemoryReservation memory = context.createReservation()) {
            for (int batchIndex = 0; batchIndex < rows.getBatchCount(); batchIndex++) {
                others.addBatch(rows.readBatch(batchIndex));
                context.yieldToScheduler();
            }
            for (int index = 0; index < PARTITION_COUNT; index++) {
                Map<UUID, Long> counts = new HashMap<>();
                readPartition(index, entry -> {
                    counts.merge(entry.fingerprint, 1L, Long::sum);
                    memory.resize(
                            rows.getRowCount() / Byte.SIZE + (long) MAP_ENTRY_BYTES * counts.size(),
                            "the rows that a failed fragment has delivered");
                });
                others.readPartition(
                        index,
                        entry -> counts.computeIfPresent(entry.fingerprint, (_, count) -> {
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

    private void readPartition(int index, Consumer<Entry> consumer) {
        Partition partition = partitions.get(index);
        partition.blockIndexes.forEach(blockIndex -> readBlock(ByteBuffer.wrap(file.readBytes(blockIndex)), consumer));
        readBlock(partition.openBlock.duplicate().flip(), consumer);
    }

    private void readBlock(ByteBuffer block, Consumer<Entry> consumer) {
        while (block.hasRemaining()) {
            consumer.accept(new Entry(new UUID(block.getLong(), block.getLong()), block.getInt(), block.getInt()));
        }
        context.yieldToScheduler();
    }

    /** A literal does not depend on the encoding of its vector, which differs between replicas. */
    private List<byte[]> computeDigests(Batch batch) {
        MessageDigest digest = FragmentCodec.createDigest();
        ByteBuffer header = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
        List<byte[]> digests = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            for (int column = 0; column < types.size(); column++) {
                Literal value = Literals.fromVector(types.get(column), batch.columns()[column], rowIndex);
                digest.update(header.clear()
                        .putInt(value.isNull() ? -1 : value.bytesValue().length)
                        .putLong(value.longValue())
                        .array());
                digest.update(value.bytesValue());
            }
            digests.add(digest.digest());
        }
        return digests;
    }
}
