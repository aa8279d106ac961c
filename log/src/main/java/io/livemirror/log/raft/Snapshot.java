package io.livemirror.log.raft;

import io.livemirror.log.wal.Fields;
import io.livemirror.log.wal.LogEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the entries up to {@code index}, the last of which had {@code term}.
 *
 * @param data the application's small description of its state at {@code index}; empty at index 0
 */
public record Snapshot(long index, long term, List<Integer> voterIds, byte[] data) {
    static Snapshot createEmpty(List<Integer> voterIds) {
        return new Snapshot(0, 0, voterIds, LogEntry.NO_BYTES);
    }

    int getEncodedBytes() {
        return 2 * Long.BYTES + Integer.BYTES * (2 + voterIds.size()) + data.length;
    }

    void encode(ByteBuffer target) {
        target.putLong(index).putLong(term);
        Fields.putBytes(target, encodeVoters(voterIds));
        Fields.putBytes(target, data);
    }

    static Snapshot decode(ByteBuffer source) {
        return new Snapshot(
                source.getLong(), source.getLong(), decodeVoters(Fields.getBytes(source)), Fields.getBytes(source));
    }

    static byte[] encodeVoters(List<Integer> voterIds) {
        ByteBuffer target = ByteBuffer.allocate(voterIds.size() * Integer.BYTES);
        voterIds.forEach(target::putInt);
        return target.array();
    }

    static List<Integer> decodeVoters(byte[] encoded) {
        ByteBuffer source = ByteBuffer.wrap(encoded);
        return Stream.generate(source::getInt)
                .limit(encoded.length / Integer.BYTES)
                .toList();
    }
}
