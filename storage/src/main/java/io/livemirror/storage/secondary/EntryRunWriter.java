package io.livemirror.storage.secondary;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Writes an {@link EntryRun}. Its pages stay on the heap unless they exceed {@code maxHeapBytes}. */
public final class EntryRunWriter implements AutoCloseable {
    /** A page also has a header, and a last word that lets every field be read as two words. */
    private static final int PAGE_BITS = (EntryRun.PAGE_WORD_COUNT - 2) * Long.SIZE;

    private static final int FILTERED_ENTRY_COUNT = 1024;

    private final SourceObjects objects;
    private final long maxHeapBytes;
    private final EntryRun.Extent extent;
    private final int rowIdBits;
    private final PairArray pending = new PairArray(256);
    private final LongArrayList pageCodes = new LongArrayList();
    private final List<long[]> heapPages = new ArrayList<>();
    private @Nullable ObjectOutput output;
    private long entryCount;
    private long lastCode;

    public EntryRunWriter(SourceObjects objects, long maxHeapBytes, EntryRun.Extent extent) {
        this.objects = objects;
        this.maxHeapBytes = maxHeapBytes;
        this.extent = extent;
        rowIdBits = extent.countRowIdBits();
    }

    /** Sorts (code, row id) pairs, and returns their run. */
    public EntryRun writeEntries(PairArray entries) throws IOException {
        entries.sortByKey();
        for (int index = 0; index < entries.getSize(); index++) {
            addEntry(entries.getKey(index), entries.getValue(index));
        }
        return finishRun();
    }

    /** Returns the run of those entries of {@code runs} whose row ids {@code filter} accepts. */
    public EntryRun mergeRuns(List<EntryRun> runs, LongPredicate filter) throws IOException {
        List<EntryRun.Cursor> opened =
                runs.stream().map(run -> run.new Cursor()).toList();
        try {
            EntryRun.Cursor[] cursors =
                    opened.stream().filter(EntryRun.Cursor::advanceEntry).toArray(EntryRun.Cursor[]::new);
            PairArray entries = new PairArray(FILTERED_ENTRY_COUNT);
            for (int cursorCount = cursors.length; cursorCount > 0; entries.clear()) {
                cursorCount = mergeEntries(cursors, cursorCount, entries);
                // A separate loop lets the cache misses of the filter overlap.
                for (int index = 0; index < entries.getSize(); index++) {
                    if (filter.test(entries.getValue(index))) {
                        addEntry(entries.getKey(index), entries.getValue(index));
                    }
                }
            }
        } finally {
            opened.forEach(EntryRun.Cursor::close);
        }
        return finishRun();
    }

    /** Moves the next entries to {@code target}, and returns how many leading {@code cursors} have more. */
    private static int mergeEntries(EntryRun.Cursor[] cursors, int cursorCount, PairArray target) {
        long[] codes = new long[cursorCount];
        Arrays.setAll(codes, index -> cursors[index].code);
        int count = cursorCount;
        while (count > 0 && target.getSize() < FILTERED_ENTRY_COUNT) {
            int lowest = 0;
            long code = codes[0];
            for (int index = 1; index < count; index++) {
                lowest = codes[index] < code ? index : lowest;
                code = Math.min(code, codes[index]);
            }
            target.addPair(code, cursors[lowest].rowId);
            if (!cursors[lowest].advanceEntry()) {
                cursors[lowest] = cursors[--count];
            }
            codes[lowest] = cursors[lowest].code;
        }
        return count;
    }

    private void addEntry(long code, long rowId) throws IOException {
        if (pending.getSize() > 0 && (pending.getSize() + 1) * (countCodeBits(code) + rowIdBits) > PAGE_BITS) {
            writePage();
        }
        pending.addPair(code, rowId);
    }

    private int countCodeBits(long maxCode) {
        return Long.SIZE - Long.numberOfLeadingZeros((maxCode - pending.getKey(0)) | 1);
    }

    private void writePage() throws IOException {
        int count = pending.getSize();
        long firstCode = pending.getKey(0);
        lastCode = pending.getKey(count - 1);
        int codeBits = countCodeBits(lastCode);
        long[] words = new long[2 + Math.ceilDiv(count * (codeBits + rowIdBits), Long.SIZE)];
        words[0] = (long) codeBits << Integer.SIZE | count;
        for (int index = 0, position = Long.SIZE; index < count; index++, position += codeBits + rowIdBits) {
            writeBits(words, position, pending.getKey(index) - firstCode);
            writeBits(words, position + codeBits, pending.getValue(index) - extent.firstRowId());
        }
        pageCodes.addLong(firstCode);
        heapPages.add(words);
        entryCount += count;
        pending.clear();
        if (output == null && (long) heapPages.size() * PagedRange.PAGE_BYTES > maxHeapBytes) {
            output = objects.createOutput(DiskSpace.Use.TEMPORARY_FILES);
        }
        if (output != null) {
            for (long[] page : heapPages) {
                output.writeSegment(MemorySegment.ofArray(Arrays.copyOf(page, EntryRun.PAGE_WORD_COUNT)));
            }
            heapPages.clear();
        }
    }

    private static void writeBits(long[] words, int position, long value) {
        words[position >>> 6] |= value << position;
        words[(position >>> 6) + 1] |= value >>> 1 >>> ~position;
    }

    private EntryRun finishRun() throws IOException {
        if (pending.getSize() > 0) {
            writePage();
        }
        pageCodes.addLong(lastCode);
        EntryRun.RunFile file = null;
        if (output != null) {
            output.writeTrailer();
            file = objects.openLocally(output, "a local run of a secondary index", (content, pool) -> {
                PagedRange pages = ObjectEnvelope.openPayload(content, pool);
                return new EntryRun.RunFile(content, pages);
            });
        }
        return new EntryRun(extent, entryCount, pageCodes.toLongArray(), heapPages.toArray(long[][]::new), file);
    }

    @Override
    public void close() throws IOException {
        if (output != null) {
            output.close();
        }
    }
}
