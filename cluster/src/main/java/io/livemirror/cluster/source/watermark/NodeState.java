package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.LagStage;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.log.wal.Fields;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The content of a {@link NodeReport}, without errors. It is sent hundreds of times a second, so its numbers have a variable
 * length, and its times are differences.
 *
 * @param isLive whether the node knew of a subscriber, and so sends each later change at once
 * @param scanCount the fragments that the node is running
 */
record NodeState(long wallMicros, boolean isLive, int scanCount, Collection<ReplicaReport> replicas) {
    private static final int MAX_ENTRY_BYTES = 232;
    private static final int SERVING = 1;
    private static final int FINISHED = 2;
    private static final int HAS_SENDER = 4;
    private static final int CORRUPTION_ERROR = 8;
    private static final int HAS_TRACE = 16;
    private static final int STARVED = 32;
    private static final int WARMING = 64;
    private static final List<LagStage> STAGES = List.of(LagStage.values());

    byte[] encode() {
        ByteBuffer target = ByteBuffer.allocate((1 + replicas.size()) * MAX_ENTRY_BYTES);
        Fields.putBoolean(target.putLong(wallMicros), isLive);
        putNumbers(target, scanCount);
        for (ReplicaReport replica : replicas) {
            int flags = (replica.serving() ? SERVING : 0)
                    | (replica.isWarming() ? WARMING : 0)
                    | (replica.finished() ? FINISHED : 0)
                    | (replica.hasSender() ? HAS_SENDER : 0)
                    | (replica.isStarved() ? STARVED : 0)
                    | (replica.isCorruptionError() ? CORRUPTION_ERROR : 0)
                    | (replica.trace() != null ? HAS_TRACE : 0);
            putNumbers(target, flags, replica.sourceId(), replica.leaderNodeId(), replica.recoveryEpoch());
            if (replica.serving()) {
                SourceProgress progress = replica.progress();
                putNumbers(
                        target,
                        progress.sequence(),
                        progress.commitMicros() - wallMicros,
                        progress.watermarkMicros() - wallMicros,
                        progress.changeCount(),
                        progress.contact().nodeId(),
                        progress.contact().steadyMicros() - wallMicros,
                        progress.contact().sourceClockMicros() - wallMicros);
            }
            putNumbers(
                    target,
                    replica.savedSequence(),
                    replica.savedWatermarkMicros() - wallMicros,
                    replica.catalogVersion(),
                    replica.anomalyCount());
            LagTrace trace = replica.trace();
            if (trace != null) {
                putNumbers(
                        target,
                        trace.networkMicros(),
                        trace.admissionMicros(),
                        trace.syncMicros(),
                        trace.replayMicros(),
                        trace.pauseMicros(),
                        trace.appliedMicros() - wallMicros,
                        STAGES.indexOf(trace.waitingStage()));
            }
        }
        return Arrays.copyOf(target.array(), target.position());
    }

    static long decodeWallMicros(byte[] content) {
        return ByteBuffer.wrap(content).getLong();
    }

    static NodeState decode(byte[] content, Map<Integer, String> errorsBySourceId) {
        ByteBuffer source = ByteBuffer.wrap(content);
        NodeState state =
                new NodeState(source.getLong(), Fields.getBoolean(source), (int) getNumber(source), new ArrayList<>());
        while (source.hasRemaining()) {
            long flags = getNumber(source);
            int sourceId = (int) getNumber(source);
            state.replicas.add(new ReplicaReport(
                    sourceId,
                    (int) getNumber(source),
                    (int) getNumber(source),
                    (flags & SERVING) != 0,
                    (flags & WARMING) != 0,
                    (flags & FINISHED) != 0,
                    (flags & SERVING) != 0 ? state.decodeProgress(source) : SourceProgress.INITIAL,
                    getNumber(source),
                    state.getTime(source),
                    getNumber(source),
                    (flags & HAS_SENDER) != 0,
                    (flags & STARVED) != 0,
                    getNumber(source),
                    errorsBySourceId.get(sourceId),
                    (flags & CORRUPTION_ERROR) != 0,
                    (flags & HAS_TRACE) != 0 ? state.decodeTrace(source) : null));
        }
        return state;
    }

    static byte[] encodeErrors(Collection<ReplicaReport> replicas) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (ReplicaReport replica : replicas) {
            if (replica.error() != null) {
                byte[] text = replica.error().getBytes(StandardCharsets.UTF_8);
                output.writeBytes(ByteBuffer.allocate(2 * Integer.BYTES)
                        .putInt(replica.sourceId())
                        .putInt(text.length)
                        .array());
                output.writeBytes(text);
            }
        }
        return output.toByteArray();
    }

    static Map<Integer, String> decodeErrors(byte[] content) {
        Map<Integer, String> errors = new HashMap<>();
        for (ByteBuffer source = ByteBuffer.wrap(content); source.hasRemaining(); ) {
            errors.put(source.getInt(), new String(Fields.getBytes(source), StandardCharsets.UTF_8));
        }
        return errors;
    }

    private SourceProgress decodeProgress(ByteBuffer source) {
        return new SourceProgress(
                getNumber(source),
                getTime(source),
                getTime(source),
                getNumber(source),
                new SourceProgress.Contact((int) getNumber(source), getTime(source), getTime(source)),
                SenderPosition.NONE);
    }

    private LagTrace decodeTrace(ByteBuffer source) {
        return new LagTrace(
                getNumber(source),
                getNumber(source),
                getNumber(source),
                getNumber(source),
                getNumber(source),
                getTime(source),
                STAGES.get((int) getNumber(source)));
    }

    private long getTime(ByteBuffer source) {
        return wallMicros + getNumber(source);
    }

    /** Writes each value in zigzag LEB128. */
    private static void putNumbers(ByteBuffer target, long... values) {
        for (long value : values) {
            long remaining = (value << 1) ^ (value >> (Long.SIZE - 1));
            for (; remaining >>> 7 != 0; remaining >>>= 7) {
                target.put((byte) (remaining | 0x80));
            }
            target.put((byte) remaining);
        }
    }

    private static long getNumber(ByteBuffer source) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = source.get();
            value |= (part & 0x7fL) << shift;
            if (part >= 0) {
                return (value >>> 1) ^ -(value & 1);
            }
        }
    }
}
