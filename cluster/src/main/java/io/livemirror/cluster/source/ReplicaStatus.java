package io.livemirror.cluster.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * What the balancer needs to know about one member of a source's group.
 *
 * @param voting whether it is a voter that has caught up
 * @param serving whether it answers queries and its replay is up to date
 * @param warming whether it does not run at full speed yet
 * @param quorumVoterIds the voters if it leads and has a quorum, and otherwise none
 */
public record ReplicaStatus(
        int sourceId,
        boolean voting,
        boolean serving,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean warming,
        List<Integer> quorumVoterIds) {}
