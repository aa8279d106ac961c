package io.livemirror.cluster.placement;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.cluster.source.ReplicaStatus;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the balancer.
 *
 * @param leaseHolderIds the gateways with durable leases. Every node knows them, so they are not sent.
 * @param balancerIds the other nodes that have lately asked this one for a report.
 * @param capacity is null for a healthy node with room for more replicas, and below feature level 5
 */
public record LoadReport(
        List<SourceLoad> sources,
        List<ReplicaStatus> replicas,
        @JsonIgnore Set<Integer> leaseHolderIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> balancerIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Capacity capacity) {
    /** Why a node should get no further replica. */
    public enum Capacity {
        /** Its disk or its memory is nearly used up. */
        FULL,
        /** It cannot save, so it also loses the replicas that it has. */
        FAILING
    }

    public LoadReport {
        leaseHolderIds = Objects.requireNonNullElse(leaseHolderIds, Set.of());
        balancerIds = Objects.requireNonNullElse(balancerIds, List.of());
    }

    public LoadReport(List<SourceLoad> sources, List<ReplicaStatus> replicas) {
        this(sources, replicas, Set.of(), List.of(), null);
    }

    /** A source that the node serves. The balancer derives its rate from the growth of {@code savedSequence}. */
    public record SourceLoad(int sourceId, long savedSequence, long fileBytes) {}

    private static final ObjectMapper JSON = new ObjectMapper();

    /** Describes the replicas of {@code node}, on its log thread. */
    public static LoadReport collect(SourceNode node) {
        return collect(node, false);
    }

    /** {@code isFull} says that the node's disk or memory has no room for another replica. */
    public static LoadReport collect(SourceNode node, boolean isFull) {
        List<SourceLoad> sources = new ArrayList<>();
        for (SourceStatus status :
                node.getWatermarks().getLocalStatuses(node.getLog().getNodeId())) {
            SourceStore store = node.findStore(status.sourceId());
            if (store != null) {
                sources.add(new SourceLoad(status.sourceId(), status.savedSequence(), store.getFileBytes()));
            }
        }
        Capacity capacity = node.isFailing() ? Capacity.FAILING : isFull ? Capacity.FULL : null;
        return new LoadReport(
                sources,
                node.getReplicaStatuses(),
                node.getPins().listDurableGatewayIds(),
                List.of(),
                node.getCatalog().features().hasLevel5() ? capacity : null);
    }

    LoadReport withBalancerIds(List<Integer> newBalancerIds) {
        return new LoadReport(sources, replicas, leaseHolderIds, newBalancerIds, capacity);
    }

    ByteBuffer encode() throws IOException {
        return ByteBuffer.wrap(JSON.writeValueAsBytes(this));
    }

    static LoadReport decode(byte[] message) throws IOException {
        return JSON.readValue(message, LoadReport.class);
    }
}
