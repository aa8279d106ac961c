package io.livemirror.cluster.placement;

import java.util.Set;

/**
 * The balancer's assessment of the nodes in one round.
 *
 * @param settledNodeIds the nodes on which every replica that the catalog places there is current
 * @param warmNodeIds the nodes that have served a source for long enough to have compiled their code
 * @param lostNodeIds the nodes that have been silent for so long that their replicas are replaced
 */
record NodeStates(Set<Integer> settledNodeIds, Set<Integer> warmNodeIds, Set<Integer> lostNodeIds) {}
