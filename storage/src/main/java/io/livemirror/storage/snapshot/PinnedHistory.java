package io.livemirror.storage.snapshot;

import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.rowgroup.Bitmaps;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's version at a pin. {@code currentVersion} supplies the rows that are newer than it. */
final class PinnedHistory implements TableHistory {
    private final Pin pin;
    private final TableVersion table;
    private final Supplier<@Nullable TableVersion> currentVersion;
    private final long endRowId;
    private final long horizon;

    PinnedHistory(Pin pin, long horizon, TableVersion table, Supplier<@Nullable TableVersion> currentVersion) {
        this.pin = pin;
        this.horizon = horizon;
        this.table = table;
        this.currentVersion = currentVersion;
        endRowId = pin.readFiles(() -> table.timeline().findEndRowId(pin.getTimestamp()));
    }

    @Override
    public long getId() {
        return table.changes().getId();
    }

    @Override
    public long getHorizon() {
        return horizon;
    }

    @Override
    public long getFloorRowId() {
        return table.findEpoch(pin.getTimestamp()).floorRowId();
    }

    @Override
    public long getEndRowId() {
        return endRowId;
    }

    @Override
    public List<Span> listSpans(long fromRowId, long toRowId) {
        return pin.readFiles(() -> {
            List<Span> spans = new ArrayList<>();
            for (RowGroup group : table.groups().findOverlapping(fromRowId, toRowId)) {
                long first = Math.max(fromRowId, group.getFirstRowId());
                long end = Math.min(toRowId, group.getEndRowId());
                int fromRow = group.countRowsBefore(first);
                int toRow = group.countRowsBefore(end);
                if (fromRow < toRow) {
                    RowGroupView view = new PinnedRowGroup(pin, group, toRow);
                    spans.add(new Span(view, fromRow, toRow, first, end, group.getRowIds()::getRowId));
                }
            }
            return spans;
        });
    }

    @Override
    public int countRowGroups(long fromRowId, long toRowId) {
        return table.groups().findFloorIndex(toRowId - 1) - table.groups().findFloorIndex(fromRowId) + 1;
    }

    @Override
    public boolean isVisible(long rowId) {
        RowGroup group = table.groups().findGroup(rowId);
        int rowIndex =
                group == null ? -1 : pin.readFiles(() -> group.getRowIds().findRowIndex(rowId));
        if (group == null || rowIndex < 0 || rowId >= endRowId) {
            return false;
        }
        long[] word = new long[1];
        group.copyUndeletedBits(pin.getTimestamp(), rowIndex / Long.SIZE, 1, word);
        pin.checkOpen();
        return Bitmaps.isSet(word, rowIndex % Long.SIZE);
    }

    @Override
    public boolean tryVisitDeletions(
            long afterTimestamp, long throughTimestamp, HistorySnapshot.EntryConsumer consumer) {
        return table.changes().getDeletions().tryVisitEntries(afterTimestamp, throughTimestamp, consumer);
    }

    @Override
    public boolean tryVisitRows(long[] ascendingRowIds, RowVisitor visitor) {
        for (int position = 0; position < ascendingRowIds.length; ) {
            int count =
                    visitGroup(table.groups().findGroup(ascendingRowIds[position]), ascendingRowIds, position, visitor);
            if (count == 0) {
                count = visitUnpinnedGroup(ascendingRowIds, position, visitor);
            }
            if (count <= 0) {
                return false;
            }
            position += count;
        }
        return true;
    }

    @Override
    public int[] listRecentlyDeletedRows(Span span, long afterTimestamp) {
        return ((PinnedRowGroup) span.view())
                .group()
                .getChain()
                .listUntrimmedRows(afterTimestamp, pin.getTimestamp(), span.fromRow(), span.toRow());
    }

    private int visitUnpinnedGroup(long[] rowIds, int position, RowVisitor visitor) {
        for (RowGroup replaced : table.changes().findReplacedGroups(rowIds[position])) {
            int count = visitGroup(replaced, rowIds, position, visitor);
            if (count != 0) {
                return count;
            }
        }
        TableVersion current = currentVersion.get();
        return current == null
                ? 0
                : visitGroup(current.groups().findGroup(rowIds[position]), rowIds, position, visitor);
    }

    /** Visits the rows from {@code position} until {@code group} lacks one. Returns their number, or -1 to stop. */
    private static int visitGroup(@Nullable RowGroup group, long[] rowIds, int position, RowVisitor visitor) {
        // The open reader also keeps the row ids readable.
        try (RowGroupReader reader = group == null ? null : group.tryOpenData()) {
            if (group == null || reader == null) {
                return 0;
            }
            int limit = Arrays.binarySearch(rowIds, position, rowIds.length, group.getEndRowId());
            int[] rowIndexes = new int[(limit < 0 ? -limit - 1 : limit) - position];
            int count = group.getRowIds().findRowIndexes(rowIds, position, rowIndexes);
            return count == 0 || visitor.visitRows(reader, Arrays.copyOf(rowIndexes, count)) ? count : -1;
        }
    }

    @Override
    public void requestRetention(Object owner, long timestamp) {
        table.changes().requestRetention(owner, timestamp);
    }
}
