package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a join with an undeclared table of which several sources have a copy, because it would repeat each row. The first join compares
 * the sources, and so does a later one if they have committed since. Under load, comparisons are limited to a hundredth of the time, and the
 * joins between them use the last result (journal/decisions/undeclared-copies.md). Thread-safe.
 */
final class UndeclaredCopies {
    /** A comparison postpones the next one by this multiple of its duration, once {@link #BURST_NANOS} are used up. */
    private static final int INTERVAL_FACTOR = 100;

    private static final long BURST_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** Limits the interval, except after a comparison that has taken over a tenth of it. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A larger table does not become a copy at once, so it always gets the longest interval. */
    private static final long MAX_VOLATILE_ROW_COUNT = 1_000_000;

    private static final int MAX_RESULT_COUNT = 4096;

    /** {@code snapshotId} is that of a named snapshot, or 0. */
    private record Key(int tableId, int schemaVersion, List<Integer> sourceIds, long snapshotId) {}

    /** {@code equalNames} had the same rows at {@code snapshotMicros}. No comparison starts before {@code nextNanos}. */
    private record Result(List<String> equalNames, long snapshotMicros, long nextNanos) {}

    private final ClusterWatermarks watermarks;
    private final Map<Key, Result> results = new ConcurrentHashMap<>();

    UndeclaredCopies(ClusterWatermarks watermarks) {
        this.watermarks = watermarks;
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
            if (table == null
                    || isDeclared(plan.catalog(), tableId)
                    || isDeclared(plan.committedCatalog(), tableId)
                    || distinguishesSources(plan.query().reads(), tableId)) {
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

    /** A query that reads {@code _source} chooses among the copies itself. */
    private static boolean distinguishesSources(List<RelationRead> reads, int tableId) {
        return reads.stream()
                .filter(read -> read.relation() instanceof Relation.MirroredTable table
                        && table.schema().id() == tableId)
                .allMatch(read -> read.columnNames().contains("_source"));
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
                options.namedSnapshot() == null ? 0 : options.namedSnapshot().id());
        long startNanos = System.nanoTime();
        Result last = results.get(key);
        // One session repeats the comparison, and the others do not wait for it.
        if (last != null
                && (startNanos - last.nextNanos < 0
                        || !isOutdated(key, last, options)
                        || !results.replace(
                                key,
                                last,
                                new Result(last.equalNames, last.snapshotMicros, startNanos + MAX_INTERVAL_NANOS)))) {
            return last.equalNames;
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
            List<String> names = detector.findEqualSources(
                    sources.stream().map(SourceDefinition::name).toList());
            boolean isStable =
                    names.isEmpty() && request.estimatedRowCounts().applyAsLong(table.id()) > MAX_VOLATILE_ROW_COUNT;
            next = new Result(names, detector.getSnapshotMicros(), computeNextNanos(last, startNanos, isStable));
            return names;
        } finally {
            if (results.size() >= MAX_RESULT_COUNT) {
                results.clear();
            }
            if (next != null) {
                results.put(key, next);
            }
        }
    }

    private boolean isOutdated(Key key, Result result, SnapshotOptions options) {
        WatermarkView view = watermarks.getCurrentView();
        return key.snapshotId == 0
                && (options.minTimestampMicros() > result.snapshotMicros
                        || key.sourceIds.stream().anyMatch(sourceId -> {
                            SourceWatermark source = view.findSource(sourceId);
                            return source == null || source.commitMicros() > result.snapshotMicros;
                        }));
    }

    private static long computeNextNanos(@Nullable Result last, long startNanos, boolean isStable) {
        long endNanos = System.nanoTime();
        long durationNanos = endNanos - startNanos;
        long debtNanos = last == null ? -BURST_NANOS : Math.max(-BURST_NANOS, last.nextNanos - endNanos);
        long maxIntervalNanos = Math.max(MAX_INTERVAL_NANOS, 10 * durationNanos);
        return endNanos
                + (isStable
                        ? maxIntervalNanos
                        : Math.min(debtNanos + INTERVAL_FACTOR * durationNanos, maxIntervalNanos));
    }
}
