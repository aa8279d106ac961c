package io.livemirror.cluster.query;

import io.livemirror.cluster.catalog.NamedSnapshot;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.LeaseConfirmation;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A timestamp and the sources that are read at it. While anything references it, it can have a lease. A short query takes
 * none, because replicas keep a grace period of history. Thread-safe.
 */
final class QuerySnapshot {
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SnapshotLease lease;
    private final List<SourceDefinition> sources;
    private final ClusterPins leases;
    private final ClusterWatermarks watermarks;
    private int referenceCount = 1;
    private int tickCount;
    private boolean isLeased;

    QuerySnapshot(
            long timestampMicros,
            List<SourceDefinition> sources,
            boolean isDurable,
            QueryRequest request,
            QueryNode node) {
        NamedSnapshot named = request.snapshotOptions().namedSnapshot();
        lease = SnapshotLease.create(
                        named != null
                                ? -named.id()
                                : ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
                        timestampMicros,
                        sources,
                        isDurable,
                        request.processId())
                .withCatalog(request.catalog());
        this.sources = sources;
        leases = node.pins().getLeases();
        watermarks = node.watermarks();
    }

    static String formatTimestamp(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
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

    List<SourceDefinition> getSources() {
        return sources;
    }

    synchronized void retain() {
        referenceCount++;
    }

    /** Returns whether that was the last reference. */
    synchronized boolean release() {
        if (--referenceCount == 0 && isLeased) {
            leases.removeLease(lease);
        }
        return referenceCount == 0;
    }

    /** Takes the lease one whole tick after the snapshot was chosen. */
    synchronized void onTick() {
        if (++tickCount == 2) {
            takeLease();
        }
    }

    /**
     * Blocks until the replicas have acknowledged the lease, or the snapshot has been released.
     *
     * @throws StatementRestartException if it is too late for that
     */
    void confirmLease(Runnable cancellationCheck) {
        for (long retryNanos = FIRST_RETRY_NANOS; ; retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS)) {
            cancellationCheck.run();
            WatermarkView view = watermarks.getView();
            LeaseConfirmation confirmation = requestConfirmation(view);
            try {
                LeaseConfirmation.State state = confirmation == null
                        ? LeaseConfirmation.State.CONFIRMED
                        : confirmation.waitForAnswers(view, retryNanos);
                if (state == LeaseConfirmation.State.CONFIRMED) {
                    return;
                }
                if (state == LeaseConfirmation.State.REFUSED) {
                    throw new StatementRestartException("the snapshot at %s is no longer available"
                            .formatted(formatTimestamp(getTimestampMicros())));
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "the wait for a pin was interrupted", e);
            }
        }
    }

    private synchronized @Nullable LeaseConfirmation requestConfirmation(WatermarkView view) {
        takeLease();
        return referenceCount == 0 ? null : leases.requestConfirmation(lease, view);
    }

    private void takeLease() {
        if (!isLeased && referenceCount > 0 && !isNamed()) {
            isLeased = true;
            leases.addLease(lease);
        }
    }
}
