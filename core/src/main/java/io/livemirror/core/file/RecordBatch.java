package io.livemirror.core.file;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.io.ReadableFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the records of any number of files, with all disk reads in flight together. Ascending rows in adjacent pages share a read.
 * A record that cannot be read is skipped. Its caller then reads the columns, which reports a damaged file. For one thread.
 */
public final class RecordBatch {
    private static final int MAX_MERGED_BYTES = 16 << 10;

    private final List<Read> reads = new ArrayList<>();
    private final RecordPages pages = new RecordPages();

    private record Request(int rowIndex, Consumer<RowRecord> consumer) {}

    private final class Read {
        final RowRecords records;
        final long start;
        final int firstRowIndex;
        final List<Request> requests = new ArrayList<>(1);
        long end;
        long appendedEnd;
        boolean isCached;
        boolean isComplete;

        Read(RowRecords records, RowRecords.Location location) {
            this.records = records;
            start = location.start();
            end = location.end();
            firstRowIndex = location.firstRowIndex();
        }

        @SuppressWarnings("ReferenceEquality")
        boolean acceptsRow(RowRecords otherRecords, int rowIndex, RowRecords.Location location) {
            return records == otherRecords
                    && rowIndex > requests.getLast().rowIndex
                    && rowIndex >>> EncodedColumn.BLOCK_SHIFT == firstRowIndex >>> EncodedColumn.BLOCK_SHIFT
                    && location.start() <= end
                    && location.end() - start <= MAX_MERGED_BYTES;
        }

        void requestPages(ReadBatch batch) {
            if (records.pooledPages != null && records.pooledPages.tryCopyPages(start, end, pages)) {
                deliverRecords();
                return;
            }
            ReadableFile file = records.content.file();
            LocalRange range = file.findUncachedRange(start, end);
            isCached = range == null && file.isLocalRange(start, end);
            if (range != null && end - start <= ReadBatch.MAX_READ_BYTES) {
                batch.addRead(range, this::acceptPages);
            } else if (!isCached) {
                file.requestRange(start, end);
            }
        }

        private void acceptPages(MemorySegment content) {
            if (RecordPages.areValid(records.seed, start, content)) {
                resetPages();
                appendPages(content);
                deliverRecords();
            }
        }

        void readPages() {
            try {
                if (!isCached) {
                    records.content.loadRange(start, end);
                }
                resetPages();
                records.readPages(start, end, this::appendPages);
            } catch (LivemirrorException e) {
                skipOrThrow(records, e);
                return;
            }
            deliverRecords();
        }

        private void resetPages() {
            pages.reset();
            appendedEnd = start;
        }

        private void appendPages(MemorySegment content) {
            pages.appendPages(content);
            if (records.pooledPages != null) {
                records.pooledPages.offerPages(appendedEnd, content);
            }
            appendedEnd += content.byteSize();
        }

        private void deliverRecords() {
            isComplete = true;
            int nextRowIndex = firstRowIndex;
            for (Request request : requests) {
                request.consumer.accept(records.takeRecord(pages, request.rowIndex - nextRowIndex, request.rowIndex));
                nextRowIndex = request.rowIndex + 1;
            }
        }
    }

    /** Makes {@link #runReads} pass the record of a row to {@code consumer}, which must not wait for the disk. */
    public void addRow(RowRecords records, int rowIndex, Consumer<RowRecord> consumer) {
        try {
            RowRecords.Location location = records.locateRecord(rowIndex);
            if (reads.isEmpty() || !reads.getLast().acceptsRow(records, rowIndex, location)) {
                reads.add(new Read(records, location));
            }
            reads.getLast().end = location.end();
            reads.getLast().requests.add(new Request(rowIndex, consumer));
        } catch (LivemirrorException e) {
            skipOrThrow(records, e);
        }
    }

    private static void skipOrThrow(RowRecords records, LivemirrorException error) {
        if (!(error instanceof UnreadableFileException) && error.getSqlState() != SqlState.IO_ERROR) {
            throw error;
        }
        records.markFailedRead();
    }

    public int getReadCount() {
        return reads.size();
    }

    public void runReads() {
        try {
            ReadBatch batch = new ReadBatch();
            reads.forEach(read -> read.requestPages(batch));
            batch.runReads();
            for (Read read : reads) {
                if (!read.isComplete) {
                    read.readPages();
                }
            }
        } finally {
            reads.clear();
        }
    }
}
