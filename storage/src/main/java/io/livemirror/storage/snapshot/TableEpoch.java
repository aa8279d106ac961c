package io.livemirror.storage.snapshot;

import io.livemirror.storage.TableState;

/**
 * The state of a table from {@code timestamp} until its next epoch.
 *
 * @param floorRowId rows below it have been truncated. A row group that spans a floor has no live row below it.
 */
public record TableEpoch(long timestamp, long floorRowId, boolean loading, boolean missingData) {
    public static final TableEpoch INITIAL = new TableEpoch(Long.MIN_VALUE, 0, false, false);

    /** Returns the only epoch of a table whose rows a corrupt object has made unreadable at every timestamp. */
    public static TableEpoch createUnreadable(long floorRowId, boolean loading) {
        return new TableEpoch(Long.MIN_VALUE, floorRowId, loading, true);
    }

    public boolean isUnreadable() {
        return missingData && timestamp == Long.MIN_VALUE;
    }

    public boolean hasSameState(TableEpoch other) {
        return floorRowId == other.floorRowId
                && loading == other.loading
                && missingData == other.missingData
                && isUnreadable() == other.isUnreadable();
    }

    public TableState getState() {
        return missingData ? TableState.MISSING_DATA : loading ? TableState.LOADING : TableState.READY;
    }
}
