package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.ModelTable;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RandomFilters;
import io.livemirror.execution.scan.TableScans;
import io.livemirror.execution.scan.ThreadedContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateCacheTest {
    private static final List<List<Integer>> GROUPINGS =
            List.of(List.of(), List.of(1), List.of(2), List.of(1, 7), List.of(6, 2));
    private static final List<AggregateCall> CALLS = List.of(
            createCall("count", AggregateCall.NO_FILTER),
            createCall("count", ModelTable.FLAG.index(), ModelTable.AMOUNT),
            createCall("sum", AggregateCall.NO_FILTER, ModelTable.AMOUNT),
            createCall("avg", ModelTable.FLAG.index(), ModelTable.HUB),
            createCall("stddev", AggregateCall.NO_FILTER, ModelTable.HUB),
            createCall("max", AggregateCall.NO_FILTER, ModelTable.AMOUNT),
            createCall("min", AggregateCall.NO_FILTER, ModelTable.CODE),
            createCall("bit_xor", AggregateCall.NO_FILTER, ModelTable.ID));

    @TempDir
    Path directory;

    /** Rows change, row groups are rewritten, and both the snapshot and the time bounds move in either direction. */
    @ParameterizedTest
    @CsvSource({
        "1, 1000, 100000",
        "2, 150000, 1000",
        "3, 150000, 100000",
        "4, 450000, 1000",
        "6, 150000, 4194304",
        "5, 450000, 1000"
    })
    void cachedAnswerEqualsScan(int seed, long timeStep, int minPartialRowCount) {
        AtomicLong nowNanos = new AtomicLong();
        AggregateCache cache = new AggregateCache(1 << 28, createClock(nowNanos), minPartialRowCount);
        Random random = new Random(seed);
        ModelTable table = new ModelTable(seed, timeStep);
        table.commitChanges(5000, 0);
        table.startRowGroup();
        table.commitChanges(2500, 0);
        List<Aggregate> templates = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            Expression filter = new RandomFilters(random).generateFilter(index % 3);
            templates.add(createAggregate(
                    filter,
                    GROUPINGS.get(random.nextInt(GROUPINGS.size())),
                    List.of(CALLS.get(random.nextInt(CALLS.size())), CALLS.get(random.nextInt(5)))));
        }
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        long bound = 3000 * timeStep;
        for (int step = 0; step < 40; step++) {
            long latest = table.commitChanges(random.nextInt(200), random.nextInt(step % 10 == 9 ? 900 : 60));
            switch (random.nextInt(10)) {
                case 0 -> table.startRowGroup();
                case 1 -> table.rewriteRowGroup();
                default -> {}
            }
            nowNanos.addAndGet(random.nextInt(2_000_000_000));
            bound += (random.nextInt(100) - 20) * timeStep;
            for (int index = 0; index < templates.size(); index++) {
                if (random.nextInt(4) == 0) {
                    continue;
                }
                Aggregate node = index % 2 == 0 ? templates.get(index) : addTimeBounds(templates.get(index), bound);
                List<PinnedSource> sources = List.of(table.pinSource(1, latest - random.nextInt(3)));
                ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
                AggregateCache.Query query = aggregate == null ? null : cache.findQuery(aggregate);
                if (query != null && random.nextInt(5) == 0) {
                    new CacheRefresh(aggregate, query, sources).refreshSource(sources.getFirst(), context);
                } else if (query != null) {
                    boolean isShared = query.findSharedPartial() != null;
                    MorselSource cached = Aggregations.tryRunCached(node, aggregate, query, sources, context);
                    // Only a shared partial may leave a run to the ordinary scan.
                    if (isShared && cached == null) {
                        continue;
                    }
                    assertThat(formatRows(cached, node))
                            .as("step %d of %s", step, node)
                            .isEqualTo(scanRows(node, sources));
                }
            }
        }
        assertThat(context.getCounter("Row groups cached")).isGreaterThan(300);
    }

    /** Three sources change, and the set that the node reads varies. */
    @ParameterizedTest
    @CsvSource({"1, 2, false", "2, 3, true", "3, 5, false"})
    void sharedPartialEqualsScan(int seed, int callIndex, boolean hasTimeBounds) {
        AggregateCache cache = new AggregateCache(1 << 28, Clock.SYSTEM);
        Random random = new Random(seed);
        List<ModelTable> tables = List.of(new ModelTable(seed), new ModelTable(10 + seed), new ModelTable(20 + seed));
        tables.forEach(table -> table.commitChanges(12_000, 0));
        Expression filter = ExpressionResolver.resolveOperator(">", ModelTable.ID, Literal.ofLong(DataType.BIGINT, 5));
        Aggregate template = createAggregate(filter, List.of(ModelTable.ID.index()), List.of(CALLS.get(callIndex)));
        int correctedRunCount = 0;
        for (int step = 0; step < 20; step++) {
            List<PinnedSource> sources = new ArrayList<>();
            for (ModelTable table : tables.subList(0, step % 9 == 8 ? 1 + step % 2 : 3)) {
                long latest = table.commitChanges(random.nextInt(100), random.nextInt(100));
                switch (random.nextInt(6)) {
                    case 0 -> table.startRowGroup();
                    case 1 -> table.rewriteRowGroup();
                    default -> {}
                }
                sources.add(table.pinSource(sources.size(), latest - random.nextInt(2)));
            }
            Aggregate node = hasTimeBounds ? addTimeBounds(template, 6_000_000 + 20_000L * step) : template;
            ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
            AggregateCache.Query query = cache.findQuery(aggregate);
            ThreadedContext context = new ThreadedContext(1 << 30, directory);
            if (step % 7 == 6) {
                new CacheRefresh(aggregate, query, sources).refreshSource(sources.getLast(), context);
                continue;
            }
            MorselSource cached =
                    query == null ? null : Aggregations.tryRunCached(node, aggregate, query, sources, context);
            if (cached != null) {
                assertThat(formatRows(cached, node)).as("step %d", step).isEqualTo(scanRows(node, sources));
                correctedRunCount +=
                        query.findSharedPartial() != null && context.getCounter("Row groups scanned") == 0 ? 1 : 0;
            }
        }
        assertThat(correctedRunCount).isGreaterThan(8);
    }

    @Test
    void queryWithManyGroupsReturnsToTheCacheAfterFailedCorrections() {
        AtomicLong nowNanos = new AtomicLong();
        AggregateCache cache = new AggregateCache(1 << 28, createClock(nowNanos));
        ModelTable table = new ModelTable(9);
        List<PinnedSource> sources = List.of(table.pinSource(1, table.commitChanges(20_000, 0)));
        Aggregate node = createAggregate(null, List.of(ModelTable.ID.index()), CALLS.subList(0, 1));
        ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        cache.findQuery(aggregate);
        AggregateCache.Query query = cache.findQuery(aggregate);
        query.stopSharing();
        assertThat(formatRows(Aggregations.tryRunCached(node, aggregate, query, sources, context), node))
                .isEqualTo(scanRows(node, sources));
        assertThat(cache.findQuery(aggregate)).isNull();

        nowNanos.addAndGet(11_000_000_000L);
        Aggregations.tryRunCached(node, aggregate, cache.findQuery(aggregate), sources, context);
        assertThat(query.findSharedPartial()).isNotNull();
    }

    @Test
    void refreshReadsOnlyChangedRows() {
        ModelTable table = new ModelTable(4);
        Aggregate node = createAggregate(null, List.of(2), CALLS.subList(0, 2));
        long snapshot = table.commitChanges(10_000, 0);
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        assertThat(Aggregations.tryRunOverScan(node, List.of(table.pinSource(1, snapshot)), context))
                .isNull();
        Aggregations.tryRunOverScan(node, List.of(table.pinSource(1, snapshot)), context);
        assertThat(context.getCounter("Rows scanned")).isEqualTo(10_000);

        Aggregations.tryRunOverScan(node, List.of(table.pinSource(1, table.commitChanges(30, 20))), context);
        assertThat(context.getCounter("Rows scanned")).isBetween(10_030L, 10_050L);
    }

    @Test
    void periodicQueryIsRefreshedBeforeItsNextRun() {
        AtomicLong nowNanos = new AtomicLong();
        AggregateCache cache = new AggregateCache(1 << 28, createClock(nowNanos));
        ModelTable table = new ModelTable(6);
        Aggregate node = createAggregate(null, List.of(2), CALLS.subList(0, 3));
        ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        cache.findQuery(aggregate);
        AggregateCache.Query query = null;
        List<PinnedSource> sources = List.of();
        for (int insertCount : new int[] {100, 25_000, 0}) {
            nowNanos.addAndGet(1_000_000_000);
            query = cache.findQuery(aggregate);
            assertThat(query.getLastRun().needsRefresh()).isEqualTo(insertCount == 0);
            sources = List.of(table.pinSource(1, table.commitChanges(insertCount, 0)));
            context.runPipeline(new CachedScan(aggregate, query, sources, context), () -> _ -> {});
        }
        CacheRefresh refresh = new CacheRefresh(aggregate, query, sources);
        assertThat(refresh.getDelayNanos()).isEqualTo(850_000_000);
        refresh.refreshSource(table.pinSource(1, table.commitChanges(2000, 500)), context);

        ThreadedContext lastContext = new ThreadedContext(1 << 30, directory);
        sources = List.of(table.pinSource(1, table.commitChanges(30, 20)));
        BlockingOperator merger =
                new HashAggregation(AggregateLayout.of(node, EvaluationContext.UTC), true, false, lastContext);
        assertThat(refresh.isObsolete()).isFalse();
        CacheRefresh standby = refresh.claimStandbyRefresh(Map.of(2, "standby"));
        assertThat(standby.getSourceNamesById()).containsOnlyKeys(2);
        assertThat(refresh.claimStandbyRefresh(Map.of(2, "standby"))).isNull();
        nowNanos.addAndGet(1_000_000_000);
        lastContext.runPipeline(
                new CachedScan(aggregate, cache.findQuery(aggregate), sources, lastContext), merger::createSink);
        assertThat(refresh.isObsolete()).isTrue();
        assertThat(lastContext.getCounter("Rows scanned")).isBetween(30L, 50L);
        assertThat(formatRows(merger.finishInput(), node)).isEqualTo(scanRows(node, sources));
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "10000, 5000"})
    void standbySourcesAreRefreshedOnlyIfTheyHaveManyRows(int sourceCount, long expectedScannedRowCount) {
        AggregateCache cache = new AggregateCache(1 << 28, Clock.SYSTEM);
        ScanAggregate aggregate =
                ScanAggregate.tryCreate(createAggregate(null, List.of(2), CALLS.subList(0, 3)), EvaluationContext.UTC);
        cache.findQuery(aggregate);
        CacheRefresh standby = new CacheRefresh(aggregate, cache.findQuery(aggregate), List.of())
                .claimStandbyRefresh(IntStream.range(0, sourceCount)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, id -> "source" + id)));
        ModelTable table = new ModelTable(6);
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        standby.refreshSource(table.pinSource(1, table.commitChanges(5000, 0)), context);
        assertThat(context.getCounter("Rows scanned")).isEqualTo(expectedScannedRowCount);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 1000000"})
    void refreshesKeepAQueryThatMissesItsRunsForMinutes(boolean isRefreshed, long boundMicrosPerSecond) {
        AtomicLong nowNanos = new AtomicLong();
        AggregateCache cache = new AggregateCache(1 << 28, createClock(nowNanos));
        ModelTable table = new ModelTable(7);
        table.commitChanges(20_000, 0);
        MissedRunRefresh refresh = null;
        for (int second = 0; second <= 300; second++) {
            nowNanos.set(second * 1_000_000_000L);
            Aggregate node = createAggregate(
                    ExpressionResolver.resolveOperator(
                            "<",
                            ModelTable.TIME,
                            Literal.ofLong(DataType.TIMESTAMPTZ, 5_000_000 + second * boundMicrosPerSecond)),
                    List.of(2),
                    CALLS.subList(0, 2));
            ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
            List<PinnedSource> sources = List.of(table.pinSource(1, table.commitChanges(30, 20)));
            ThreadedContext context = new ThreadedContext(1 << 30, directory);
            if (second == 0) {
                cache.findQuery(aggregate);
            } else if (second == 1) {
                AggregateCache.Query query = cache.findQuery(aggregate);
                context.runPipeline(new CachedScan(aggregate, query, sources, context), () -> _ -> {});
                refresh = new CacheRefresh(aggregate, query, sources).claimMissedRunRefresh(Map.of());
            } else if (second == 300) {
                AggregateCache.Query query = cache.findQuery(aggregate);
                assertThat(query != null).isEqualTo(isRefreshed);
                if (isRefreshed) {
                    assertThat(formatRows(Aggregations.tryRunCached(node, aggregate, query, sources, context), node))
                            .isEqualTo(scanRows(node, sources));
                    assertThat(context.getCounter("Row groups scanned")).isZero();
                }
            } else if (isRefreshed) {
                refresh.refreshSource(sources.getFirst(), context);
            }
        }
        assertThat(refresh.isObsolete()).isTrue();
    }

    @Test
    void refreshesOfMissedRunsStopOnceTheyAreScans() {
        AggregateCache cache = new AggregateCache(1 << 28, Clock.SYSTEM);
        ModelTable table = new ModelTable(8);
        ScanAggregate aggregate =
                ScanAggregate.tryCreate(createAggregate(null, List.of(2), CALLS.subList(0, 2)), EvaluationContext.UTC);
        cache.findQuery(aggregate);
        AggregateCache.Query query = cache.findQuery(aggregate);
        new CacheRefresh(aggregate, query, List.of())
                .refreshSource(
                        table.pinSource(1, table.commitChanges(5000, 0)), new ThreadedContext(1 << 30, directory));
        MissedRunRefresh refresh = new MissedRunRefresh(aggregate, query, Map.of());
        for (int index = 0; index < 4; index++) {
            ThreadedContext context = new ThreadedContext(1 << 30, directory);
            refresh.refreshSource(table.pinSource(1, table.commitChanges(5000, 8000)), context);
            assertThat(context.getCounter("Row groups scanned") > 0).isEqualTo(index < 2);
        }
    }

    @Test
    void memoryStaysWithinLimit() {
        long limitBytes = 200_000;
        AggregateCache cache = new AggregateCache(limitBytes, Clock.SYSTEM);
        ModelTable table = new ModelTable(5);
        List<PinnedSource> sources = List.of(table.pinSource(1, table.commitChanges(3000, 0)));
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        for (int index = 0; index < 200; index++) {
            Expression filter =
                    ExpressionResolver.resolveOperator(">", ModelTable.ID, Literal.ofLong(DataType.BIGINT, index));
            ScanAggregate aggregate = ScanAggregate.tryCreate(
                    createAggregate(filter, List.of(2), CALLS.subList(0, 3)), EvaluationContext.UTC);
            assertThat(cache.findQuery(aggregate)).isNull();
            context.runPipeline(new CachedScan(aggregate, cache.findQuery(aggregate), sources, context), () -> _ -> {});
            assertThat(cache.getRetainedBytes()).isBetween(1L, limitBytes);
        }
    }

    @Test
    void longConstantsEvictEarlierQueries() {
        AggregateCache cache = new AggregateCache(1 << 28, createClock(new AtomicLong()));
        IntFunction<ScanAggregate> aggregates = index -> ScanAggregate.tryCreate(
                createAggregate(
                        ExpressionResolver.resolveOperator(
                                "<>", ModelTable.CODE, Literal.ofText(index + "x".repeat(1 << 20))),
                        List.of(),
                        CALLS.subList(0, 1)),
                EvaluationContext.UTC);
        for (int index = 0; index < HeapShare.AGGREGATE_CACHE.getBytes() / (4 << 20); index++) {
            cache.findQuery(aggregates.apply(index));
            assertThat(cache.findQuery(aggregates.apply(index))).isNotNull();
        }
        assertThat(cache.findQuery(aggregates.apply(0))).isNull();
    }

    @Test
    void partialThatOutgrowsTheCacheInsideARowGroupIsOutputAndNotKept() {
        AggregateCache cache = new AggregateCache(200_000, Clock.SYSTEM);
        ModelTable table = new ModelTable(7);
        List<PinnedSource> sources = List.of(table.pinSource(1, table.commitChanges(10_000, 0)));
        Aggregate node = createAggregate(null, List.of(ModelTable.ID.index()), CALLS);
        ScanAggregate aggregate = ScanAggregate.tryCreate(node, EvaluationContext.UTC);
        cache.findQuery(aggregate);
        AggregateCache.Query query = cache.findQuery(aggregate);
        for (int run = 0; run < 2; run++) {
            ThreadedContext context = new ThreadedContext(1 << 30, directory);
            assertThat(formatRows(Aggregations.tryRunCached(node, aggregate, query, sources, context), node))
                    .isEqualTo(scanRows(node, sources));
            assertThat(cache.getRetainedBytes()).isZero();
        }
    }

    static Clock createClock(AtomicLong nowNanos) {
        return new Clock() {
            @Override
            public long getWallMicros() {
                return 0;
            }

            @Override
            public long getMonotonicNanos() {
                return nowNanos.get();
            }
        };
    }

    private static AggregateCall createCall(String name, int filterColumn, ColumnReference... arguments) {
        return AggregateFunctions.createCall(
                name,
                List.of(arguments).stream().map(ColumnReference::index).toList(),
                List.of(arguments).stream().map(ColumnReference::type).toList(),
                false,
                filterColumn,
                List.of());
    }

    private static Aggregate createAggregate(Expression filter, List<Integer> groupColumns, List<AggregateCall> calls) {
        TableScan scan = new TableScan(ModelTable.SCHEMA, ModelTable.COLUMN_IDS, ModelTable.TYPES.size(), filter);
        return new Aggregate(scan, Aggregate.Step.SINGLE, groupColumns, calls);
    }

    private static Aggregate addTimeBounds(Aggregate template, long bound) {
        Expression filter = new And(List.of(
                ((TableScan) template.input()).filter(),
                ExpressionResolver.resolveOperator(
                        "<", ModelTable.TIME, Literal.ofLong(DataType.TIMESTAMPTZ, 2 * bound)),
                ExpressionResolver.resolveOperator(
                        ">=", ModelTable.TIME, Literal.ofLong(DataType.TIMESTAMPTZ, bound / 2))));
        return createAggregate(filter, template.groupColumns(), template.calls());
    }

    private List<String> scanRows(Aggregate node, List<PinnedSource> sources) {
        ThreadedContext context = new ThreadedContext(1 << 30, directory);
        BlockingOperator operator = Aggregations.create(node, context);
        context.runPipeline(
                TableScans.open((TableScan) node.input(), sources, List.of(), context), operator::createSink);
        return formatRows(operator.finishInput(), node);
    }

    private static List<String> formatRows(MorselSource rows, Aggregate node) {
        return ThreadedContext.formatRows(rows, PlanNodes.getOutputTypes(node)).stream()
                .sorted()
                .toList();
    }
}
