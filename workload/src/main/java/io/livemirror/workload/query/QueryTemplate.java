package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.Hubs;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.PaymentRows;
import io.livemirror.workload.model.RandomText;
import io.livemirror.workload.model.ScanEventRows;
import io.livemirror.workload.model.ShipmentRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TicketRows;
import io.livemirror.workload.model.WorkloadKind;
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
    EXPORT(QueryRole.AUDIT),
    SHIPMENTS_BY_REGION(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    MERCHANTS_BY_METHOD(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    RESPONSE_PERCENTILE(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    REVENUE_BY_HOUR(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    TOP_MERCHANTS(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    NEWEST_TICKETS(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    REFUNDS_BY_PLAN(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    SHIPMENT_RECONCILIATION(QueryRole.DASHBOARD, WorkloadKind.DIVERSE),
    TOP_CUSTOMERS(QueryRole.ANALYST, WorkloadKind.DIVERSE),
    TICKETS_BY_SERVICE(QueryRole.ANALYST, WorkloadKind.DIVERSE),
    HEAVIEST_BY_COURIER(QueryRole.ANALYST, WorkloadKind.DIVERSE),
    TICKET_SEARCH(QueryRole.ANALYST, WorkloadKind.DIVERSE),
    /** Replaces {@link #TOP_PARCELS} in the large workload, which shares the other templates of the default one. */
    TOP_UUID_PARCELS(QueryRole.ANALYST, WorkloadKind.LARGE),
    MIX_RANGE(QueryRole.MIX),
    MIX_JOIN(QueryRole.MIX),
    MIX_WINDOW(QueryRole.MIX),
    JOIN_DASHBOARD(QueryRole.ADDED),
    TENANT_ORDERS(QueryRole.ADDED),
    TENANT_PARCELS(QueryRole.ADDED);

    public static final int PARAMETER_SET_COUNT = 5;

    private static final List<String> STUCK_STATUSES =
            List.of("in_transit", "at_hub", "held", "out_for_delivery", "created");
    private static final long[] STUCK_SECONDS = {7_200, 3_600, 86_400, 60, 600};
    private static final long[] RECENT_SECONDS = {86_400, 3_600, 604_800, 21_600, 172_800};

    private final QueryRole role;
    private final WorkloadKind kind;

    QueryTemplate(QueryRole role) {
        this(role, WorkloadKind.DEFAULT);
    }

    QueryTemplate(QueryRole role, WorkloadKind kind) {
        this.role = role;
        this.kind = kind;
    }

    /** Lists the dashboards or the analysts' scans of a workload. All workloads share the probe and the checksum. */
    public static List<QueryTemplate> listByRole(WorkloadKind kind, QueryRole role) {
        if (kind == WorkloadKind.LARGE) {
            return listByRole(WorkloadKind.DEFAULT, role).stream()
                    .map(template -> template == TOP_PARCELS ? TOP_UUID_PARCELS : template)
                    .toList();
        }
        return Arrays.stream(values())
                .filter(template -> template.kind == kind && template.role == role)
                .toList();
    }

    public WorkloadKind getKind() {
        return kind;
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
            case HUB_RECONCILIATION, SHIPMENT_RECONCILIATION ->
                new HubReconciliationQuery(
                        kind.getLargeTables().getFirst(),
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
            case TOP_PARCELS, TOP_UUID_PARCELS ->
                new TopRowsQuery(
                        new Selection(
                                Table.PARCEL,
                                chooseRange(ParcelRows.WEIGHT_KG, ParcelRows.MAX_WEIGHT_GRAMS, bits),
                                Filter.matchNonNull(ParcelRows.DECLARED_VALUE)),
                        List.of(
                                kind.getLargeTables().getFirst().getColumns().getFirst(),
                                ParcelRows.TRACKING_CODE,
                                ParcelRows.DECLARED_VALUE));
            case MIX_RANGE -> MixQueries.createRangeAggregate(parameter);
            case MIX_JOIN -> MixQueries.createJoin(parameter);
            case MIX_WINDOW -> MixQueries.createWindow(parameter);
            case JOIN_DASHBOARD -> ShardJoinQuery.createDashboard(index);
            case TENANT_ORDERS, TENANT_PARCELS -> new TenantQuery(parameter, this == TENANT_PARCELS);
            case CHECKSUM -> new ChecksumQuery(Table.values()[index]);
            case EXPORT -> new ExportQuery(index);
            case SHIPMENTS_BY_REGION ->
                new AggregateQuery(
                        new Selection(Table.SHIPMENT, Filter.matchValue(ShipmentRows.STATUS, index)),
                        List.of(new GroupKey("region", ShipmentRows.REGION, Hubs.HUBS_PER_REGION)),
                        List.of(Measure.ofSum(ShipmentRows.WEIGHT_GRAMS)),
                        " JOIN hub USING (hub_id)");
            case MERCHANTS_BY_METHOD ->
                DistributionQuery.countDistinct(
                        new Selection(Table.PAYMENT, Filter.matchValue(PaymentRows.STATUS, index)),
                        PaymentRows.METHOD,
                        PaymentRows.MERCHANT_ID);
            case RESPONSE_PERCENTILE ->
                DistributionQuery.computePercentile(
                        new Selection(Table.TICKET, Filter.matchValue(TicketRows.STATUS, index)),
                        TicketRows.PRIORITY,
                        TicketRows.RESPONSE_SECONDS,
                        0.95);
            case REVENUE_BY_HOUR ->
                new AggregateQuery(
                        new Selection(Table.PAYMENT, Filter.matchValue(PaymentRows.METHOD, index)),
                        List.of(GroupKey.ofHour(PaymentRows.PAID_AT)),
                        List.of(Measure.ofSum(PaymentRows.AMOUNT)));
            case TOP_MERCHANTS ->
                new TopGroupsQuery(
                        new Selection(Table.PAYMENT, Filter.matchValue(PaymentRows.METHOD, index)),
                        PaymentRows.MERCHANT_ID,
                        PaymentRows.AMOUNT);
            case NEWEST_TICKETS ->
                new TopRowsQuery(
                        new Selection(Table.TICKET, Filter.matchValue(TicketRows.PRIORITY, index)),
                        List.of(
                                TicketRows.TICKET_NUMBER,
                                TicketRows.TICKET_ID,
                                TicketRows.STATUS,
                                TicketRows.SUBJECT,
                                TicketRows.CREATED_AT));
            case REFUNDS_BY_PLAN ->
                new AggregateQuery(
                        new Selection(Table.TICKET, Filter.matchValue(TicketRows.STATUS, index)),
                        List.of(new GroupKey(TicketRows.PLAN.name(), TicketRows.PLAN, RandomText.PLAN_UNIT)),
                        List.of(Measure.ofSum(TicketRows.REFUND_AMOUNT)));
            case TOP_CUSTOMERS ->
                new TopGroupsQuery(
                        new Selection(
                                Table.PAYMENT,
                                chooseUniformRange(PaymentRows.TERMINAL_ID, PaymentRows.TERMINAL_COUNT, bits)),
                        PaymentRows.CUSTOMER_ID,
                        PaymentRows.AMOUNT);
            case TICKETS_BY_SERVICE ->
                new CrossSourceJoinQuery(
                        chooseShipments(bits), new Selection(Table.TICKET, chooseProducts(Hashing.mixBits(bits))));
            case HEAVIEST_BY_COURIER ->
                DistributionQuery.sumByRank(chooseShipments(bits), ShipmentRows.COURIER_ID, ShipmentRows.WEIGHT_GRAMS);
            case TICKET_SEARCH ->
                new AggregateQuery(
                        new Selection(Table.TICKET, chooseProducts(bits), choosePattern(Hashing.mixBits(bits))),
                        groupBy(TicketRows.CHANNEL),
                        List.of(Measure.ofSum(TicketRows.REFUND_AMOUNT)));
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

    /** Returns a range that selects 10.5% to 14.5% of a uniform column whose values are below {@code bound}. */
    private static Filter chooseUniformRange(Column column, int bound, long bits) {
        long minimum = Hashing.toUniform(bits, bound * 85L / 100);
        return Filter.matchRange(
                column, minimum, minimum + bound * 105L / 1000 + Hashing.toUniform(bits >>> 32, bound / 25));
    }

    private static Selection chooseShipments(long bits) {
        return new Selection(
                Table.SHIPMENT, chooseUniformRange(ShipmentRows.SENDER_ID, ShipmentRows.SENDER_COUNT, bits));
    }

    private static Filter chooseProducts(long bits) {
        return chooseUniformRange(TicketRows.PRODUCT_ID, TicketRows.PRODUCT_COUNT, bits);
    }

    /** Matches either of two common words before a word with one of two endings. */
    private static Filter choosePattern(long bits) {
        return Filter.matchPattern(
                TicketRows.DESCRIPTION,
                "(%s|%s) [a-z]+(ng|ly)[ .]"
                        .formatted(RandomText.getWord(bits & 127), RandomText.getWord((bits >>> 32) & 127)));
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
