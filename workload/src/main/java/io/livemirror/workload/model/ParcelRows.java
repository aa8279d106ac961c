package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The rows of {@code parcel}. */
public final class ParcelRows extends RowDefinition {
    /** The share of {@code at_hub} keeps the {@code hub_load} updates that parcels require below 10% of all changes. */
    public static final Vocabulary STATUSES = new Vocabulary(
            List.of("created", "in_transit", "at_hub", "out_for_delivery", "delivered", "held", "returned", "damaged"),
            10,
            27,
            12,
            10,
            33,
            4,
            3,
            1);

    public static final Vocabulary SERVICE_LEVELS =
            new Vocabulary(List.of("standard", "economy", "express", "overnight", "freight"), 45, 25, 18, 8, 4);
    public static final int AT_HUB = STATUSES.getIndex("at_hub");
    public static final int MAX_WEIGHT_GRAMS = 31_500;

    public static final Column PARCEL_ID = Column.of(0, "parcel_id", DataType.BIGINT);
    public static final Column ORDER_ID = Column.of(1, "order_id", DataType.BIGINT);
    public static final Column TRACKING_CODE = Column.ofText(2, "tracking_code", ParcelRows::encodeTrackingCode);
    public static final Column STATUS = Column.ofText(3, "status", STATUSES);
    public static final Column HUB_ID = Column.of(4, "hub_id", DataType.INTEGER);
    public static final Column DESTINATION_COUNTRY = Column.ofText(5, "destination_country", COUNTRIES);
    public static final Column DESTINATION_POSTCODE =
            Column.ofText(6, "destination_postcode", TextEncoder.createDecimalCode("", 5));
    public static final Column SERVICE_LEVEL = Column.ofText(7, "service_level", SERVICE_LEVELS);
    public static final Column WEIGHT_KG = Column.of(8, "weight_kg", DataType.ofNumeric(7, 3));
    public static final Column DECLARED_VALUE =
            Column.of(9, "declared_value", DataType.ofNumeric(10, 2)).allowNulls();
    public static final Column COURIER_ID =
            Column.of(10, "courier_id", DataType.INTEGER).allowNulls();
    public static final Column IS_FRAGILE = Column.of(11, "is_fragile", DataType.BOOLEAN);
    public static final Column CREATED_AT = Column.of(12, "created_at", DataType.TIMESTAMPTZ);
    public static final Column UPDATED_AT = Column.of(13, "updated_at", DataType.TIMESTAMPTZ);

    static final List<Column> COLUMNS = List.of(
            PARCEL_ID,
            ORDER_ID,
            TRACKING_CODE,
            STATUS,
            HUB_ID,
            DESTINATION_COUNTRY,
            DESTINATION_POSTCODE,
            SERVICE_LEVEL,
            WEIGHT_KG,
            DECLARED_VALUE,
            COURIER_ID,
            IS_FRAGILE,
            CREATED_AT,
            UPDATED_AT);

    private static final byte[] TRACKING_DIGITS =
            "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(StandardCharsets.US_ASCII);
    private static final int TRACKING_DIGIT_COUNT = 12;
    private static final long TRACKING_MASK = (1L << (5 * TRACKING_DIGIT_COUNT)) - 1;

    ParcelRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.PARCEL);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long amounts = Hashing.mixBits(identity);
        long details = Hashing.mixBits(amounts);
        long version = hashVersion(state);
        long generation = hashGeneration(state);
        long rowNumber = getRowNumber(state);
        long parcelId = toId(rowNumber);
        long createdAt = computeCreatedAt(state, details);
        row[PARCEL_ID.index()] = parcelId;
        row[ORDER_ID.index()] = toId(Math.max(0, rowNumber * 2 / 5 - ((identity >>> 20) & 63)));
        row[TRACKING_CODE.index()] = parcelId;
        row[STATUS.index()] = STATUSES.chooseIndex(version);
        row[HUB_ID.index()] = HubLoads.chooseHubId(version >>> 10);
        row[DESTINATION_COUNTRY.index()] = COUNTRIES.chooseIndex(identity >>> 10);
        row[DESTINATION_POSTCODE.index()] = Hashing.toUniform(identity >>> 32, 100_000);
        row[SERVICE_LEVEL.index()] = SERVICE_LEVELS.chooseIndex(identity);
        row[WEIGHT_KG.index()] = 1 + Hashing.toSkewed(amounts, MAX_WEIGHT_GRAMS);
        row[DECLARED_VALUE.index()] =
                ((details >>> 32) & 3) == 0 ? Column.NULL : Hashing.toSkewed(amounts >>> 32, 200_000);
        row[COURIER_ID.index()] = ((generation >>> 26) & 1) == 0 ? Column.NULL : 1 + (generation >>> 50);
        row[IS_FRAGILE.index()] = ((details >>> 34) & 15) == 0 ? 1 : 0;
        row[CREATED_AT.index()] = createdAt;
        row[UPDATED_AT.index()] = computeUpdatedAt(state, createdAt, version >>> 27);
        row[COLUMNS.size()] = choosePayload(generation);
    }

    @Override
    boolean isInPartialUpdate(int columnIndex) {
        return columnIndex == PARCEL_ID.index()
                || columnIndex == STATUS.index()
                || columnIndex == HUB_ID.index()
                || columnIndex == UPDATED_AT.index();
    }

    @Override
    public int computeCategory(long state) {
        return STATUSES.chooseIndex(hashVersion(state))
                + CATEGORY_RADIX * SERVICE_LEVELS.chooseIndex(hashIdentity(state));
    }

    @Override
    public int computeCountingHubId(long state) {
        return chooseCountingHubId(hashVersion(state));
    }

    static int chooseCountingHubId(long version) {
        return STATUSES.chooseIndex(version) == AT_HUB ? HubLoads.chooseHubId(version >>> 10) : 0;
    }

    /** Each step permutes the 60-bit integers, so codes look random and are unique. */
    static int encodeTrackingCode(long parcelId, byte[] target) {
        long code = (parcelId * Hashing.GOLDEN_GAMMA) & TRACKING_MASK;
        code = ((code ^ (code >>> 29)) * Hashing.GOLDEN_GAMMA) & TRACKING_MASK;
        code ^= code >>> 31;
        target[0] = 'V';
        target[1] = 'M';
        for (int digit = 0; digit < TRACKING_DIGIT_COUNT; digit++) {
            target[2 + digit] = TRACKING_DIGITS[(int) (code >>> (5 * digit)) & 31];
        }
        return 2 + TRACKING_DIGIT_COUNT;
    }
}
