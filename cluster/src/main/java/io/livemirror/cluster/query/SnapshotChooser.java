package io.livemirror.cluster.query;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.scheduler.QueryTask;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses a query's timestamp from the sources' watermarks, and enforces the snapshot settings. Thread-safe. */
final class SnapshotChooser {
    /** A source that was just created or activated normally reaches the others within milliseconds. */
    private static final long JOIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** How long a query waits for a source whose serving replicas are all unreachable or recovering. */
    static final long REPLICA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long CANCELLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_TRACKED_SOURCE_SETS = 4096;

    private final QueryNode node;
    private final ClusterWatermarks watermarks;
    private final Clock clock;
    /** The highest timestamp chosen for each set of source ids, in order of use. */
    private final LinkedHashMap<List<Integer>, Long> previousTimestamps = new LinkedHashMap<>(16, 0.75f, true);

    /** Why there is no acceptable snapshot yet, and how long after its start the query stops waiting for one. */
    private record UnmetCondition(SqlState state, String message, long timeoutNanos) {}

    SnapshotChooser(QueryNode node, Clock clock) {
        this.node = node;
        watermarks = node.watermarks();
        this.clock = clock;
    }

    /** Returns the sources that a query with {@code options} reads. */
    static List<SourceDefinition> selectSources(Catalog catalog, SnapshotOptions options) {
        checkSourcesExist(catalog, options.sourceNames(), "snapshot_sources");
        checkSourcesExist(catalog, options.excludedSourceNames(), "excluded_sources");
        // Naming a staged source is the way to inspect it before it is activated.
        return catalog.sources().values().stream()
                .filter(source -> options.sourceNames().isEmpty()
                        ? !source.staged()
                        : options.sourceNames().contains(source.name()))
                .filter(source -> !options.excludedSourceNames().contains(source.name()))
                .toList();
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

    /** Returns the newest timestamp that all {@code sources} have applied, once it satisfies {@code options}. */
    long chooseTimestamp(List<SourceDefinition> sources, SnapshotOptions options, QueryTask task) {
        if (options.hasAsOfTimestamp()) {
            // ReplicaChooser waits for replicas to apply it, and PinRegistry refuses it if its history is gone.
            checkSettings(sources, options.asOfTimestampMicros(), options);
            return options.asOfTimestampMicros();
        }
        List<Integer> sourceIds = sources.stream().map(SourceDefinition::id).toList();
        long startNanos = clock.getMonotonicNanos();
        WatermarkView view = watermarks.getView();
        while (true) {
            long timestampMicros = Math.max(findMinimumWatermark(sources, view), getPreviousTimestamp(sourceIds));
            UnmetCondition unmet = findUnreadySource(sources, timestampMicros, options, view);
            if (unmet == null) {
                unmet = findUnmetSetting(sources, timestampMicros, options, view);
            }
            if (unmet == null) {
                recordTimestamp(sourceIds, timestampMicros);
                return timestampMicros;
            }
            node.checkNotDropped(sources);
            long remainingNanos = unmet.timeoutNanos - (clock.getMonotonicNanos() - startNanos);
            if (remainingNanos <= 0) {
                if (unmet.state == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                    node.checkNotCorrupt(sources);
                }
                throw new LivemirrorException(unmet.state, unmet.message);
            }
            view = waitForAdvance(watermarks, view, remainingNanos, task);
        }
    }

    /** Fails if a transaction's existing snapshot does not satisfy {@code options}. */
    void checkSnapshot(QuerySnapshot snapshot, SnapshotOptions options) {
        if (options.hasAsOfTimestamp() && options.asOfTimestampMicros() != snapshot.getTimestampMicros()) {
            throw new LivemirrorException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "as_of_timestamp differs from the transaction's snapshot at "
                            + QuerySnapshot.formatTimestamp(snapshot.getTimestampMicros()));
        }
        checkSettings(snapshot.getSources(), snapshot.getTimestampMicros(), options);
    }

    private void checkSettings(List<SourceDefinition> sources, long timestampMicros, SnapshotOptions options) {
        UnmetCondition unmet = findUnmetSetting(sources, timestampMicros, options, watermarks.getView());
        if (unmet != null) {
            throw new LivemirrorException(unmet.state, unmet.message);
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
                .filter(source -> isBehindOthers(source, sources, timestampMicros, view))
                .findFirst()
                .map(source -> new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "source \"%s\" has not caught up with the other sources: %s"
                                .formatted(source.name(), refusal.getMessage()),
                        refusal))
                .orElse(refusal);
    }

    private static boolean isBehindOthers(
            SourceDefinition source, List<SourceDefinition> sources, long timestampMicros, WatermarkView view) {
        return getWatermark(source, view) <= timestampMicros
                && sources.stream().anyMatch(other -> getWatermark(other, view) > timestampMicros);
    }

    private long findMinimumWatermark(List<SourceDefinition> sources, WatermarkView view) {
        long minimum = SourceWatermark.FINISHED_WATERMARK;
        for (SourceDefinition source : sources) {
            minimum = Math.min(minimum, getWatermark(source, view));
        }
        // Finished sources are complete at any time.
        return minimum == SourceWatermark.FINISHED_WATERMARK
                ? Math.max(clock.getWallMicros(), view.getHorizonMicros())
                : minimum;
    }

    private static @Nullable UnmetCondition findUnreadySource(
            List<SourceDefinition> sources, long timestampMicros, SnapshotOptions options, WatermarkView view) {
        for (SourceDefinition source : sources) {
            SourceWatermark watermark = view.findSource(source.id());
            if (watermark == null) {
                return createUnready(
                        source,
                        "has no watermark: none of its serving replicas has reported",
                        options.hasStalenessLimit() ? JOIN_TIMEOUT_NANOS : REPLICA_TIMEOUT_NANOS);
            }
            if (watermark.watermarkMicros() == SourceWatermark.NO_WATERMARK) {
                return createUnready(
                        source, "has no watermark: it has sent no transaction or heartbeat", JOIN_TIMEOUT_NANOS);
            }
            // No horizon passes its own source's watermark, so only a more advanced source can refuse the timestamp.
            if (timestampMicros < view.getHorizonMicros() && isBehindOthers(source, sources, timestampMicros, view)) {
                return createUnready(
                        source,
                        "has not caught up with the other sources: its watermark is %s, and the oldest snapshot is %s"
                                .formatted(
                                        QuerySnapshot.formatTimestamp(watermark.watermarkMicros()),
                                        QuerySnapshot.formatTimestamp(view.getHorizonMicros())),
                        JOIN_TIMEOUT_NANOS);
            }
        }
        return null;
    }

    private static long getWatermark(SourceDefinition source, WatermarkView view) {
        SourceWatermark watermark = view.findSource(source.id());
        return watermark == null ? SourceWatermark.NO_WATERMARK : watermark.watermarkMicros();
    }

    private static UnmetCondition createUnready(SourceDefinition source, String problem, long timeoutNanos) {
        return new UnmetCondition(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "source \"%s\" %s".formatted(source.name(), problem),
                timeoutNanos);
    }

    private static @Nullable UnmetCondition findUnmetSetting(
            List<SourceDefinition> sources, long timestampMicros, SnapshotOptions options, WatermarkView view) {
        if (timestampMicros < options.minTimestampMicros()) {
            return new UnmetCondition(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the transaction's snapshot at %s is before min_snapshot_timestamp"
                            .formatted(QuerySnapshot.formatTimestamp(timestampMicros)),
                    Long.MAX_VALUE);
        }
        if (!options.hasStalenessLimit()) {
            return null;
        }
        WatermarkView.Lag lag =
                view.computeLag(sources.stream().mapToInt(SourceDefinition::id).toArray(), timestampMicros);
        if (lag.lagMicros() <= options.maxStalenessMicros()) {
            return null;
        }
        StringBuilder message = new StringBuilder("the snapshot is too stale: lag=%s exceeds max_staleness=%s"
                .formatted(formatMillis(lag.lagMicros()), formatMillis(options.maxStalenessMicros())));
        sources.stream()
                .filter(source -> source.id() == lag.slowestSourceId())
                .forEach(source -> message.append("; the slowest source is \"%s\"".formatted(source.name())));
        if (lag.clockSkewMicros() > options.maxStalenessMicros() / 2) {
            message.append("; clock skew: a source's clock is %s ahead of this node's"
                    .formatted(formatMillis(lag.clockSkewMicros())));
        } else if (-lag.clockSkewMicros() > options.maxStalenessMicros() / 4) {
            message.append("; clock skew or a backlog at the senders: this node's clock is %s ahead of every source's"
                    .formatted(formatMillis(-lag.clockSkewMicros())));
        }
        return new UnmetCondition(
                SqlState.SNAPSHOT_TOO_OLD,
                message.toString(),
                TimeUnit.MICROSECONDS.toNanos(options.stalenessWaitMicros()));
    }

    private static String formatMillis(long micros) {
        return BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + "ms";
    }

    private static void checkSourcesExist(Catalog catalog, List<String> names, String settingName) {
        for (String name : names) {
            if (catalog.findSource(name) == null) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT, "source \"%s\" in %s does not exist".formatted(name, settingName));
            }
        }
    }

    private synchronized long getPreviousTimestamp(List<Integer> sourceIds) {
        return previousTimestamps.getOrDefault(sourceIds, SourceWatermark.NO_WATERMARK);
    }

    private synchronized void recordTimestamp(List<Integer> sourceIds, long timestampMicros) {
        previousTimestamps.merge(sourceIds, timestampMicros, Math::max);
        if (previousTimestamps.size() > MAX_TRACKED_SOURCE_SETS) {
            previousTimestamps.pollFirstEntry();
        }
    }
}
