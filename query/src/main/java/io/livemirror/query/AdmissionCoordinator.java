package io.livemirror.query;

import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Grants the permits of every gateway's {@link ClusterAdmission}. It stores nothing that they do not send again. Thread-safe. */
final class AdmissionCoordinator {
    private static final int GATEWAY_TIMEOUT_TICKS = QueryService.TICKS_PER_SECOND;

    private final Transport transport;
    private final AdmissionQueue queue;
    private final Map<Integer, Gateway> gateways = new HashMap<>();

    private static final class Gateway {
        Map<Long, CostPermit> permits = Map.of();
        long sequence;
        int silentTickCount;
        boolean awaitsAnswer;
    }

    AdmissionCoordinator(Transport transport, AdmissionQueue queue) {
        this.transport = transport;
        this.queue = queue;
    }

    /** Replaces a gateway's permits with those in {@code message}, and answers it. */
    synchronized void onPermits(int gatewayId, long sequence, ByteBuffer message) {
        Gateway gateway = gateways.computeIfAbsent(gatewayId, _ -> new Gateway());
        gateway.sequence = sequence;
        gateway.silentTickCount = 0;
        gateway.awaitsAnswer = true;
        Map<Long, CostPermit> permits = new HashMap<>();
        List<CostPermit> waitingPermits = new ArrayList<>();
        while (message.hasRemaining()) {
            CostPermit reported = CostPermit.readFrom(message);
            CostPermit permit = gateway.permits.getOrDefault(reported.id, reported);
            permits.put(permit.id, permit);
            permit.grantBytes = reported.grantBytes;
            permit.isShortOfMemory = reported.isShortOfMemory;
            if (gateway.permits.containsKey(permit.id)) {
                if (reported.isGranted()) {
                    queue.forceGrant(permit);
                }
            } else if (permit.isGranted()) {
                queue.addPermit(permit);
            } else {
                permit.grantListener = () -> gateway.awaitsAnswer = true;
                waitingPermits.add(permit);
            }
        }
        gateway.permits.values().stream()
                .filter(permit -> !permits.containsKey(permit.id))
                .forEach(queue::removePermit);
        gateway.permits = permits;
        // The queue must know all running queries first.
        waitingPermits.forEach(queue::addPermit);
        sendGrants();
    }

    synchronized void onTick() {
        for (Gateway gateway : gateways.values()) {
            if (++gateway.silentTickCount > GATEWAY_TIMEOUT_TICKS) {
                gateway.permits.values().forEach(queue::removePermit);
            }
        }
        gateways.values().removeIf(gateway -> gateway.silentTickCount > GATEWAY_TIMEOUT_TICKS);
        queue.onTick();
        sendGrants();
    }

    private void sendGrants() {
        gateways.forEach((gatewayId, gateway) -> {
            if (gateway.awaitsAnswer) {
                gateway.awaitsAnswer = false;
                MessageType.COST_GRANTS.sendValues(
                        transport,
                        gatewayId,
                        gateway.sequence,
                        gateway.permits.values().stream()
                                .filter(CostPermit::isGranted)
                                .mapToLong(permit -> permit.id)
                                .toArray());
            }
        });
    }
}
