package io.livemirror.storage.rowgroup;

import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.buffer.RecordCache;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.RecordLayout;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.object.RowCopyFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A local, row-major copy of the columns of one data file that cached aggregates read. Subtracting a deleted row then takes one
 * page, and not a block of each column. The pool keeps the pages that are used often. A copy is only a cache: after any failure,
 * readers use the data file. Thread-safe.
 */
public final class RowCopy implements AutoCloseable {
    private static final ThreadLocal<MemorySegment> PAGE_BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(RecordLayout.PAGE_BYTES));

    private static final AtomicLong NEXT_ID = new AtomicLong(1);

    private final long id = NEXT_ID.getAndIncrement();
    private final Supplier<@Nullable RecordLayout> layoutFactory;
    private final ReadableFile file;
    private final RowCopyFiles files;
    private volatile @Nullable Pages cachedPages;
    private volatile boolean isDamaged;

    private record Pages(RecordLayout layout, BufferTable buffers) {}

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

    /**
     * Adds the reads of the ascending {@code rowIndexes} to {@code batch}. The result is usable once those have run.
     *
     * @param cachesRecords whether the pool should keep each record that is read from the file
     */
    public @Nullable Records requestRecords(int[] rowIndexes, boolean cachesRecords, ReadBatch batch) {
        Pages pages = findPages();
        if (pages == null) {
            isDamaged = true;
            return null;
        }
        RecordLayout layout = pages.layout;
        Records records = new Records(
                layout, rowIndexes, cachesRecords && layout.getRecordBytes() <= RecordCache.MAX_RECORD_BYTES);
        for (int index = 0; index < rowIndexes.length; ) {
            int from = index++;
            long position = layout.getPagePosition(rowIndexes[from]);
            while (index < rowIndexes.length && layout.getPagePosition(rowIndexes[index]) == position) {
                index++;
            }
            if (!tryCopyFromPool(pages, position, records, from, index) && !records.tryCopyFromCache(from, index)) {
                requestPage(pages, position, records, from, index, batch);
            }
        }
        return records;
    }

    private @Nullable Pages findPages() {
        Pages pages = cachedPages;
        if (pages == null) {
            RecordLayout layout = layoutFactory.get();
            pages = layout == null ? null : new Pages(layout, new BufferTable(layout.getPageCount()));
            cachedPages = pages;
        }
        return pages;
    }

    /** The records of some rows. For one thread. */
    public final class Records {
        private final RecordLayout recordLayout;
        private final int[] rowIndexes;
        private final byte[] bytes;
        private final boolean cachesRecords;
        private int copiedCount;

        private Records(RecordLayout recordLayout, int[] rowIndexes, boolean cachesRecords) {
            this.cachesRecords = cachesRecords;
            this.recordLayout = recordLayout;
            this.rowIndexes = rowIndexes;
            bytes = new byte[rowIndexes.length * recordLayout.getRecordBytes() + Long.BYTES];
        }

        private void copyFromPage(MemorySegment page, int from, int to) {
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

        private boolean tryCopyFromCache(int from, int to) {
            RecordCache cache = recordLayout.getPool().getRecordCache();
            int recordBytes = recordLayout.getRecordBytes();
            for (int index = from; index < to; index++) {
                if (!cache.tryReadRecord(getCacheKey(index), bytes, index * recordBytes, recordBytes)) {
                    return false;
                }
            }
            copiedCount += to - from;
            return true;
        }

        private void addToCache(int from, int to) {
            int recordBytes = recordLayout.getRecordBytes();
            for (int index = from; index < to; index++) {
                recordLayout
                        .getPool()
                        .getRecordCache()
                        .addRecord(getCacheKey(index), bytes, index * recordBytes, recordBytes);
            }
        }

        private long getCacheKey(int index) {
            return id << Integer.SIZE | rowIndexes[index];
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

    private static int getPageIndex(long position) {
        return (int) (position / RecordLayout.PAGE_BYTES);
    }

    private static boolean tryCopyFromPool(Pages pages, long position, Records records, int from, int to) {
        int pageIndex = getPageIndex(position);
        long address = pages.buffers.tryPin(pageIndex);
        if (address == 0) {
            return false;
        }
        try {
            pages.layout.getPool().recordAccess(pages.buffers, pageIndex, BufferPool.Access.BLOCK);
            records.copyFromPage(NativeMemory.getSegment(address, RecordLayout.PAGE_BYTES), from, to);
            return true;
        } finally {
            pages.buffers.releasePin(pageIndex);
        }
    }

    private void requestPage(Pages pages, long position, Records records, int from, int to, ReadBatch batch) {

        LocalRange range = file.findUncachedRange(position, position + RecordLayout.PAGE_BYTES);
        if (range != null) {
            batch.addRead(range, page -> acceptPage(pages, position, page, records, from, to));
            return;
        }
        try {
            MemorySegment page = PAGE_BUFFERS.get();
            file.readBytes(position, page);
            acceptPage(pages, position, page, records, from, to);
        } catch (IOException _) {
            isDamaged = true;
        }
    }

    private static void acceptPage(Pages pages, long position, MemorySegment page, Records records, int from, int to) {
        if (pages.layout.isPageValid(position, page)) {
            records.copyFromPage(page, from, to);
            if (records.cachesRecords) {
                records.addToCache(from, to);
            }
            offerToPool(pages, getPageIndex(position), page);
        }
    }

    private static void offerToPool(Pages pages, int pageIndex, MemorySegment page) {
        BufferPool pool = pages.layout.getPool();
        int previousScore = pool.recordAccess(pages.buffers, pageIndex, BufferPool.Access.BLOCK);
        if (pool.admitsReusedPage(previousScore)) {
            try (BufferAllocation allocation = pool.allocateBlocks(previousScore, page.byteSize())) {
                allocation.publishBuffer(
                        pages.buffers, pageIndex, allocation.getMemory().copyFrom(page));
            }
        }
    }

    @Override
    public void close() {
        Pages pages = cachedPages;
        if (pages != null) {
            pages.buffers.markClosed();
        }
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
