package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.HubLoads;
import java.util.List;
import java.util.stream.IntStream;

/** The lag probe. It reads every source, and its answer changes with every update of {@code hub_load}. */
record ProbeQuery() implements SummingQuery {
    @Override
    public String formatSql() {
        return "SELECT count(*), sum(parcel_count), sum(update_count), sum(last_sequence) FROM hub_load";
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return IntStream.range(0, 4)
                .mapToLong(index -> WorkloadQuery.sumColumn(rows, index))
                .toArray();
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return computeSums(source);
    }

    @Override
    public long[] computeSums(SourceGenerator source) {
        HubLoads hubs = source.getHubLoads();
        return new long[] {
            HubLoads.HUB_COUNT,
            hubs.getSum(HubLoads.PARCEL_COUNT),
            hubs.getSum(HubLoads.UPDATE_COUNT),
            hubs.getSum(HubLoads.LAST_SEQUENCE)
        };
    }
}
