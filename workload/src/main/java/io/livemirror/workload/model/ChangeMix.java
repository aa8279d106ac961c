package io.livemirror.workload.model;

import org.jspecify.annotations.Nullable;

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
 * @param overloadStartMicros how long after the first change the rate rises by {@link #OVERLOAD_FACTOR}, or 0
 * @param columnUpdateOrder if not null, every change updates one column of the large workload's {@code scan_event}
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
        boolean completesUpdates,
        long overloadStartMicros,
        @Nullable ColumnUpdateOrder columnUpdateOrder) {
    /** How one-column updates choose their rows. */
    public enum ColumnUpdateOrder {
        UNIFORM,
        /** In the order of their creation. */
        BACKFILL
    }

    public static final int OVERLOAD_FACTOR = 4;
    public static final long OVERLOAD_MICROS = 30 * Timestamps.MICROS_PER_SECOND;
    public static final long FIRST_BULK_MICROS = 35 * Timestamps.MICROS_PER_SECOND;

    public static final ChangeMix DEFAULT = new ChangeMix(0.3, 0.2, 0, 0, 0, 0, false, false, false, 0, null);
    /** Keeps the number of live rows constant. */
    public static final ChangeMix SOAK = new ChangeMix(0.3, 0.3, 0, 0, 0, 0, false, false, false, 0, null);

    public static ChangeMix createWideUpdates(boolean completesUpdates) {
        return new ChangeMix(0, 0, 0, 0, 0, 0, false, true, completesUpdates, 0, null);
    }

    public static ChangeMix createColumnUpdates(ColumnUpdateOrder order) {
        return new ChangeMix(0, 0, 0, 0, 0, 0, false, false, false, 0, order);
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
                completesUpdates,
                overloadStartMicros,
                columnUpdateOrder);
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
                completesUpdates,
                overloadStartMicros,
                columnUpdateOrder);
    }

    public ChangeMix withOverload(long startMicros) {
        return new ChangeMix(
                insertShare,
                deleteShare,
                hotRowShare,
                hotRowCount,
                bulkChangeCount,
                bulkIntervalMicros,
                hasKeyChanges,
                updatesOnlyWideTable,
                completesUpdates,
                startMicros,
                columnUpdateOrder);
    }

    /** Returns the multiple of the workload's rate that applies {@code elapsedMicros} after the first change. */
    public int getRateFactor(double elapsedMicros) {
        boolean isOverloaded = overloadStartMicros > 0
                && elapsedMicros >= overloadStartMicros
                && elapsedMicros < overloadStartMicros + OVERLOAD_MICROS;
        return isOverloaded ? OVERLOAD_FACTOR : 1;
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
                completesUpdates,
                overloadStartMicros,
                columnUpdateOrder);
    }
}
