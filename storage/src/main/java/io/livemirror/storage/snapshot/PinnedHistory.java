package io.livemirror.storage.snapshot;

import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.rowgroup.Bitmaps;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowCopy;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's version at a pin. {@code currentVersion} supplies the rows that are newer than it. */
final class PinnedHistory implements TableHistory {
    /** The first scans of a larger table can wait for each other for longer than the usual retention. */
    private static final long MIN_LARGE_TABLE_ID_COUNT = 1 << 24;

    /** Another query may load its rows after this many reads. */
    private static final int MAX_LOCKED_READ_COUNT = 512;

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
            int[] rowIndexes = findRowIndexes(group, rowIds, position);
            if (rowIndexes.length == 0) {
                return 0;
            }
            RowCopy copy = findRowCopy(group);
            return visitor.visitRows(copy == null ? reader : copy.overlayRows(reader, rowIndexes), rowIndexes)
                    ? rowIndexes.length
                    : -1;
        }
    }

    /** Returns the indexes of the rows from {@code position}, until {@code group} lacks one. */
    private static int[] findRowIndexes(RowGroup group, long[] rowIds, int position) {
        int[] rowIndexes = new int[findGroupEnd(group, rowIds, position) - position];
        int count = group.getRowIds().findRowIndexes(rowIds, position, rowIndexes);
        return count == rowIndexes.length ? rowIndexes : Arrays.copyOf(rowIndexes, count);
    }

    private static int findGroupEnd(RowGroup group, long[] rowIds, int position) {
        int index = Arrays.binarySearch(rowIds, position, rowIds.length, group.getEndRowId());
        return index < 0 ? -index - 1 : index;
    }

    private static @Nullable RowCopy findRowCopy(RowGroup group) {
        return group.getData() instanceof FileData file ? file.findRowCopy() : null;
    }

    @Override
    public void requestRowCopies(List<Integer> columnIds) {
        table.changes().getRowCopyDemand().requestColumns(columnIds);
    }

    @Override
    public boolean hasRowCopies() {
        return table.changes().getRowCopyDemand().hasCopies();
    }

    @Override
    public void prefetchRows(long[] ascendingRowIds) {
        Queue<Consumer<ReadBatch>> requests = pin.readFiles(() -> listRowRequests(ascendingRowIds));
        Lock lock = table.changes().getRowCopyDemand().loadLock;
        while (!requests.isEmpty()) {
            ThreadBudget.checkCancellation();
            IoClass.runBlocking(() -> {
                ReadBatch batch = new ReadBatch();
                lock.lock();
                try {
                    while (!requests.isEmpty() && batch.getReadCount() < MAX_LOCKED_READ_COUNT) {
                        requests.remove().accept(batch);
                    }
                    batch.runReads();
                } finally {
                    lock.unlock();
                }
            });
        }
    }

    private Queue<Consumer<ReadBatch>> listRowRequests(long[] rowIds) {
        Queue<Consumer<ReadBatch>> requests = new ArrayDeque<>();
        for (int position = 0; position < rowIds.length; ) {
            RowGroup group = table.groups().findGroup(rowIds[position]);
            RowCopy copy = group == null ? null : findRowCopy(group);
            if (group != null && copy != null) {
                int[] rowIndexes = findRowIndexes(group, rowIds, position);
                requests.add(batch -> copy.requestRows(rowIndexes, batch));
            }
            position = Math.max(position + 1, group == null ? 0 : findGroupEnd(group, rowIds, position));
        }
        return requests;
    }

    @Override
    public void requestRetention(Object owner, long timestamp) {
        table.changes().requestRetention(owner, timestamp, endRowId - getFloorRowId() >= MIN_LARGE_TABLE_ID_COUNT);
    }
}
