package io.livemirror.cluster.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the other nodes about each catalog version that this node writes, and waits until the reachable ones have loaded
 * it. A node that misses an announcement finds the version by polling the object store.
 */
public final class CatalogPropagator implements MessageReceiver, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPropagator.class);
    private static final byte ANNOUNCEMENT = 0;
    private static final byte ACKNOWLEDGEMENT = 1;
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 1000;

    private final CatalogService catalogs;
    private final Transport transport;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("catalog").daemon().factory());
    private final Map<Integer, Long> acknowledgedVersions = new HashMap<>();
    private final Set<Integer> unreachableNodeIds = new HashSet<>();
    private boolean isStoreUnavailable;

    private CatalogPropagator(CatalogService catalogs, Transport transport) {
        this.catalogs = catalogs;
        this.transport = transport;
    }

    public static CatalogPropagator start(CatalogService catalogs, Transport transport) {
        CatalogPropagator propagator = new CatalogPropagator(catalogs, transport);
        transport.register(Channel.CATALOG, propagator);
        catalogs.setAnnouncer(propagator::announceVersion);
        var _ = propagator.executor.scheduleWithFixedDelay(
                propagator::refreshCatalog, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return propagator;
    }

    @Override
    public synchronized void onMessage(int senderNodeId, ByteBuffer message) {
        unreachableNodeIds.remove(senderNodeId);
        if (message.get() == ACKNOWLEDGEMENT) {
            acknowledgedVersions.merge(senderNodeId, message.getLong(), Math::max);
            notifyAll();
            return;
        }
        try {
            executor.execute(() -> {
                refreshCatalog();
                sendVersion(senderNodeId, ACKNOWLEDGEMENT, catalogs.getCatalog().version());
            });
        } catch (RejectedExecutionException e) {
            LOGGER.debug("Ignored a catalog announcement during shutdown");
        }
    }

    @Override
    public synchronized void onDisconnected(int nodeId) {
        unreachableNodeIds.add(nodeId);
        notifyAll();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private synchronized void announceVersion(long version) {
        List<Integer> peerIds = catalogs.getCatalog().nodes().keySet().stream()
                .filter(nodeId -> nodeId != transport.getLocalNodeId())
                .toList();
        peerIds.forEach(nodeId -> sendVersion(nodeId, ANNOUNCEMENT, version));
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        try {
            for (int nodeId : peerIds) {
                while (acknowledgedVersions.getOrDefault(nodeId, 0L) < version
                        && !unreachableNodeIds.contains(nodeId)) {
                    long remainingNanos = deadlineNanos - System.nanoTime();
                    if (remainingNanos <= 0) {
                        unreachableNodeIds.add(nodeId);
                    }
                    TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void sendVersion(int nodeId, byte type, long version) {
        transport.send(
                nodeId,
                Channel.CATALOG,
                ByteBuffer.allocate(1 + Long.BYTES).put(type).putLong(version).flip());
    }

    private void refreshCatalog() {
        try {
            catalogs.refresh();
            isStoreUnavailable = false;
        } catch (LivemirrorException e) {
            if (!isStoreUnavailable) {
                LOGGER.warn("Cannot refresh the catalog: {}", e.getMessage());
            }
            isStoreUnavailable = true;
        }
    }
}
