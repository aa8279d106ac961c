package io.livemirror.cluster.source.watermark;

import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;

/**
 * What one node says about its replicas. Aggregators pass it on, and gateways keep it, without decoding its content.
 *
 * @param hasErrors whether the content is the replicas' errors, which are long and change rarely, or else their state
 * @param incarnation tells the node's processes apart
 * @param stampMicros its creation on that node's steady clock
 * @param createdMicros a time on the holder's steady clock that is not after its creation
 */
@SuppressWarnings("ArrayRecordComponent")
record NodeReport(
        int nodeId, boolean hasErrors, long incarnation, long stampMicros, long createdMicros, byte[] content) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES + 1 + 3 * Long.BYTES;

    /** Decodes a report from a node whose steady clock is at least {@code offsetMicros} behind this node's. */
    static NodeReport decode(ByteBuffer source, long offsetMicros) {
        return new NodeReport(
                source.getInt(),
                Fields.getBoolean(source),
                source.getLong(),
                source.getLong(),
                source.getLong() + offsetMicros,
                Fields.getBytes(source));
    }

    int countEncodedBytes() {
        return HEADER_BYTES + content.length;
    }

    void encode(ByteBuffer target) {
        Fields.putBoolean(target.putInt(nodeId), hasErrors);
        Fields.putBytes(target.putLong(incarnation).putLong(stampMicros).putLong(createdMicros), content);
    }

    /** A report replaces the earlier ones with its key. */
    long getKey() {
        return computeKey(nodeId, hasErrors);
    }

    static long computeKey(int nodeId, boolean hasErrors) {
        return 2L * nodeId + (hasErrors ? 1 : 0);
    }

    /** Returns a positive number if this report is newer than {@code other}, and 0 if it is a copy. */
    int compareAge(NodeReport other) {
        return incarnation == other.incarnation
                ? Long.compare(stampMicros, other.stampMicros)
                : Long.compare(createdMicros, other.createdMicros);
    }
}
