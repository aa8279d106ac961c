package io.livemirror.storage.table;

import io.livemirror.storage.index.RecentKeyTable;
import io.livemirror.storage.snapshot.TableVersion;
import org.agrona.collections.Long2ObjectHashMap;

/** The rows that another thread has found in the index runs for the keys of one batch. They may have been deleted since. */
public final class PrefetchedRows {
    private final Long2ObjectHashMap<Long> rowIdsByCode = new Long2ObjectHashMap<>();

    public void addRow(long code, long rowId) {
        rowIdsByCode.put(code, Long.valueOf(rowId));
    }

    /** Returns a live row of {@code table} with {@code code}, or {@link RecentKeyTable#NO_ROW} if only the runs can tell. */
    long findLiveRowId(TableVersion table, long code) {
        Long rowId = rowIdsByCode.get(code);
        return rowId != null && table.isLive(rowId) ? rowId : RecentKeyTable.NO_ROW;
    }
}
