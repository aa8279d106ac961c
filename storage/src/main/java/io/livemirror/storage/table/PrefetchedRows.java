package io.livemirror.storage.table;

import io.livemirror.core.file.RowRecord;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.snapshot.TableVersion;
import org.jspecify.annotations.Nullable;

/**
 * What another thread has found in the index runs for the keys of one {@link TableChanges}. A key's <em>position</em> is
 * the index of its row, or the row count plus the index of its old key.
 *
 * <p>A <em>settled</em> key has no live row below {@link #getCoveredEndRowId} but the one that was found, if any. That
 * stays true, because no row is added there and a dead row stays dead. The row may have been deleted since.
 */
public final class PrefetchedRows {
    private final TableChanges changes;
    private final KeyCoder coder;
    private final long coveredEndRowId;
    /** By position: twice the successor of the row id, plus 1 if the key is settled. */
    private final long[] results;

    /** By row of the changes, the record of the row that it replaces, if it omits values and that row is cold. */
    private final @Nullable RowRecord[] records;

    public PrefetchedRows(TableChanges changes, TableVersion table) {
        this.changes = changes;
        records = new RowRecord[changes.omitted() == null ? 0 : changes.rows().rowCount()];
        coder = table.keyCoder();
        coveredEndRowId = table.coveredEndRowId();
        results = new long[changes.rows().rowCount() + changes.keys().rowCount()];
    }

    /** {@code rowId} is {@link RecentKeyTable#NO_ROW}, a row with the key if {@code isSettled}, and otherwise one with its code. */
    public void setResult(int position, long rowId, boolean isSettled) {
        results[position] = 2 * (rowId + 1) + (isSettled ? 1 : 0);
    }

    public void setRecord(int rowIndex, RowRecord record) {
        records[rowIndex] = record;
    }

    @Nullable
    RowRecord getRecord(int rowIndex) {
        return records[rowIndex];
    }

    /** Replay can skip a part of a batch, or decode it again after a change of its table. */
    @SuppressWarnings("ReferenceEquality")
    boolean belongsTo(TableChanges replayed, KeyCoder currentCoder) {
        return changes == replayed && coder.hasSameFormat(currentCoder);
    }

    long getCoveredEndRowId() {
        return coveredEndRowId;
    }

    public long getRowId(int position) {
        return (results[position] >>> 1) - 1;
    }

    boolean isSettled(int position) {
        return (results[position] & 1) != 0;
    }
}
