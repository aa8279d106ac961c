package io.livemirror.execution.scan;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.ArrayList;
import java.util.List;

/** Splits a table scan into morsels. The morsels of a source, and the rows of a morsel, are in row id order, except that a descending top-N reads the newest row groups first. */
public final class TableScans implements MorselSource {
    private static final int MORSELS_PER_THREAD = 4;
    private static final int MIN_MORSEL_BLOCK_COUNT = 4;
    private static final int MAX_MORSEL_BLOCK_COUNT = 128;

    private final TableScan scan;
    private final ScanFilter filter;
    private final List<ColumnFilter> runtimeFilters;
    private final OperatorContext context;
    private final List<Morsel> morsels = new ArrayList<>();

    private final List<Morsel> rowGroups = new ArrayList<>();
    private final ScanReadAhead readAhead;

    private record Morsel(int rowGroupIndex, PinnedSource source, RowGroupView view, int fromRow, int toRow) {}

    private TableScans(
            TableScan scan, List<PinnedSource> sources, List<ColumnFilter> runtimeFilters, OperatorContext context) {
        this.scan = scan;
        this.runtimeFilters = runtimeFilters;
        this.context = context;
        filter = ScanFilter.analyzeFilter(scan);
        listMorsels(sources);
        readAhead = new ScanReadAhead(
                scan.columnIds(),
                rowGroups.stream().map(Morsel::view).toList(),
                (index, reader, scanner) ->
                        scanner.canPrune(openColumns(rowGroups.get(index), reader), filter.ranges()));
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

    /** Returns whether the scan's filter names primary keys, so that the index selects its row groups. */
    public static boolean isKeyLookup(TableScan scan) {
        return KeyLookups.findKeys(scan) != null;
    }

    private void listMorsels(List<PinnedSource> sources) {
        Batch keys = KeyLookups.findKeys(scan);
        int tableId = scan.table().id();
        long totalRowCount = 0;
        boolean startsAtNewest = runtimeFilters.stream()
                .anyMatch(runtimeFilter -> runtimeFilter.values().keepsHighestValues());
        for (PinnedSource source : sources) {
            List<RowGroupView> views = keys == null
                    ? source.pin().getRowGroups(tableId)
                    : source.pin().findRowGroups(tableId, keys);
            TableSample sample = scan.sample();
            if (sample != null) {
                views = views.stream()
                        .map(RowSampler.create(sample, source)::sampleRows)
                        .toList();
            }
            for (RowGroupView view : startsAtNewest ? views.reversed() : views) {
                rowGroups.add(new Morsel(rowGroups.size(), source, view, 0, view.getRowCount()));
                totalRowCount += view.getRowCount();
            }
        }
        context.expectRows(keys == null ? totalRowCount : 0);
        long blockCount = totalRowCount / EncodedColumn.BLOCK_ROW_COUNT / MORSELS_PER_THREAD / context.getParallelism();
        int morselRowCount =
                Math.clamp(blockCount, MIN_MORSEL_BLOCK_COUNT, MAX_MORSEL_BLOCK_COUNT) * EncodedColumn.BLOCK_ROW_COUNT;
        for (Morsel rowGroup : rowGroups) {
            for (int fromRow = 0; fromRow < rowGroup.toRow; fromRow += morselRowCount) {
                if (rowGroup.view.findNextRow(fromRow) >= Math.min(rowGroup.toRow, fromRow + morselRowCount)) {
                    continue;
                }
                morsels.add(new Morsel(
                        rowGroup.rowGroupIndex,
                        rowGroup.source,
                        rowGroup.view,
                        fromRow,
                        Math.min(rowGroup.toRow, fromRow + morselRowCount)));
            }
        }
    }

    @Override
    public int getMorselCount() {
        return morsels.size();
    }

    @Override
    public Reader createReader() {
        RowGroupScanner scanner = new RowGroupScanner(scan, filter, runtimeFilters, context);
        return (morselIndex, sink) -> scanMorsel(morsels.get(morselIndex), scanner, sink);
    }

    private EncodedColumn[] openColumns(Morsel morsel, RowGroupReader reader) {
        return ScanColumns.openColumns(scan, morsel.source, reader, morsel.view.getRowCount());
    }

    private void scanMorsel(Morsel morsel, RowGroupScanner scanner, BatchSink sink) {
        readAhead.startMorsel(morsel.rowGroupIndex, scanner);
        try (RowGroupReader reader = morsel.view.openReader()) {
            EncodedColumn[] columns = openColumns(morsel, reader);
            boolean isPruned = scanner.canPrune(columns, filter.ranges());
            if (morsel.fromRow == 0) {
                context.addCounter(isPruned ? "Row groups pruned" : "Row groups scanned", 1);
            }
            if (!isPruned) {
                scanner.scanVisibleRows(morsel.view, columns, filter.ranges(), morsel.fromRow, morsel.toRow, sink);
                scanner.reportScannedRows();
                readAhead.finishMorsel(reader, EncodedColumn.countBlocks(morsel.toRow - morsel.fromRow));
            }
        }
    }
}
