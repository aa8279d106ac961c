package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.snapshot.EarlierReads;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.QueryGateway;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.query.TransactionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a join with an undeclared table of which several sources have a copy, because it would repeat each row. The first join compares
 * the sources, and so does a later one if they have committed since. Under load, comparisons are limited to a hundredth of the time, and the
 * joins between them use the last result. A dashboard, or a join with a large table, repeats it in the background
 * (journal/decisions/undeclared-copies.md). Thread-safe.
 */
final class UndeclaredCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(UndeclaredCopies.class);

    /** A comparison postpones the next one by this multiple of its duration, once {@link #BURST_NANOS} are used up. */
    private static final int INTERVAL_FACTOR = 100;

    private static final long BURST_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** Limits a small table's interval, except after a comparison that has taken over a tenth of it. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A dashboard waits for a new comparison of a small table if the last one is older. */
    private static final long MAX_DASHBOARD_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A larger table does not become a copy at once, so no query waits for its second comparison. */
    private static final long MAX_VOLATILE_ROW_COUNT = 1_000_000;

    private static final int BACKGROUND_TIMEOUT_MINUTES = 10;

    private static final int MAX_RESULT_COUNT = 4096;

    /** {@code snapshotId} is that of a named snapshot, or 0. */
    private record Key(
            int tableId, int schemaVersion, List<Integer> sourceIds, long snapshotId, boolean allowsLateSources) {}

    /**
     * {@code equalNames} had the same rows at {@code microsBySourceId}. No comparison starts before {@code nextNanos}.
     *
     * @param isStable whether the table is large and has no copies
     */
    private record Result(
            List<String> equalNames,
            Map<Integer, Long> microsBySourceId,
            boolean isStable,
            long endNanos,
            long nextNanos) {
        Result withNextNanos(long nanos) {
            return new Result(equalNames, microsBySourceId, isStable, endNanos, nanos);
        }

        /** Returns whether the comparison has read a source before its timestamp in {@code limitsBySourceId}. */
        boolean precedesAny(Map<Integer, Long> limitsBySourceId) {
            return limitsBySourceId.entrySet().stream()
                    .anyMatch(
                            entry -> microsBySourceId.getOrDefault(entry.getKey(), Long.MAX_VALUE) < entry.getValue());
        }
    }

    private final ClusterWatermarks watermarks;
    private final QueryGateway gateway;
    private final Map<Key, Result> results = new ConcurrentHashMap<>();

    UndeclaredCopies(ClusterWatermarks watermarks, QueryGateway gateway) {
        this.watermarks = watermarks;
        this.gateway = gateway;
    }

    /**
     * Returns the error for a join of {@code plan} with a copied table, or null. It throws the failure of a comparison, whose queries
     * {@code queryStarter} starts.
     */
    @Nullable
    LivemirrorException findError(
            QueryRunner.Plan plan, QueryRequest request, Function<QueryRequest, QueryResult> queryStarter) {
        // SET SHARDED needs that level.
        if (!plan.committedCatalog().features().hasLevel5()) {
            return null;
        }

        for (int tableId : JoinedTables.listTableIds(plan.query().plan())) {
            TableDefinition table = request.catalog().tables().get(tableId);
            if (table == null || isDeclared(plan.catalog(), tableId) || isDeclared(plan.committedCatalog(), tableId)) {
                continue;
            }
            List<String> names = findEqualSources(request, table.schema(), queryStarter);
            if (!names.isEmpty()) {
                return new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "table %1$s has the same rows in the sources %2$s, so a join would repeat each row; a superuser must run ALTER TABLE %1$s SET REFERENCE SOURCE %3$s if they are copies, or ALTER TABLE %1$s SET SHARDED if they are not"
                                .formatted(table.schema().formatName(), String.join(", ", names), names.getFirst()));
            }
        }
        return null;
    }

    private static boolean isDeclared(Catalog catalog, int tableId) {
        TableDefinition table = catalog.tables().get(tableId);
        return table != null
                && (table.sharded()
                        || table.referenceSourceName() != null
                        || !table.shardKeyColumnIds().isEmpty());
    }

    private List<String> findEqualSources(
            QueryRequest request, TableSchema table, Function<QueryRequest, QueryResult> queryStarter) {
        SnapshotOptions options = request.snapshotOptions();
        List<SourceDefinition> sources = request.catalog().sources().values().stream()
                .filter(source -> options.sourceNames().isEmpty()
                        ? !source.staged()
                        : options.sourceNames().contains(source.name()))
                .filter(source -> !options.excludedSourceNames().contains(source.name()))
                .toList();
        if (sources.size() < 2) {
            return List.of();
        }
        Key key = new Key(
                table.id(),
                table.version(),
                sources.stream().map(SourceDefinition::id).toList(),
                options.namedSnapshot() == null ? 0 : options.namedSnapshot().id(),
                options.hasStalenessLimit() && options.maxLateSourceCount() > 0);
        TableOrigin origin = request.catalog().bindings().getOrigin(table.id());
        long startNanos = System.nanoTime();
        Result cached = results.get(key);
        // A copy differs from the others while it is being loaded.
        Result last = cached == null || cached.precedesAny(origin.validFromMicros()) ? null : cached;
        if (last != null) {
            // One session repeats the comparison, and the others do not wait for it.
            if (startNanos - last.nextNanos < 0
                    || !isOutdated(key, last, options)
                    || !results.replace(
                            key,
                            last,
                            last.withNextNanos(startNanos + TimeUnit.MINUTES.toNanos(BACKGROUND_TIMEOUT_MINUTES)))) {
                return last.equalNames;
            }
            if (last.isStable || (options.needsFreshResult() && startNanos - last.endNanos < MAX_DASHBOARD_AGE_NANOS)) {
                Thread.startVirtualThread(() -> compareInBackground(key, last, request, table, sources));
                return last.equalNames;
            }
        }

        Result next = last;
        try {
            TransactionSnapshot shared = request.transactionSnapshot();
            CopyDetector detector = new CopyDetector(
                    request.catalog(),
                    table,
                    options,
                    shared == null || shared.findCatalog() == null ? null : shared,
                    queryStarter);
            Result result = compareSources(detector, last, request, table, sources);
            // An old snapshot says nothing about the newer ones.
            next = last != null && result.precedesAny(last.microsBySourceId)
                    ? last.withNextNanos(result.nextNanos)
                    : result;
            return result.equalNames;
        } finally {
            if (next != null) {
                storeResult(key, next);
            }
        }
    }

    private void compareInBackground(
            Key key, Result last, QueryRequest request, TableSchema table, List<SourceDefinition> sources) {
        SnapshotOptions selection = request.snapshotOptions();
        // With max_staleness, the queries are admitted as dashboards, so only late sources justify it.
        SnapshotOptions options = new SnapshotOptions(
                        key.allowsLateSources ? selection.maxStalenessMicros() : SnapshotOptions.NO_STALENESS_LIMIT,
                        selection.stalenessWaitMicros(),
                        SnapshotOptions.NO_MIN_TIMESTAMP,
                        selection.sourceNames(),
                        selection.excludedSourceNames())
                .withLateSources(selection.maxLateSourceCount(), EarlierReads.NONE);
        AtomicReference<@Nullable QueryResult> running = new AtomicReference<>();
        Future<?> timeout = ForkJoinPool.commonPool()
                .schedule(
                        () -> {
                            QueryResult result = running.get();
                            if (result != null) {
                                result.cancel(new LivemirrorException(
                                        SqlState.QUERY_CANCELED,
                                        "the comparison took over " + BACKGROUND_TIMEOUT_MINUTES + " minutes"));
                            }
                        },
                        BACKGROUND_TIMEOUT_MINUTES,
                        TimeUnit.MINUTES);
        try {
            CopyDetector detector = new CopyDetector(request.catalog(), table, options, null, comparison -> {
                QueryResult result = gateway.startQuery(comparison);
                running.set(result);
                return result;
            });
            storeResult(key, compareSources(detector, last, request, table, sources));
        } catch (RuntimeException exception) {
            LOGGER.debug("cannot compare the sources of table {}", table.formatName(), exception);
            storeResult(key, last.withNextNanos(System.nanoTime() + MAX_INTERVAL_NANOS));
        } finally {
            timeout.cancel(false);
        }
    }

    private static Result compareSources(
            CopyDetector detector,
            @Nullable Result last,
            QueryRequest request,
            TableSchema table,
            List<SourceDefinition> sources) {
        TableOrigin origin = request.catalog().bindings().getOrigin(table.id());
        if (sources.stream()
                .anyMatch(source -> origin.validFromMicros().getOrDefault(source.id(), 0L) == TableOrigin.UNSEEN)) {
            throw createLoadError(table);
        }
        long startNanos = System.nanoTime();
        List<String> names = detector.findEqualSources(
                sources.stream().map(SourceDefinition::name).toList());
        long endNanos = System.nanoTime();
        boolean isStable =
                names.isEmpty() && request.estimatedRowCounts().applyAsLong(table.id()) > MAX_VOLATILE_ROW_COUNT;
        Result result = new Result(
                names,
                detector.getSnapshotMicrosBySourceId(),
                isStable,
                endNanos,
                computeNextNanos(last, endNanos - startNanos, endNanos, isStable));
        if (result.precedesAny(origin.validFromMicros())) {
            throw createLoadError(table);
        }
        return result;
    }

    private static LivemirrorException createLoadError(TableSchema table) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the load of table \"%s\" is incomplete".formatted(table.formatName()));
    }

    private void storeResult(Key key, Result result) {
        if (results.size() >= MAX_RESULT_COUNT) {
            results.clear();
        }
        results.put(key, result);
    }

    private boolean isOutdated(Key key, Result result, SnapshotOptions options) {
        WatermarkView view = watermarks.getCurrentView();
        return key.snapshotId == 0
                && key.sourceIds.stream().anyMatch(sourceId -> {
                    SourceWatermark source = view.findSource(sourceId);
                    return source == null
                            || Math.max(source.commitMicros(), options.minTimestampMicros())
                                    > result.microsBySourceId.getOrDefault(sourceId, Long.MIN_VALUE);
                });
    }

    private static long computeNextNanos(@Nullable Result last, long durationNanos, long endNanos, boolean isStable) {
        if (isStable) {
            return endNanos + Math.max(MAX_INTERVAL_NANOS, INTERVAL_FACTOR * durationNanos);
        }
        long debtNanos = last == null ? -BURST_NANOS : Math.max(-BURST_NANOS, last.nextNanos - endNanos);
        return endNanos
                + Math.min(
                        debtNanos + INTERVAL_FACTOR * durationNanos, Math.max(MAX_INTERVAL_NANOS, 10 * durationNanos));
    }
}
