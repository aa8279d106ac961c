package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.RowDefinition;
import io.livemirror.workload.model.ShipmentRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TicketRows;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.collections.Long2LongHashMap;

/** Tickets by their priority and the service level of their shipment, which is in any source. The selected tickets bound its row counts. */
record CrossSourceJoinQuery(Selection shipments, Selection tickets) implements WorkloadQuery {
    private static final List<GroupKey> KEYS =
            List.of(GroupKey.of(ShipmentRows.SERVICE_LEVEL), GroupKey.of(TicketRows.PRIORITY));
    private static final int RADIX = RowDefinition.CATEGORY_RADIX;

    @Override
    public String formatSql() {
        return "SELECT s.service_level, t.priority, count(*) FROM ticket t JOIN shipment s ON s.tracking_code = t.tracking_code"
                + " WHERE %s AND %s GROUP BY 1, 2"
                        .formatted(shipments.formatCondition("s."), tickets.formatCondition("t."));
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, KEYS.size())};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {tickets.countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return false;
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        // Each element is a tracking code, followed by one digit for the row's group key.
        Queue<long[]> shipmentCodes = new ConcurrentLinkedQueue<>();
        Queue<long[]> ticketCodes = new ConcurrentLinkedQueue<>();
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                shipmentCodes.add(shipments.mapRows(
                        source,
                        nowMicros,
                        row -> row[ShipmentRows.TRACKING_CODE.index()] * RADIX
                                + row[ShipmentRows.SERVICE_LEVEL.index()]));
                ticketCodes.add(tickets.mapRows(
                        source,
                        nowMicros,
                        row -> row[TicketRows.TRACKING_CODE.index()] * RADIX + row[TicketRows.PRIORITY.index()]));
            }

            @Override
            public List<List<String>> getRows() {
                Long2LongHashMap levelByTrackingCode = new Long2LongHashMap(Column.NULL);
                shipmentCodes.stream()
                        .flatMapToLong(Arrays::stream)
                        .forEach(code -> levelByTrackingCode.put(code / RADIX, code % RADIX));
                ExpectedGroups groups = new ExpectedGroups(KEYS, List.of());
                long[] ticket = new long[Table.MAX_COLUMN_COUNT];
                ticketCodes.stream().flatMapToLong(Arrays::stream).forEach(code -> {
                    long serviceLevel = levelByTrackingCode.get(code / RADIX);
                    if (serviceLevel != Column.NULL) {
                        ticket[TicketRows.PRIORITY.index()] = code % RADIX;
                        groups.addRow(serviceLevel, ticket);
                    }
                });
                return groups.formatRows();
            }
        };
    }
}
