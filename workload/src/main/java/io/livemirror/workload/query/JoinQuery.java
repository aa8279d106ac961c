package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Parcels by their order's channel and their service level. The selected parcels bound its row counts. */
record JoinQuery(Selection orders, Selection parcels) implements WorkloadQuery {
    private static final List<GroupKey> KEYS =
            List.of(GroupKey.of(OrderRows.CHANNEL), GroupKey.of(ParcelRows.SERVICE_LEVEL));

    @Override
    public String formatSql() {
        return "SELECT o.channel, p.service_level, count(*), sum(p.weight_kg) FROM parcel p"
                + " JOIN orders o ON o._source = p._source AND o.order_id = p.order_id"
                + " WHERE %s AND %s GROUP BY o.channel, p.service_level"
                        .formatted(orders.formatCondition("o."), parcels.formatCondition("p."));
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, KEYS.size())};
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
        return new ExpectedGroups(KEYS, List.of(Measure.ofSum(ParcelRows.WEIGHT_KG)))
                .createEvaluation((source, groups) -> {
                    Long2LongHashMap channelByOrderId = new Long2LongHashMap(Column.NULL);
                    orders.accumulateRows(
                                    source,
                                    nowMicros,
                                    () -> new Long2LongHashMap(Column.NULL),
                                    (channels, order) -> channels.put(
                                            order[OrderRows.ORDER_ID.index()], order[OrderRows.CHANNEL.index()]))
                            .forEach(channelByOrderId::putAll);
                    groups.addRows(parcels, source, nowMicros, (threadGroups, parcel) -> {
                        long channel = channelByOrderId.get(parcel[ParcelRows.ORDER_ID.index()]);
                        if (channel != Column.NULL) {
                            threadGroups.addRow(channel, parcel);
                        }
                    });
                });
    }
}
