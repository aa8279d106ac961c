package io.livemirror.query;

import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.LeaseConfirmation;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sources of a query and their timestamps. While anything references it, it can have a lease. A short query takes
 * none, because replicas keep a grace period of history. Thread-safe.
 */
final class QuerySnapshot {
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReadTimestamps timestamps;
    private final SnapshotLease lease;

    /** One for each other timestamp that a late source has. */
    private final List<SnapshotLease> lateLeases = new ArrayList<>();

    private final List<SourceDefinition> sources;
    private final ClusterPins leases;
    private final ClusterWatermarks watermarks;
    private int referenceCount = 1;
    private int tickCount;
    /** The only plan that reads this snapshot. Null for a transaction's. */
    private final @Nullable PlanNode plan;
    /** The part of {@link #lease} that is published, or null before it is taken. */
    private @Nullable SnapshotLease activeLease;

    private final BitSet finishedSourceIds = new BitSet();
    private volatile boolean isConfirmed;

    QuerySnapshot(
            ReadTimestamps timestamps,
            List<SourceDefinition> sources,
            boolean isDurable,
            QueryRequest request,
            QueryNode node) {
        NamedSnapshot named = request.snapshotOptions().namedSnapshot();
        lease = SnapshotLease.create(
                        named != null
                                ? -named.id()
                                : ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
                        timestamps.snapshotMicros(),
                        selectSources(sources, timestamps, timestamps.snapshotMicros()),
                        isDurable,
                        request.processId())
                .withCatalog(request.catalog());
        for (long micros : Set.copyOf(timestamps.lateMicrosBySourceId().values())) {
            if (micros != timestamps.snapshotMicros()) {
                lateLeases.add(SnapshotLease.create(
                        ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
                        micros,
                        selectSources(sources, timestamps, micros),
                        isDurable,
                        request.processId()));
            }
        }
        this.timestamps = timestamps;
        this.sources = sources;
        plan = request.transactionSnapshot() == null ? request.plan() : null;

        leases = node.pins().getLeases();
        watermarks = node.watermarks();
    }

    private static List<SourceDefinition> selectSources(
            List<SourceDefinition> sources, ReadTimestamps timestamps, long micros) {
        return timestamps.lateMicrosBySourceId().isEmpty()
                ? sources
                : sources.stream()
                        .filter(source -> timestamps.getMicros(source.id()) == micros)
                        .toList();
    }

    long getId() {
        return lease.id();
    }

    /** A named snapshot needs no lease and no replica. */
    boolean isNamed() {
        return lease.id() < 0;
    }

    long getTimestampMicros() {
        return lease.timestampMicros();
    }

    ReadTimestamps getTimestamps() {
        return timestamps;
    }

    ResultSnapshot describeSnapshot() {
        return new ResultSnapshot(sources, timestamps);
    }

    List<SourceDefinition> getSources() {
        return sources;
    }

    synchronized void retain() {
        referenceCount++;
    }

    /** Returns whether that was the last reference. */
    synchronized boolean release() {
        if (--referenceCount == 0 && activeLease != null) {
            leases.removeLease(lease);
            lateLeases.forEach(leases::removeLease);
        }
        return referenceCount == 0;
    }

    /** Takes the lease one whole tick after the snapshot was chosen. */
    synchronized void onTick() {
        if (++tickCount == 2) {
            takeLease();
        }
        // A replica would refuse to confirm a source that has left the lease.
        if (isConfirmed
                && referenceCount > 0
                && activeLease != null
                && activeLease.sourceIds().intersects(finishedSourceIds)) {
            BitSet sourceIds = (BitSet) activeLease.sourceIds().clone();
            sourceIds.andNot(finishedSourceIds);
            // A lease without sources would be taken for that of a silent peer.
            if (!sourceIds.isEmpty()) {
                activeLease = activeLease.withSources(sourceIds);
                leases.addLease(activeLease);
            }
        }
    }

    /** Records that the gateway has received all rows of {@code sourceId}. The lease drops it if nothing else reads it. */
    synchronized void finishSource(int sourceId) {
        if (plan != null && readsSourcesOnce(plan)) {
            finishedSourceIds.set(sourceId);
        }
    }

    private static boolean readsSourcesOnce(PlanNode node) {
        return switch (node) {
            case PlanNode.Gather gather -> !hasBroadcast(gather.input());
            case PlanNode.Project _, PlanNode.Filter _, PlanNode.Limit _ ->
                readsSourcesOnce(PlanNodes.getInputs(node).getFirst());
            default -> false;
        };
    }

    /** The gather of a broadcast finishes sources that the enclosing one has yet to read. */
    private static boolean hasBroadcast(PlanNode node) {
        return node instanceof PlanNode.Broadcast
                || PlanNodes.getInputs(node).stream().anyMatch(QuerySnapshot::hasBroadcast);
    }

    /**
     * Blocks until the replicas have acknowledged the lease, or the snapshot has been released.
     *
     * @throws StatementRestartException if it is too late for that
     */
    void confirmLease(Runnable cancellationCheck) {
        confirmLease(null, cancellationCheck);
        lateLeases.forEach(lateLease -> confirmLease(lateLease, cancellationCheck));
        isConfirmed = true;
    }

    private void confirmLease(@Nullable SnapshotLease lateLease, Runnable cancellationCheck) {
        for (long retryNanos = FIRST_RETRY_NANOS; ; retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS)) {
            cancellationCheck.run();
            WatermarkView view = watermarks.getView();
            LeaseConfirmation confirmation = requestConfirmation(lateLease, view);
            try {
                LeaseConfirmation.State state = confirmation == null
                        ? LeaseConfirmation.State.CONFIRMED
                        : confirmation.waitForAnswers(view, retryNanos);
                if (state == LeaseConfirmation.State.CONFIRMED) {
                    return;
                }
                if (state == LeaseConfirmation.State.REFUSED) {
                    throw new StatementRestartException("the snapshot at %s is no longer available"
                            .formatted(SnapshotRules.formatTimestamp(getTimestampMicros())));
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "the wait for a pin was interrupted", e);
            }
        }
    }

    private synchronized @Nullable LeaseConfirmation requestConfirmation(
            @Nullable SnapshotLease lateLease, WatermarkView view) {
        takeLease();
        return referenceCount == 0 || activeLease == null
                ? null
                : leases.requestConfirmation(lateLease == null ? activeLease : lateLease, view);
    }

    private void takeLease() {
        if (activeLease == null && referenceCount > 0 && !isNamed()) {
            activeLease = plan == null ? lease : lease.withTables(FragmentRunner.collectTables(plan));
            leases.addLease(activeLease);
            lateLeases.forEach(leases::addLease);
        }
    }
}
