package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import java.util.List;

/** A prepared aggregate of one customer's orders, or of their parcels, by status. Its invariant is that no group has another customer. */
record TenantQuery(long customerId, boolean readsParcels) implements WorkloadQuery {
    @Override
    public String formatSql() {
        return readsParcels
                ? "SELECT o.customer_id, p.status, count(*), sum(p.weight_kg) FROM orders o"
                        + " JOIN parcel p ON p._source = o._source AND p.order_id = o.order_id WHERE o.customer_id = ? GROUP BY 1, 2"
                : "SELECT customer_id, status, count(*), sum(total_amount) FROM orders WHERE customer_id = ? GROUP BY 1, 2";
    }

    @Override
    public List<Long> listParameters() {
        return List.of(customerId);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {
            rows.stream()
                    .filter(row -> Long.parseLong(row.getFirst()) != customerId)
                    .count()
        };
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[1];
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        Selection orders = new Selection(Table.ORDERS, Filter.matchValue(OrderRows.CUSTOMER_ID, customerId));
        return new ExpectedGroups(
                        List.of(
                                GroupKey.of(OrderRows.CUSTOMER_ID),
                                GroupKey.of(readsParcels ? ParcelRows.STATUS : OrderRows.STATUS)),
                        List.of(Measure.ofSum(readsParcels ? ParcelRows.WEIGHT_KG : OrderRows.TOTAL_AMOUNT)))
                .createEvaluation((source, groups) -> {
                    if (!readsParcels) {
                        groups.addRows(orders, source, nowMicros, ExpectedGroups::addRow);
                        return;
                    }
                    for (long orderId : orders.mapRows(source, nowMicros, order -> order[OrderRows.ORDER_ID.index()])) {
                        groups.addRows(
                                new Selection(Table.PARCEL, Filter.matchValue(ParcelRows.ORDER_ID, orderId)),
                                source,
                                nowMicros,
                                (threadGroups, parcel) -> threadGroups.addRow(customerId, parcel));
                    }
                });
    }
}
