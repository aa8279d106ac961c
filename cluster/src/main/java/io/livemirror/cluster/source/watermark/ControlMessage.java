package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.log.wal.Fields;
import io.livemirror.log.wal.LogEntry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message on the control channel. Times are on the {@link SteadyClock} of the node named in the description. */
sealed interface ControlMessage {
    byte VERSION = 1;
    int MAX_FIXED_BYTES = 128;

    /** Stands for an absent time or horizon. */
    long NONE = Long.MIN_VALUE;

    /**
     * Asks for a report of all the receiver's replicas.
     *
     * @param subscribes whether the receiver should also send each change, for a short lease
     * @param coordinates whether the sender computes the horizon
     * @param leases accompany the horizon of a coordinator, and the reply; otherwise empty
     */
    record Poll(
            long sentMicros,
            boolean subscribes,
            boolean coordinates,
            long horizonMicros,
            long catalogVersion,
            byte[] leases)
            implements ControlMessage {}

    /**
     * Reports all replicas in response to a poll, or else those that changed.
     *
     * @param pollSentMicros the receiver's time in the poll that this answers
     * @param sentMicros the sender's time
     */
    record Report(
            long pollSentMicros,
            long sentMicros,
            long clockOriginMicros,
            long wallMicros,
            long catalogVersion,
            byte[] leases,
            List<ReplicaReport> replicas)
            implements ControlMessage {}

    static ByteBuffer encode(ControlMessage message) {
        return switch (message) {
            case Poll poll -> {
                ByteBuffer target = ByteBuffer.allocate(MAX_FIXED_BYTES + poll.leases().length)
                        .put(VERSION);
                Fields.putBoolean(target, true);
                Fields.putBoolean(target.putLong(poll.sentMicros()), poll.subscribes());
                Fields.putBoolean(target, poll.coordinates());
                Fields.putBytes(target.putLong(poll.horizonMicros()).putLong(poll.catalogVersion()), poll.leases());
                yield target.flip();
            }
            case Report report -> encodeReport(report);
        };
    }

    static ControlMessage decode(ByteBuffer source) {
        byte version = source.get();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "control message has formatVersion=%d, expected %d".formatted(version, VERSION));
        }
        boolean isPoll = Fields.getBoolean(source);
        return isPoll
                ? new Poll(
                        source.getLong(),
                        Fields.getBoolean(source),
                        Fields.getBoolean(source),
                        source.getLong(),
                        source.getLong(),
                        Fields.getBytes(source))
                : new Report(
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        Fields.getBytes(source),
                        decodeReplicas(source));
    }

    private static ByteBuffer encodeReport(Report report) {
        int maximumBytes = MAX_FIXED_BYTES + report.leases().length;
        for (ReplicaReport replica : report.replicas()) {
            maximumBytes += MAX_FIXED_BYTES + encodeError(replica).length;
        }
        ByteBuffer target = ByteBuffer.allocate(maximumBytes).put(VERSION);
        Fields.putBoolean(target, false);
        target.putLong(report.pollSentMicros()).putLong(report.sentMicros()).putLong(report.clockOriginMicros());
        target.putLong(report.wallMicros()).putLong(report.catalogVersion());
        Fields.putBytes(target, report.leases());
        for (ReplicaReport replica : report.replicas()) {
            target.putInt(replica.sourceId()).putInt(replica.leaderNodeId());
            Fields.putBoolean(target, replica.serving());
            Fields.putBoolean(target, replica.finished());
            replica.progress().encode(target);
            target.putLong(replica.savedSequence())
                    .putLong(replica.savedWatermarkMicros())
                    .putLong(replica.catalogVersion());
            Fields.putBoolean(target, replica.hasSender());
            target.putLong(replica.anomalyCount());
            Fields.putBytes(target, encodeError(replica));
        }
        return target.flip();
    }

    private static List<ReplicaReport> decodeReplicas(ByteBuffer source) {
        List<ReplicaReport> replicas = new ArrayList<>();
        while (source.hasRemaining()) {
            replicas.add(new ReplicaReport(
                    source.getInt(),
                    source.getInt(),
                    Fields.getBoolean(source),
                    Fields.getBoolean(source),
                    SourceProgress.decode(source),
                    source.getLong(),
                    source.getLong(),
                    source.getLong(),
                    Fields.getBoolean(source),
                    source.getLong(),
                    decodeError(Fields.getBytes(source))));
        }
        return replicas;
    }

    private static byte[] encodeError(ReplicaReport replica) {
        String error = replica.error();
        return error == null ? LogEntry.NO_BYTES : error.getBytes(StandardCharsets.UTF_8);
    }

    private static @Nullable String decodeError(byte[] encoded) {
        return encoded.length == 0 ? null : new String(encoded, StandardCharsets.UTF_8);
    }
}
