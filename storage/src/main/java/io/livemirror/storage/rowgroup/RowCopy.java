package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.RecordLayout;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.memory.MemoryBudget;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A local, row-major copy of the columns of one data file that cached aggregates read. Subtracting a deleted row then takes one
 * disk read, and not one per column. It is only a cache: after any failure, readers use the data file. Thread-safe.
 */
public final class RowCopy implements AutoCloseable {
    private static final ThreadLocal<MemorySegment> PAGE_BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(RecordLayout.PAGE_BYTES));

    private final RecordLayout layout;
    private final ReadableFile file;
    private final RecordCache cache;
    private volatile boolean isDamaged;

    /** Takes over {@code file}, which has the pages of {@code layout}. */
    public RowCopy(RecordLayout layout, ReadableFile file, MemoryBudget budget) {
        this.layout = layout;
        this.file = file;
        cache = new RecordCache(layout.getRecordBytes(), budget);
    }

    public boolean isDamaged() {
        return isDamaged;
    }

    /** Adds the reads that bring the ascending {@code rowIndexes} into memory to {@code batch}. */
    public void requestRows(int[] rowIndexes, ReadBatch batch) {
        if (cache.hasRoom()) {
            requestRecords(rowIndexes, null, new BitSet(), batch);
        }
    }

    /** Returns a view of {@code reader} that gathers the ascending {@code rowIndexes} from this copy. It need not be closed. */
    public RowGroupReader overlayRows(RowGroupReader reader, int[] rowIndexes) {
        byte[] records = new byte[rowIndexes.length * layout.getRecordBytes() + Long.BYTES];
        BitSet missingIndexes = new BitSet();
        ReadBatch batch = new ReadBatch();
        requestRecords(rowIndexes, records, missingIndexes, batch);
        if (batch.getReadCount() > 0) {
            IoClass.runBlocking(batch::runReads);
        }
        isDamaged |= !missingIndexes.isEmpty();
        return missingIndexes.isEmpty() ? new OverlaidReader(reader, layout, rowIndexes, records) : reader;
    }

    /** Copies the records to {@code target}, if there is one. {@code missingIndexes} has those that have yet to be read. */
    private void requestRecords(int[] rowIndexes, byte @Nullable [] target, BitSet missingIndexes, ReadBatch batch) {
        int recordBytes = layout.getRecordBytes();
        for (int index = 0; index < rowIndexes.length; ) {
            int from = index++;
            if (target == null
                    ? cache.containsRecord(rowIndexes[from])
                    : cache.tryCopyRecord(rowIndexes[from], target, from * recordBytes)) {
                continue;
            }
            long position = layout.getPagePosition(rowIndexes[from]);
            while (index < rowIndexes.length && layout.getPagePosition(rowIndexes[index]) == position) {
                index++;
            }
            int to = index;
            missingIndexes.set(from, to);
            requestPage(position, batch, page -> {
                if (layout.isPageValid(position, page)) {
                    copyRecords(page, rowIndexes, from, to, target);
                    missingIndexes.clear(from, to);
                }
            });
        }
    }

    private void copyRecords(MemorySegment page, int[] rowIndexes, int from, int to, byte @Nullable [] target) {
        int recordBytes = layout.getRecordBytes();
        for (int index = from; index < to; index++) {
            int offset = layout.getRecordOffset(rowIndexes[index]);
            cache.putRecord(rowIndexes[index], page, offset);
            if (target != null) {
                MemorySegment.copy(page, Layouts.BYTE, offset, target, index * recordBytes, recordBytes);
            }
        }
    }

    private void requestPage(long position, ReadBatch batch, Consumer<MemorySegment> consumer) {
        LocalRange range = file.findUncachedRange(position, position + RecordLayout.PAGE_BYTES);
        if (range != null) {
            batch.addRead(range, consumer);
            return;
        }
        try {
            MemorySegment page = PAGE_BUFFERS.get();
            file.readBytes(position, page);
            consumer.accept(page);
        } catch (IOException _) {
            isDamaged = true;
        }
    }

    public void expireRecords(long nowNanos) {
        cache.expireRecords(nowNanos);
    }

    @Override
    public void close() {
        cache.close();
        file.close();
    }

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record OverlaidReader(RowGroupReader stored, RecordLayout layout, int[] rowIndexes, byte[] records)
            implements RowGroupReader {
        @Override
        public @Nullable EncodedColumn findColumn(int columnId) {
            EncodedColumn column = stored.findColumn(columnId);
            return column instanceof FileColumnReader reader
                    ? layout.overlayColumn(reader, rowIndexes, records)
                    : column;
        }

        @Override
        public int getSchemaVersion() {
            return stored.getSchemaVersion();
        }

        @Override
        public void close() {}
    }
}
