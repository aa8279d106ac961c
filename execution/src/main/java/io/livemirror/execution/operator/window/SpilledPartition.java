package io.livemirror.execution.operator.window;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.RowSearch;
import io.livemirror.execution.operator.sort.SortOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * One partition that exceeds the memory limit, in a spill file. A frame's bounds advance with the current row, so a few
 * cached pages serve almost all reads.
 */
final class SpilledPartition implements WindowRows, AutoCloseable {
    private static final int TARGET_PAGE_BYTES = 256 << 10;
    private static final int MAX_CACHED_PAGE_COUNT = 8;
    private static final int MAX_ROW_COUNT = Integer.MAX_VALUE - 1;

    private final SortOrder order;
    private final SpillFile file;
    private final List<PageBounds> pageBounds = new ArrayList<>();
    private final LinkedHashMap<Integer, CachedPage> cache = new LinkedHashMap<>(2 * MAX_CACHED_PAGE_COUNT, 1, true);
    private BatchBuilder pendingRows;
    private ColumnVector[] lastKeys = {};
    private int rowCount;

    /** The first and last row of a page, and their peer groups. */
    private record PageBounds(int firstRow, int lastRow, int firstPeerGroup, int lastPeerGroup) {}

    private record CachedPage(Page page, Runs peerGroups) {}

    SpilledPartition(SortOrder order, SpillFile file) {
        this.order = order;
        this.file = file;
        pendingRows = new BatchBuilder(order.getExtendedTypes());
    }

    /** Appends the first {@code count} rows of an extended batch. */
    void appendRows(Batch batch, int count) {
        for (int row = 0; row < count; row++) {
            pendingRows.appendRow(batch, row);
            if (pendingRows.getRowCount() == Batch.TARGET_ROW_COUNT
                    || pendingRows.getRetainedBytes() >= TARGET_PAGE_BYTES) {
                flushRows();
            }
        }
    }

    /** Writes the pending rows as a page. It must follow the last {@link #appendRows}. */
    void flushRows() {
        Batch batch = pendingRows.build();
        int count = batch.rowCount();
        if (count == 0) {
            return;
        } else if (count > MAX_ROW_COUNT - rowCount) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a window partition has more than " + MAX_ROW_COUNT + " rows");
        }
        ColumnVector[] keys = order.getKeyVectors(batch);
        int firstPeerGroup = pageBounds.isEmpty()
                ? 0
                : pageBounds.getLast().lastPeerGroup + (KeyComparisons.areRowsEqual(lastKeys, 0, keys, 0) ? 0 : 1);
        int lastPeerGroup = firstPeerGroup + Runs.findRuns(keys, count).getRunIndex(count - 1);
        pageBounds.add(new PageBounds(rowCount, rowCount + count - 1, firstPeerGroup, lastPeerGroup));
        file.appendBatch(batch);
        rowCount += count;
        lastKeys = order.getKeyVectors(batch.repeatRow(count - 1, 1));
        pendingRows = new BatchBuilder(order.getExtendedTypes());
    }

    @Override
    public int getPageCount() {
        return pageBounds.size();
    }

    @Override
    public Page getPage(int pageIndex) {
        return readPage(pageIndex).page;
    }

    @Override
    public Page findPage(int row) {
        return getPage(findPageIndex(PageBounds::lastRow, row));
    }

    @Override
    public Runs getPartitions() {
        return new Runs() {
            @Override
            public int getRunIndex(int row) {
                return 0;
            }

            @Override
            public int getRunStart(int runIndex) {
                return runIndex == 0 ? 0 : rowCount;
            }
        };
    }

    @Override
    public Runs getPeerGroups() {
        return new Runs() {
            @Override
            public int getRunIndex(int row) {
                int pageIndex = findPageIndex(PageBounds::lastRow, row);
                PageBounds bounds = pageBounds.get(pageIndex);
                return bounds.firstPeerGroup + readPage(pageIndex).peerGroups.getRunIndex(row - bounds.firstRow);
            }

            @Override
            public int getRunStart(int runIndex) {
                int pageIndex = findPageIndex(PageBounds::lastPeerGroup, runIndex);
                if (pageIndex == pageBounds.size()) {
                    return rowCount;
                }
                PageBounds bounds = pageBounds.get(pageIndex);
                return bounds.firstRow + readPage(pageIndex).peerGroups.getRunStart(runIndex - bounds.firstPeerGroup);
            }
        };
    }

    @Override
    public void close() {
        file.close();
    }

    /** Returns the first page whose {@code lastValue} is at least {@code value}, or the page count. */
    private int findPageIndex(ToIntFunction<PageBounds> lastValue, int value) {
        return RowSearch.findFirst(0, pageBounds.size(), index -> lastValue.applyAsInt(pageBounds.get(index)) >= value);
    }

    private CachedPage readPage(int pageIndex) {
        CachedPage cached = cache.get(pageIndex);
        if (cached == null) {
            if (cache.size() == MAX_CACHED_PAGE_COUNT) {
                cache.pollFirstEntry();
            }
            Batch batch = file.readBatch(pageIndex);
            cached = new CachedPage(
                    new Page(pageIndex, pageBounds.get(pageIndex).firstRow, batch),
                    Runs.findRuns(order.getKeyVectors(batch), batch.rowCount()));
            cache.put(pageIndex, cached);
        }
        return cached;
    }
}
