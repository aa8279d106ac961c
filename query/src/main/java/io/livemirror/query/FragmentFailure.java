package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.protocol.transport.WireConstant;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Why a fragment did not finish on one node, and whether another node can do better. */
final class FragmentFailure extends RuntimeException {
    static final int ALL_SOURCES = -1;

    /** What the gateway does next. */
    enum Kind implements WireConstant {
        /** The query fails, because every replica would give this error. */
        QUERY_ERROR(1),
        /** Another replica is preferred, but this one may recover. */
        UNAVAILABLE(2),
        /** This replica is opening a checkpoint for the snapshot, and is asked again until it has. */
        RESTORING(3),
        /** This replica cannot serve the source at this snapshot. */
        REPLICA_ERROR(4);

        private static final List<Kind> CONSTANTS = List.of(values());

        private final byte wireId;

        Kind(int wireId) {
            this.wireId = (byte) wireId;
        }

        static Kind readFrom(ByteBuffer message) {
            return WireConstant.readConstant(CONSTANTS, message);
        }

        @Override
        public byte getWireId() {
            return wireId;
        }
    }

    private final Kind kind;
    private final int sourceId;
    private final LivemirrorException error;

    FragmentFailure(Kind kind, int sourceId, LivemirrorException error) {
        super(error.getMessage(), error, false, false);
        this.kind = kind;
        this.sourceId = sourceId;
        this.error = error;
    }

    static FragmentFailure createUnavailable(int nodeId, String reason) {
        return new FragmentFailure(
                Kind.UNAVAILABLE,
                ALL_SOURCES,
                new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "node %d %s".formatted(nodeId, reason)));
    }

    static FragmentFailure fromThrowable(Throwable cause) {
        if (cause instanceof FragmentFailure failure) {
            return failure;
        }
        LivemirrorException error = QueryTask.convertFailure(cause);
        Kind kind = switch (error.getSqlState()) {
            case IO_ERROR, UNDEFINED_FILE, DATA_CORRUPTED, DISK_FULL -> Kind.REPLICA_ERROR;
            case ADMIN_SHUTDOWN -> Kind.UNAVAILABLE;
            default -> Kind.QUERY_ERROR;
        };
        return new FragmentFailure(kind, ALL_SOURCES, error);
    }

    static FragmentFailure readFrom(ByteBuffer message) {
        Kind kind = Kind.readFrom(message);
        int sourceId = message.getInt();
        String text = StandardCharsets.UTF_8.decode(message).toString();
        int separator = text.indexOf(' ');
        SqlState remoteState = SqlState.fromCode(text.substring(0, separator));
        // 57P01 would close the client's connection, although only the other node is stopping.
        SqlState state = remoteState == SqlState.ADMIN_SHUTDOWN ? SqlState.SERIALIZATION_FAILURE : remoteState;
        return new FragmentFailure(kind, sourceId, new LivemirrorException(state, text.substring(separator + 1)));
    }

    void sendTo(Transport transport, int gatewayNodeId, long fragmentId) {
        sendTo(transport, MessageType.FAILURE, gatewayNodeId, fragmentId);
    }

    void sendTo(Transport transport, MessageType type, int nodeId, long id) {
        byte[] text = (error.getSqlState().getCode() + " " + error.getMessage()).getBytes(StandardCharsets.UTF_8);
        ByteBuffer message = type.createMessage(id, 1 + Integer.BYTES + text.length);
        transport.send(
                nodeId,
                Channel.QUERY,
                message.put(kind.getWireId()).putInt(sourceId).put(text).flip());
    }

    Kind getKind() {
        return kind;
    }

    int getSourceId() {
        return sourceId;
    }

    boolean concernsSource(int candidateSourceId) {
        return sourceId == ALL_SOURCES || sourceId == candidateSourceId;
    }

    LivemirrorException getError() {
        return error;
    }
}
