package io.livemirror.query;

import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Grants the {@link GroupPermits} of all gateways. It stores nothing that they do not send again. Thread-safe. */
final class PermitCoordinator {
    private static final int GATEWAY_TIMEOUT_TICKS = 3 * QueryService.TICKS_PER_SECOND;

    private final Transport transport;
    /** In the order of their arrival. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    private final Set<Key> grantedKeys = new HashSet<>();
    private final Map<Integer, Long> lastTicksByGatewayId = new HashMap<>();
    private final Map<Integer, Long> lastGrantsByRoleId = new HashMap<>();
    private long tickCount;
    private long grantCount;

    private record Key(int gatewayId, long permitId) {}

    /** A permit as its gateway knows it, with the limit of its group. */
    record Entry(long permitId, int groupId, int roleId, int maxRunningCount, boolean isGranted) {
        static final int ENCODED_BYTES = Long.BYTES + 3 * Integer.BYTES + 1;

        static Entry readFrom(ByteBuffer message) {
            return new Entry(
                    message.getLong(), message.getInt(), message.getInt(), message.getInt(), message.get() != 0);
        }

        void writeTo(ByteBuffer message) {
            message.putLong(permitId)
                    .putInt(groupId)
                    .putInt(roleId)
                    .putInt(maxRunningCount)
                    .put((byte) (isGranted ? 1 : 0));
        }
    }

    PermitCoordinator(Transport transport) {
        this.transport = transport;
    }

    /** Replaces a gateway's permits with those in {@code message}, and answers it. */
    synchronized void onPermits(int gatewayId, ByteBuffer message) {
        lastTicksByGatewayId.put(gatewayId, tickCount);
        Set<Key> keys = new HashSet<>();
        while (message.hasRemaining()) {
            Entry entry = Entry.readFrom(message);
            Key key = new Key(gatewayId, entry.permitId);
            keys.add(key);
            entries.put(key, entry);
            if (entry.isGranted) {
                grantedKeys.add(key);
            }
        }
        entries.keySet()
                .removeIf(key -> key.gatewayId == gatewayId
                        ? !keys.contains(key)
                        : !lastTicksByGatewayId.containsKey(key.gatewayId));
        grantedKeys.retainAll(entries.keySet());
        Set<Integer> receiverIds = new HashSet<>(Set.of(gatewayId));
        for (Optional<Map.Entry<Key, Entry>> next = findNextPermit(); next.isPresent(); next = findNextPermit()) {
            grantedKeys.add(next.get().getKey());
            lastGrantsByRoleId.put(next.get().getValue().roleId, ++grantCount);
            receiverIds.add(next.get().getKey().gatewayId);
        }
        receiverIds.forEach(this::sendGrants);
    }

    synchronized void onTick() {
        tickCount++;
        lastTicksByGatewayId.values().removeIf(tick -> tickCount - tick > GATEWAY_TIMEOUT_TICKS);
        if (lastTicksByGatewayId.isEmpty()) {
            lastGrantsByRoleId.clear();
        }
    }

    /** Prefers the role that runs the fewest queries, then the one that was served longest ago. */
    private Optional<Map.Entry<Key, Entry>> findNextPermit() {
        Map<Integer, Integer> countsByGroupId = new HashMap<>();
        Map<Integer, Integer> countsByRoleId = new HashMap<>();
        entries.forEach((key, entry) -> {
            if (grantedKeys.contains(key)) {
                countsByGroupId.merge(entry.groupId, 1, Integer::sum);
                countsByRoleId.merge(entry.roleId, 1, Integer::sum);
            }
        });
        return entries.entrySet().stream()
                .filter(permit ->
                        countsByGroupId.getOrDefault(permit.getValue().groupId, 0) < permit.getValue().maxRunningCount
                                && !grantedKeys.contains(permit.getKey()))
                .min(Map.Entry.comparingByValue(
                        Comparator.<Entry>comparingInt(entry -> countsByRoleId.getOrDefault(entry.roleId, 0))
                                .thenComparingLong(entry -> lastGrantsByRoleId.getOrDefault(entry.roleId, 0L))));
    }

    private void sendGrants(int gatewayId) {
        MessageType.GRANTS.sendValues(
                transport,
                gatewayId,
                0,
                grantedKeys.stream()
                        .filter(key -> key.gatewayId == gatewayId)
                        .mapToLong(Key::permitId)
                        .toArray());
    }
}
