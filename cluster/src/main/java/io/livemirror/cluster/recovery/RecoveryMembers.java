package io.livemirror.cluster.recovery;

import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.host.MemberReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** How {@link SourceRecovery} reaches the nodes. All methods block. */
public interface RecoveryMembers {
    /** Returns the reports of each node that answers, by node id. */
    Map<Integer, List<MemberReport>> describeLogs() throws IOException;

    /** Waits long enough for a source that has a quorum to elect a leader. */
    void waitForElections();

    /** Returns whether the node has confirmed the order. */
    boolean sendOrder(int nodeId, RecoveryOrder order) throws IOException;
}
