package io.livemirror.cluster.source.watermark;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.source.watermark.ReportGroups.Group;
import io.livemirror.cluster.source.watermark.ReportSchedule.Trigger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes with which one node exchanges reports. In a small cluster those are all that can hold replicas. A larger one has
 * {@link ReportGroups}. A member talks only to its group's two aggregators, and an aggregator also to those of its
 * <em>plane</em>, which has one of each group. So two paths with no node in common connect any two members.
 *
 * @param groupIds the nodes whose reports {@link Scope#GROUP} includes
 * @param tickMicros grows with the neighbors of the busiest node, without gateway-only nodes, which bounds its packets
 * @param planeIndex this node's plane if it is an aggregator, or {@link #NO_PLANE}
 * @param awaitedIds the neighbors that send to this aggregator in each tick of its plane
 * @param backupIds the next group's aggregators, which a member asks while its own are silent
 */
record ReportTopology(
        Map<Integer, Link> links,
        Set<Integer> groupIds,
        long tickMicros,
        int planeIndex,
        Set<Integer> awaitedIds,
        List<Integer> backupIds) {
    static final int NO_PLANE = -1;

    /** A node sends at most 2,000 reports a second to its group and its plane, or to nodes outside the topology. */
    static final long TICK_MICROS_PER_NEIGHBOR = 500;

    /** A direct report has only the node's own state, and costs less. */
    private static final long DIRECT_TICK_MICROS_PER_NEIGHBOR = 200;

    private static final long MIN_TICK_MICROS = 1_000;

    /**
     * Above this size, direct reports take more packets than the busiest aggregator has. The property raises it, which saves two
     * hops of lag. It is off because a packet costs 100 µs of CPU time on some networks. Set it to up to 32 on all nodes if
     * packets are cheap or cores are idle; see journal/decisions/direct-reports.md.
     */
    private static final int MAX_DIRECT_NODE_COUNT = Integer.getInteger("livemirror.maxDirectReportNodeCount", 12);

    private static final int LEVEL_4_MAX_DIRECT_NODE_COUNT = 6;

    /** Whose reports a neighbor gets. */
    enum Scope {
        OWN,
        GROUP,
        ALL
    }

    /** What this node sends to a neighbor, and when. */
    record Link(Scope scope, Trigger trigger) {
        static final Link DIRECT = new Link(Scope.OWN, Trigger.CHANGE);
        static final Link TO_MEMBER = new Link(Scope.ALL, Trigger.PLANE_COMPLETE);
        static final Link TO_OTHER_GROUP = new Link(Scope.GROUP, Trigger.GROUP_COMPLETE);
    }

    static ReportTopology computeFor(int nodeId, Catalog catalog) {
        List<NodeDefinition> hosts = catalog.nodes().values().stream()
                .filter(node -> !node.gatewayOnly())
                .toList();
        List<Integer> subscriberIds = catalog.nodes().values().stream()
                .filter(NodeDefinition::gatewayOnly)
                .map(NodeDefinition::id)
                .toList();
        int maxDirectCount = catalog.features().hasLevel5() ? MAX_DIRECT_NODE_COUNT : LEVEL_4_MAX_DIRECT_NODE_COUNT;
        if (hosts.size() <= maxDirectCount || !catalog.nodes().containsKey(nodeId)) {
            return computeDirect(nodeId, hosts, subscriberIds);
        }
        List<Group> groups = ReportGroups.divideNodes(hosts, subscriberIds);
        Group own = groups.stream()
                .filter(group -> group.nodeIds().contains(nodeId))
                .findFirst()
                .orElseThrow();
        int planeIndex = own.aggregatorIds().indexOf(nodeId);
        Map<Integer, Link> links = new HashMap<>();
        Set<Integer> awaitedIds = new HashSet<>();
        if (subscriberIds.contains(nodeId)) {
            own.aggregatorIds().forEach(id -> links.put(id, Link.DIRECT));
        } else if (planeIndex == NO_PLANE) {
            links.put(own.aggregatorIds().getFirst(), new Link(Scope.OWN, Trigger.FIRST_PLANE_TICK));
            links.put(own.aggregatorIds().getLast(), new Link(Scope.OWN, Trigger.SECOND_PLANE_TICK));
        } else {
            groups.forEach(group -> links.put(group.aggregatorIds().get(planeIndex), Link.TO_OTHER_GROUP));
            own.nodeIds().forEach(id -> links.put(id, Link.TO_MEMBER));
            links.remove(nodeId);
            awaitedIds.addAll(links.keySet());
            awaitedIds.removeIf(
                    id -> subscriberIds.contains(id) || own.aggregatorIds().contains(id));
        }
        return new ReportTopology(
                links,
                own.nodeIds(),
                TICK_MICROS_PER_NEIGHBOR * (Math.ceilDiv(hosts.size(), groups.size()) + groups.size() - 1),
                planeIndex,
                awaitedIds,
                planeIndex == NO_PLANE && groups.size() > 1
                        ? groups.get((groups.indexOf(own) + 1) % groups.size()).aggregatorIds()
                        : List.of());
    }

    boolean isAggregator() {
        return planeIndex != NO_PLANE;
    }

    /** Gateway-only nodes get each other's reports from the hosts. */
    private static ReportTopology computeDirect(int nodeId, List<NodeDefinition> hosts, List<Integer> subscriberIds) {
        Map<Integer, Link> links = new HashMap<>();
        hosts.forEach(host -> links.put(host.id(), Link.DIRECT));
        if (!subscriberIds.contains(nodeId)) {
            subscriberIds.forEach(id -> links.put(id, new Link(Scope.GROUP, Trigger.CHANGE)));
        }
        links.remove(nodeId);
        Set<Integer> groupIds = new HashSet<>(subscriberIds);
        groupIds.add(nodeId);
        return new ReportTopology(
                links,
                groupIds,
                Math.max(MIN_TICK_MICROS, DIRECT_TICK_MICROS_PER_NEIGHBOR * (hosts.size() - 1)),
                NO_PLANE,
                Set.of(),
                List.of());
    }
}
