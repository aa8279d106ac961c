package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.ScanEventRows;
import io.livemirror.workload.model.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The benchmark's queries. A parameter selects one of a dashboard's fixed parameter sets, seeds an analyst's literals,
 * is the ordinal of a checksum's table, or selects an export's rows.
 */
public enum QueryTemplate {
    PROBE(QueryRole.PROBE),
    STUCK_PARCELS(QueryRole.DASHBOARD),
    PARCELS_BY_STATUS(QueryRole.DASHBOARD),
    PARCELS_BY_COUNTRY(QueryRole.DASHBOARD),
    HUB_RECONCILIATION(QueryRole.DASHBOARD),
    ORDERS_BY_STATUS(QueryRole.DASHBOARD),
    ORDERS_BY_MARKET(QueryRole.DASHBOARD),
    SCANS_BY_HUB(QueryRole.DASHBOARD),
    RECENT_HUB_SCANS(QueryRole.DASHBOARD),
    VALUE_BY_DESTINATION(QueryRole.ANALYST),
    DAILY_REVENUE(QueryRole.ANALYST),
    DWELL_BY_HUB(QueryRole.ANALYST),
    PARCELS_BY_CHANNEL(QueryRole.ANALYST),
    TOP_PARCELS(QueryRole.ANALYST),
    CHECKSUM(QueryRole.AUDIT),
    EXPORT(QueryRole.AUDIT);

    public static final int PARAMETER_SET_COUNT = 5;

    private static final List<String> STUCK_STATUSES =
            List.of("in_transit", "at_hub", "held", "out_for_delivery", "created");
    private static final long[] STUCK_SECONDS = {7_200, 3_600, 86_400, 60, 600};
    private static final long[] RECENT_SECONDS = {86_400, 3_600, 604_800, 21_600, 172_800};

    private final QueryRole role;

    QueryTemplate(QueryRole role) {
        this.role = role;
    }

    public static List<QueryTemplate> listByRole(QueryRole role) {
        return Arrays.stream(values()).filter(template -> template.role == role).toList();
    }

    public QueryRole getRole() {
        return role;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public WorkloadQuery createQuery(long parameter) {
        int index = (int) parameter;
        long bits = Hashing.mixBits(parameter + Hashing.GOLDEN_GAMMA);
        return switch (this) {
            case PROBE -> new ProbeQuery();
            case STUCK_PARCELS ->
                new AggregateQuery(
                        new Selection(
                                Table.PARCEL,
                                Filter.matchValue(
                                        ParcelRows.STATUS, ParcelRows.STATUSES.getIndex(STUCK_STATUSES.get(index))),
                                Filter.matchOlderThan(ParcelRows.UPDATED_AT, STUCK_SECONDS[index])),
                        groupBy(ParcelRows.HUB_ID),
                        List.of());
            case PARCELS_BY_STATUS ->
                new AggregateQuery(
                        new Selection(Table.PARCEL, Filter.matchValue(ParcelRows.SERVICE_LEVEL, index)),
                        groupBy(ParcelRows.STATUS),
                        List.of(Measure.ofSum(ParcelRows.WEIGHT_KG)));
            case PARCELS_BY_COUNTRY ->
                new AggregateQuery(
                        new Selection(Table.PARCEL, Filter.matchValue(ParcelRows.STATUS, index + 1)),
                        groupBy(ParcelRows.DESTINATION_COUNTRY),
                        List.of(Measure.ofSum(ParcelRows.DECLARED_VALUE)));
            case HUB_RECONCILIATION ->
                new HubReconciliationQuery(
                        index * HubLoads.HUB_COUNT / PARAMETER_SET_COUNT + 1,
                        (index + 1) * HubLoads.HUB_COUNT / PARAMETER_SET_COUNT);
            case ORDERS_BY_STATUS ->
                new AggregateQuery(
                        new Selection(Table.ORDERS, Filter.matchValue(OrderRows.CHANNEL, index)),
                        groupBy(OrderRows.STATUS),
                        List.of(Measure.ofSum(OrderRows.TOTAL_AMOUNT)));
            case ORDERS_BY_MARKET ->
                new AggregateQuery(
                        new Selection(Table.ORDERS, Filter.matchValue(OrderRows.STATUS, index)),
                        groupBy(OrderRows.COUNTRY, OrderRows.CHANNEL),
                        List.of(Measure.ofSum(OrderRows.ITEM_COUNT), Measure.ofMax(OrderRows.TOTAL_AMOUNT)));
            case SCANS_BY_HUB ->
                new AggregateQuery(
                        new Selection(Table.SCAN_EVENT, Filter.matchValue(ScanEventRows.EVENT_TYPE, index)),
                        groupBy(ScanEventRows.HUB_ID),
                        List.of(Measure.ofSum(ScanEventRows.DWELL_SECONDS)));
            case RECENT_HUB_SCANS ->
                new AggregateQuery(
                        new Selection(
                                Table.SCAN_EVENT,
                                Filter.matchValue(ScanEventRows.HUB_ID, index + 1),
                                Filter.matchWithin(ScanEventRows.SCANNED_AT, RECENT_SECONDS[index])),
                        groupBy(ScanEventRows.EVENT_TYPE),
                        List.of(Measure.ofMax(ScanEventRows.DWELL_SECONDS)));
            case VALUE_BY_DESTINATION ->
                new AggregateQuery(
                        new Selection(
                                Table.PARCEL, chooseRange(ParcelRows.WEIGHT_KG, ParcelRows.MAX_WEIGHT_GRAMS, bits)),
                        groupBy(ParcelRows.DESTINATION_COUNTRY, ParcelRows.SERVICE_LEVEL),
                        List.of(Measure.ofSum(ParcelRows.DECLARED_VALUE), Measure.ofMax(ParcelRows.WEIGHT_KG)));
            case DAILY_REVENUE ->
                new AggregateQuery(
                        new Selection(
                                Table.ORDERS, chooseRange(OrderRows.TOTAL_AMOUNT, OrderRows.MAX_AMOUNT_CENTS, bits)),
                        List.of(GroupKey.ofDay(OrderRows.CREATED_AT)),
                        List.of(Measure.ofSum(OrderRows.TOTAL_AMOUNT)));
            case DWELL_BY_HUB ->
                new AggregateQuery(
                        new Selection(
                                Table.SCAN_EVENT,
                                chooseRange(ScanEventRows.DWELL_SECONDS, ScanEventRows.MAX_DWELL_SECONDS, bits)),
                        groupBy(ScanEventRows.HUB_ID, ScanEventRows.EVENT_TYPE),
                        List.of(Measure.ofSum(ScanEventRows.DWELL_SECONDS)));
            case PARCELS_BY_CHANNEL -> createJoin(bits);
            case TOP_PARCELS ->
                new TopParcelsQuery(new Selection(
                        Table.PARCEL,
                        chooseRange(ParcelRows.WEIGHT_KG, ParcelRows.MAX_WEIGHT_GRAMS, bits),
                        Filter.matchNonNull(ParcelRows.DECLARED_VALUE)));
            case CHECKSUM -> new ChecksumQuery(Table.values()[index]);
            case EXPORT -> new ExportQuery(index);
        };
    }

    private static List<GroupKey> groupBy(Column... columns) {
        return Arrays.stream(columns).map(GroupKey::of).toList();
    }

    /** Returns a range that selects 15% to 75% of a skewed column whose values are below {@code bound}. */
    private static Filter chooseRange(Column column, int bound, long bits) {
        long minimum = Hashing.toUniform(bits, bound / 5);
        return Filter.matchRange(column, minimum, minimum + bound / 8 + Hashing.toUniform(bits >>> 32, bound / 4));
    }

    /** Joins the orders of 2% of the customers with the parcels in one of the five most common statuses. */
    private static WorkloadQuery createJoin(long bits) {
        int customerCount = OrderRows.CUSTOMER_COUNT / 50;
        long firstCustomerId = 1 + Hashing.toUniform(bits, OrderRows.CUSTOMER_COUNT - customerCount);
        return new JoinQuery(
                new Selection(
                        Table.ORDERS,
                        Filter.matchRange(OrderRows.CUSTOMER_ID, firstCustomerId, firstCustomerId + customerCount)),
                new Selection(Table.PARCEL, Filter.matchValue(ParcelRows.STATUS, Hashing.toUniform(bits >>> 32, 5))));
    }
}
