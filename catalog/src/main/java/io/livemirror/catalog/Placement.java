package io.livemirror.catalog;

import java.util.List;

/**
 * The nodes that should hold a source. The source's log decides the actual membership, and moves toward this one.
 *
 * @param initialNodeIds the voters of an empty log: the members when the source was created, or none if it was restored
 * @param logNodeIds the nodes that should hold the log
 * @param servingNodeIds the subset of {@code logNodeIds} that replays the log and answers queries
 */
public record Placement(
        List<Integer> initialNodeIds, List<Integer> logNodeIds, List<Integer> servingNodeIds, int preferredLeaderId) {
    public Placement {
        initialNodeIds = List.copyOf(initialNodeIds);
        logNodeIds = List.copyOf(logNodeIds);
        servingNodeIds = List.copyOf(servingNodeIds);
    }

    public Placement withInitialNodeIds(List<Integer> nodeIds) {
        return new Placement(nodeIds, logNodeIds, servingNodeIds, preferredLeaderId);
    }
}
