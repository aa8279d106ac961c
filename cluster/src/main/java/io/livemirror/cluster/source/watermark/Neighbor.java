package io.livemirror.cluster.source.watermark;

/** The state of the exchange with one other node. Times are on this node's steady clock. */
final class Neighbor {
    /** The neighbor's steady clock minus this node's. */
    final ClockOffset offset = new ClockOffset();

    ReportTopology.Link link = ReportTopology.Link.DIRECT;

    /** Whether this aggregator treats it as a member of its group, because it has asked for messages. */
    boolean isAdopted;

    /** Whether it is among {@link ReportTopology#awaitedIds}. */
    boolean isAwaited;

    /** The tick of the neighbor's newest own report, which arrived at {@link #reportMicros}. */
    long reportTick;

    long reportMicros = ImmutableView.OLDEST_MICROS;

    /** Whether the tick's length does not allow for this neighbor, which is gateway-only or outside the topology. */
    boolean isAdditional = true;

    long sentMicros = ImmutableView.OLDEST_MICROS;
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

    /** Returns whether messages wait for the link's trigger while a gateway has queries. */
    boolean isScheduled() {
        return isSubscribed && link.trigger() != ReportSchedule.Trigger.CHANGE;
    }
}
