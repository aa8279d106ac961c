package io.livemirror.cluster.placement;

import java.util.Set;

/**
 * The balancer's assessment of the nodes in one round.
 *
 * @param runningNodeIds the nodes that have reported in the last rounds
 * @param warmNodeIds the nodes that have served a source for long enough to have compiled their code
 * @param lostNodeIds the silent nodes whose replicas are replaced
 * @param expiredNodeIds the nodes that have been silent for so long that they can leave the catalog
 */
record NodeStates(
        Set<Integer> runningNodeIds, Set<Integer> warmNodeIds, Set<Integer> lostNodeIds, Set<Integer> expiredNodeIds) {}
