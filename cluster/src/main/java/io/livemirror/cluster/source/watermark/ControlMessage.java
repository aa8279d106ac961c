package io.livemirror.cluster.source.watermark;

import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The message of the control channel, which {@link NodeReport}s follow. Times are on the sender's {@link SteadyClock}.
 *
 * @param offsetMicros a lower bound on the steady clock of {@code receiverIncarnation} minus the sender's
 * @param demandEndMicros until when some gateway of the cluster needs each change
 * @param isSubscribed whether the sender needs them from the receiver, for itself or to pass them on
 * @param isRequest whether the sender needs messages even if the receiver does not count it as a neighbor
 * @param leases are empty if they were sent recently; {@code horizonMicros} is then not to be used
 */
@SuppressWarnings("ArrayRecordComponent")
record ControlMessage(
        long incarnation,
        long sentMicros,
        long receiverIncarnation,
        long offsetMicros,
        long catalogVersion,
        long demandEndMicros,
        boolean isSubscribed,
        boolean isRequest,
        long horizonMicros,
        byte[] leases) {
    /** Stands for an absent horizon or incarnation. */
    static final long NONE = Long.MIN_VALUE;

    private static final int FIXED_BYTES = 7 * Long.BYTES + 2 + Integer.BYTES;

    static ControlMessage decode(ByteBuffer source) {
        return new ControlMessage(
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                Fields.getBoolean(source),
                Fields.getBoolean(source),
                source.getLong(),
                Fields.getBytes(source));
    }

    ByteBuffer encode(List<NodeReport> reports) {
        int byteCount = FIXED_BYTES + leases.length;
        for (NodeReport report : reports) {
            byteCount += report.countEncodedBytes();
        }
        ByteBuffer target = ByteBuffer.allocate(byteCount);
        target.putLong(incarnation)
                .putLong(sentMicros)
                .putLong(receiverIncarnation)
                .putLong(offsetMicros);
        Fields.putBoolean(target.putLong(catalogVersion).putLong(demandEndMicros), isSubscribed);
        Fields.putBoolean(target, isRequest);
        Fields.putBytes(target.putLong(horizonMicros), leases);
        reports.forEach(report -> report.encode(target));
        return target.flip();
    }
}
