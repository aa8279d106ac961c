package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.RecordLayout;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.object.RowCopyFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A local, row-major copy of the columns of one data file that cached aggregates read. Subtracting a deleted row then takes one
 * disk read, and not one per column. It is only a cache: after any failure, readers use the data file. Thread-safe.
 */
public final class RowCopy implements AutoCloseable {
    private static final ThreadLocal<MemorySegment> PAGE_BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(RecordLayout.PAGE_BYTES));

    private final Supplier<@Nullable RecordLayout> layoutFactory;
    private final ReadableFile file;
    private final RowCopyFiles files;
    private volatile @Nullable RecordLayout cachedLayout;
    private volatile boolean isDamaged;

    /** Takes over {@code file}. Its layout reads the data file's directories, so it is created on first use. */
    public RowCopy(Supplier<@Nullable RecordLayout> layoutFactory, ReadableFile file, RowCopyFiles files) {
        this.layoutFactory = layoutFactory;
        this.file = file;
        this.files = files;
    }

    /** Returns the key of a row group's copy in {@link RowCopyFiles}. */
    public static String formatKey(int sourceId, int tableId, RowGroup group) {
        return sourceId + "-" + tableId + "-" + group.getFirstRowId() + "-"
                + group.getData().getByteSize();
    }

    /** Gives restored row groups the copies of an earlier process, and passes the columns of each to {@code listener}. */
    public static void adoptEarlierCopies(
            RowCopyFiles files, int sourceId, int tableId, List<RowGroup> groups, Consumer<List<Integer>> listener) {
        for (RowGroup group : groups) {
            if (group.getData() instanceof FileData data) {
                files.adoptFile(formatKey(sourceId, tableId, group), (file, columnIds) -> {
                    data.replaceRowCopy(
                            new RowCopy(() -> data.tryCreateRecordLayout(columnIds), file, files), columnIds);
                    listener.accept(columnIds);
                });
            }
        }
    }

    public boolean isDamaged() {
        return isDamaged;
    }

    /** Adds the reads of the ascending {@code rowIndexes} to {@code batch}. The result is usable once those have run. */
    public @Nullable Records requestRecords(int[] rowIndexes, ReadBatch batch) {
        RecordLayout layout = cachedLayout == null ? layoutFactory.get() : cachedLayout;
        cachedLayout = layout;
        if (layout == null) {
            isDamaged = true;
            return null;
        }
        Records records = new Records(layout, rowIndexes);
        for (int index = 0; index < rowIndexes.length; ) {
            int from = index++;
            long position = layout.getPagePosition(rowIndexes[from]);
            while (index < rowIndexes.length && layout.getPagePosition(rowIndexes[index]) == position) {
                index++;
            }
            int to = index;
            requestPage(position, batch, page -> records.copyFromPage(position, page, from, to));
        }
        return records;
    }

    /** The records of some rows. For one thread. */
    public final class Records {
        private final RecordLayout recordLayout;
        private final int[] rowIndexes;
        private final byte[] bytes;
        private int copiedCount;

        private Records(RecordLayout recordLayout, int[] rowIndexes) {
            this.recordLayout = recordLayout;
            this.rowIndexes = rowIndexes;
            bytes = new byte[rowIndexes.length * recordLayout.getRecordBytes() + Long.BYTES];
        }

        private void copyFromPage(long position, MemorySegment page, int from, int to) {
            if (recordLayout.isPageValid(position, page)) {
                int recordBytes = recordLayout.getRecordBytes();
                for (int index = from; index < to; index++) {
                    MemorySegment.copy(
                            page,
                            Layouts.BYTE,
                            recordLayout.getRecordOffset(rowIndexes[index]),
                            bytes,
                            index * recordBytes,
                            recordBytes);
                }
                copiedCount += to - from;
            }
        }

        /** Returns a view of {@code reader} that gathers the rows from these records. It need not be closed. */
        public RowGroupReader overlayReader(RowGroupReader reader) {
            if (copiedCount < rowIndexes.length) {
                isDamaged = true;
                return reader;
            }
            return new OverlaidReader(reader, recordLayout, rowIndexes, bytes);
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

    @Override
    public void close() {
        files.releaseFile(file);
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
