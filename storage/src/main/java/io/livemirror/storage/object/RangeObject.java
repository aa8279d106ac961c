package io.livemirror.storage.object;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An uploaded data file or index run. It holds every row from {@code firstRowId} to {@code endRowId}, exclusive, that
 * was not deleted at {@code timestamp}, so a replica may use it once its horizon has reached that timestamp.
 *
 * @param slice is null unless this is one of the data files of a pack
 * @param segment is null unless this is one of the objects of an index run, and holds only the rows with some keys
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RangeObject(
        ObjectName name,
        long firstRowId,
        long endRowId,
        long timestamp,
        @Nullable Slice slice,
        @Nullable Segment segment) {
    /** The position of a data file in a pack, whose files have {@code packByteCount} bytes together. */
    public record Slice(long offset, long byteCount, long packByteCount) {}

    /** The key codes from {@code minCode} to {@code maxCode}, inclusive, of the run that starts with {@code firstName}. */
    public record Segment(ObjectName firstName, long minCode, long maxCode) {}

    public RangeObject(ObjectName name, long firstRowId, long endRowId, long timestamp) {
        this(name, firstRowId, endRowId, timestamp, null, null);
    }

    public boolean containsRange(long otherFirstRowId, long otherEndRowId) {
        return firstRowId <= otherFirstRowId && otherEndRowId <= endRowId;
    }
}
