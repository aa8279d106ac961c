package io.livemirror.cluster.source.pin;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.log.wal.Fields;
import io.livemirror.storage.TableSet;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A gateway's claim on a snapshot. It has no duration: it ends when the gateway withdraws it or its process ends.
 *
 * @param isDurable whether the snapshot must outlive its replicas' processes, because its query cannot start again
 * @param processId of the session that holds it, or 0
 * @param definitionVersion of the catalog that the snapshot was chosen with
 * @param tables those of the statement; all for a transaction
 */
public record SnapshotLease(
        long id,
        long timestampMicros,
        BitSet sourceIds,
        boolean isDurable,
        int processId,
        long definitionVersion,
        TableSet tables) {
    private static final int DURABLE_FLAG = 1;
    private static final int VERSION_FLAG = 2;
    private static final int TABLES_FLAG = 4;

    public SnapshotLease(
            long id, long timestampMicros, BitSet sourceIds, boolean isDurable, int processId, long definitionVersion) {
        this(id, timestampMicros, sourceIds, isDurable, processId, definitionVersion, TableSet.ALL);
    }

    public static SnapshotLease create(
            long id, long timestampMicros, List<SourceDefinition> sources, boolean isDurable, int processId) {
        BitSet sourceIds = new BitSet();
        sources.forEach(source -> sourceIds.set(source.id()));
        return new SnapshotLease(id, timestampMicros, sourceIds, isDurable, processId, 0);
    }

    /** Returns this lease with the definition version of {@code catalog}. */
    public SnapshotLease withCatalog(Catalog catalog) {
        return new SnapshotLease(
                id, timestampMicros, sourceIds, isDurable, processId, catalog.definitionVersion(), tables);
    }

    public SnapshotLease withTables(TableSet newTables) {
        return new SnapshotLease(id, timestampMicros, sourceIds, isDurable, processId, definitionVersion, newTables);
    }

    public SnapshotLease withSources(BitSet newSourceIds) {
        return new SnapshotLease(id, timestampMicros, newSourceIds, isDurable, processId, definitionVersion, tables);
    }

    static SnapshotLease decode(ByteBuffer source) {
        long id = source.getLong();
        long timestampMicros = source.getLong();
        BitSet sourceIds = BitSet.valueOf(Fields.getBytes(source));
        int flags = source.get();
        return new SnapshotLease(
                id,
                timestampMicros,
                sourceIds,
                (flags & DURABLE_FLAG) != 0,
                source.getInt(),
                (flags & VERSION_FLAG) != 0 ? source.getLong() : 0,
                (flags & TABLES_FLAG) != 0
                        ? TableSet.ofIds(IntStream.range(0, source.getInt())
                                .mapToObj(_ -> source.getInt())
                                .toList())
                        : TableSet.ALL);
    }

    int countEncodedBytes() {
        return (definitionVersion == 0 ? 2 : 3) * Long.BYTES
                + (tables.ids() == null ? 2 : 3 + tables.ids().size()) * Integer.BYTES
                + Math.ceilDiv(sourceIds.length(), Byte.SIZE)
                + 1;
    }

    void encode(ByteBuffer target) {
        Fields.putBytes(target.putLong(id).putLong(timestampMicros), sourceIds.toByteArray());
        target.put((byte) ((isDurable ? DURABLE_FLAG : 0)
                | (definitionVersion == 0 ? 0 : VERSION_FLAG)
                | (tables.ids() == null ? 0 : TABLES_FLAG)));
        target.putInt(processId);
        if (definitionVersion != 0) {
            target.putLong(definitionVersion);
        }
        Set<Integer> tableIds = tables.ids();
        if (tableIds != null) {
            target.putInt(tableIds.size());
            tableIds.stream().sorted().forEach(target::putInt);
        }
    }
}
