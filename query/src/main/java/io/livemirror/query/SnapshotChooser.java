package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Waits until the {@link SnapshotRules} accept a snapshot for a query. Thread-safe. */
final class SnapshotChooser {
    private static final long CANCELLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long NEWER_SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final QueryNode node;
    private final ClusterWatermarks watermarks;
    private final Clock clock;
    private final SnapshotRules rules;

    SnapshotChooser(QueryNode node, Clock clock) {
        this.node = node;
        watermarks = node.watermarks();
        this.clock = clock;
        rules = new SnapshotRules(clock);
    }

    /** Blocks until the view after {@code view}, or briefly. */
    static WatermarkView waitForAdvance(
            ClusterWatermarks watermarks, WatermarkView view, long timeoutNanos, QueryTask task) {
        WatermarkView next = task.callBlocking(() -> {
            try {
                return watermarks.waitForAdvance(view, Math.min(timeoutNanos, CANCELLATION_CHECK_NANOS));
            } catch (InterruptedException e) {
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "the wait for a snapshot was interrupted", e);
            }
        });
        task.throwIfCancelled();
        return next;
    }

    /**
     * Returns the newest snapshot of {@code sources}, which are among {@code selectedSources}, once it satisfies {@code options}.
     *
     * @throws StatementRestartException if that snapshot needs newer definitions than those of {@code catalog}
     */
    ReadTimestamps chooseTimestamps(
            Catalog catalog,
            List<SourceDefinition> selectedSources,
            List<SourceDefinition> sources,
            SnapshotOptions options,
            QueryTask task) {
        long startNanos = clock.getMonotonicNanos();
        WatermarkView view = watermarks.getView();
        boolean isConfirmed = false;
        List<SourceDefinition> currentSources = sources;
        while (true) {
            // The watermark of a late source does not show that the catalog is current either.
            if (!isConfirmed && SnapshotRules.areFinished(currentSources, view)) {
                task.callBlocking(node.catalogs()::confirmCatalog);
                isConfirmed = true;
            }
            Catalog newest = node.catalogs().getCatalog();
            if (newest.definitionVersion() > catalog.version()) {
                throw new StatementRestartException("the definitions changed while the statement began");
            }
            SnapshotRules.Decision decision = rules.chooseSnapshot(newest, selectedSources, sources, options, view);
            if (!(decision instanceof SnapshotRules.Refused refusal)) {
                ReadTimestamps timestamps = ((SnapshotRules.Accepted) decision).timestamps();
                currentSources = timestamps.omitLateSources(sources);
                if (isConfirmed || !SnapshotRules.areFinished(currentSources, view)) {
                    return timestamps;
                }
                continue;
            }
            long remainingNanos = refusal.timeoutNanos() - (clock.getMonotonicNanos() - startNanos);
            if (remainingNanos <= 0) {
                refusal = Objects.requireNonNullElse(
                        SnapshotRules.findUnappliedSource(sources, options, view, watermarks::hasSavedTransaction),
                        refusal);
                remainingNanos = refusal.timeoutNanos() - (clock.getMonotonicNanos() - startNanos);
            }
            if (remainingNanos <= 0) {
                if (refusal.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                    node.checkNotCorrupt(sources);
                }
                throw new LivemirrorException(refusal.state(), refusal.message());
            }
            view = waitForAdvance(watermarks, view, remainingNanos, task);
        }
    }

    /**
     * Returns whether {@code sources} have a snapshot after {@code refusedMicros} within a second. After a pause of this node, its view is
     * older than the replicas' horizons until their next reports arrive.
     */
    boolean waitForNewerSnapshot(List<SourceDefinition> sources, long refusedMicros) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + NEWER_SNAPSHOT_TIMEOUT_NANOS;
        WatermarkView view = watermarks.getView();
        while (!SnapshotRules.hasNewerSnapshot(sources, refusedMicros, view)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            view = watermarks.waitForAdvance(view, CANCELLATION_CHECK_NANOS);
        }
        return true;
    }

    /** Fails if a transaction's existing snapshot does not satisfy {@code options}. */
    void checkSnapshot(QuerySnapshot snapshot, SnapshotOptions options) {
        if (options.hasAsOfTimestamp() && options.asOfTimestampMicros() != snapshot.getTimestampMicros()) {
            throw new LivemirrorException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "as_of_timestamp differs from the transaction's snapshot at "
                            + SnapshotRules.formatTimestamp(snapshot.getTimestampMicros()));
        }
        ReadTimestamps timestamps = snapshot.getTimestamps();
        if (timestamps.lateMicrosBySourceId().size() > options.maxLateSourceCount()) {
            throw new LivemirrorException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "the transaction's snapshot has late_sources=%s, and this statement allows %d"
                            .formatted(snapshot.describeSnapshot().formatLateSources(), options.maxLateSourceCount()));
        }
        long oldestMicros = timestamps.computeOldestMicros();
        SnapshotRules.Refused refusal = SnapshotRules.findUnmetSetting(
                timestamps.omitLateSources(snapshot.getSources()),
                oldestMicros < options.minTimestampMicros() ? oldestMicros : timestamps.snapshotMicros(),
                options,
                watermarks.getView());
        if (refusal != null) {
            throw new LivemirrorException(refusal.state(), refusal.message());
        }
    }

    /**
     * Returns the error of a query that replicas refused to pin at {@code timestampMicros}. After a restart, their
     * restored horizons are ahead of the one that the gateway knows, so only the refusal shows that a source is behind.
     */
    LivemirrorException explainRefusal(
            List<SourceDefinition> sources, long timestampMicros, LivemirrorException refusal) {
        node.checkNotDropped(sources);
        WatermarkView view = watermarks.getView();
        return sources.stream()
                .filter(source -> SnapshotRules.isBehindOthers(source, sources, timestampMicros, view))
                .findFirst()
                .map(source -> new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "source \"%s\" has not caught up with the other sources: %s"
                                .formatted(source.name(), refusal.getMessage()),
                        refusal))
                .orElse(refusal);
    }
}
