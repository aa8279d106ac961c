package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Iterates over the records in consecutive pages of one block. A record can continue in later pages. For one thread. */
final class RecordPages {
    static final int PAGE_BYTES = NativeMemory.IO_PAGE_BYTES;
    /** A page starts with the offset of the first record that starts in it. */
    static final int PAYLOAD_OFFSET = Short.BYTES;

    static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;
    private static final int MAX_VARINT_BYTES = 5;

    /** Has the current record from {@link #recordStart} to {@link #recordEnd}. */
    byte[] data = {};

    int recordStart;
    int recordEnd;
    private int dataEnd;
    private boolean isStarted;

    /** Returns the checksum of the page at {@code position}, which a page of another file or position fails. */
    static int computeChecksum(int seed, long position, MemorySegment page) {
        return Checksums.computeChecksum(page.asSlice(0, CHECKSUM_OFFSET)) + seed + (int) (position / PAGE_BYTES);
    }

    static boolean areValid(int seed, long position, MemorySegment pages) {
        for (long offset = 0; offset < pages.byteSize(); offset += PAGE_BYTES) {
            if (pages.get(Layouts.INT, offset + CHECKSUM_OFFSET)
                    != computeChecksum(seed, position + offset, pages.asSlice(offset))) {
                return false;
            }
        }
        return true;
    }

    void reset() {
        recordEnd = 0;
        dataEnd = 0;
        isStarted = false;
    }

    /** Adds the next verified pages, and drops the current record. A record must start in the first page of all. */
    void appendPages(MemorySegment pages) {
        System.arraycopy(data, recordEnd, data, 0, dataEnd - recordEnd);
        dataEnd -= recordEnd;
        recordEnd = 0;
        int requiredBytes = Math.toIntExact(dataEnd + pages.byteSize() + MAX_VARINT_BYTES);
        if (data.length < requiredBytes) {
            data = Arrays.copyOf(data, requiredBytes + Math.max(dataEnd, PAGE_BYTES));
        }
        for (long offset = 0; offset < pages.byteSize(); offset += PAGE_BYTES) {
            int start = isStarted ? PAYLOAD_OFFSET : pages.get(Layouts.SHORT, offset);
            MemorySegment.copy(pages, Layouts.BYTE, offset + start, data, dataEnd, CHECKSUM_OFFSET - start);
            dataEnd += CHECKSUM_OFFSET - start;
            isStarted = true;
        }
    }

    /** Moves to the next record, or returns false if the pages so far lack a part of it. */
    boolean tryAdvanceRecord() {
        int position = recordEnd;
        while (position < dataEnd && data[position] < 0) {
            position++;
        }
        if (position >= dataEnd) {
            return false;
        }
        int end = position + 1 + RecordLayout.readVarint(data, recordEnd);
        if (end > dataEnd) {
            return false;
        }
        recordStart = position + 1;
        recordEnd = end;
        return true;
    }
}
