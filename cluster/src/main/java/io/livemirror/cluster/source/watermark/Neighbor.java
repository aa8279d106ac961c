package io.livemirror.cluster.source.watermark;

/** The state of the exchange with one other node. Times are on this node's steady clock. */
final class Neighbor {
    /** The neighbor's steady clock minus this node's. */
    final ClockOffset offset = new ClockOffset();

    ReportTopology.Scope scope = ReportTopology.Scope.OWN;
    /** Whether this node needs the neighbor's messages, and not only the reverse. */
    boolean isNeeded;

    long requestMicros = ImmutableView.OLDEST_MICROS;
    boolean isSubscribed;
    /** Whether the next message is due at once, and carries the leases. */
    boolean isDue = true;

    long sentSequence;
    long sentLeaseChangeCount;
    long sentDemandEndMicros = ImmutableView.OLDEST_MICROS;
    boolean sentSubscription;
}
