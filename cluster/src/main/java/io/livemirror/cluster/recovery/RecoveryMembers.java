package io.livemirror.cluster.recovery;

import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.host.MemberReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How {@link SourceRecovery} reaches the nodes. All methods block. */
public interface RecoveryMembers {
    /** Returns the reports of each node that answers, by node id. */
    Map<Integer, List<MemberReport>> describeLogs() throws IOException;

    /** Waits long enough for a source that has a quorum to elect a leader. */
    void waitForElections();

    /** Fences the members on {@code nodeIds}, and returns the reports of those that are fenced, by node id. */
    Map<Integer, List<MemberReport>> fenceMembers(Set<Integer> nodeIds, Map<Integer, Long> termsBySourceId)
            throws IOException;

    /** Returns whether the node has confirmed the order. A {@code fenceTerm} above 0 requires it to be fenced in that term. */
    boolean sendOrder(int nodeId, RecoveryOrder order, long fenceTerm) throws IOException;
}
