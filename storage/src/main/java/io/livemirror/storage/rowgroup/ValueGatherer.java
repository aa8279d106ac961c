package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.ScatteredReader;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** A replay thread's reader of single values, and the buffers that it reuses for them. */
public final class ValueGatherer {
    /** The total size of the buffers that are kept, which holds a slice of wide rows. */
    private static final int MAX_KEPT_BYTES = 2 << 20;

    private final ScatteredReader reader = new ScatteredReader();

    /** By the scale of their longs, or {@link Integer#MIN_VALUE} for byte strings. */
    private final Int2ObjectHashMap<Deque<VectorBuffer>> freeBuffers = new Int2ObjectHashMap<>();

    private List<ColumnSchema> usedColumns = List.of();
    private VectorBuffer[] usedBuffers = {};
    private long freeBytes;

    public ScatteredReader getReader() {
        return reader;
    }

    /** Returns an empty buffer for each of {@code columns}, and invalidates the earlier ones. */
    public VectorBuffer[] startColumns(List<ColumnSchema> columns) {
        for (int index = usedBuffers.length - 1; index >= 0; index--) {
            VectorBuffer buffer = usedBuffers[index];
            if (freeBytes + buffer.getRetainedBytes() <= MAX_KEPT_BYTES) {
                freeBytes += buffer.getRetainedBytes();
                buffer.reset();
                getFreeBuffers(usedColumns.get(index)).push(buffer);
            }
        }
        usedColumns = columns;
        usedBuffers = new VectorBuffer[columns.size()];
        Arrays.setAll(usedBuffers, index -> {
            Deque<VectorBuffer> free = getFreeBuffers(columns.get(index));
            VectorBuffer buffer =
                    free.isEmpty() ? new VectorBuffer(columns.get(index).type()) : free.pop();
            freeBytes -= buffer.getRetainedBytes();
            return buffer;
        });
        return usedBuffers;
    }

    private Deque<VectorBuffer> getFreeBuffers(ColumnSchema column) {
        DataType type = column.type();
        return freeBuffers.computeIfAbsent(
                type.getPhysicalType() == PhysicalType.LONG ? type.scale() : Integer.MIN_VALUE,
                _ -> new ArrayDeque<>());
    }
}
