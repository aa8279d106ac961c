package io.livemirror.workload.query;

import io.livemirror.core.type.TypeKind;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * The selected rows with the highest values in one column. Its invariant is that no row is misordered or repeated.
 *
 * @param columns starts with a unique id that breaks ties, and ends with the numeric or timestamp that orders the rows
 */
record TopRowsQuery(Selection selection, List<Column> columns) implements WorkloadQuery {
    private static final int LIMIT = 100;

    /** The order of the texts of uuids, and of integers that are not negative. */
    private static final Comparator<String> ID_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    @Override
    public String formatSql() {
        return "SELECT %s FROM %s WHERE %s ORDER BY %s DESC, %s LIMIT %d"
                .formatted(
                        columns.stream().map(Column::name).collect(Collectors.joining(", ")),
                        selection.table().getName(),
                        selection.formatCondition(""),
                        columns.getLast().name(),
                        columns.getFirst().name(),
                        LIMIT);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        Comparator<List<String>> order = Comparator.<List<String>, BigDecimal>comparing(
                        row -> parseSortValue(row.getLast()).negate())
                .thenComparing(List::getFirst, ID_ORDER);
        return new long[] {WorkloadQuery.countMisorderedRows(rows, order, LIMIT)};
    }

    private BigDecimal parseSortValue(String text) {
        return columns.getLast().type().kind() == TypeKind.TIMESTAMPTZ
                ? BigDecimal.valueOf(Timestamps.toMicros(Instant.parse(text)))
                : new BigDecimal(text);
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {0};
    }

    @Override
    public boolean isOrdered() {
        return true;
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        int sortIndex = columns.getLast().index();
        int idIndex = columns.getFirst().index();
        Comparator<long[]> rowOrder = Comparator.<long[]>comparingLong(row -> -row[sortIndex])
                .thenComparing(row -> WorkloadQuery.formatValue(columns.getFirst(), row[idIndex]), ID_ORDER);
        Queue<long[]> candidates = new ConcurrentLinkedQueue<>();
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                selection
                        .accumulateRows(
                                source, nowMicros, () -> new PriorityQueue<>(rowOrder.reversed()), (topRows, row) -> {
                                    if (topRows.size() < LIMIT) {
                                        topRows.add(row.clone());
                                    } else if (rowOrder.compare(row, topRows.element()) < 0) {
                                        topRows.remove();
                                        topRows.add(row.clone());
                                    }
                                })
                        .forEach(candidates::addAll);
            }

            @Override
            public List<List<String>> getRows() {
                return candidates.stream()
                        .sorted(rowOrder)
                        .limit(LIMIT)
                        .map(row -> columns.stream()
                                .map(column -> WorkloadQuery.formatValue(column, row[column.index()]))
                                .toList())
                        .toList();
            }
        };
    }
}
