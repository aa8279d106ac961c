package io.livemirror.workload.query;

import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import java.util.List;

/** The queries of the {@code analyst-mix} scenario. Each reads a random range of the preloaded parcels. */
public final class MixQueries {
    /** Aggregating this many rows takes about 15 ms of CPU time. */
    private static final long RANGE_ROW_COUNT = 1_500_000;

    private static final int QUERY_NUMBER_BITS = 24;

    private MixQueries() {}

    /** Returns the parameter of a query on a table that was preloaded with {@code parcelCount} rows. */
    public static long createParameter(long parcelCount, int queryNumber) {
        return parcelCount << QUERY_NUMBER_BITS | (queryNumber & ((1 << QUERY_NUMBER_BITS) - 1));
    }

    static WorkloadQuery createRangeAggregate(long parameter) {
        long rowCount = Math.min(RANGE_ROW_COUNT, countTenth(parameter));
        return new AggregateQuery(
                selectParcels(chooseFirstId(parameter), rowCount),
                List.of(GroupKey.of(ParcelRows.STATUS)),
                List.of(Measure.ofSum(ParcelRows.WEIGHT_KG)));
    }

    /** An order has 2.5 parcels, and its id is in that ratio to theirs. */
    static WorkloadQuery createJoin(long parameter) {
        long firstId = chooseFirstId(parameter);
        long lastId = firstId + countTenth(parameter);
        return new JoinQuery(
                new Selection(Table.ORDERS, Filter.matchRange(OrderRows.ORDER_ID, firstId * 2 / 5, lastId * 2 / 5)),
                selectParcels(firstId, countTenth(parameter)));
    }

    static WorkloadQuery createWindow(long parameter) {
        return DistributionQuery.sumByRank(
                selectParcels(chooseFirstId(parameter), countTenth(parameter)),
                ParcelRows.DESTINATION_POSTCODE,
                ParcelRows.HUB_ID);
    }

    private static Selection selectParcels(long firstId, long rowCount) {
        return new Selection(Table.PARCEL, Filter.matchRange(ParcelRows.PARCEL_ID, firstId, firstId + rowCount));
    }

    private static long countTenth(long parameter) {
        return (parameter >>> QUERY_NUMBER_BITS) / 10;
    }

    private static long chooseFirstId(long parameter) {
        return 1 + Math.floorMod(Hashing.mixBits(parameter), 9 * countTenth(parameter) + 1);
    }
}
