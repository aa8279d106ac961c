package io.livemirror.storage.table;

import io.livemirror.core.encoding.LargeBytesBlock;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.WriteBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Stores a row that is larger than a slice. Updates that each supply another column can make a row larger than the
 * node's memory, so a row that does not fit the budget goes straight to a local file, which is then flushed like a buffer.
 */
final class LargeRowWriter {
    private final SourceContext context;
    private final TableStore table;
    private final long byteCount;
    private final boolean isInMemory;

    /** Reserves memory for a row of at most {@code byteCount} bytes, or else ends the table's write buffer. */
    LargeRowWriter(SourceContext context, TableStore table, long byteCount) {
        this.context = context;
        this.table = table;
        this.byteCount = byteCount;
        long maxHeapBytes = (long) table.getSchema().columns().size() * LargeBytesBlock.THRESHOLD_BYTES;
        isInMemory = context.budget().tryReserveRow(byteCount, Math.min(byteCount, maxHeapBytes));
        if (!isInMemory && table.getActiveGroup().getFirstRowId() < table.getNextRowId()) {
            table.sealBuffer();
        }
    }

    /** Stores the table's next row, given as a slice of each column, in its active {@code group}. */
    void writeRow(RowGroup group, List<ColumnSlice> values) {
        if (isInMemory) {
            ((WriteBuffer) group.getData()).appendLargeRow(values);
            return;
        }
        TableSchema schema = table.getSchema();
        long rowId = table.getNextRowId();
        try (ObjectOutput output = context.objects().createOutput()) {
            FileData.writeFile(
                    output,
                    schema,
                    table.getSymbolsByColumnId(),
                    new long[] {rowId},
                    column -> List.of(values.get(schema.findColumnIndex(column.id()))));
            group.sealAt(rowId + 1);
            group.replaceData(
                    FileData.openLocally(context.objects(), output, "large row of sourceId=" + context.sourceId()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a row of %d bytes to the local disk".formatted(byteCount), e);
        } finally {
            context.budget().getSymbolBudget().recordWrite(table.getSymbolsByColumnId());
        }
    }

    void releaseReservation() {
        if (isInMemory) {
            context.budget().releaseRow(byteCount);
        }
    }
}
