package io.livemirror.cluster.query;

import io.livemirror.core.error.LivemirrorException;
import java.util.concurrent.locks.LockSupport;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.SourceStore;
import io.livemirror.core.error.SqlState;
import java.util.concurrent.TimeUnit;
/**
 * The alternative to subscribing to watermarks: a gateway takes the timestamp from its clock, and each replica waits until it
 * has applied that. Only a query that reads all its sources before its first row can, since that proves the timestamp.
 */
final class ClockSnapshots {
    /** How far before the clock a snapshot is; negative if snapshots come from watermarks. */
    static final long DELAY_MICROS = Long.getLong("livemirror.clockSnapshotMicros", -1);

    /** Unsubscribed reports are a few hundred milliseconds old, so a replica that is this close is probably current. */
    static final long MAX_REPORTED_LAG_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final long APPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private ClockSnapshots() {}

    /** Waits for the assigned sources, or fails with SQLSTATE 40001, after which the query uses watermarks. */
    static void waitUntilApplied(QueryNode node, FragmentAssignment assignment, QueryTask task) {
        long startNanos = System.nanoTime();
        for (FragmentAssignment.Source source : assignment.sources()) {
            SourceStore store = node.cacheRefresher().stores().findStore(source.id());
            while (store != null && store.getWatermark() < assignment.timestampMicros()) {
                if (System.nanoTime() - startNanos > APPLY_TIMEOUT_NANOS) {
                    throw new LivemirrorException(SqlState.SERIALIZATION_FAILURE, "source \"%s\" is behind the clock".formatted(source.name()));
                }
                task.callBlocking(() -> {
                    LockSupport.parkNanos(POLL_NANOS);
                    return true;
                });
                task.throwIfCancelled();
            }
        }
        if (node.watermarks().getCurrentView().getCatalogVersion() > assignment.clockCatalogVersion()) {
            throw new LivemirrorException(SqlState.SERIALIZATION_FAILURE, "the gateway's catalog is outdated");
        }
    }
}
