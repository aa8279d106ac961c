package io.livemirror.connector.runtime.session;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Derives the changes that make a mirrored table equal to its source while both keep changing. It takes one reading of each, and
 * every streamed change from before the first reading on. A column that such a change has set is right in the mirror, and any other
 * has had one value since, so the readings need no common snapshot (journal/decisions/concurrent-reload.md).
 *
 * <p>Any thread may add rows and changes. One thread calls the other methods, once the stream has passed both readings.
 */
final class TableDiff implements AutoCloseable {
    private static final int PARTITION_ROW_COUNT = 1 << 18;
    private static final int MIN_PARTITION_COUNT = 256;

    // The types of a repair.
    private static final byte INSERT = 0;
    private static final byte UPDATE = 1;
    private static final byte DELETE = 2;

    // The types of a streamed change. A move is an update that changes the key and omits a column.
    private static final byte WRITE = 0;
    private static final byte MOVE_SOURCE = 1;
    private static final byte MOVE_TARGET = 2;

    /** The streamed changes of one key. */
    private static final class KeyChanges {
        final BitSet writtenColumns = new BitSet();
        boolean isMoveSource;
        boolean isMoveTarget;
    }

    final int partitionCount;

    private final TableSchema schema;
    private final BitSet comparedColumns = new BitSet();
    private final List<PartitionedSpool> spools = new ArrayList<>();

    /** A value is the row's digest, and then its key columns. */
    private final PartitionedSpool mirroredRows;

    private final PartitionedSpool sourceRows;
    private final PartitionedSpool changes;
    private final PartitionedSpool repairs;
    private final long[] repairBytes;
    private boolean isIncomplete;

    /** The rows of both readings have exactly the columns {@code columnIds}, which include the key. */
    TableDiff(TableSchema schema, List<Integer> columnIds, long estimatedRowCount, Path directory) throws IOException {
        this.schema = schema;
        columnIds.forEach(id -> comparedColumns.set(schema.findColumnIndex(id)));
        partitionCount = (int) Math.max(MIN_PARTITION_COUNT, estimatedRowCount / PARTITION_ROW_COUNT);
        repairBytes = new long[partitionCount];
        try {
            mirroredRows = createSpool(directory);
            sourceRows = createSpool(directory);
            changes = createSpool(directory);
            repairs = createSpool(directory);
        } catch (IOException exception) {
            close();
            throw exception;
        }
    }

    /** Leaves only the key in {@code row}. */
    void addMirroredRow(ChangeRow row) throws IOException {
        long digest = computeDigest(row.encodeColumns());
        comparedColumns.stream().filter(index -> !isKeyColumn(index)).forEach(row::setOmitted);
        byte[] keyColumns = row.encodeColumns();
        mirroredRows.addEntry(
                row.encodeKey(),
                DELETE,
                ByteBuffer.allocate(Long.BYTES + keyColumns.length)
                        .putLong(digest)
                        .put(keyColumns)
                        .array());
    }

    void addSourceRow(ChangeRow row) throws IOException {
        sourceRows.addEntry(row.encodeKey(), INSERT, row.encodeColumns());
    }

    /** See {@link ChangeBatchBuilder.ChangeListener#onRowChange}. */
    void addChange(@Nullable ChangeRow oldKey, @Nullable ChangeRow newRow) throws IOException {
        if (oldKey == null || newRow == null) {
            changes.addEntry(
                    Objects.requireNonNull(oldKey == null ? newRow : oldKey).encodeKey(),
                    WRITE,
                    comparedColumns.toByteArray());
            return;
        }
        BitSet written = new BitSet();
        comparedColumns.stream().filter(index -> !newRow.isOmitted(index)).forEach(written::set);
        boolean keepsKey = Arrays.equals(oldKey.encodeKey(), newRow.encodeKey());
        boolean isMove = !keepsKey && !written.equals(comparedColumns);
        if (!keepsKey) {
            changes.addEntry(oldKey.encodeKey(), isMove ? MOVE_SOURCE : WRITE, comparedColumns.toByteArray());
        }
        changes.addEntry(newRow.encodeKey(), isMove ? MOVE_TARGET : WRITE, written.toByteArray());
    }

    /** Compares the partition's two readings. */
    void computeRepairs(int partition) throws IOException {
        Map<ByteBuffer, KeyChanges> changesByKey = drainChanges(partition);
        Map<ByteBuffer, byte[]> unmatched = new HashMap<>();
        mirroredRows.drainPartition(partition, (key, _, value) -> unmatched.put(ByteBuffer.wrap(key), value));
        sourceRows.drainPartition(partition, (key, _, columns) -> {
            byte[] mirrored = unmatched.remove(ByteBuffer.wrap(key));
            KeyChanges changed = changesByKey.get(ByteBuffer.wrap(key));
            // A move replaces the row that the mirror's reading had, and an earlier write of its key hides the columns
            // that it omits.
            if (changed != null && changed.isMoveTarget) {
                isIncomplete |= changed.writtenColumns.equals(comparedColumns);
                addRepair(partition, key, UPDATE, columns, changesByKey);
            } else if (mirrored == null || ByteBuffer.wrap(mirrored).getLong() != computeDigest(columns)) {
                addRepair(partition, key, mirrored == null ? INSERT : UPDATE, columns, changesByKey);
            }
        });
        for (Map.Entry<ByteBuffer, byte[]> entry : unmatched.entrySet()) {
            byte[] key = new byte[entry.getKey().remaining()];
            entry.getKey().get(0, key);
            addRepair(
                    partition,
                    key,
                    DELETE,
                    Arrays.copyOfRange(entry.getValue(), Long.BYTES, entry.getValue().length),
                    changesByKey);
        }
    }

    /** Removes from the partition's repairs what the changes since the last call have written. */
    void updateRepairs(int partition) throws IOException {
        if (repairBytes[partition] == 0) {
            changes.clearPartition(partition);
            return;
        }
        Map<ByteBuffer, KeyChanges> changesByKey = drainChanges(partition);
        if (!changesByKey.isEmpty()) {
            repairBytes[partition] = 0;
            repairs.drainPartition(
                    partition, (key, type, columns) -> addRepair(partition, key, type, columns, changesByKey));
        }
    }

    /** Adds the partition's repairs to {@code batch}. No change may be added to the mirror meanwhile. */
    void applyRepairs(int partition, ChangeBatchBuilder batch) throws IOException {
        updateRepairs(partition);
        ChangeRow row = new ChangeRow(schema);
        repairs.drainPartition(partition, (_, type, columns) -> {
            row.decodeColumns(columns);
            switch (type) {
                case INSERT -> batch.insert(row);
                case UPDATE -> batch.update(row);
                default -> batch.delete(row);
            }
        });
        repairBytes[partition] = 0;
    }

    long getRepairBytes(int partition) {
        return repairBytes[partition];
    }

    /** Returns whether a move can have carried a wrong value to a key without a repair, so that another comparison is needed. */
    boolean isIncomplete() {
        return isIncomplete;
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(spools);
    }

    private void addRepair(
            int partition, byte[] key, byte type, byte[] columns, Map<ByteBuffer, KeyChanges> changesByKey)
            throws IOException {
        KeyChanges changed = changesByKey.get(ByteBuffer.wrap(key));
        if (changed == null) {
            repairs.addEntry(key, type, columns);
        } else {
            isIncomplete |= changed.isMoveSource && type != DELETE;
            if (type == DELETE || changed.writtenColumns.equals(comparedColumns)) {
                return;
            }
            ChangeRow row = new ChangeRow(schema);
            row.decodeColumns(columns);
            changed.writtenColumns.stream().filter(index -> !isKeyColumn(index)).forEach(row::setOmitted);
            repairs.addEntry(key, UPDATE, row.encodeColumns());
        }
        repairBytes[partition] += columns.length;
    }

    private Map<ByteBuffer, KeyChanges> drainChanges(int partition) throws IOException {
        Map<ByteBuffer, KeyChanges> changesByKey = new HashMap<>();
        changes.drainPartition(partition, (key, type, columnBits) -> {
            KeyChanges changed = changesByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new KeyChanges());
            changed.writtenColumns.or(BitSet.valueOf(columnBits));
            changed.isMoveSource |= type == MOVE_SOURCE;
            changed.isMoveTarget |= type == MOVE_TARGET;
        });
        return changesByKey;
    }

    private boolean isKeyColumn(int columnIndex) {
        return schema.keyColumnIds().contains(schema.columns().get(columnIndex).id());
    }

    private PartitionedSpool createSpool(Path directory) throws IOException {
        spools.add(new PartitionedSpool(directory, partitionCount));
        return spools.getLast();
    }

    private static long computeDigest(byte[] columns) {
        UUID md5 = UUID.nameUUIDFromBytes(columns);
        return md5.getMostSignificantBits() ^ md5.getLeastSignificantBits();
    }
}
