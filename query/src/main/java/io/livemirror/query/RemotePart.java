package io.livemirror.query;

import io.livemirror.log.wal.Fields;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one of a replica's row groups, as a scan worker learns of them.
 *
 * @param firstRow no row before it is visible
 * @param content where the values are
 */
record RemotePart(int sourceId, int tableId, int firstRow, int rowCount, int schemaVersion, Content content) {
    sealed interface Content {}

    /** A data file in the object store. {@code slice} is null unless the object is a pack. */
    record StoredFile(int sourceId, String name, RangeObject.@Nullable Slice slice) implements Content {
        String formatKey() {
            return ObjectName.formatPrefix(sourceId) + name;
        }
    }

    /**
     * Rows that only the replica has, mostly in a write buffer. Equal instances have equal values.
     *
     * @param processId identifies the replica's process, in which {@code groupId} is unique
     * @param isFinal whether later snapshots have the same part, and not one with more rows
     */
    record BufferedRows(long processId, long groupId, int fromRow, int toRow, boolean isFinal) implements Content {}

    static final int MAX_ENCODED_BYTES = 128;

    private static final byte FILE_TAG = 0;
    private static final byte PACKED_FILE_TAG = 1;
    private static final byte ROWS_TAG = 2;

    void writeTo(ByteBuffer buffer) {
        buffer.putInt(sourceId)
                .putInt(tableId)
                .putInt(firstRow)
                .putInt(rowCount)
                .putInt(schemaVersion);
        switch (content) {
            case StoredFile file -> {
                RangeObject.Slice slice = file.slice;
                Fields.putBytes(
                        buffer.put(slice == null ? FILE_TAG : PACKED_FILE_TAG),
                        file.name.getBytes(StandardCharsets.UTF_8));
                if (slice != null) {
                    buffer.putLong(slice.offset()).putLong(slice.byteCount()).putLong(slice.packByteCount());
                }
            }
            case BufferedRows rows ->
                buffer.put(ROWS_TAG)
                        .putLong(rows.processId)
                        .putLong(rows.groupId)
                        .putInt(rows.fromRow)
                        .putInt(rows.toRow)
                        .put((byte) (rows.isFinal ? 1 : 0));
        }
    }

    static RemotePart readFrom(ByteBuffer buffer) {
        int sourceId = buffer.getInt();
        return new RemotePart(
                sourceId,
                buffer.getInt(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getInt(),
                readContent(sourceId, buffer));
    }

    private static Content readContent(int sourceId, ByteBuffer buffer) {
        byte tag = buffer.get();
        return tag == ROWS_TAG
                ? new BufferedRows(
                        buffer.getLong(), buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.get() != 0)
                : new StoredFile(
                        sourceId,
                        new String(Fields.getBytes(buffer), StandardCharsets.UTF_8),
                        tag == FILE_TAG
                                ? null
                                : new RangeObject.Slice(buffer.getLong(), buffer.getLong(), buffer.getLong()));
    }
}
