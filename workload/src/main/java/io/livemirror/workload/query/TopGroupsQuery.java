package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;

/** The ten groups with the highest sums. No group may be misordered or repeated, and the selection bounds their row counts. */
record TopGroupsQuery(Selection selection, Column key, Column summedColumn) implements WorkloadQuery {
    private static final int LIMIT = 10;
    private static final Comparator<List<String>> ANSWER_ORDER = Comparator.<List<String>, BigDecimal>comparing(
                    row -> new BigDecimal(row.get(2)))
            .thenComparingLong(row -> Long.parseLong(row.get(1)))
            .reversed()
            .thenComparing(List::getFirst);

    @Override
    public String formatSql() {
        return "SELECT %s, count(*), sum(%s) FROM %s WHERE %s GROUP BY 1 ORDER BY 3 DESC, 2 DESC, 1 LIMIT %d"
                .formatted(
                        key.name(),
                        summedColumn.name(),
                        selection.table().getName(),
                        selection.formatCondition(""),
                        LIMIT);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {
            WorkloadQuery.countMisorderedRows(rows, ANSWER_ORDER, LIMIT), WorkloadQuery.sumColumn(rows, 1)
        };
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {0, selection.countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return false;
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        return new ExpectedGroups(List.of(GroupKey.of(key)), List.of(Measure.ofSum(summedColumn)))
                .createEvaluation(
                        (source, groups) -> groups.addRows(selection, source, nowMicros, ExpectedGroups::addRow),
                        groups -> groups.formatTopRows(LIMIT));
    }
}
