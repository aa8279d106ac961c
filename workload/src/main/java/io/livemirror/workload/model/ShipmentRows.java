package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;

/** The rows of {@code shipment}, whose key is a random text. */
public final class ShipmentRows extends RowDefinition {
    public static final int SENDER_COUNT = 1_000_000;

    public static final Column TRACKING_CODE = Column.ofText(0, "tracking_code", ParcelRows::encodeTrackingCode);
    public static final Column STATUS = Column.ofText(1, "status", ParcelRows.STATUSES);
    public static final Column HUB_ID = Column.of(2, "hub_id", DataType.INTEGER);
    public static final Column SERVICE_LEVEL = Column.ofText(3, "service_level", ParcelRows.SERVICE_LEVELS);
    public static final Column SENDER_ID = Column.of(4, "sender_id", DataType.INTEGER);
    public static final Column COURIER_ID = Column.of(5, "courier_id", DataType.INTEGER);
    public static final Column WEIGHT_GRAMS = Column.of(6, "weight_grams", DataType.INTEGER);
    public static final Column CREATED_AT = Column.of(7, "created_at", DataType.TIMESTAMPTZ);
    public static final Column UPDATED_AT = Column.of(8, "updated_at", DataType.TIMESTAMPTZ);

    static final List<Column> COLUMNS = List.of(
            TRACKING_CODE, STATUS, HUB_ID, SERVICE_LEVEL, SENDER_ID, COURIER_ID, WEIGHT_GRAMS, CREATED_AT, UPDATED_AT);

    /** The region of the shipment's hub. */
    public static final Column REGION = Column.ofText(HUB_ID.index(), "region", Hubs.REGIONS);

    ShipmentRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.SHIPMENT);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long details = Hashing.mixBits(identity);
        long version = hashVersion(state);
        long createdAt = computeCreatedAt(state, details);
        row[TRACKING_CODE.index()] = toId(getRowNumber(state));
        row[STATUS.index()] = computeCategory(state);
        row[HUB_ID.index()] = HubLoads.chooseHubId(version >>> 10);
        row[SERVICE_LEVEL.index()] = ParcelRows.SERVICE_LEVELS.chooseIndex(identity);
        row[SENDER_ID.index()] = Hashing.toUniform(identity >>> 32, SENDER_COUNT);
        row[COURIER_ID.index()] = 1 + (version >>> 50);
        row[WEIGHT_GRAMS.index()] = 1 + Hashing.toSkewed(details >>> 32, ParcelRows.MAX_WEIGHT_GRAMS);
        row[CREATED_AT.index()] = createdAt;
        row[UPDATED_AT.index()] = computeUpdatedAt(state, createdAt, version >>> 27);
    }

    @Override
    public int computeCategory(long state) {
        return ParcelRows.STATUSES.chooseIndex(hashVersion(state));
    }

    @Override
    public int computeCountingHubId(long state) {
        return ParcelRows.chooseCountingHubId(hashVersion(state));
    }
}
