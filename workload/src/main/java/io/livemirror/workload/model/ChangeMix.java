package io.livemirror.workload.model;

/**
 * The composition of the change stream.
 *
 * @param insertShare the share of inserts; updates are what inserts and deletes leave
 * @param hotRowShare the share of changes, taken before the other shares apply, that update the hot parcels
 * @param hotRowCount the number of hot parcels in all sources
 * @param bulkChangeCount the size of the bulk transactions of the first source, or 0
 * @param bulkIntervalMicros the time between bulk transactions, of which the first is at {@link #FIRST_BULK_MICROS}
 * @param hasKeyChanges whether a delete followed by an insert is sent as an update that changes the key
 * @param updatesOnlyWideTable whether the last large table takes the changes of all of them
 * @param completesUpdates whether updates that would omit columns carry the complete row
 */
public record ChangeMix(
        double insertShare,
        double deleteShare,
        double hotRowShare,
        int hotRowCount,
        int bulkChangeCount,
        long bulkIntervalMicros,
        boolean hasKeyChanges,
        boolean updatesOnlyWideTable,
        boolean completesUpdates) {
    public static final long FIRST_BULK_MICROS = 35 * Timestamps.MICROS_PER_SECOND;

    public static final ChangeMix DEFAULT = new ChangeMix(0.3, 0.2, 0, 0, 0, 0, false, false, false);
    /** Keeps the number of live rows constant. */
    public static final ChangeMix SOAK = new ChangeMix(0.3, 0.3, 0, 0, 0, 0, false, false, false);

    public static ChangeMix createWideUpdates(boolean completesUpdates) {
        return new ChangeMix(0, 0, 0, 0, 0, 0, false, true, completesUpdates);
    }

    public ChangeMix withHotRows(double share, int rowCount) {
        return new ChangeMix(
                insertShare,
                deleteShare,
                share,
                rowCount,
                bulkChangeCount,
                bulkIntervalMicros,
                hasKeyChanges,
                updatesOnlyWideTable,
                completesUpdates);
    }

    public ChangeMix withBulkTransactions(int changeCount, long intervalMicros) {
        return new ChangeMix(
                insertShare,
                deleteShare,
                hotRowShare,
                hotRowCount,
                changeCount,
                intervalMicros,
                hasKeyChanges,
                updatesOnlyWideTable,
                completesUpdates);
    }

    public ChangeMix withKeyChanges() {
        return new ChangeMix(
                insertShare,
                deleteShare,
                hotRowShare,
                hotRowCount,
                bulkChangeCount,
                bulkIntervalMicros,
                true,
                updatesOnlyWideTable,
                completesUpdates);
    }
}
