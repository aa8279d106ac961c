package io.livemirror.cluster.source.pin;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The leases of all gateways. Only a gateway changes its own list, and the higher version of a list wins, so any node can
 * pass on the list of a gateway that is paused. {@link ClusterPins}'s lock guards it.
 */
final class LeaseTable {
    private static final int OMITTED_COUNT = -1;
    private static final int ENTRY_BYTES = 2 * Integer.BYTES + Long.BYTES;
    /** Takes a gateway past all versions of its earlier process, of which it may have seen only an old one. */
    private static final long RESTART_VERSION_STEP = 1L << 32;

    private final int nodeId;
    private final SortedMap<Integer, Entry> entries = new TreeMap<>();
    private final Map<Integer, Map<Integer, Long>> versionsByPeer = new HashMap<>();
    private Set<Integer> memberIds = Set.of();
    private final AtomicLong changeCount = new AtomicLong();

    private record Entry(long version, List<SnapshotLease> leases) {}

    LeaseTable(int nodeId, long initialVersion) {
        this.nodeId = nodeId;
        entries.put(nodeId, new Entry(initialVersion, List.of()));
    }

    /** Returns a number that increases with each change of a list. Thread-safe. */
    long getChangeCount() {
        return changeCount.get();
    }

    Set<Integer> getGatewayIds() {
        return entries.keySet();
    }

    long getVersion(int gatewayId) {
        Entry entry = entries.get(gatewayId);
        return entry == null ? Long.MIN_VALUE : entry.version;
    }

    List<SnapshotLease> getLeases(int gatewayId) {
        Entry entry = entries.get(gatewayId);
        return entry == null ? List.of() : entry.leases;
    }

    void setOwnLeases(List<SnapshotLease> leases) {
        putEntry(nodeId, getVersion(nodeId) + 1, leases);
    }

    /** Ends the leases of the nodes that have left the cluster. */
    void setMemberIds(Set<Integer> newMemberIds) {
        memberIds = newMemberIds;
        versionsByPeer.keySet().retainAll(memberIds);
        entries.keySet().removeIf(id -> id != nodeId && !memberIds.contains(id));
    }

    /** Encodes the version of each list, and the lists that {@code peerId} lacked in its last message. */
    ByteBuffer encodeChanges(int peerId) {
        return encodeEntries(entries, versionsByPeer.getOrDefault(peerId, Map.of()));
    }

    ByteBuffer encodeOwnLeases() {
        return encodeEntries(entries.subMap(nodeId, nodeId + 1), Map.of());
    }

    /** Merges a peer's message, and returns whether this table now has every list that the message names. */
    boolean mergeChanges(int peerId, ByteBuffer source) {
        Map<Integer, Long> peerVersions = new HashMap<>();
        boolean isComplete = true;
        while (source.hasRemaining()) {
            int gatewayId = source.getInt();
            long version = source.getLong();
            int count = source.getInt();
            List<SnapshotLease> leases = new ArrayList<>();
            while (leases.size() < count) {
                leases.add(SnapshotLease.decode(source));
            }
            peerVersions.put(gatewayId, version);
            if (version <= getVersion(gatewayId)) {
                continue;
            }
            if (gatewayId == nodeId) {
                putEntry(nodeId, version + RESTART_VERSION_STEP, getLeases(nodeId));
            } else if (count != OMITTED_COUNT && memberIds.contains(gatewayId)) {
                putEntry(gatewayId, version, leases);
            } else {
                isComplete &= count == 0;
            }
        }
        versionsByPeer.put(peerId, peerVersions);
        return isComplete;
    }

    private void putEntry(int gatewayId, long version, List<SnapshotLease> leases) {
        entries.put(gatewayId, new Entry(version, leases));
        changeCount.incrementAndGet();
    }

    private static ByteBuffer encodeEntries(SortedMap<Integer, Entry> entries, Map<Integer, Long> peerVersions) {
        int maximumBytes = 0;
        for (Entry entry : entries.values()) {
            maximumBytes += ENTRY_BYTES;
            for (SnapshotLease lease : entry.leases) {
                maximumBytes += lease.countEncodedBytes();
            }
        }
        ByteBuffer target = ByteBuffer.allocate(maximumBytes);
        entries.forEach((gatewayId, entry) -> {
            target.putInt(gatewayId).putLong(entry.version);
            if (entry.leases.isEmpty() || entry.version > peerVersions.getOrDefault(gatewayId, Long.MIN_VALUE)) {
                target.putInt(entry.leases.size());
                entry.leases.forEach(lease -> lease.encode(target));
            } else {
                target.putInt(OMITTED_COUNT);
            }
        });
        return target.flip();
    }
}
