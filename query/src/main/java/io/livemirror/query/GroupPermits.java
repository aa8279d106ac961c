package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ResourceGroup;
import io.livemirror.core.thread.ResourceShare;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * A gateway's permits under the resource groups' {@code max_running_queries}. The answering node with the lowest id is the {@link
 * PermitCoordinator}. The gateway sends it all its permits after each change and each tick, so a lost message or a new coordinator needs no recovery. Thread-safe.
 */
final class GroupPermits {

    /** For this long a new coordinator is sent only the granted permits, so that it knows those of the other gateways before it grants more. */
    private static final int HANDOVER_TICKS = 4;

    private final Transport transport;
    private final Supplier<Catalog> catalogs;
    private final Map<Long, Permit> permits = new LinkedHashMap<>();
    private final CoordinatorChoice coordinator;
    private long nextPermitId = ThreadLocalRandom.current().nextLong();

    private int handoverTickCount;

    /** One query's position in its group's queue, and then its right to run. */
    final class Permit {
        private final long id = nextPermitId++;
        private final ResourceShare share;
        private final Runnable grantListener;
        private volatile boolean isGranted;

        private Permit(ResourceShare share, Runnable grantListener) {
            this.share = share;
            this.grantListener = grantListener;
        }

        boolean isGranted() {
            return isGranted;
        }

        /** Leaves the queue or frees the permit. Idempotent. */
        void release() {
            synchronized (GroupPermits.this) {
                if (permits.remove(id) != null) {
                    sendPermits();
                }
            }
        }
    }

    GroupPermits(Transport transport, Supplier<Catalog> catalogs) {
        this.transport = transport;
        this.catalogs = catalogs;
        coordinator = new CoordinatorChoice(transport.getLocalNodeId(), catalogs);
    }

    boolean hasLimit(ResourceShare share) {
        return getMaxRunningCount(share) != Integer.MAX_VALUE;
    }

    /** {@code grantListener} runs when the permit is granted, and must not block. */
    synchronized Permit requestPermit(ResourceShare share, Runnable grantListener) {
        Permit permit = new Permit(share, grantListener);
        permits.put(permit.id, permit);
        sendPermits();
        return permit;
    }

    synchronized void onGrants(int senderNodeId, ByteBuffer message) {
        if (!coordinator.recordAnswer(senderNodeId)) {
            return;
        }
        while (message.hasRemaining()) {
            Permit permit = permits.get(message.getLong());
            if (permit != null && !permit.isGranted) {
                permit.isGranted = true;
                permit.grantListener.run();
            }
        }
    }

    synchronized void onTick() {
        handoverTickCount = Math.max(0, handoverTickCount - 1);
        Set<Integer> silentNodeIds = coordinator.onTick(!permits.isEmpty());
        if (!permits.isEmpty()) {
            sendPermits();
        }
        silentNodeIds.forEach(nodeId -> sendPermits(nodeId, false));
    }

    private void sendPermits() {
        int previousId = coordinator.getCoordinatorId();
        int nodeId = coordinator.chooseCoordinator();
        if (nodeId != previousId) {
            handoverTickCount = previousId == CoordinatorChoice.NO_NODE ? 0 : HANDOVER_TICKS;
        }
        sendPermits(nodeId, handoverTickCount == 0);
    }

    private void sendPermits(int nodeId, boolean includesWaiting) {
        ByteBuffer message =
                MessageType.PERMITS.createMessage(0, permits.size() * PermitCoordinator.Entry.ENCODED_BYTES);
        for (Permit permit : permits.values()) {
            if (includesWaiting || permit.isGranted) {
                new PermitCoordinator.Entry(
                                permit.id,
                                permit.share.groupId(),
                                permit.share.roleId(),
                                getMaxRunningCount(permit.share),
                                permit.isGranted)
                        .writeTo(message);
            }
        }
        transport.send(nodeId, Channel.QUERY, message.flip());
    }

    private int getMaxRunningCount(ResourceShare share) {
        for (ResourceGroup group : catalogs.get().resourceGroups()) {
            if (group.id() == share.groupId() && group.maxRunningQueries() != ResourceGroup.UNLIMITED) {
                return group.maxRunningQueries();
            }
        }
        return Integer.MAX_VALUE;
    }
}
