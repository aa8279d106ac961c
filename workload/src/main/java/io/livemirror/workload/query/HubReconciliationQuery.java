package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.Table;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Each hub's counter beside its count of parcels. The two are equal unless a snapshot tears a transaction. */
record HubReconciliationQuery(Table table, int firstHubId, int lastHubId) implements WorkloadQuery {
    @Override
    public String formatSql() {
        String hubs = Filter.matchRange(HubLoads.HUB_ID, firstHubId, lastHubId).sql();
        return "SELECT l.hub_id, l.recorded_count, coalesce(p.parcel_count, 0)"
                + " FROM (SELECT hub_id, sum(parcel_count) AS recorded_count FROM hub_load WHERE " + hubs
                + " GROUP BY hub_id) l"
                + " LEFT JOIN (SELECT hub_id, count(*) AS parcel_count FROM " + table.getName()
                + " WHERE status = 'at_hub' AND " + hubs
                + " GROUP BY hub_id) p ON p.hub_id = l.hub_id";
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {
            rows.stream().filter(row -> !row.get(1).equals(row.get(2))).count(), WorkloadQuery.sumColumn(rows, 1)
        };
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {
            0,
            IntStream.rangeClosed(firstHubId, lastHubId)
                    .mapToLong(hubId -> getParcelCount(source, hubId))
                    .sum()
        };
    }

    @Override
    public Evaluation createEvaluation(long nowMicros) {
        AtomicLongArray parcelCounts = new AtomicLongArray(lastHubId + 1);
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                IntStream.rangeClosed(firstHubId, lastHubId)
                        .forEach(hubId -> parcelCounts.addAndGet(hubId, getParcelCount(source, hubId)));
            }

            @Override
            public List<List<String>> getRows() {
                return IntStream.rangeClosed(firstHubId, lastHubId)
                        .mapToObj(hubId -> LongStream.of(hubId, parcelCounts.get(hubId), parcelCounts.get(hubId))
                                .mapToObj(Long::toString)
                                .toList())
                        .toList();
            }
        };
    }

    private static long getParcelCount(SourceGenerator source, int hubId) {
        return source.getHubLoads().getRow(hubId)[HubLoads.PARCEL_COUNT.index()];
    }
}
