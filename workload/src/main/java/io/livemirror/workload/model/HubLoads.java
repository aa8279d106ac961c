package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;

/**
 * The rows of {@code hub_load} in one source. After every transaction, a hub's {@code parcel_count} equals the number
 * of the source's parcels that have its id and the status {@code at_hub}.
 */
public final class HubLoads {
    public static final int HUB_COUNT = 500;

    public static final Column HUB_ID = Column.of(0, "hub_id", DataType.INTEGER);
    public static final Column PARCEL_COUNT = Column.of(1, "parcel_count", DataType.BIGINT);
    public static final Column UPDATE_COUNT = Column.of(2, "update_count", DataType.BIGINT);
    public static final Column LAST_SEQUENCE = Column.of(3, "last_sequence", DataType.BIGINT);
    public static final Column UPDATED_AT = Column.of(4, "updated_at", DataType.TIMESTAMPTZ);

    static final List<Column> COLUMNS = List.of(HUB_ID, PARCEL_COUNT, UPDATE_COUNT, LAST_SEQUENCE, UPDATED_AT);

    private static final WeightedChoice HUB_CHOICE = WeightedChoice.createZipf(16, HUB_COUNT, 1.1);

    private final long[][] rows = new long[HUB_COUNT][COLUMNS.size()];
    private final long[] sums = new long[COLUMNS.size()];

    public HubLoads() {
        for (int hubId = 1; hubId <= HUB_COUNT; hubId++) {
            getRow(hubId)[HUB_ID.index()] = hubId;
        }
    }

    /** Returns the hub id that the low 16 of {@code bits} select with Zipf(1.1). */
    public static int chooseHubId(long bits) {
        return HUB_CHOICE.chooseIndex(bits) + 1;
    }

    /** Returns the current row of {@code hubId}, which the caller must not modify. */
    public long[] getRow(int hubId) {
        return rows[hubId - 1];
    }

    /** Returns the sum over all hubs of {@code parcel_count}, {@code update_count} or {@code last_sequence}. */
    public long getSum(Column column) {
        return sums[column.index()];
    }

    /** Records an update by the transaction with {@code sequence} and returns the new row. */
    public long[] updateRow(int hubId, int parcelCountDelta, long sequence, long commitMicros) {
        long[] row = getRow(hubId);
        addToColumn(row, PARCEL_COUNT, parcelCountDelta);
        addToColumn(row, UPDATE_COUNT, 1);
        addToColumn(row, LAST_SEQUENCE, sequence - row[LAST_SEQUENCE.index()]);
        row[UPDATED_AT.index()] = commitMicros;
        return row;
    }

    private void addToColumn(long[] row, Column column, long delta) {
        row[column.index()] += delta;
        sums[column.index()] += delta;
    }
}
