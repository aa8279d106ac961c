package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that should hold a source. The source's log decides the actual membership, and moves toward this one.
 *
 * @param initialNodeIds the voters of an empty log: the members when the source was created, or none if it was restored
 * @param logNodeIds the nodes that should hold the log
 * @param servingNodeIds the subset of {@code logNodeIds} that replays the log and answers queries
 * @param original the placement to return to after a planned restart, or null
 */
public record Placement(
        List<Integer> initialNodeIds,
        List<Integer> logNodeIds,
        List<Integer> servingNodeIds,
        int preferredLeaderId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Placement original) {
    public Placement {
        initialNodeIds = List.copyOf(initialNodeIds);
        logNodeIds = List.copyOf(logNodeIds);
        servingNodeIds = List.copyOf(servingNodeIds);
    }

    public Placement(
            List<Integer> initialNodeIds,
            List<Integer> logNodeIds,
            List<Integer> servingNodeIds,
            int preferredLeaderId) {
        this(initialNodeIds, logNodeIds, servingNodeIds, preferredLeaderId, null);
    }

    public Placement withOriginal(@Nullable Placement placement) {
        return new Placement(initialNodeIds, logNodeIds, servingNodeIds, preferredLeaderId, placement);
    }

    public Placement withInitialNodeIds(List<Integer> nodeIds) {
        return new Placement(nodeIds, logNodeIds, servingNodeIds, preferredLeaderId);
    }
}
