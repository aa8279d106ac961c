package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;

/** The reference implementation of grouping by one or two keys, with {@code count(*)} and other measures. */
final class ExpectedGroups {
    private static final int CODE_BITS = 32;

    private final List<GroupKey> keys;
    private final Measure[] measures;
    /** Each value holds the measures, followed by the row count. */
    private final Long2ObjectHashMap<long[]> groups = new Long2ObjectHashMap<>();

    ExpectedGroups(List<GroupKey> keys, List<Measure> measures) {
        this.keys = keys;
        this.measures = measures.toArray(Measure[]::new);
    }

    void addRow(long[] row) {
        addRow(keys.getFirst().computeCode(row), row);
    }

    /** Adds a row whose first key was computed from another table. */
    void addRow(long firstCode, long[] row) {
        long[] group = findGroup(firstCode | (keys.size() > 1 ? keys.get(1).computeCode(row) << CODE_BITS : 0));
        for (int index = 0; index < measures.length; index++) {
            group[index] = measures[index].combineValues(
                    group[index], row[measures[index].column().index()]);
        }
        group[measures.length]++;
    }

    private synchronized void mergeTable(ExpectedGroups other) {
        other.groups.forEachLong((codes, otherGroup) -> {
            long[] group = findGroup(codes);
            for (int index = 0; index < measures.length; index++) {
                group[index] = measures[index].combineValues(group[index], otherGroup[index]);
            }
            group[measures.length] += otherGroup[measures.length];
        });
    }

    /** Returns one row per group: the keys, the row count and the measures. */
    synchronized List<List<String>> formatRows() {
        List<List<String>> rows = new ArrayList<>();
        groups.forEachLong((codes, group) -> rows.add(formatRow(codes, group)));
        return rows;
    }

    /** Returns the rows of the {@code limit} groups with the highest first measure, and then the highest row count. */
    synchronized List<List<String>> formatTopRows(int limit) {
        Comparator<Long> order = Comparator.<Long>comparingLong(codes -> findGroup(codes)[0])
                .thenComparingLong(codes -> findGroup(codes)[measures.length])
                .thenComparing(keys.getFirst()::formatCode, Comparator.reverseOrder());
        PriorityQueue<Long> topCodes = new PriorityQueue<>(order);
        groups.forEachLong((codes, _) -> {
            if (topCodes.size() < limit || order.compare(codes, topCodes.element()) > 0) {
                topCodes.add(codes);
            }
            if (topCodes.size() > limit) {
                topCodes.remove();
            }
        });
        return topCodes.stream()
                .sorted(order.reversed())
                .map(codes -> formatRow(codes, findGroup(codes)))
                .toList();
    }

    private List<String> formatRow(long codes, long[] group) {
        List<String> row = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            row.add(keys.get(index).formatCode((codes >>> (index * CODE_BITS)) & ((1L << CODE_BITS) - 1)));
        }
        row.add(Long.toString(group[measures.length]));
        for (int index = 0; index < measures.length; index++) {
            row.add(WorkloadQuery.formatValue(measures[index].column(), group[index]));
        }
        return row;
    }

    /** Adds the rows of {@code selection} with {@code adder}, which receives a private table of each thread. */
    void addRows(
            Selection selection, SourceGenerator source, long nowMicros, BiConsumer<ExpectedGroups, long[]> adder) {
        selection
                .accumulateRows(source, nowMicros, () -> new ExpectedGroups(keys, List.of(measures)), adder)
                .forEach(this::mergeTable);
    }

    /** Returns an evaluation in which {@code scan} calls {@link #addRows} for each source. */
    WorkloadQuery.Evaluation createEvaluation(BiConsumer<SourceGenerator, ExpectedGroups> scan) {
        return createEvaluation(scan, ExpectedGroups::formatRows);
    }

    WorkloadQuery.Evaluation createEvaluation(
            BiConsumer<SourceGenerator, ExpectedGroups> scan, Function<ExpectedGroups, List<List<String>>> formatter) {
        return new WorkloadQuery.Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                scan.accept(source, ExpectedGroups.this);
            }

            @Override
            public List<List<String>> getRows() {
                return formatter.apply(ExpectedGroups.this);
            }
        };
    }

    private long[] findGroup(long codes) {
        long[] group = groups.get(codes);
        if (group == null) {
            group = new long[measures.length + 1];
            Arrays.fill(group, 0, measures.length, Column.NULL);
            groups.put(codes, group);
        }
        return group;
    }
}
