package io.livemirror.query;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.storage.rowgroup.Bitmaps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The visibility bitmaps of one table in a scan worker's fragment. A source can have a gigabyte of them, so they are fetched in windows of
 * consecutive parts just ahead of the scan, and dropped behind it. A dropped window can be fetched again. Thread-safe.
 */
final class RemoteVisibility {
    private static final int WINDOW_WORD_COUNT = 1 << 15;
    private static final int MAX_WINDOW_PART_COUNT = 512;
    private static final int PREFETCHED_WINDOW_COUNT = 2;
    /** A listed part, its view and its morsel. */
    private static final int PART_HEAP_BYTES = 300;

    private final List<RemotePins.ListedPart> parts;
    private final List<Window> windows = new ArrayList<>();
    private final int[] windowIndexes;
    /** The windows that are requested or in use, the oldest first. */
    private final SequencedSet<Window> heldWindows = new LinkedHashSet<>();

    private final int maxHeldCount;
    private final MemoryReservation memory;

    /** The parts from {@code start} to before {@code end}, which have one session. */
    private static final class Window {
        final int start;
        int end;
        /** The words that a scan copies, unless it prunes some. */
        int scannedWordCount;

        boolean wasRequested;

        @Nullable
        Fetch fetch;

        Window(int start) {
            this.start = start;
        }
    }

    private static final class Fetch {
        final PinClient.Request request;
        int copiedWordCount;
        volatile @Nullable List<ByteBuffer> bitmaps;

        Fetch(PinClient.Request request) {
            this.request = request;
        }
    }

    /** If the fragment {@code releasesSources} as it passes them, a window has only one. */
    RemoteVisibility(List<RemotePins.ListedPart> parts, boolean releasesSources, OperatorContext context) {
        this.parts = parts;
        windowIndexes = new int[parts.size()];
        // Each thread of a co-located join scans another source.
        maxHeldCount = (1 + PREFETCHED_WINDOW_COUNT) * (1 + context.getParallelism());
        memory = context.createReservation();
        for (int position = 0; position < parts.size(); position++) {
            if (windows.isEmpty() || !canExtend(windows.getLast(), position, releasesSources)) {
                windows.add(new Window(position));
            }
            RemotePart part = parts.get(position).part();
            windows.getLast().end = position + 1;
            windows.getLast().scannedWordCount +=
                    Bitmaps.countWords(part.rowCount() - (part.firstRow() & ~EncodedColumn.BLOCK_MASK));
            windowIndexes[position] = windows.size() - 1;
        }
    }

    private boolean canExtend(Window window, int position, boolean releasesSources) {
        return (!releasesSources
                        || parts.get(position).part().sourceId()
                                == parts.get(window.start).part().sourceId())
                && window.scannedWordCount < WINDOW_WORD_COUNT
                && position - window.start < MAX_WINDOW_PART_COUNT
                && parts.get(position).session().equals(parts.get(window.start).session());
    }

    /** Implements {@link RowGroupView#copyVisibility} for the part at {@code position}. */
    void copyWords(int position, int firstWordIndex, int wordCount, long[] target) {
        Fetch fetch = useWindow(windowIndexes[position], wordCount);
        List<ByteBuffer> bitmaps = fetch.bitmaps;
        if (bitmaps == null) {
            bitmaps = FragmentCodec.readParts(fetch.request.waitForReply());
            fetch.bitmaps = bitmaps;
        }
        VisibilityCodec.decodeWords(
                bitmaps.get(position - windows.get(windowIndexes[position]).start), firstWordIndex, wordCount, target);
    }

    private synchronized Fetch useWindow(int windowIndex, int wordCount) {
        Window window = windows.get(windowIndex);
        Fetch fetch = window.fetch != null ? window.fetch : requestWindow(window);
        for (Window next :
                windows.subList(windowIndex + 1, Math.min(windows.size(), windowIndex + 1 + PREFETCHED_WINDOW_COUNT))) {
            if (!next.wasRequested) {
                requestWindow(next);
            }
        }
        fetch.copiedWordCount += wordCount;
        if (fetch.copiedWordCount >= window.scannedWordCount) {
            heldWindows.remove(window);
            window.fetch = null;
        }
        return fetch;
    }

    private Fetch requestWindow(Window window) {
        // Without memory, only the oldest window goes. The scan needs the others to advance.
        if (heldWindows.size() > PREFETCHED_WINDOW_COUNT
                && (heldWindows.size() >= maxHeldCount
                        || !memory.tryResize((long) PART_HEAP_BYTES * parts.size()
                                + (heldWindows.size() + 1L) * WINDOW_WORD_COUNT * Long.BYTES))) {
            heldWindows.removeFirst().fetch = null;
        }
        ByteBuffer body = ByteBuffer.allocate(2 * Integer.BYTES * (window.end - window.start));
        parts.subList(window.start, window.end)
                .forEach(part -> body.putInt(part.partIndex()).putInt(ExportedPins.VISIBILITY_ID));
        Fetch fetch = new Fetch(parts.get(window.start).session().sendRequest(MessageType.PIN_READ, body.flip()));
        window.fetch = fetch;
        window.wasRequested = true;
        heldWindows.add(window);
        return fetch;
    }
}
