package io.livemirror.storage.object;

/**
 * An uploaded data file or index run. It holds every row from {@code firstRowId} to {@code endRowId}, exclusive, that
 * was not deleted at {@code timestamp}, so a replica may use it once its horizon has reached that timestamp.
 */
public record RangeObject(ObjectName name, long firstRowId, long endRowId, long timestamp) {
    public boolean containsRange(long otherFirstRowId, long otherEndRowId) {
        return firstRowId <= otherFirstRowId && otherEndRowId <= endRowId;
    }
}
