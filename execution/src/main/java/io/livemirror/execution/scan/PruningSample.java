package io.livemirror.execution.scan;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.List;

/** Estimates which part of a source's rows a scan reads after minimums and maximums have pruned its row groups and blocks. It reads no rows. */
public final class PruningSample {
    private static final int MAX_ROW_GROUP_COUNT = 32;
    private static final int MAX_BLOCKS_PER_ROW_GROUP = 16;

    private PruningSample() {}

    /** Returns a fraction above 0, since matching rows can lie between the samples. {@code scan} has no parameters. */
    public static double estimateScannedFraction(TableScan scan, PinnedSource source) {
        List<ColumnRange> ranges = ScanFilter.analyzeFilter(scan).ranges();
        List<RowGroupView> views = ranges.isEmpty()
                ? List.of()
                : source.pin().getRowGroups(scan.table().id());
        int sampleCount = Math.min(views.size(), MAX_ROW_GROUP_COUNT);
        double sampledRowCount = 0;
        double scannedRowCount = 0;
        for (int index = 0; index < sampleCount; index++) {
            RowGroupView view = views.get((int) ((2L * index + 1) * views.size() / (2L * sampleCount)));
            sampledRowCount += view.getRowCount();
            scannedRowCount += view.getRowCount() * sampleBlocks(scan, source, view, ranges);
        }
        double resolution = 0.5 / sampleCount / (sampleCount < views.size() ? 1 : MAX_BLOCKS_PER_ROW_GROUP);
        return sampledRowCount == 0 ? 1 : Math.max(resolution, scannedRowCount / sampledRowCount);
    }

    private static double sampleBlocks(
            TableScan scan, PinnedSource source, RowGroupView view, List<ColumnRange> ranges) {
        int blockCount = EncodedColumn.countBlocks(view.getRowCount());
        int sampleCount = Math.min(blockCount, MAX_BLOCKS_PER_ROW_GROUP);
        int remainingMask = (1 << sampleCount) - 1;
        try (RowGroupReader reader = view.openReader()) {
            for (ColumnRange range : ranges) {
                EncodedColumn column = ScanColumns.openColumn(scan, range.column(), source, reader, view.getRowCount());
                if (range.rejectsAll(column.getStatistics())) {
                    return 0;
                }
                for (int index = 0; index < sampleCount; index++) {
                    int blockIndex = (int) ((2L * index + 1) * blockCount / (2L * sampleCount));
                    remainingMask &= range.rejectsAll(column.getBlockStatistics(blockIndex)) ? ~(1 << index) : -1;
                }
            }
        }
        return (double) Integer.bitCount(remainingMask) / Math.max(1, sampleCount);
    }
}
