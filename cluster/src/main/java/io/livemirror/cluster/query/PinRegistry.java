package io.livemirror.cluster.query;

import io.livemirror.cluster.source.ServingStores;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The pins of this node's serving replicas. A fragment pins its sources while it runs. A lease, which a gateway takes
 * for a longer query and renews, keeps the snapshot readable between fragments and on the replicas that run none, so
 * that one of them can take over. Thread-safe.
 */
final class PinRegistry {
    private static final int LEASE_TICKS = 30 * QueryService.TICKS_PER_SECOND;

    private final int nodeId;
    private final ServingStores stores;
    private final Map<LeaseKey, Lease> leases = new ConcurrentHashMap<>();

    private record LeaseKey(int gatewayNodeId, long snapshotId) {}

    /** The pins of a fragment. */
    record PinnedSources(List<PinnedSource> sources, List<Runnable> releaseActions) implements AutoCloseable {
        @Override
        public void close() {
            releaseActions.forEach(Runnable::run);
        }
    }

    private final class Lease {
        private final long timestampMicros;
        private final long[] sourceIds;
        private final long createdNanos = System.nanoTime();
        private final Map<Integer, SnapshotPin> pins = new ConcurrentHashMap<>();
        private final AtomicInteger idleTickCount = new AtomicInteger();
        private int referenceCount = 1;

        Lease(long timestampMicros, long[] sourceIds) {
            this.timestampMicros = timestampMicros;
            this.sourceIds = sourceIds;
        }

        /** A replica that has not applied the timestamp yet is pinned by a later call. */
        synchronized void pinMissingSources() {
            for (int index = 0;
                    index < sourceIds.length && referenceCount > 0 && pins.size() < sourceIds.length;
                    index++) {
                int sourceId = (int) sourceIds[index];
                SourceStore store = pins.containsKey(sourceId) ? null : stores.findStore(sourceId);
                SnapshotPin pin = store == null ? null : store.pinSnapshot(timestampMicros);
                if (pin != null) {
                    pins.put(sourceId, pin);
                }
            }
        }

        synchronized boolean tryRetain() {
            return referenceCount > 0 && ++referenceCount > 0;
        }

        synchronized void release() {
            if (--referenceCount == 0) {
                pins.values().forEach(SnapshotPin::close);
            }
        }
    }

    PinRegistry(int nodeId, ServingStores stores) {
        this.nodeId = nodeId;
        this.stores = stores;
    }

    void renewLease(int gatewayNodeId, long snapshotId, long timestampMicros, long[] sourceIds) {
        Lease lease = leases.computeIfAbsent(
                new LeaseKey(gatewayNodeId, snapshotId), _ -> new Lease(timestampMicros, sourceIds));
        lease.idleTickCount.set(0);
        lease.pinMissingSources();
    }

    void releaseLease(int gatewayNodeId, long snapshotId) {
        Lease lease = leases.remove(new LeaseKey(gatewayNodeId, snapshotId));
        if (lease != null) {
            lease.release();
        }
    }

    /** Counts ticks rather than time, so that a pause of this process expires nothing. */
    void onTick() {
        leases.forEach((key, lease) -> {
            if (lease.idleTickCount.incrementAndGet() > LEASE_TICKS) {
                releaseLease(key.gatewayNodeId, key.snapshotId);
            } else {
                lease.pinMissingSources();
            }
        });
    }

    void releaseAllLeases() {
        leases.keySet().forEach(key -> releaseLease(key.gatewayNodeId, key.snapshotId));
    }

    /** Pins all the assigned sources, or throws a {@link FragmentFailure} and pins none. */
    PinnedSources pinSources(int gatewayNodeId, FragmentAssignment assignment) {
        PinnedSources pinned = new PinnedSources(new ArrayList<>(), new ArrayList<>());
        Lease lease = leases.get(new LeaseKey(gatewayNodeId, assignment.snapshotId()));
        Map<Integer, SnapshotPin> leasedPins = Map.of();
        if (lease != null && lease.tryRetain()) {
            pinned.releaseActions.add(lease::release);
            leasedPins = lease.pins;
        }
        try {
            for (FragmentAssignment.Source source : assignment.sources()) {
                SnapshotPin pin = leasedPins.get(source.id());
                if (pin == null) {
                    pin = pinSource(source, assignment.timestampMicros(), pinned.releaseActions);
                }
                pinned.sources.add(new PinnedSource(source.id(), source.name(), pin));
            }
        } catch (RuntimeException e) {
            pinned.close();
            throw e;
        }
        return pinned;
    }

    List<PinStatus> listPins() {
        List<PinStatus> statuses = new ArrayList<>();
        leases.forEach((key, lease) -> lease.pins.forEach((sourceId, pin) -> statuses.add(new PinStatus(
                key.gatewayNodeId,
                key.snapshotId,
                sourceId,
                lease.timestampMicros,
                TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - lease.createdNanos),
                pin.getRetainedBytes()))));
        return statuses;
    }

    private SnapshotPin pinSource(
            FragmentAssignment.Source source, long timestampMicros, List<Runnable> releaseActions) {
        SourceStore store = stores.findStore(source.id());
        SnapshotPin pin = store == null ? null : store.pinSnapshot(timestampMicros);
        if (pin != null) {
            releaseActions.add(pin::close);
            return pin;
        }
        // A query with as_of_timestamp reads below the horizon through the lease of another session.
        for (Lease lease : leases.values()) {
            SnapshotPin leasedPin = lease.timestampMicros == timestampMicros ? lease.pins.get(source.id()) : null;
            if (leasedPin != null && lease.tryRetain()) {
                releaseActions.add(lease::release);
                return leasedPin;
            }
        }
        if (store == null || store.getHorizon() <= timestampMicros) {
            throw FragmentFailure.createUnavailable(
                    nodeId, "does not serve source \"%s\" at the snapshot".formatted(source.name()));
        }
        throw new FragmentFailure(
                FragmentFailure.Kind.REPLICA_ERROR,
                source.id(),
                new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the snapshot at %s is no longer available for source \"%s\": its horizon on node %d is %s"
                                .formatted(
                                        QuerySnapshot.formatTimestamp(timestampMicros),
                                        source.name(),
                                        nodeId,
                                        QuerySnapshot.formatTimestamp(store.getHorizon()))));
    }
}
