package io.livemirror.execution.scan;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyList;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits a table scan into morsels. The morsels of a source, and the rows of a morsel, are in row id order, except that a descending top-N reads the newest blocks first, and that a
 * scan whose sink {@linkplain BatchSink#requiresMorselOrder permits it} follows the {@link SharedScanOrder}. */
public final class TableScans implements MorselSource {
    private static final int MORSELS_PER_THREAD = 4;
    private static final int MIN_MORSEL_BLOCK_COUNT = 4;
    private static final int MAX_MORSEL_BLOCK_COUNT = 128;
    private static final int MAX_SELECTIVE_BLOCK_COUNT = 128;
    private static final int MIN_SHARED_MORSEL_COUNT = 8;

    private final TableScan scan;
    private final ScanFilter filter;
    private final List<ColumnFilter> runtimeFilters;
    private final OperatorContext context;
    private final List<Morsel> morsels = new ArrayList<>();

    private final List<Morsel> rowGroups = new ArrayList<>();
    private final ScanReadAhead readAhead;
    private final SharedScanOrder sharedOrder;
    private boolean mayShareReads;
    private final @Nullable BlockPruner pruner;

    record Morsel(int rowGroupIndex, PinnedSource source, RowGroupView view, int fromRow, int toRow) {}

    private TableScans(
            TableScan scan, List<PinnedSource> sources, List<ColumnFilter> runtimeFilters, OperatorContext context) {
        this.scan = scan;
        this.runtimeFilters = runtimeFilters.isEmpty()
                ? runtimeFilters
                : runtimeFilters.stream()
                        .filter(each -> !(each.values() instanceof KeyList))
                        .toList();
        this.context = context;
        filter = ScanFilter.analyzeFilter(scan);
        Map<Integer, ColumnCondition> conditions = KeyLookups.findConditions(scan, filter, runtimeFilters);
        long scannedRowCount = listMorsels(sources, conditions);
        pruner = scannedRowCount > MIN_MORSEL_BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT
                ? new BlockPruner(scan, filter, conditions)
                : null;
        // A top-N prunes best in its own order.
        mayShareReads = morsels.size() >= MIN_SHARED_MORSEL_COUNT
                && rowGroups.stream().allMatch(rowGroup -> rowGroup.view.hasLocation())
                && this.runtimeFilters.stream().allMatch(each -> each.values() instanceof KeySet);
        sharedOrder = new SharedScanOrder(scan.table().id(), scan.columnIds(), morsels, context::markSharedScan);
        readAhead = new ScanReadAhead(
                scan.columnIds(),
                rowGroups.stream().map(Morsel::view).toList(),
                (index, reader, scanner) -> canPrune(rowGroups.get(index), reader, scanner));
    }

    public static MorselSource open(
            TableScan scan, List<PinnedSource> sources, List<ColumnFilter> runtimeFilters, OperatorContext context) {
        return new TableScans(scan, sources, runtimeFilters, context);
    }

    /** Returns a scan of at most {@code maxBlockCount} evenly spread blocks, and of at most one in {@code minInterval}. */
    public static MorselSource openSample(
            TableScan scan, List<PinnedSource> sources, int maxBlockCount, int minInterval, OperatorContext context) {
        TableScans sample = new TableScans(scan, sources, List.of(), context);
        sample.morsels.clear();
        sample.mayShareReads = false;
        long blockCount = sample.rowGroups.stream()
                .mapToLong(rowGroup -> EncodedColumn.countBlocks(rowGroup.toRow))
                .sum();
        long interval = Math.max(minInterval, Math.ceilDiv(blockCount, maxBlockCount));
        long blockIndex = interval - 1;
        for (Morsel rowGroup : sample.rowGroups) {
            for (; blockIndex < EncodedColumn.countBlocks(rowGroup.toRow); blockIndex += interval) {
                int fromRow = (int) blockIndex * EncodedColumn.BLOCK_ROW_COUNT;
                // With the index after the last row group, nothing is read ahead.
                sample.morsels.add(new Morsel(
                        sample.rowGroups.size(),
                        rowGroup.source,
                        rowGroup.view,
                        fromRow,
                        Math.min(rowGroup.toRow, fromRow + EncodedColumn.BLOCK_ROW_COUNT)));
            }
            blockIndex -= EncodedColumn.countBlocks(rowGroup.toRow);
        }
        return sample;
    }

    /** Returns whether an index leaves a scan of {@code source} few rows to read. */
    public static boolean isSelective(TableScan scan, PinnedSource source) {
        if (scan.filter() == null) {
            return false;
        }
        Map<Integer, ColumnCondition> conditions =
                KeyLookups.findConditions(scan, ScanFilter.analyzeFilter(scan), List.of());
        if (conditions.values().stream().noneMatch(ColumnCondition.OneOf.class::isInstance)) {
            return false;
        }
        List<RowGroupView> views = findRows(scan, source, KeyLookups.findKeys(scan.table(), conditions), conditions);
        int blockCount = 0;
        for (RowGroupView view : views == null ? List.<RowGroupView>of() : views) {
            for (int row = view.findNextRow(0);
                    row < view.getRowCount();
                    row = view.findNextRow((row | EncodedColumn.BLOCK_MASK) + 1)) {
                if (++blockCount > MAX_SELECTIVE_BLOCK_COUNT) {
                    return false;
                }
            }
        }
        return views != null;
    }

    static @Nullable List<RowGroupView> findRows(
            TableScan scan, PinnedSource source, @Nullable Batch keys, Map<Integer, ColumnCondition> conditions) {
        return keys != null
                ? source.pin().findRowGroups(scan.table().id(), keys)
                : conditions.isEmpty() ? null : source.pin().findIndexedRows(scan.table(), conditions);
    }

    /** Returns the number of rows that no index covers. */
    private long listMorsels(List<PinnedSource> sources, Map<Integer, ColumnCondition> conditions) {
        Batch keys = KeyLookups.findKeys(scan.table(), conditions);
        TableSample sample = scan.sample();
        long totalRowCount = 0;
        boolean startsAtNewest = ColumnFilter.keepsHighestValues(runtimeFilters);
        for (PinnedSource source : sources) {
            List<RowGroupView> views = findRows(scan, source, keys, conditions);
            if (views == null) {
                views = source.pin().getRowGroups(scan.table().id());
            } else {
                context.addCounter("Index lookups", 1);
            }
            views = source.stripes().selectRowGroups(scan.table().id(), views);
            RowSampler sampler = sample == null ? null : RowSampler.create(sample, source);
            for (RowGroupView view : startsAtNewest ? views.reversed() : views) {
                rowGroups.add(new Morsel(
                        rowGroups.size(),
                        source,
                        sampler == null ? view : sampler.sampleRows(view),
                        0,
                        view.getRowCount()));
                totalRowCount += view.getRowCount() - view.getIndexedRowCount();
            }
        }
        boolean readsFewRows = keys != null || isOrderedByThreshold();
        context.expectRows(readsFewRows ? 0 : totalRowCount);
        long remainingRowCount = totalRowCount;
        for (Morsel rowGroup : rowGroups) {
            int start = morsels.size();
            int indexedRowCount = rowGroup.view.getIndexedRowCount() & ~EncodedColumn.BLOCK_MASK;
            for (int row = rowGroup.view.findNextRow(0);
                    row < rowGroup.toRow;
                    row = rowGroup.view.findNextRow(morsels.getLast().toRow)) {
                int fromRow = row & ~EncodedColumn.BLOCK_MASK;
                int scannedFromRow = Math.max(fromRow, indexedRowCount);
                int toRow = Math.min(
                        rowGroup.toRow,
                        scannedFromRow
                                + (readsFewRows
                                        ? MAX_MORSEL_BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT
                                        : computeMorselRowCount(totalRowCount, remainingRowCount)));
                morsels.add(new Morsel(rowGroup.rowGroupIndex, rowGroup.source, rowGroup.view, fromRow, toRow));
                remainingRowCount -= toRow - scannedFromRow;
            }
            if (startsAtNewest) {
                Collections.reverse(morsels.subList(start, morsels.size()));
            }
        }
        return totalRowCount;
    }

    /** Morsels shrink in the second half of a scan, so that its threads finish together. */
    private int computeMorselRowCount(long totalRowCount, long remainingRowCount) {
        long blockCount = Math.min(totalRowCount, 2 * remainingRowCount)
                / EncodedColumn.BLOCK_ROW_COUNT
                / MORSELS_PER_THREAD
                / context.getParallelism();
        return Math.clamp(blockCount, MIN_MORSEL_BLOCK_COUNT, MAX_MORSEL_BLOCK_COUNT) * EncodedColumn.BLOCK_ROW_COUNT;
    }

    /** Returns whether the key of a top-N follows the row ids, so that its first rows will prune nearly all others. */
    private boolean isOrderedByThreshold() {
        if (runtimeFilters.size() != 1
                || scan.filter() != null
                || !runtimeFilters.getFirst().values().countsScannedRows()
                || rowGroups.size() < 3) {
            return false;
        }
        ColumnStatistics first =
                readStatistics(rowGroups.getFirst(), runtimeFilters.getFirst().column());
        ColumnStatistics third =
                readStatistics(rowGroups.get(2), runtimeFilters.getFirst().column());
        return first.minimum() > third.maximum() || first.maximum() < third.minimum();
    }

    private ColumnStatistics readStatistics(Morsel rowGroup, int column) {
        try (RowGroupReader reader = rowGroup.view.openReader()) {
            return ScanColumns.openColumn(scan, column, rowGroup.source, reader, rowGroup.view.getRowCount())
                    .getStatistics();
        }
    }

    @Override
    public int getMorselCount() {
        return morsels.size();
    }

    @Override
    public Reader createReader() {
        RowGroupScanner scanner = new RowGroupScanner(scan, filter, runtimeFilters, context);

        return (morselIndex, sink) -> {
            if (mayShareReads && !sink.requiresMorselOrder()) {
                sharedOrder.scanNextRows(rows -> scanMorsel(rows, scanner, sink));
            } else {
                scanMorsel(morsels.get(morselIndex), scanner, sink);
            }
        };
    }

    private void recordDiskReads(RowGroupReader reader) {
        List<Integer> coldIds = new ArrayList<>(0);
        for (int columnId : scan.columnIds()) {
            if (columnId != TableScan.SOURCE_COLUMN_ID
                    && reader.findColumn(columnId) instanceof FileColumnReader column
                    && column.hasReadDisk()) {
                coldIds.add(columnId);
            }
        }
        if (!coldIds.isEmpty()) {
            sharedOrder.recordDiskReads(coldIds);
        }
    }

    private EncodedColumn[] openColumns(Morsel morsel, RowGroupReader reader) {
        return ScanColumns.openColumns(scan, morsel.source, reader, morsel.view.getRowCount());
    }

    private boolean canPrune(Morsel morsel, RowGroupReader reader, RowGroupScanner scanner) {
        return scanner.canPrune(
                column -> ScanColumns.openColumn(scan, column, morsel.source, reader, morsel.view.getRowCount()),
                filter.ranges());
    }

    private void scanMorsel(Morsel morsel, RowGroupScanner scanner, BatchSink sink) {
        readAhead.startMorsel(morsel.rowGroupIndex, scanner);
        try (RowGroupReader reader = morsel.view.openReader()) {
            boolean isPruned = morsel.view.getIndexedRowCount() == 0 && canPrune(morsel, reader, scanner);
            if (morsel.fromRow <= morsel.view.findNextRow(0)) {
                context.addCounter(isPruned ? "Row groups pruned" : "Row groups scanned", 1);
            }
            if (!isPruned) {
                EncodedColumn[] columns = openColumns(morsel, reader);
                scanner.restrictBlocks(
                        pruner == null || morsel.view.getIndexedRowCount() > 0 || scan.sample() != null
                                ? null
                                : pruner.findBlocks(
                                        reader,
                                        columns,
                                        morsel.fromRow >>> EncodedColumn.BLOCK_SHIFT,
                                        EncodedColumn.countBlocks(morsel.toRow)));
                scanner.scanVisibleRows(morsel.view, columns, filter.ranges(), morsel.fromRow, morsel.toRow, sink);
                scanner.reportScannedRows();
                if (morsel.view.getIndexedRowCount() == 0) {
                    recordDiskReads(reader);
                    readAhead.finishMorsel(reader, EncodedColumn.countBlocks(morsel.toRow - morsel.fromRow));
                }
            }
        }
    }
}
