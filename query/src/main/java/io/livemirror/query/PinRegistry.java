package io.livemirror.query;

import io.livemirror.cluster.snapshot.NamedSnapshotPins;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.TableSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Pins this node's replicas for the fragments that run on it. Thread-safe. */
final class PinRegistry {
    private final int nodeId;
    private final ClusterPins leases;
    private volatile NamedSnapshotPins namedSnapshots = (_, _) -> PinResult.Refusal.UNAVAILABLE;
    /** Whether the last revocation was for the heap, and not for the disk. */
    private volatile boolean lacksMemory;

    private final Set<Reader> readers = ConcurrentHashMap.newKeySet();

    /** The pins of a fragment. */
    record PinnedSources(
            List<PinnedSource> sources, Map<Integer, PinResult.Pinned> openPinsBySourceId, Runnable closeAction)
            implements AutoCloseable {
        /** A shared pin follows its leases instead. */
        void retainTables(TableSet tables) {
            for (PinResult.Pinned pinned : openPinsBySourceId.values()) {
                if (!pinned.isShared()) {
                    pinned.pin().retainTables(tables);
                }
            }
        }

        void releaseSource(int sourceId) {
            PinResult.Pinned pinned = openPinsBySourceId.remove(sourceId);
            if (pinned != null) {
                pinned.release().run();
            }
        }

        @Override
        public void close() {
            sources.forEach(source -> releaseSource(source.id()));
            closeAction.run();
        }
    }

    private static final class Reader {
        final ReadTimestamps timestamps;
        final Consumer<LivemirrorException> revocationHandler;

        Reader(ReadTimestamps timestamps, Consumer<LivemirrorException> revocationHandler) {
            this.timestamps = timestamps;
            this.revocationHandler = revocationHandler;
        }
    }

    PinRegistry(int nodeId, ClusterPins leases) {
        this.nodeId = nodeId;
        this.leases = leases;
    }

    void setNamedSnapshots(NamedSnapshotPins pins) {
        namedSnapshots = pins;
    }

    ClusterPins getLeases() {
        return leases;
    }

    /** Pins all the assigned sources for {@code task}, or throws a {@link FragmentFailure} and pins none. */
    PinnedSources pinSources(FragmentAssignment assignment, QueryTask task) {
        return pinSources(assignment, task::cancel);
    }

    /** It omits the sources that other nodes pin for a scan worker. */
    PinnedSources pinSources(FragmentAssignment assignment, Consumer<LivemirrorException> revocationHandler) {
        Reader reader = new Reader(assignment.timestamps(), revocationHandler);
        PinnedSources pinned =
                new PinnedSources(new ArrayList<>(), new ConcurrentHashMap<>(), () -> readers.remove(reader));
        FragmentFailure failure = null;
        // A named snapshot tries every source, so that their checkpoints are opened together.
        for (FragmentAssignment.Source source :
                assignment.isForScanWorker() ? List.<FragmentAssignment.Source>of() : assignment.sources()) {
            try {
                switch (assignment.snapshotId() < 0
                        ? namedSnapshots.pinSource(-assignment.snapshotId(), source.id())
                        : leases.pinSource(source.id(), assignment.timestamps().getMicros(source.id()))) {
                    case PinResult.Pinned result -> {
                        pinned.sources.add(
                                new PinnedSource(source.id(), source.name(), result.pin(), source.stripes()));
                        pinned.openPinsBySourceId.put(source.id(), result);
                    }
                    case PinResult.Refusal refusal ->
                        failure = failure != null
                                ? failure
                                : createFailure(
                                        refusal, source, assignment.timestamps().getMicros(source.id()));
                }
            } catch (LivemirrorException e) {
                failure = new FragmentFailure(FragmentFailure.Kind.REPLICA_ERROR, source.id(), e);
            }
            if (failure != null && assignment.snapshotId() >= 0) {
                break;
            }
        }
        if (failure != null) {
            pinned.close();
            throw failure;
        }
        readers.add(reader);
        return pinned;
    }

    /** Frees the disk space and the heap of the oldest snapshot that has been leased for {@code minAge}, and ends its fragments. */
    void revokeOldestPin(Duration minAge) {
        lacksMemory = leases.hasExcessPinnedMemory();
        leases.revokeOldestPin(minAge)
                .ifPresent(timestampMicros -> readers.stream()
                        .filter(reader -> reader.timestamps.containsTimestamp(timestampMicros))
                        .forEach(reader -> reader.revocationHandler.accept(createRevocation(timestampMicros))));
    }

    private FragmentFailure createFailure(
            PinResult.Refusal refusal, FragmentAssignment.Source source, long timestampMicros) {
        return switch (refusal) {
            case UNAVAILABLE ->
                FragmentFailure.createUnavailable(
                        nodeId, "does not serve source \"%s\" at the snapshot".formatted(source.name()));
            case RESTORING ->
                new FragmentFailure(
                        FragmentFailure.Kind.RESTORING,
                        source.id(),
                        FragmentFailure.createUnavailable(nodeId, "is restoring the snapshot")
                                .getError());
            case REVOKED ->
                new FragmentFailure(FragmentFailure.Kind.REPLICA_ERROR, source.id(), createRevocation(timestampMicros));
            case DISCARDED ->
                new FragmentFailure(
                        FragmentFailure.Kind.REPLICA_ERROR,
                        source.id(),
                        new LivemirrorException(
                                SqlState.SERIALIZATION_FAILURE,
                                "the snapshot at %s is no longer available for source \"%s\" on node %d"
                                        .formatted(
                                                SnapshotRules.formatTimestamp(timestampMicros),
                                                source.name(),
                                                nodeId)));
        };
    }

    private LivemirrorException createRevocation(long timestampMicros) {
        return new LivemirrorException(
                lacksMemory ? SqlState.OUT_OF_MEMORY : SqlState.DISK_FULL,
                "node %d released the snapshot at %s because %s"
                        .formatted(
                                nodeId,
                                SnapshotRules.formatTimestamp(timestampMicros),
                                lacksMemory ? "old snapshots hold too much of its heap" : "its disk is nearly full"));
    }
}
