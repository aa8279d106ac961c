package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/**
 * A query whose answer depends on all values that an integer column has in each group. The second result column is a row
 * count, whose sum is the invariant.
 *
 * @param countsAllRows whether that sum includes every selected row
 * @param formatter computes the answer from each key's sorted values
 */
record DistributionQuery(
        String sql,
        Selection selection,
        Column key,
        Column value,
        boolean countsAllRows,
        Function<Map<Long, long[]>, List<List<String>>> formatter)
        implements WorkloadQuery {
    private static final int RANK_COUNT = 3;

    static DistributionQuery countDistinct(Selection selection, Column key, Column value) {
        return createAggregate(
                "count(DISTINCT " + value.name() + ")",
                selection,
                key,
                value,
                values -> IntStream.range(0, values.length)
                        .filter(index -> index == 0 || values[index] != values[index - 1])
                        .count());
    }

    static DistributionQuery computePercentile(Selection selection, Column key, Column value, double fraction) {
        return createAggregate(
                "percentile_disc(%s) WITHIN GROUP (ORDER BY %s)".formatted(fraction, value.name()),
                selection,
                key,
                value,
                values -> values[(int) Math.ceil(fraction * values.length) - 1]);
    }

    /** Ranks each key's values with a window function, and sums those of each of the first ranks. */
    static DistributionQuery sumByRank(Selection selection, Column key, Column value) {
        String sql =
                "SELECT row_rank, count(*), sum(%1$s) FROM (SELECT %1$s, row_number() OVER (PARTITION BY %2$s ORDER BY %1$s DESC) AS row_rank FROM %3$s WHERE %4$s) ranked WHERE row_rank <= %5$d GROUP BY 1"
                        .formatted(
                                value.name(),
                                key.name(),
                                selection.table().getName(),
                                selection.formatCondition(""),
                                RANK_COUNT);
        return new DistributionQuery(sql, selection, key, value, false, groups -> {
            List<List<String>> rows = new ArrayList<>();
            IntStream.rangeClosed(1, RANK_COUNT).forEach(rank -> {
                LongSummaryStatistics ranked = groups.values().stream()
                        .filter(values -> values.length >= rank)
                        .mapToLong(values -> values[values.length - rank])
                        .summaryStatistics();
                if (ranked.getCount() > 0) {
                    rows.add(formatRow(Integer.toString(rank), ranked.getCount(), ranked.getSum()));
                }
            });
            return rows;
        });
    }

    private static DistributionQuery createAggregate(
            String call, Selection selection, Column key, Column value, ToLongFunction<long[]> aggregate) {
        String sql = "SELECT %s, count(*), %s FROM %s WHERE %s GROUP BY 1"
                .formatted(key.name(), call, selection.table().getName(), selection.formatCondition(""));
        return new DistributionQuery(
                sql,
                selection,
                key,
                value,
                true,
                groups -> groups.entrySet().stream()
                        .map(group -> formatRow(
                                WorkloadQuery.formatValue(key, group.getKey()),
                                group.getValue().length,
                                aggregate.applyAsLong(group.getValue())))
                        .toList());
    }

    private static List<String> formatRow(String keyText, long rowCount, long result) {
        return List.of(keyText, Long.toString(rowCount), Long.toString(result));
    }

    @Override
    public String formatSql() {
        return sql;
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, 1)};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {selection.countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return countsAllRows && selection.isCountedExactly();
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        // A pair has the key in its high half and the value in its low half.
        Long2LongCounterMap countByPair = new Long2LongCounterMap(0);
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                long[] pairs = selection.mapRows(
                        source, nowMicros, row -> row[key.index()] << Integer.SIZE | row[value.index()]);
                synchronized (countByPair) {
                    Arrays.stream(pairs).forEach(countByPair::incrementAndGet);
                }
            }

            @Override
            public List<List<String>> getRows() {
                LongStream.Builder pairs = LongStream.builder();
                countByPair.forEach((pair, _) -> pairs.add(pair));
                Map<Long, LongStream.Builder> groups = new HashMap<>();
                pairs.build().sorted().forEach(pair -> {
                    LongStream.Builder values =
                            groups.computeIfAbsent(pair >>> Integer.SIZE, _ -> LongStream.builder());
                    for (long count = countByPair.get(pair); count > 0; count--) {
                        values.add(pair & Integer.MAX_VALUE);
                    }
                });
                return formatter.apply(groups.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                group -> group.getValue().build().toArray())));
            }
        };
    }
}
