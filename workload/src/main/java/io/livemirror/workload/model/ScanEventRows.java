package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;

/** The rows of {@code scan_event}: three scans of every fifth parcel. An update is a repeated scan. */
public final class ScanEventRows extends RowDefinition {
    public static final Vocabulary EVENT_TYPES = new Vocabulary(
            List.of("pickup", "arrival", "sort", "departure", "delivery", "exception"), 14, 24, 22, 24, 13, 3);
    public static final int MAX_DWELL_SECONDS = 43_200;

    public static final Column PARCEL_ID = Column.of(0, "parcel_id", DataType.BIGINT);
    public static final Column SCAN_NUMBER = Column.of(1, "scan_number", DataType.SMALLINT);
    public static final Column HUB_ID = Column.of(2, "hub_id", DataType.INTEGER);
    public static final Column EVENT_TYPE = Column.ofText(3, "event_type", EVENT_TYPES);
    public static final Column SCANNER_ID = Column.of(4, "scanner_id", DataType.INTEGER);
    public static final Column DWELL_SECONDS =
            Column.of(5, "dwell_seconds", DataType.INTEGER).allowNulls();
    public static final Column SCANNED_AT = Column.of(6, "scanned_at", DataType.TIMESTAMPTZ);

    static final List<Column> COLUMNS =
            List.of(PARCEL_ID, SCAN_NUMBER, HUB_ID, EVENT_TYPE, SCANNER_ID, DWELL_SECONDS, SCANNED_AT);

    ScanEventRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.SCAN_EVENT);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long generation = hashGeneration(state);
        long rowNumber = getRowNumber(state);
        int hubId = HubLoads.chooseHubId(identity);
        row[PARCEL_ID.index()] = toId(rowNumber / 3 * 5);
        row[SCAN_NUMBER.index()] = rowNumber % 3 + 1;
        row[HUB_ID.index()] = hubId;
        row[EVENT_TYPE.index()] = EVENT_TYPES.chooseIndex(generation);
        row[SCANNER_ID.index()] = hubId * 100L + ((generation >>> 10) & 63);
        row[DWELL_SECONDS.index()] =
                ((generation >>> 16) & 7) == 0 ? Column.NULL : Hashing.toSkewed(generation >>> 32, MAX_DWELL_SECONDS);
        row[SCANNED_AT.index()] =
                computeUpdatedAt(state, computeCreatedAt(state, identity >>> 32), Hashing.mixBits(hashVersion(state)));
        row[COLUMNS.size()] = choosePayload(generation);
    }

    @Override
    boolean isInPartialUpdate(int columnIndex) {
        return columnIndex == PARCEL_ID.index()
                || columnIndex == SCAN_NUMBER.index()
                || columnIndex == SCANNED_AT.index();
    }

    @Override
    public int computeCategory(long state) {
        return EVENT_TYPES.chooseIndex(hashGeneration(state));
    }
}
