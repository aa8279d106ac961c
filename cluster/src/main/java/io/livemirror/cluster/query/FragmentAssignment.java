package io.livemirror.cluster.query;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The sources that one node runs a fragment over, and the snapshot that it reads. */
record FragmentAssignment(long snapshotId, long timestampMicros, List<Source> sources) {
    /** A source whose first {@code deliveredRowCount} output rows another replica has already delivered. */
    record Source(int id, String name, long deliveredRowCount) {}

    static FragmentAssignment readFrom(ByteBuffer message) {
        long snapshotId = message.getLong();
        long timestampMicros = message.getLong();
        List<Source> sources = new ArrayList<>();
        for (int count = message.getInt(); count > 0; count--) {
            int id = message.getInt();
            long deliveredRowCount = message.getLong();
            byte[] name = new byte[message.getInt()];
            message.get(name);
            sources.add(new Source(id, new String(name, StandardCharsets.UTF_8), deliveredRowCount));
        }
        return new FragmentAssignment(snapshotId, timestampMicros, sources);
    }

    ByteBuffer encodeAssignment() {
        int maxLength = 2 * Long.BYTES + Integer.BYTES;
        for (Source source : sources) {
            maxLength += 2 * Integer.BYTES + Long.BYTES + 3 * source.name.length();
        }
        ByteBuffer buffer = ByteBuffer.allocate(maxLength)
                .putLong(snapshotId)
                .putLong(timestampMicros)
                .putInt(sources.size());
        for (Source source : sources) {
            byte[] name = source.name.getBytes(StandardCharsets.UTF_8);
            buffer.putInt(source.id)
                    .putLong(source.deliveredRowCount)
                    .putInt(name.length)
                    .put(name);
        }
        return buffer.flip();
    }
}
