package io.livemirror.execution.scan;

import io.livemirror.core.file.FileColumnReader;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Once a scan has waited for I/O, loads the row groups that follow the ones being scanned. It loads only the columns of
 * which the latest morsel has read many blocks, because a selective filter needs little of the others. Thread-safe.
 */
final class ScanReadAhead {
    private static final int DENSE_BLOCK_DIVISOR = 4;
    /** Bounds the requests, and the work of one call, when row groups are small or pruned. */
    private static final double MIN_WINDOW_SHARE = 1.0 / 64;

    private final List<Integer> columnIds;
    private final List<RowGroupView> views;
    private final Pruner pruner;
    /** The shares of the window that the row groups before {@link #nextIndex} take until their scan starts. */
    private final Queue<Double> windowShares = new ArrayDeque<>();

    /** No thread waits for it, because its holder gives up its slot while it opens a file. */
    private final ReentrantLock lock = new ReentrantLock();

    private volatile @Nullable List<Integer> denseColumnIds;
    private double usedShare;
    private int nextIndex;

    interface Pruner {
        boolean canPrune(int rowGroupIndex, RowGroupReader reader, RowGroupScanner scanner);
    }

    ScanReadAhead(List<Integer> columnIds, List<RowGroupView> views, Pruner pruner) {
        this.columnIds = columnIds;
        this.views = views;
        this.pruner = pruner;
    }

    /** Records what the scan of a morsel of {@code blockCount} blocks has read. */
    void finishMorsel(RowGroupReader reader, int blockCount) {
        List<Integer> readIds = new ArrayList<>();
        boolean isCold = false;
        for (int columnId : columnIds) {
            if (columnId != TableScan.SOURCE_COLUMN_ID
                    && reader.findColumn(columnId) instanceof FileColumnReader column) {
                isCold |= column.hasWaited() || denseColumnIds != null;
                if (column.getReadBlockCount() * DENSE_BLOCK_DIVISOR >= blockCount) {
                    readIds.add(columnId);
                }
            }
        }
        if (isCold) {
            denseColumnIds = readIds;
        }
    }

    /** Fills the window after the row group that the calling thread is about to scan. */
    void startMorsel(int rowGroupIndex, RowGroupScanner scanner) {
        List<Integer> loadedIds = denseColumnIds;
        if (loadedIds != null && !loadedIds.isEmpty() && lock.tryLock()) {
            try {
                fillWindow(rowGroupIndex + 1, loadedIds, scanner);
            } finally {
                lock.unlock();
            }
        }
    }

    private void fillWindow(int firstIndex, List<Integer> loadedIds, RowGroupScanner scanner) {
        if (nextIndex - windowShares.size() - firstIndex > Math.max(views.size() / 2.0, 1 / MIN_WINDOW_SHARE)) {
            // A shared scan has wrapped around.
            windowShares.clear();
            usedShare = 0;
            nextIndex = firstIndex;
        }
        while (!windowShares.isEmpty() && nextIndex - windowShares.size() < firstIndex) {
            usedShare -= windowShares.remove();
        }
        for (nextIndex = Math.max(nextIndex, firstIndex); nextIndex < views.size() && usedShare < 1; nextIndex++) {
            double share = Math.max(MIN_WINDOW_SHARE, startLoading(nextIndex, loadedIds, scanner));
            windowShares.add(share);
            usedShare += share;
        }
    }

    private double startLoading(int rowGroupIndex, List<Integer> loadedIds, RowGroupScanner scanner) {
        double share = 0;
        try (RowGroupReader reader = views.get(rowGroupIndex).openReader()) {
            for (int columnId : pruner.canPrune(rowGroupIndex, reader, scanner) ? List.<Integer>of() : loadedIds) {
                share += reader.findColumn(columnId) instanceof FileColumnReader column ? column.startReadAhead() : 0;
            }
        }
        return share;
    }
}
