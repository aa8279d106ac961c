package io.livemirror.cluster.placement;

import java.util.Set;

/**
 * The balancer's assessment of the nodes in one round.
 *
 * @param runningNodeIds the nodes that have reported in the last rounds
 * @param overdueNodeIds the nodes that were prepared for a restart long ago, and have not stopped
 * @param silentNodeIds the nodes that have sent no report in the last rounds, whose votes are replaced
 * @param failingNodeIds the nodes that cannot save, which lose their replicas like drained ones
 * @param fullNodeIds the nodes whose disk or memory is nearly used up, which get only replicas that no other node can take
 * @param lostNodeIds the silent nodes whose replicas are replaced
 * @param expiredNodeIds the nodes that have been silent for so long that they can leave the catalog
 */
record NodeStates(
        Set<Integer> runningNodeIds,
        Set<Integer> overdueNodeIds,
        Set<Integer> silentNodeIds,
        Set<Integer> failingNodeIds,
        Set<Integer> fullNodeIds,
        Set<Integer> lostNodeIds,
        Set<Integer> expiredNodeIds) {}
