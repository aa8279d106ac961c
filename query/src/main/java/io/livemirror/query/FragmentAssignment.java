package io.livemirror.query;

import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sources that one node runs a fragment over, and the snapshot that it reads.
 *
 * @param snapshotId the id of the lease, or the negated id of a named snapshot
 * @param standbySources the node's sources that another replica reads, and whose cached aggregates it keeps to take over
 */
record FragmentAssignment(long snapshotId, long timestampMicros, List<Source> sources, List<Source> standbySources) {
    /** A source whose first {@code deliveredRowCount} output rows another replica has already delivered. */
    record Source(int id, String name, long deliveredRowCount) {}

    static FragmentAssignment readFrom(ByteBuffer message) {
        return new FragmentAssignment(message.getLong(), message.getLong(), readSources(message), readSources(message));
    }

    ByteBuffer encodeAssignment() {
        int sourceBytes = Stream.concat(sources.stream(), standbySources.stream())
                .mapToInt(source -> 2 * Integer.BYTES + Long.BYTES + 3 * source.name.length())
                .sum();
        ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES + sourceBytes)
                .putLong(snapshotId)
                .putLong(timestampMicros);
        writeSources(buffer, sources);
        writeSources(buffer, standbySources);
        return buffer.flip();
    }

    private static List<Source> readSources(ByteBuffer message) {
        List<Source> sources = new ArrayList<>();
        for (int count = message.getInt(); count > 0; count--) {
            sources.add(new Source(
                    message.getInt(), new String(Fields.getBytes(message), StandardCharsets.UTF_8), message.getLong()));
        }
        return sources;
    }

    private static void writeSources(ByteBuffer buffer, List<Source> sources) {
        buffer.putInt(sources.size());
        for (Source source : sources) {
            Fields.putBytes(buffer.putInt(source.id), source.name.getBytes(StandardCharsets.UTF_8));
            buffer.putLong(source.deliveredRowCount);
        }
    }
}
