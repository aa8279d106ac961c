package io.livemirror.execution.scan;

import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the row groups that some scans of one table can need, for a node that runs the scans without the table's indexes. */
public final class RowGroupSelector {
    private final List<TableScan> scans;
    private final List<ScanFilter> filters;

    public RowGroupSelector(List<TableScan> scans) {
        this.scans = scans;
        filters = scans.stream().map(ScanFilter::analyzeFilter).toList();
    }

    public int getTableId() {
        return scans.getFirst().table().id();
    }

    /** An index hides the rows that a filter rejects, so only a single scan uses one. */
    public List<RowGroupView> listRowGroups(PinnedSource source) {
        TableScan scan = scans.getFirst();
        List<RowGroupView> views = scans.size() > 1
                ? null
                : TableScans.findRows(
                        scan, source, null, KeyLookups.findConditions(scan, filters.getFirst(), List.of()));
        return source.stripes()
                .selectRowGroups(
                        getTableId(), views != null ? views : source.pin().getRowGroups(getTableId()));
    }

    /** Returns whether the statistics of {@code view} prove that no scan accepts a row. */
    public boolean canPrune(PinnedSource source, RowGroupView view) {
        if (filters.stream().anyMatch(filter -> filter.ranges().isEmpty())) {
            return false;
        }
        try (RowGroupReader reader = view.openReader()) {
            return IntStream.range(0, scans.size())
                    .allMatch(index -> filters.get(index).ranges().stream()
                            .anyMatch(range -> range.rejectsAll(ScanColumns.openColumn(
                                            scans.get(index), range.column(), source, reader, view.getRowCount())
                                    .getStatistics())));
        }
    }
}
