package io.livemirror.storage.object;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An uploaded data file or index run. It holds every row from {@code firstRowId} to {@code endRowId}, exclusive, that
 * was not deleted at {@code timestamp}, so a replica may use it once its horizon has reached that timestamp.
 *
 * @param slice is null unless this is one of the data files of a pack
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RangeObject(ObjectName name, long firstRowId, long endRowId, long timestamp, @Nullable Slice slice) {
    /** The position of a data file in a pack, whose files have {@code packByteCount} bytes together. */
    public record Slice(long offset, long byteCount, long packByteCount) {}

    public RangeObject(ObjectName name, long firstRowId, long endRowId, long timestamp) {
        this(name, firstRowId, endRowId, timestamp, null);
    }

    public boolean containsRange(long otherFirstRowId, long otherEndRowId) {
        return firstRowId <= otherFirstRowId && otherEndRowId <= endRowId;
    }
}
