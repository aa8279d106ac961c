package io.livemirror.execution.scan;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.scan.TableScans.Morsel;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders a scan that reads from the disk, so that concurrent scans of the same columns share their reads. A scan announces the rows that it
 * starts by itself. The others read those next, while their blocks are in the buffer pool, continue after them, and wrap around at the
 * end. The pool may not hold a morsel for each thread, so such scans advance by segments of morsels. See
 * journal/decisions/shared-reads.md. Thread-safe.
 */
final class SharedScanOrder {
    private static final int SEGMENTS_PER_MORSEL = 8;
    private static final int SEGMENT_ROW_COUNT = 16 * EncodedColumn.BLOCK_ROW_COUNT;

    /** The blocks of older announcements have left the pool. */
    private static final int ANNOUNCEMENT_COUNT = 64;

    private static final AtomicReferenceArray<@Nullable Announcement> ANNOUNCEMENTS =
            new AtomicReferenceArray<>(ANNOUNCEMENT_COUNT);
    private static final AtomicLong NEXT_SEQUENCE = new AtomicLong();

    private final Object scanId = new Object();
    private final int tableId;
    private final List<Integer> columnIds;
    private final List<Morsel> morsels;
    private final Runnable sharingListener;
    private final BitSet takenSegments = new BitSet();
    private Map<RowGroupKey, List<Integer>> morselIndexesByRowGroup = Map.of();
    private int nextSegmentIndex;
    private boolean hasConcurrentScan;
    /** How many of the latest announcements seem to be in the pool. The oldest of them is read first, before it leaves. */
    private int cachedAnnouncementCount = 1;

    private final AtomicLong coldReadCount = new AtomicLong();
    private volatile List<Integer> coldColumnIds = List.of();

    private record RowGroupKey(int sourceId, long firstRowId) {}

    private record Announcement(
            Object scanId,
            int tableId,
            List<Integer> columnIds,
            RowGroupKey rowGroup,
            int fromRow,
            int toRow,
            AtomicBoolean isFollowed) {}

    private record Segments(Morsel rows, int count, boolean wasAnnounced) {}

    /** {@code sharingListener} runs whenever another scan reads the same columns. */
    SharedScanOrder(int tableId, List<Integer> columnIds, List<Morsel> morsels, Runnable sharingListener) {
        this.tableId = tableId;
        this.columnIds = columnIds;
        this.morsels = morsels;
        this.sharingListener = sharingListener;
    }

    /** Records the columns that a morsel has read from the disk. The order is ascending until the first call. */
    void recordDiskReads(List<Integer> readColumnIds) {
        coldColumnIds = readColumnIds;
        coldReadCount.incrementAndGet();
    }

    /** Passes as many segments as a morsel has to {@code scanner}. After one call per morsel, each row has been passed once. */
    void scanNextRows(Consumer<Morsel> scanner) {
        for (int remainingCount = SEGMENTS_PER_MORSEL; remainingCount > 0; ) {
            Segments segments = takeSegments(remainingCount);
            remainingCount -= segments.count;
            if (segments.rows.fromRow() < segments.rows.toRow()) {
                long previousReadCount = coldReadCount.get();
                scanner.accept(segments.rows);
                if (segments.wasAnnounced) {
                    recordAnnouncedRead(coldReadCount.get() == previousReadCount);
                }
            }
        }
    }

    private synchronized void recordAnnouncedRead(boolean wasCached) {
        cachedAnnouncementCount = Math.clamp(
                wasCached ? cachedAnnouncementCount + 1 : cachedAnnouncementCount / 2, 1, ANNOUNCEMENT_COUNT);
    }

    private synchronized Segments takeSegments(int maxCount) {
        int announcedIndex = coldColumnIds.isEmpty() ? -1 : findAnnouncedSegment();
        int startIndex = announcedIndex >= 0 ? announcedIndex : takenSegments.nextClearBit(nextSegmentIndex);
        startIndex = startIndex < morsels.size() * SEGMENTS_PER_MORSEL ? startIndex : takenSegments.nextClearBit(0);
        int endIndex = startIndex + 1;
        while (!hasConcurrentScan
                && endIndex - startIndex < maxCount
                && endIndex % SEGMENTS_PER_MORSEL != 0
                && !takenSegments.get(endIndex)) {
            endIndex++;
        }
        takenSegments.set(startIndex, endIndex);
        nextSegmentIndex = endIndex;
        Morsel rows = getRows(startIndex, endIndex);
        if (announcedIndex < 0 && !coldColumnIds.isEmpty() && rows.fromRow() < rows.toRow()) {
            ANNOUNCEMENTS.set(
                    Math.floorMod(NEXT_SEQUENCE.getAndIncrement(), ANNOUNCEMENT_COUNT),
                    new Announcement(
                            scanId,
                            tableId,
                            coldColumnIds,
                            getKey(rows),
                            rows.fromRow(),
                            rows.toRow(),
                            new AtomicBoolean()));
        }
        if (hasConcurrentScan) {
            sharingListener.run();
        }
        return new Segments(rows, endIndex - startIndex, announcedIndex >= 0);
    }

    /** Returns an announced segment that this scan still needs, or -1. Sets {@link #hasConcurrentScan}. */
    private int findAnnouncedSegment() {
        hasConcurrentScan = false;
        long endSequence = NEXT_SEQUENCE.get();
        for (int rank = 0; rank < ANNOUNCEMENT_COUNT; rank++) {
            int age = rank < cachedAnnouncementCount ? cachedAnnouncementCount - rank : rank + 1;
            Announcement announcement = ANNOUNCEMENTS.get(Math.floorMod(endSequence - age, ANNOUNCEMENT_COUNT));
            if (announcement != null && announcement.scanId.equals(scanId)) {
                hasConcurrentScan |= announcement.isFollowed.get();
            } else if (announcement != null
                    && announcement.tableId == tableId
                    && !Collections.disjoint(announcement.columnIds, columnIds)) {
                hasConcurrentScan = true;
                int index = findSegment(announcement);
                if (index >= 0) {
                    announcement.isFollowed.set(true);
                    return index;
                }
            }
        }
        return -1;
    }

    private int findSegment(Announcement announcement) {
        if (morselIndexesByRowGroup.isEmpty()) {
            morselIndexesByRowGroup = IntStream.range(0, morsels.size())
                    .boxed()
                    .collect(Collectors.groupingBy(index -> getKey(morsels.get(index))));
        }
        for (int morselIndex : morselIndexesByRowGroup.getOrDefault(announcement.rowGroup, List.of())) {
            int endIndex = (morselIndex + 1) * SEGMENTS_PER_MORSEL;
            for (int index = takenSegments.nextClearBit(endIndex - SEGMENTS_PER_MORSEL);
                    index < endIndex;
                    index = takenSegments.nextClearBit(index + 1)) {
                int fromRow = getRows(index, index + 1).fromRow();
                if (fromRow >= announcement.fromRow && fromRow < announcement.toRow) {
                    return index;
                }
            }
        }
        return -1;
    }

    /** Returns consecutive segments of one morsel. Its last segment has all remaining rows, and any can be empty. */
    private Morsel getRows(int startIndex, int endIndex) {
        Morsel morsel = morsels.get(startIndex / SEGMENTS_PER_MORSEL);
        return new Morsel(
                morsel.rowGroupIndex(),
                morsel.source(),
                morsel.view(),
                getStartRow(morsel, startIndex),
                endIndex % SEGMENTS_PER_MORSEL == 0 ? morsel.toRow() : getStartRow(morsel, endIndex));
    }

    private static int getStartRow(Morsel morsel, int segmentIndex) {
        return Math.min(morsel.toRow(), morsel.fromRow() + segmentIndex % SEGMENTS_PER_MORSEL * SEGMENT_ROW_COUNT);
    }

    private static RowGroupKey getKey(Morsel morsel) {
        return new RowGroupKey(morsel.source().id(), morsel.view().getLocation().firstRowId());
    }
}
