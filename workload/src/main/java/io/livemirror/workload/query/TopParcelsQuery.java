package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.ParcelRows;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** The selected parcels with the highest declared values. Its invariant is that no row is misordered or repeated. */
record TopParcelsQuery(Selection parcels) implements WorkloadQuery {
    private static final int LIMIT = 100;
    private static final List<Column> COLUMNS =
            List.of(ParcelRows.PARCEL_ID, ParcelRows.TRACKING_CODE, ParcelRows.DECLARED_VALUE);
    private static final Comparator<long[]> ROW_ORDER = Comparator.<long[]>comparingLong(
                    row -> -row[ParcelRows.DECLARED_VALUE.index()])
            .thenComparingLong(row -> row[ParcelRows.PARCEL_ID.index()]);
    private static final Comparator<List<String>> ANSWER_ORDER = Comparator.<List<String>, BigDecimal>comparing(
                    row -> new BigDecimal(row.get(2)).negate())
            .thenComparingLong(row -> Long.parseLong(row.getFirst()));

    @Override
    public String formatSql() {
        return "SELECT parcel_id, tracking_code, declared_value FROM parcel WHERE %s ORDER BY declared_value DESC, parcel_id LIMIT %d"
                .formatted(parcels.formatCondition(""), LIMIT);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        long misorderedCount = IntStream.range(1, rows.size())
                .filter(index -> index >= LIMIT || ANSWER_ORDER.compare(rows.get(index - 1), rows.get(index)) >= 0)
                .count();
        return new long[] {misorderedCount};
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
        Queue<long[]> candidates = new ConcurrentLinkedQueue<>();
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                PriorityQueue<long[]> topRows = new PriorityQueue<>(ROW_ORDER.reversed());
                parcels.forEachRow(source, nowMicros, row -> {
                    if (topRows.size() < LIMIT) {
                        topRows.add(row.clone());
                    } else if (ROW_ORDER.compare(row, topRows.element()) < 0) {
                        topRows.remove();
                        topRows.add(row.clone());
                    }
                });
                candidates.addAll(topRows);
            }

            @Override
            public List<List<String>> getRows() {
                return candidates.stream()
                        .sorted(ROW_ORDER)
                        .limit(LIMIT)
                        .map(row -> COLUMNS.stream()
                                .map(column -> WorkloadQuery.formatValue(column, row[column.index()]))
                                .toList())
                        .toList();
            }
        };
    }
}
