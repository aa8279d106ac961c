package io.livemirror.storage.secondary;

import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.file.SequentialReader;
import io.livemirror.storage.memory.ReferenceCounted;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The immutable (code, row id) entries of one range of row ids, sorted by code, on the heap or in a local file. Thread-safe.
 *
 * <p>A page is a word with its entry count and code width, and then bit-packed entries: the code minus the page's first, and the row id
 * minus the run's first. The pages' first codes are on the heap, so a search reads one page.
 */
public final class EntryRun extends ReferenceCounted {
    static final int PAGE_WORD_COUNT = PagedRange.PAGE_BYTES / Long.BYTES;

    private final Extent extent;
    private final int rowIdBits;
    private final long entryCount;

    /** The first code of each page, and then the last code of the run. */
    private final long[] pageCodes;

    private final long[][] heapPages;
    private final @Nullable RunFile file;

    /** @param minTimestamp the run can lack the rows that are deleted at this timestamp, so it serves no earlier snapshot */
    public record Extent(long firstRowId, long endRowId, long minTimestamp) {
        int countRowIdBits() {
            return Long.SIZE - Long.numberOfLeadingZeros(endRowId - firstRowId);
        }
    }

    record RunFile(CheckedFile content, PagedRange pages) {}

    EntryRun(Extent extent, long entryCount, long[] pageCodes, long[][] heapPages, @Nullable RunFile file) {
        this.extent = extent;
        this.entryCount = entryCount;
        this.pageCodes = pageCodes;
        this.heapPages = heapPages;
        this.file = file;
        rowIdBits = extent.countRowIdBits();
    }

    public Extent getExtent() {
        return extent;
    }

    public long getEntryCount() {
        return entryCount;
    }

    public long getByteCount() {
        return file != null
                ? file.pages.getByteSize()
                : Arrays.stream(heapPages)
                        .mapToLong(page -> (long) page.length * Long.BYTES)
                        .sum();
    }

    public boolean isOnHeap() {
        return file == null;
    }

    /** Adds the row ids of the codes from {@code minCode} through {@code maxCode}. Returns false once {@code rowIds} would exceed {@code maxCount}. */
    boolean collectRowIds(long minCode, long maxCode, LongArrayList rowIds, int maxCount) {
        int pageCount = pageCodes.length - 1;
        if (pageCount == 0 || maxCode < pageCodes[0] || minCode > pageCodes[pageCount]) {
            return true;
        }
        int page = findLastPageBefore(minCode);
        if (pageCodes[page + 1] <= maxCode
                && (findLastPageBefore(maxCode == Long.MAX_VALUE ? maxCode : maxCode + 1) - page - 1L)
                                * (entryCount / pageCount)
                        > maxCount) {
            return false;
        }
        for (; page < pageCount && pageCodes[page] <= maxCode; page++) {
            if (file != null) {
                var _ = file.pages.referencePage((long) page * PagedRange.PAGE_BYTES);
            }
            long header = readWord(page, 0);
            int count = (int) header;
            int codeBits = (int) (header >>> Integer.SIZE);
            int entryBits = codeBits + rowIdBits;
            for (int entry = findFirstEntry(page, count, codeBits, minCode);
                    entry < count && pageCodes[page] + readBits(page, entry * entryBits, codeBits) <= maxCode;
                    entry++) {
                rowIds.addLong(extent.firstRowId + readBits(page, entry * entryBits + codeBits, rowIdBits));
            }
            if (rowIds.size() > maxCount) {
                return false;
            }
        }
        return true;
    }

    private int findLastPageBefore(long code) {
        int low = 0;
        for (int length = pageCodes.length - 1; length > 1; length -= length >>> 1) {
            low += pageCodes[low + (length >>> 1)] < code ? length >>> 1 : 0;
        }
        return low;
    }

    /** Hashes are evenly spread, so the first two probes are on either side of an interpolated position. */
    private int findFirstEntry(int page, int count, int codeBits, long minCode) {
        long firstCode = pageCodes[page];
        int estimate = (int) (((double) minCode - (double) firstCode)
                / ((double) pageCodes[page + 1] - (double) firstCode + 1)
                * count);
        int low = 0;
        int high = minCode <= firstCode ? 0 : count;
        for (int probe = 0; low < high; probe++) {
            int middle =
                    probe < 2 ? Math.clamp(estimate + (probe == 0 ? -16L : 16L), low, high - 1) : (low + high) >>> 1;
            if (firstCode + readBits(page, middle * (codeBits + rowIdBits), codeBits) < minCode) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long readBits(int page, int position, int bitCount) {
        if (file != null && bitCount <= Long.SIZE - Byte.SIZE) {
            long offset = (long) page * PagedRange.PAGE_BYTES + Long.BYTES + position / Byte.SIZE;
            return extractBits(file.pages.readLong(offset), 0, position % Byte.SIZE, bitCount);
        }
        int word = 1 + (position >>> 6);
        return extractBits(readWord(page, word), readWord(page, word + 1), position, bitCount);
    }

    private static long extractBits(long word, long nextWord, int position, int bitCount) {
        return (word >>> position | nextWord << 1 << ~position) & (-1L >>> -bitCount);
    }

    private long readWord(int page, int word) {
        return file == null
                ? heapPages[page][word]
                : file.pages.readLong(((long) page * PAGE_WORD_COUNT + word) * Long.BYTES);
    }

    @Override
    protected void freeResources() {
        if (file != null) {
            file.pages.releasePages();
            file.content.close();
        }
    }

    /** Reads the entries in order, without using the buffer pool. */
    final class Cursor implements AutoCloseable {
        private final @Nullable SequentialReader reader = file == null ? null : new SequentialReader(file.pages);
        private long[] words = new long[file == null ? 0 : PAGE_WORD_COUNT];
        private int page = -1;
        private int codeBits;
        private int position;
        private int endPosition;
        long code;
        long rowId;

        boolean advanceEntry() {
            if (position == endPosition && !advancePage()) {
                return false;
            }
            code = pageCodes[page] + readNextBits(codeBits);
            rowId = extent.firstRowId + readNextBits(rowIdBits);
            return true;
        }

        private long readNextBits(int bitCount) {
            long bits = extractBits(words[position >>> 6], words[(position >>> 6) + 1], position, bitCount);
            position += bitCount;
            return bits;
        }

        private boolean advancePage() {
            if (++page == pageCodes.length - 1) {
                return false;
            }
            if (reader == null) {
                words = heapPages[page];
            } else {
                for (int word = 0; word < PAGE_WORD_COUNT; word++) {
                    words[word] = reader.readLong(((long) page * PAGE_WORD_COUNT + word) * Long.BYTES);
                }
            }
            codeBits = (int) (words[0] >>> Integer.SIZE);
            position = Long.SIZE;
            endPosition = position + (int) words[0] * (codeBits + rowIdBits);
            return true;
        }

        @Override
        public void close() {
            if (reader != null) {
                reader.close();
            }
        }
    }
}
