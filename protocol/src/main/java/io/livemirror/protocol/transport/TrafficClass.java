package io.livemirror.protocol.transport;

import java.nio.ByteBuffer;
import java.util.List;

/** Channels that share one connection to each peer. Large messages of one class do not delay another class. */
enum TrafficClass implements WireConstant {
    REPLICATION(1),
    QUERY(2),
    MANAGEMENT(3);

    private static final List<TrafficClass> CONSTANTS = List.of(values());

    private final byte wireId;

    TrafficClass(int wireId) {
        this.wireId = (byte) wireId;
    }

    static TrafficClass readFrom(ByteBuffer message) {
        return WireConstant.readConstant(CONSTANTS, message);
    }

    static TrafficClass ofChannel(Channel channel) {
        return switch (channel) {
            case LOG, CONTROL -> REPLICATION;
            case QUERY, PIN -> QUERY;
            default -> MANAGEMENT;
        };
    }

    @Override
    public byte getWireId() {
        return wireId;
    }
}
