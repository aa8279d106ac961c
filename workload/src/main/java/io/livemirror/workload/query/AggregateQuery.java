package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A filtered and grouped aggregate of one table. Its invariant is the sum of the groups' row counts.
 *
 * @param joinClause joins each row to exactly one row of a small table, or is empty
 */
record AggregateQuery(Selection selection, List<GroupKey> keys, List<Measure> measures, String joinClause)
        implements WorkloadQuery {
    AggregateQuery(Selection selection, List<GroupKey> keys, List<Measure> measures) {
        this(selection, keys, measures, "");
    }

    @Override
    public String formatSql() {
        String keyList = keys.stream().map(GroupKey::sql).collect(Collectors.joining(", "));
        return "SELECT %s, count(*)%s%s FROM %s WHERE %s GROUP BY %s"
                .formatted(
                        keyList,
                        measures.stream()
                                .map(measure -> ", " + measure.formatSql())
                                .collect(Collectors.joining()),
                        selectsCurrentTime() ? ", now()" : "",
                        selection.table().getName() + joinClause,
                        selection.formatCondition(""),
                        keyList);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, keys.size())};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {selection.countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return selection.isCountedExactly();
    }

    @Override
    public boolean selectsCurrentTime() {
        return selection.usesCurrentTime();
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        return new ExpectedGroups(keys, measures)
                .createEvaluation(
                        (source, groups) -> groups.addRows(selection, source, nowMicros, ExpectedGroups::addRow));
    }
}
