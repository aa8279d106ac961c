package io.livemirror.storage.checkpoint;

import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.collections.LongArrayList;

/**
 * Writes the deletions and insertion timestamps of a checkpoint, by row id, so that they stay valid when files are
 * rewritten. All integers are varints, and the members of a list are differences from the previous member. A table can
 * have several sections, whose histories follow each other in time.
 *
 * <pre>
 * object   section* 0
 * section  tableId + 1, history of (timestamp, first inserted row id), group* 0
 * group    firstRowId + 1, count, row ids deleted at the horizon, history of (timestamp, deleted row id - firstRowId)
 * history  count, then (timestamp difference, value) for each entry above the horizon
 * </pre>
 */
final class DeletionObjectWriter {
    /** Bounds the memory of the writer and the reader. */
    private static final int MAX_SECTION_ENTRY_COUNT = 1 << 16;

    /** Most deleted rows are recent, and a bitmap orders those faster than a sort. */
    private static final int RECENT_ROW_COUNT = 1 << 22;

    private final ObjectOutput output;
    private final long horizon;
    private final OptionalLong previousWatermark;
    private final PairArray insertions = new PairArray(64);
    private final PairArray deletions = new PairArray(64);

    /** The keys are rows that are deleted at the horizon. */
    private final PairArray deletedRowIds = new PairArray(64);

    private final LongArrayList storedRowIds = new LongArrayList();
    private final BitSet recentRows = new BitSet();
    private long firstRecentRowId;
    private int tableId;
    private RowGroupList files = RowGroupList.EMPTY;

    /** Without {@code previousWatermark}, the caller must write the deleted rows of every file. */
    DeletionObjectWriter(ObjectOutput output, long horizon, OptionalLong previousWatermark) {
        this.output = output;
        this.horizon = horizon;
        this.previousWatermark = previousWatermark;
    }

    /** Writes a table's changes since the previous checkpoint, or else since the horizon. */
    void writeIncrement(TableCut cut, RowGroupList tableFiles) throws IOException {
        tableId = cut.schema().id();
        files = tableFiles;
        firstRecentRowId = Math.max(0, cut.nextRowId() - RECENT_ROW_COUNT);
        long start = previousWatermark.orElse(horizon);
        List<long[]> trimmedRowIds =
                previousWatermark.isEmpty() ? List.of() : cut.deletions().trimmedRowIds();
        if (trimmedRowIds == null) {
            for (RowGroup group : files.listGroups()) {
                writeDeletedRows(tableId, group);
            }
        }
        try {
            for (long[] rowIds : Objects.requireNonNullElse(trimmedRowIds, List.<long[]>of())) {
                for (long rowId : rowIds) {
                    addDeletedRow(rowId);
                }
            }
            HistorySnapshot entries = cut.deletions().entries();
            entries.forEachEntry(start, horizon, (_, rowId) -> addDeletedRow(rowId));
            writePendingEntries();
            recentRows.stream().forEach(offset -> addEntry(deletedRowIds, firstRecentRowId + offset, 0));
            recentRows.clear();
            long historyStart = Math.max(start, horizon);
            entries.forEachEntry(
                    historyStart, Long.MAX_VALUE, (timestamp, rowId) -> addEntry(deletions, timestamp, rowId));
            cut.insertions()
                    .forEachEntry(
                            historyStart, Long.MAX_VALUE, (timestamp, rowId) -> addEntry(insertions, timestamp, rowId));
            writePendingEntries();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Writes all rows of a file that are deleted at the horizon, and returns the number of bytes. */
    long writeDeletedRows(int fileTableId, RowGroup group) throws IOException {
        long start = output.getPosition();
        tableId = fileTableId;
        writeSection(group.listDeletedRowIds(horizon));
        return output.getPosition() - start;
    }

    private void addDeletedRow(long rowId) {
        if (rowId >= firstRecentRowId) {
            recentRows.set((int) (rowId - firstRecentRowId));
        } else {
            addEntry(deletedRowIds, rowId, 0);
        }
    }

    private void addEntry(PairArray entries, long key, long value) {
        entries.addPair(key, value);
        if (entries.getSize() == MAX_SECTION_ENTRY_COUNT) {
            try {
                writePendingEntries();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Leaves out the rows that no file has, which are most of those of a hot table. */
    private void writePendingEntries() throws IOException {
        deletedRowIds.sortByKey();
        storedRowIds.clear();
        RowGroup group = null;
        for (int index = 0; index < deletedRowIds.getSize(); index++) {
            long rowId = deletedRowIds.getKey(index);
            if (group == null || rowId >= group.getEndRowId()) {
                group = files.findGroup(rowId);
            }
            if (group != null && group.getRowIds().findRowIndex(rowId) >= 0) {
                storedRowIds.addLong(rowId);
            }
        }
        deletedRowIds.clear();
        writeSection(storedRowIds.toLongArray());
    }

    private void writeSection(long[] rowIds) throws IOException {
        if (rowIds.length == 0 && insertions.getSize() == 0 && deletions.getSize() == 0) {
            return;
        }
        output.writeVarint(tableId + 1L);
        writeHistory(insertions);
        // One group, from row id 0.
        output.writeVarint(1);
        output.writeVarint(rowIds.length);
        long previousRowId = 0;
        for (long rowId : rowIds) {
            output.writeVarint(rowId - previousRowId);
            previousRowId = rowId;
        }
        writeHistory(deletions);
        output.writeVarint(0);
    }

    private void writeHistory(PairArray entries) throws IOException {
        output.writeVarint(entries.getSize());
        for (int index = 0; index < entries.getSize(); index++) {
            output.writeVarint(entries.getKey(index) - (index == 0 ? 0 : entries.getKey(index - 1)));
            output.writeVarint(entries.getValue(index));
        }
        entries.clear();
    }

    /** Ends the object, and returns whether it has anything to restore. */
    boolean finishObject() throws IOException {
        boolean hasContent = output.getPosition() > 0;
        output.writeVarint(0);
        output.writeTrailer();
        return hasContent;
    }
}
