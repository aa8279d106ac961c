package io.livemirror.protocol.transport;

/** A class of traffic. Each has its own connections, so large messages of one do not delay another. */
public enum Channel {
    /** Log replication. */
    LOG,
    /** Watermarks and other small, urgent messages about sources. */
    CONTROL,
    /** Query fragments and results. */
    QUERY,
    /** Confirmations of snapshot leases. */
    PIN,
    /** The per-node rows of system tables. */
    STATUS,
    /** Announcements of catalog versions. */
    CATALOG,
    /** The balancer's requests for load reports, and the reports. */
    PLACEMENT,
    /** The calls of recovery and backup. */
    ADMINISTRATION,
    /** Requests to release or to repair objects, and the replies. */
    REPAIR
}
