package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.QueryGateway;
import io.livemirror.sql.relation.RowSample;
import io.livemirror.sql.relation.SampleSource;
import io.livemirror.system.ClusterStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A gateway's samples of mirrored tables. Each is read by an ordinary query when a plan first needs it, so replay pays nothing. Thread-safe. */
final class SampleCache {
    private static final long MAX_TOTAL_BYTES = HeapShare.SAMPLES.getBytes();
    private static final int MAX_ENTRY_COUNT = 256;
    private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final double MAX_ROW_COUNT_CHANGE = 0.2;

    /** Planners wait for a sample until this long after its query has started. */
    private static final long PLANNING_TIMEOUT_MILLIS = 500;

    private final SampleReader reader;

    /** By table id, in order of last use. */
    private final LinkedHashMap<Integer, Entry> entries = new LinkedHashMap<>(MAX_ENTRY_COUNT, 0.75f, true);

    /** {@code interimSample} is what planners use until {@code sample} is complete. */
    private record Entry(
            int schemaVersion,
            Set<Integer> columnIds,
            long tableRowCount,
            long startNanos,
            CompletableFuture<Optional<RowSample>> sample,
            CompletableFuture<Optional<RowSample>> interimSample) {
        Optional<RowSample> findSample() {
            return sample.getNow(Optional.empty());
        }

        boolean isExpired() {
            return sample.isDone()
                    && System.nanoTime() - startNanos > (findSample().isPresent() ? MAX_AGE_NANOS : RETRY_DELAY_NANOS);
        }
    }

    SampleCache(QueryGateway gateway) {
        reader = new SampleReader(gateway, MAX_TOTAL_BYTES / 2);
    }

    /** Returns the samples of the tables that {@code isReadable} accepts. */
    SampleSource createSource(Catalog catalog, ClusterStatistics statistics, Predicate<TableSchema> isReadable) {
        return new SampleSource() {
            @Override
            public boolean maySample(TableSchema table) {
                TableDefinition committed = catalog.tables().get(table.id());
                return committed != null && committed.schema().version() == table.version() && isReadable.test(table);
            }

            @Override
            public CompletableFuture<Optional<RowSample>> requestSample(TableSchema table, Set<Integer> columnIds) {
                return findOrReadSample(catalog, table, columnIds, statistics.getLastRowCount(table.id()));
            }
        };
    }

    private synchronized CompletableFuture<Optional<RowSample>> findOrReadSample(
            Catalog catalog, TableSchema table, Set<Integer> requiredIds, long rowCount) {
        Entry entry = entries.get(table.id());
        Set<Integer> columnIds = new TreeSet<>(requiredIds);
        CompletableFuture<Optional<RowSample>> interimSample = null;
        if (entry != null && entry.schemaVersion == table.version()) {
            boolean hasFailed = entry.sample.isDone() && entry.findSample().isEmpty();
            if (entry.columnIds.containsAll(requiredIds)
                    && Math.abs((double) (rowCount - entry.tableRowCount))
                            <= MAX_ROW_COUNT_CHANGE * (double) rowCount) {
                if (!entry.isExpired()) {
                    return entry.sample.isDone() ? entry.sample : entry.interimSample;
                }
                interimSample = entry.sample;
            } else if (!entry.sample.isDone() && entry.interimSample.isDone()) {
                // The table is slow to read, so a second query would not end in time either.
                return CompletableFuture.completedFuture(Optional.empty());
            }
            columnIds.addAll(hasFailed ? Set.of() : entry.columnIds);
        }
        CompletableFuture<Optional<RowSample>> sample = CompletableFuture.supplyAsync(
                () -> reader.tryReadSample(catalog, table, List.copyOf(columnIds), rowCount),
                Thread::startVirtualThread);
        if (interimSample == null) {
            interimSample =
                    sample.copy().completeOnTimeout(Optional.empty(), PLANNING_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        entries.put(
                table.id(), new Entry(table.version(), columnIds, rowCount, System.nanoTime(), sample, interimSample));
        var _ = sample.thenRun(this::evictSamples);
        return interimSample;
    }

    private synchronized void evictSamples() {
        while (entries.size() > MAX_ENTRY_COUNT
                || entries.values().stream()
                                .flatMap(entry -> entry.findSample().stream())
                                .mapToLong(RowSample::countBytes)
                                .sum()
                        > MAX_TOTAL_BYTES) {
            entries.pollFirstEntry();
        }
    }
}
