package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A gateway's permits for expensive queries, which the {@link AdmissionCoordinator} grants. The gateway sends it all of them after each change and each
 * tick, so a lost message or a new coordinator needs no recovery. Needs feature level 5. Thread-safe.
 */
final class ClusterAdmission implements CostPermit.Issuer {
    /** A slow or stopped coordinator delays a query for this long. */
    static final long ANSWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_UNANSWERED_RUNNING_COUNT = 2;

    private final Transport transport;
    private final CoordinatorChoice coordinator;
    private final Map<Long, Entry> entries = new LinkedHashMap<>();
    private long sentSequence;
    private long answeredSequence;

    /** {@code firstSequence} is that of the first message with the permit. */
    private record Entry(CostPermit permit, long firstSequence) {}

    ClusterAdmission(Transport transport, Supplier<Catalog> catalogs) {
        this.transport = transport;
        coordinator = new CoordinatorChoice(transport.getLocalNodeId(), catalogs);
    }

    @Override
    public synchronized void addPermit(CostPermit permit) {
        entries.put(permit.id, new Entry(permit, sentSequence + 1));
        sendPermits();
    }

    @Override
    public synchronized void forceGrant(CostPermit permit) {
        if (entries.containsKey(permit.id) && !permit.isGranted()) {
            permit.markGranted();
            sendPermits();
        }
    }

    @Override
    public synchronized void removePermit(CostPermit permit) {
        if (entries.remove(permit.id) != null) {
            sendPermits();
        }
    }

    /** Grants {@code permit} if the coordinator has not answered its request, and this gateway has few others in its class. */
    synchronized void grantIfUnanswered(CostPermit permit) {
        Entry entry = entries.get(permit.id);
        int classIndex = AdmissionQueue.findClassIndex(permit.costNanos);
        if (entry != null
                && entry.firstSequence > answeredSequence
                && entries.values().stream()
                                .filter(other -> other.permit.lane == permit.lane
                                        && AdmissionQueue.findClassIndex(other.permit.costNanos) == classIndex)
                                .count()
                        <= MAX_UNANSWERED_RUNNING_COUNT) {
            forceGrant(permit);
        }
    }

    synchronized void onGrants(int senderNodeId, long sequence, ByteBuffer message) {
        if (coordinator.recordAnswer(senderNodeId)) {
            answeredSequence = Math.min(sequence, sentSequence);
            while (message.hasRemaining()) {
                Entry entry = entries.get(message.getLong());
                if (entry != null && !entry.permit.isGranted()) {
                    entry.permit.markGranted();
                }
            }
        }
    }

    synchronized void onTick() {
        Set<Integer> silentNodeIds = coordinator.onTick(!entries.isEmpty());
        if (!entries.isEmpty()) {
            sendPermits();
        }
        silentNodeIds.forEach(nodeId -> MessageType.COST_PERMITS.sendValues(transport, nodeId, 0));
    }

    private void sendPermits() {
        ByteBuffer message =
                MessageType.COST_PERMITS.createMessage(++sentSequence, entries.size() * CostPermit.ENCODED_BYTES);
        entries.values().forEach(entry -> entry.permit.writeTo(message));
        transport.send(coordinator.chooseCoordinator(), Channel.QUERY, message.flip());
    }
}
