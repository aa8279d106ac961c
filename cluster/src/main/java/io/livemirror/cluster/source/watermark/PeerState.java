package io.livemirror.cluster.source.watermark;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this node knows about another node from its reports. Times are on this node's steady clock. */
final class PeerState {
    /** This node's steady clock minus the peer's. */
    final ClockOffset offset = new ClockOffset();

    @Nullable
    NodeReport report;

    @Nullable
    NodeReport errorReport;

    boolean isDecoded = true;
    long receiptMicros;
    /** When the latest state, or a copy of it, last arrived. */
    long confirmationMicros;

    boolean isLive;
    boolean isUnreachable;
    int scanCount;
    Map<Integer, String> errorsBySourceId = Map.of();
    Collection<ReplicaReport> replicas = List.of();
    /** A lower bound on the peer's wall clock minus this node's steady clock. */
    long wallOffsetMicros;

    boolean isReachable() {
        return report != null && !isUnreachable;
    }
}
