package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Hubs;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Parcels joined to their orders on the shard key, by a column of each. The selected parcels bound its row counts.
 *
 * @param parcelKey a column of the parcel table, or {@link #REGION}, which also joins the reference table {@code hub}
 */
record ShardJoinQuery(Selection orders, Selection parcels, Column orderKey, GroupKey parcelKey)
        implements WorkloadQuery {
    static final GroupKey REGION = new GroupKey(
            "h.region", Column.ofText(ParcelRows.HUB_ID.index(), "region", Hubs.REGIONS), Hubs.HUBS_PER_REGION);

    /** The order's amount, after the columns of a parcel. */
    private static final Column AMOUNT =
            Column.of(Table.PARCEL.getColumns().size(), OrderRows.TOTAL_AMOUNT.name(), OrderRows.TOTAL_AMOUNT.type());

    /** Returns one of 40 dashboards: 8 templates with 5 parameter sets each. Half of the templates read {@code hub}. */
    static ShardJoinQuery createDashboard(int dashboardIndex) {
        int index = dashboardIndex / 8 % QueryTemplate.PARAMETER_SET_COUNT;
        boolean readsHub = dashboardIndex % 2 == 1;
        Selection allOrders = new Selection(Table.ORDERS);
        Selection allParcels = new Selection(Table.PARCEL);
        return switch (dashboardIndex / 2 % 4) {
            case 0 ->
                new ShardJoinQuery(
                        allOrders,
                        new Selection(Table.PARCEL, Filter.matchValue(ParcelRows.STATUS, index)),
                        OrderRows.CHANNEL,
                        readsHub ? REGION : createKey(ParcelRows.SERVICE_LEVEL));
            case 1 ->
                new ShardJoinQuery(
                        new Selection(Table.ORDERS, Filter.matchValue(OrderRows.CHANNEL, index)),
                        allParcels,
                        OrderRows.STATUS,
                        readsHub ? REGION : createKey(ParcelRows.STATUS));
            case 2 ->
                new ShardJoinQuery(
                        new Selection(Table.ORDERS, Filter.matchValue(OrderRows.STATUS, index)),
                        new Selection(Table.PARCEL, Filter.matchNonNull(ParcelRows.DECLARED_VALUE)),
                        OrderRows.COUNTRY,
                        readsHub ? REGION : createKey(ParcelRows.SERVICE_LEVEL));
            default ->
                new ShardJoinQuery(
                        allOrders,
                        new Selection(
                                Table.PARCEL,
                                Filter.matchValue(ParcelRows.SERVICE_LEVEL, index),
                                Filter.matchOlderThan(ParcelRows.UPDATED_AT, 3_600)),
                        OrderRows.STATUS,
                        readsHub ? REGION : createKey(ParcelRows.DESTINATION_COUNTRY));
        };
    }

    private static GroupKey createKey(Column column) {
        return new GroupKey("p." + column.name(), column, 1);
    }

    @Override
    public String formatSql() {
        return ("SELECT o.%s, %s, count(*), sum(p.weight_kg), sum(o.total_amount)%s FROM parcel p JOIN orders o ON o.order_id = p.order_id%s"
                        + " WHERE %s GROUP BY 1, 2")
                .formatted(
                        orderKey.name(),
                        parcelKey.sql(),
                        selectsCurrentTime() ? ", now()" : "",
                        parcelKey.equals(REGION) ? " JOIN hub h ON h.hub_id = p.hub_id" : "",
                        Stream.of(orders.formatCondition("o."), parcels.formatCondition("p."))
                                .filter(condition -> !condition.isEmpty())
                                .collect(Collectors.joining(" AND ")));
    }

    @Override
    public boolean selectsCurrentTime() {
        return parcels.usesCurrentTime();
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, 2)};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {parcels.countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return false;
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        return new ExpectedGroups(
                        List.of(GroupKey.of(orderKey), parcelKey),
                        List.of(Measure.ofSum(ParcelRows.WEIGHT_KG), Measure.ofSum(AMOUNT)))
                .createEvaluation((source, groups) -> {
                    // Each value has the order's key above its amount.
                    Long2LongHashMap valuesByOrderId = new Long2LongHashMap(Column.NULL);
                    orders.accumulateRows(
                                    source,
                                    nowMicros,
                                    () -> new Long2LongHashMap(Column.NULL),
                                    (values, order) -> values.put(
                                            order[OrderRows.ORDER_ID.index()],
                                            order[orderKey.index()] << Integer.SIZE
                                                    | order[OrderRows.TOTAL_AMOUNT.index()]))
                            .forEach(valuesByOrderId::putAll);
                    groups.addRows(parcels, source, nowMicros, (threadGroups, parcel) -> {
                        long values = valuesByOrderId.get(parcel[ParcelRows.ORDER_ID.index()]);
                        if (values != Column.NULL) {
                            long[] row = Arrays.copyOf(parcel, AMOUNT.index() + 1);
                            row[AMOUNT.index()] = (int) values;
                            threadGroups.addRow(values >>> Integer.SIZE, row);
                        }
                    });
                });
    }
}
