package io.livemirror.core.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final int MAX_CREDIT = 10;

    private final FairQueue<ResourceShare> queue = new FairQueue<>(MAX_CREDIT, ArrayDeque::new);

    /** Keeps every account's backlog, and returns the cost that each was served. */
    private Map<ResourceShare, Integer> serveCost(int totalCost) {
        Map<ResourceShare, Integer> costs = new HashMap<>();
        for (int servedCost = 0; servedCost < totalCost; ) {
            ResourceShare share = queue.pollFirst();
            int cost = share.roleId();
            queue.chargeCost(share, cost);
            queue.addElement(share, share);
            costs.merge(share, cost, Integer::sum);
            servedCost += cost;
        }
        return costs;
    }

    @Test
    void dividesCostByClassThenGroupThenRole() {
        ResourceShare dashboard = new ResourceShare(3, 0, 100, 1);
        ResourceShare first = new ResourceShare(1, 0, 100, 1);
        ResourceShare second = new ResourceShare(1, 0, 100, 5);
        ResourceShare adhoc = new ResourceShare(1, 9, 25, 2);
        List.of(dashboard, first, second, second, second, adhoc).forEach(share -> queue.addElement(share, share));
        Map<ResourceShare, Integer> costs = serveCost(40_000);
        Map.of(dashboard, 30_000, first, 4_000, second, 4_000, adhoc, 2_000)
                .forEach((share, expected) -> assertThat(costs.get(share)).isCloseTo(expected, within(30)));
    }

    @Test
    void boundsTheCreditOfAnIdleRole() {
        ResourceShare busy = new ResourceShare(1, 0, 100, 1);
        ResourceShare idle = new ResourceShare(1, 0, 100, 2);
        queue.addElement(busy, busy);
        serveCost(10_000);
        assertThat(queue.precedesShare(idle, busy)).isTrue();
        queue.addElement(idle, idle);
        assertThat(serveCost(1_000).get(idle)).isBetween(500, 500 + MAX_CREDIT);
    }
}
