package io.livemirror.storage.checkpoint;

import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.RowGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/**
 * Writes the deletions and insertion timestamps of a checkpoint, by row id, so that they stay valid when files are
 * rewritten. A base has all of them, and an increment those after the previous checkpoint's watermark. All integers are
 * varints, and the members of a list are differences from the previous member.
 *
 * <pre>
 * object   table* 0
 * table    tableId + 1, history of (timestamp, first inserted row id), group* 0
 * group    firstRowId + 1, count, row ids deleted at the horizon, history of (timestamp, deleted row id - firstRowId)
 * history  count, then (timestamp difference, value) for each entry above the horizon
 * </pre>
 */
final class DeletionObjectWriter {
    private final ObjectOutput output;
    private final long horizon;
    private final OptionalLong previousWatermark;
    private final long historyStart;
    private boolean hasContent;
    private long previousTimestamp;

    /** Writes an increment if {@code previousWatermark} is present, and a base otherwise. */
    DeletionObjectWriter(ObjectOutput output, long horizon, OptionalLong previousWatermark) {
        this.output = output;
        this.horizon = horizon;
        this.previousWatermark = previousWatermark;
        historyStart = Math.max(horizon, previousWatermark.orElse(horizon));
    }

    void writeTable(TableCut table) throws IOException {
        output.writeVarint(table.schema().id() + 1L);
        writeHistory(table.insertions(), LongUnaryOperator.identity());
        for (TableCut.Group captured : table.groups()) {
            RowGroup group = captured.group();
            long[] deletedRowIds = listDeletedRowIds(captured);
            HistorySnapshot entries = captured.deletions().getEntries();
            if (deletedRowIds.length > 0 || entries.countNewerEntries(historyStart) > 0) {
                hasContent = true;
                output.writeVarint(group.getFirstRowId() + 1);
                writeRowIds(group.getFirstRowId(), deletedRowIds);
                writeHistory(entries, rowIndex -> group.getRowIds().getRowId((int) rowIndex) - group.getFirstRowId());
            }
        }
        output.writeVarint(0);
    }

    private long[] listDeletedRowIds(TableCut.Group captured) {
        if (captured.isFlushed()) {
            return new long[0];
        }
        RowGroup group = captured.group();
        return previousWatermark.isEmpty()
                ? group.listDeletedRowIds(horizon)
                : group.getRowIds()
                        .getRowIds(captured.deletions().listDeletedRows(previousWatermark.getAsLong(), horizon));
    }

    private void writeRowIds(long firstRowId, long[] rowIds) throws IOException {
        output.writeVarint(rowIds.length);
        long previousRowId = firstRowId;
        for (long rowId : rowIds) {
            output.writeVarint(rowId - previousRowId);
            previousRowId = rowId;
        }
    }

    private void writeHistory(HistorySnapshot history, LongUnaryOperator valueMapper) throws IOException {
        int entryCount = history.countNewerEntries(historyStart);
        hasContent |= entryCount > 0;
        output.writeVarint(entryCount);
        previousTimestamp = 0;
        try {
            history.forEachEntry(
                    historyStart,
                    Long.MAX_VALUE,
                    (timestamp, value) -> writeEntry(timestamp, valueMapper.applyAsLong(value)));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void writeEntry(long timestamp, long value) {
        try {
            output.writeVarint(timestamp - previousTimestamp);
            output.writeVarint(value);
            previousTimestamp = timestamp;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends the object, and returns whether it has anything to restore. */
    boolean finishObject() throws IOException {
        output.writeVarint(0);
        output.writeTrailer();
        return hasContent;
    }
}
