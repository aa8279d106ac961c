package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.LocalFile;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.ThreadedContext;
import io.livemirror.storage.SnapshotPin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredAggregateCacheTest {
    private static final int ROW_COUNT = 20_480;

    /** Every row is updated every few seconds, so flushes and rewrites drop rows that the last run has counted. */
    @ParameterizedTest
    @CsvSource({"count, 1, true", "count, 2, true", "count, 8, false", "max, 1, false", "min, 1, false"})
    void cachedAnswerEqualsScan(String function, int intervalSeconds, boolean isScannedOnce, @TempDir Path directory)
            throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 512)) {
            AggregateCache cache = new AggregateCache(1 << 28, parcels, 4096);
            for (int loadCount = 0; loadCount < 2; loadCount++) {
                parcels.truncateRows();
                parcels.loadRows(ROW_COUNT);
                for (int run = 0; run < 24; run++) {
                    IntStream.range(0, 10 * intervalSeconds).forEach(_ -> parcels.updateRows(100_000, 60));
                    Aggregate node = parcels.createDashboard(function, 1, 4_000_000);
                    long scannedCount = checkAnswer(parcels, cache, node, parcels.nowMicros, directory)
                            + checkAnswer(parcels, cache, node, parcels.nowMicros - 300_000, directory);
                    assertThat(isScannedOnce && run > 0 ? scannedCount : 0)
                            .as("row groups scanned in run %d", run)
                            .isZero();
                }
            }
            assertThat(parcels.store.getTableStatistics().getFirst().rewriteCount())
                    .isPositive();
        }
    }

    /** An idle query keeps the shared values until they nearly fill the memory, which must keep room for the newest. */
    @Test
    void severalPartialsAreCorrectedWithoutSharedValues(@TempDir Path directory) throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 512)) {
            AggregateCache cache = new AggregateCache(1_200_000, parcels, 2 * ROW_COUNT);
            parcels.loadRows(5 * ROW_COUNT);
            Aggregate idleNode = parcels.createDashboard("count", 2, 1_000_000);
            checkAnswer(parcels, cache, idleNode, parcels.nowMicros, directory);
            DeletedRowCache deletedRows = cache.findQuery(ScanAggregate.tryCreate(idleNode, EvaluationContext.UTC))
                    .getDeletedRows();
            long maxRetainedBytes = 0;
            for (int run = 0; run < 40; run++) {
                parcels.updateRows(100_000, 1000);
                maxRetainedBytes =
                        Math.max(maxRetainedBytes, cache.getRetainedBytes() + deletedRows.getRetainedBytes());
                Aggregate node = parcels.createDashboard("count", 1, 1_000_000);
                assertThat(checkAnswer(parcels, cache, node, parcels.nowMicros, directory) > 0)
                        .isEqualTo(run == 0);
            }
            assertThat(maxRetainedBytes).isBetween(900_000L, 1_200_000L);
            checkAnswer(parcels, cache, idleNode, parcels.nowMicros, directory);
        }
    }

    @Test
    void deletedRowsReturnBorrowedMemoryWhenQueriesReserveIt(@TempDir Path directory) throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 512)) {
            AggregateCache cache = new AggregateCache(600_000, parcels, 2 * ROW_COUNT);
            MemoryPool queryHeap = new MemoryPool(4_000_000);
            cache.borrowFrom(queryHeap);
            parcels.loadRows(5 * ROW_COUNT);
            Aggregate idleNode = parcels.createDashboard("count", 2, 1_000_000);
            checkAnswer(parcels, cache, idleNode, parcels.nowMicros, directory);
            DeletedRowCache deletedRows = cache.findQuery(ScanAggregate.tryCreate(idleNode, EvaluationContext.UTC))
                    .getDeletedRows();
            for (int run = 0; run <= 40; run++) {
                if (run == 40) {
                    assertThat(deletedRows.getRetainedBytes()).isGreaterThan(1_200_000);
                    queryHeap.createReservation().resize(3_500_000, "a test query");
                }
                parcels.updateRows(100_000, 1000);
                checkAnswer(
                        parcels, cache, parcels.createDashboard("count", 1, 1_000_000), parcels.nowMicros, directory);
            }
            assertThat(deletedRows.getRetainedBytes()).isLessThan(850_000);
        }
    }

    @Test
    void movingBoundPassesSeveralIndexesWithoutAScan(@TempDir Path directory) throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 512)) {
            AggregateCache cache = new AggregateCache(1 << 28, parcels);
            parcels.loadRows(2 * ROW_COUNT);
            for (int run = 0; run < 200; run++) {
                parcels.updateRows(2_000_000, 100);
                Aggregate node = parcels.createDashboard("count", 1, 600_000_000);
                assertThat(checkAnswer(parcels, cache, node, parcels.nowMicros, directory) > 0)
                        .isEqualTo(run == 0);
            }
        }
    }

    /** The table has many partials, or one. */
    @ParameterizedTest
    @ValueSource(ints = {4096, 1 << 22})
    void correctionFromRowCopiesEqualsScan(int minPartialRowCount, @TempDir Path directory) throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 2048)) {
            parcels.missingFile = new LocalFile(() -> directory.resolve("missing"), 1, () -> {});
            AggregateCache cache = new AggregateCache(1 << 28, parcels, minPartialRowCount);
            parcels.loadRows(2 * ROW_COUNT);
            for (int run = 0; run < 40; run++) {
                parcels.engine.getBufferPool().evictAllBuffers();
                parcels.updateRows(1_000_000, 300);
                Aggregate node = parcels.createDashboard("count", 1, 4_000_000);
                assertThat(checkAnswer(parcels, cache, node, parcels.nowMicros, directory) > 0)
                        .isEqualTo(run == 0);
            }
            assertThat(directory.resolve("spill")).isNotEmptyDirectory();
        }
    }

    @Test
    void firstQueryAppliesALongIntervalOfDeletionsForTheOthers(@TempDir Path directory) throws IOException {
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), 2048)) {
            parcels.missingFile = new LocalFile(() -> directory.resolve("missing"), 1, () -> {});
            AggregateCache cache = new AggregateCache(1 << 28, parcels, 4096);
            parcels.loadRows(2 * ROW_COUNT);
            for (int run = 0; run < 20; run++) {
                parcels.engine.getBufferPool().evictAllBuffers();
                IntStream.range(0, run < 10 ? 1 : 3).forEach(_ -> parcels.updateRows(1_000_000, 300));
                checkAnswer(
                        parcels, cache, parcels.createDashboard("count", 1, 4_000_000), parcels.nowMicros, directory);
                Aggregate second = parcels.createDashboard("count", 2, 4_000_000);
                if (run >= 10) {
                    try (SnapshotPin pin = parcels.store.pinSnapshot(parcels.nowMicros)) {
                        ScanAggregate aggregate = ScanAggregate.tryCreate(second, EvaluationContext.UTC);
                        assertThat(cache.findQuery(aggregate)
                                        .findPartials(
                                                1,
                                                pin.findHistory(aggregate
                                                        .shape()
                                                        .scan()
                                                        .table()
                                                        .id())))
                                .allMatch(partial -> partial.content.timestamp() == parcels.nowMicros - 2_000_000);
                    }
                }
                assertThat(checkAnswer(parcels, cache, second, parcels.nowMicros, directory) > 0)
                        .isEqualTo(run == 0);
            }
        }
    }

    /** Returns the number of row groups that the cached run has scanned. */
    private static long checkAnswer(
            ParcelStore parcels, AggregateCache cache, Aggregate node, long timestamp, Path directory) {
        ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
        cache.findQuery(aggregate);
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        try (SnapshotPin pin = parcels.store.pinSnapshot(timestamp)) {
            List<PinnedSource> sources = List.of(new PinnedSource(1, "source", pin));

            MorselSource answer =
                    Aggregations.tryRunCached(node, aggregate, cache.findQuery(aggregate), sources, context);
            long scannedCount = context.getCounter("Row groups scanned");
            assertThat(ParcelStore.matchesScan(answer, node, sources, context)).isTrue();
            return scannedCount;
        }
    }
}
