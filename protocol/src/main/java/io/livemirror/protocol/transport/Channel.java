package io.livemirror.protocol.transport;

import java.nio.ByteBuffer;
import java.util.List;

/** The messages of one receiver. {@link TrafficClass} says which channels share a connection. */
public enum Channel implements WireConstant {
    /** Log replication. */
    LOG(1),
    /** Watermarks and other small, urgent messages about sources. */
    CONTROL(2),
    /** Query fragments and results. */
    QUERY(3),
    /** Confirmations of snapshot leases. */
    PIN(4),
    /** The per-node rows of system tables. */
    STATUS(5),
    /** Announcements of catalog versions. */
    CATALOG(6),
    /** The balancer's requests for load reports, and the reports. */
    PLACEMENT(7),
    /** The calls of recovery and backup. */
    ADMINISTRATION(8),
    /** Requests to release or to repair objects, and the replies. */
    REPAIR(9);

    private static final List<Channel> CONSTANTS = List.of(values());

    private final byte wireId;

    Channel(int wireId) {
        this.wireId = (byte) wireId;
    }

    static Channel readFrom(ByteBuffer message) {
        return WireConstant.readConstant(CONSTANTS, message);
    }

    @Override
    public byte getWireId() {
        return wireId;
    }
}
