package io.livemirror.cluster.source.pin;

import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * A gateway's claim on a snapshot. It has no duration: it ends when the gateway withdraws it or its process ends.
 *
 * @param isDurable whether the snapshot must outlive its replicas' processes, because its query cannot start again
 * @param processId of the session that holds it, or 0
 */
public record SnapshotLease(long id, long timestampMicros, BitSet sourceIds, boolean isDurable, int processId) {
    public static SnapshotLease create(
            long id, long timestampMicros, List<SourceDefinition> sources, boolean isDurable, int processId) {
        BitSet sourceIds = new BitSet();
        sources.forEach(source -> sourceIds.set(source.id()));
        return new SnapshotLease(id, timestampMicros, sourceIds, isDurable, processId);
    }

    static SnapshotLease decode(ByteBuffer source) {
        return new SnapshotLease(
                source.getLong(),
                source.getLong(),
                BitSet.valueOf(Fields.getBytes(source)),
                Fields.getBoolean(source),
                source.getInt());
    }

    int countEncodedBytes() {
        return 2 * Long.BYTES + 2 * Integer.BYTES + Math.ceilDiv(sourceIds.length(), Byte.SIZE) + 1;
    }

    void encode(ByteBuffer target) {
        Fields.putBytes(target.putLong(id).putLong(timestampMicros), sourceIds.toByteArray());
        Fields.putBoolean(target, isDurable);
        target.putInt(processId);
    }
}
