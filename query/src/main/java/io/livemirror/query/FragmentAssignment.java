package io.livemirror.query;

import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.execution.scan.Stripes;
import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The sources that one node runs a fragment over, and the snapshot that it reads.
 *
 * @param snapshotId the id of the lease, or the negated id of a named snapshot
 * @param standbySources the node's sources that another replica reads, and whose cached aggregates it keeps to take over
 */
record FragmentAssignment(
        long snapshotId, ReadTimestamps timestamps, List<Source> sources, List<Source> standbySources) {
    static final int OWN_REPLICA = 0;

    /** In place of the timestamp, it announces late sources, which need feature level 5. */
    private static final long LATE_SOURCES_TAG = Long.MAX_VALUE;

    /**
     * The stripes of a source, whose first {@code deliveredRowCount} output rows another node has already delivered.
     *
     * @param replicaNodeId the node that pins the source for a scan worker, or {@link #OWN_REPLICA}
     */
    record Source(int id, String name, long deliveredRowCount, Stripes stripes, int replicaNodeId) {}

    static FragmentAssignment readFrom(ByteBuffer message) {
        return new FragmentAssignment(
                message.getLong(), readTimestamps(message), readSources(message), readSources(message));
    }

    boolean isForScanWorker() {
        return !sources.isEmpty() && sources.getFirst().replicaNodeId != OWN_REPLICA;
    }

    ByteBuffer encodeAssignment() {
        int sourceBytes = Stream.concat(sources.stream(), standbySources.stream())
                .mapToInt(source -> 4 * Integer.BYTES + 3 * Long.BYTES + 3 * source.name.length())
                .sum();
        Map<Integer, Long> lateMicros = timestamps.lateMicrosBySourceId();
        int lateBytes = (1 + lateMicros.size()) * (Integer.BYTES + Long.BYTES);
        ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES + lateBytes + sourceBytes)
                .putLong(snapshotId);
        if (!lateMicros.isEmpty()) {
            buffer.putLong(LATE_SOURCES_TAG).putInt(lateMicros.size());
            lateMicros.forEach((sourceId, micros) -> buffer.putInt(sourceId).putLong(micros));
        }
        buffer.putLong(timestamps.snapshotMicros());
        writeSources(buffer, sources);
        writeSources(buffer, standbySources);
        return buffer.flip();
    }

    private static ReadTimestamps readTimestamps(ByteBuffer message) {
        long timestampMicros = message.getLong();
        if (timestampMicros != LATE_SOURCES_TAG) {
            return new ReadTimestamps(timestampMicros);
        }
        Map<Integer, Long> lateMicros = new HashMap<>();
        for (int remainingCount = message.getInt(); remainingCount > 0; remainingCount--) {
            lateMicros.put(message.getInt(), message.getLong());
        }
        return new ReadTimestamps(message.getLong(), lateMicros);
    }

    private static List<Source> readSources(ByteBuffer message) {
        List<Source> sources = new ArrayList<>();
        int signedCount = message.getInt();
        while (sources.size() < Math.abs(signedCount)) {
            sources.add(new Source(
                    message.getInt(),
                    new String(Fields.getBytes(message), StandardCharsets.UTF_8),
                    message.getLong(),
                    signedCount < 0 ? new Stripes(message.getLong(), message.getLong(), message.getInt()) : Stripes.ALL,
                    signedCount < 0 ? message.getInt() : OWN_REPLICA));
        }
        return sources;
    }

    /** A negated count, which needs feature level 3, announces the stripes and the replicas. */
    private static void writeSources(ByteBuffer buffer, List<Source> sources) {
        boolean hasStripes = sources.stream()
                .anyMatch(source -> !source.stripes.hasAllRows() || source.replicaNodeId != OWN_REPLICA);
        buffer.putInt(hasStripes ? -sources.size() : sources.size());
        for (Source source : sources) {
            Fields.putBytes(buffer.putInt(source.id), source.name.getBytes(StandardCharsets.UTF_8));
            buffer.putLong(source.deliveredRowCount);
            if (hasStripes) {
                buffer.putLong(source.stripes.rowIdCount())
                        .putLong(source.stripes.slotMask())
                        .putInt(source.stripes.tableId())
                        .putInt(source.replicaNodeId);
            }
        }
    }
}
