package io.livemirror.storage.prefetch;

import io.livemirror.storage.index.ColdRunSearch;
import io.livemirror.storage.index.RunProber;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableVersion;
import org.jspecify.annotations.Nullable;

/**
 * Finds a live row with one code among those that runs cover. The replay thread deletes rows meanwhile, so the result
 * is certain only to have that code.
 */
final class KeyLookup {
    static final int NO_NEW_ROW = -1;

    final long code;
    /** The row of the batch that takes its omitted values from the row that is found, or {@link #NO_NEW_ROW}. */
    final int newRowIndex;

    private final TableVersion table;
    private final ColdRunSearch search;
    /** A key's newest entry is its only possible live one. If that is dead, the hash table has the expected row. */
    private final boolean endsAtFirstEntry;

    private @Nullable RowGroup group;
    private long rowId;
    private int deadEntryCount;
    private int rowIndex = -1;

    KeyLookup(TableVersion table, long code, boolean expectsRow, int newRowIndex) {
        this.table = table;
        this.code = code;
        this.newRowIndex = newRowIndex;
        search = new ColdRunSearch(table.runs(), code, expectsRow);
        endsAtFirstEntry = expectsRow && table.keyCoder().isExact(code);
    }

    /** Continues until the lookup has requested a page or has ended, and returns whether it has ended. */
    boolean advanceLookup(PageLoader pages) {
        while (true) {
            if (group == null) {
                rowId = search.findNextRowId(pages);
                if (rowId < 0) {
                    return rowId == ColdRunSearch.FINISHED;
                }
                group = table.groups().findGroup(rowId);
                if (group != null && group.getRowIds().requestPage(rowId, pages)) {
                    return false;
                }
            }
            rowIndex = group == null ? -1 : group.getRowIds().findRowIndex(rowId);
            if (group != null && rowIndex >= 0 && group.isLive(rowIndex)) {
                return true;
            }
            group = null;
            if (endsAtFirstEntry || ++deadEntryCount == RunProber.MAX_LISTED_ENTRY_COUNT) {
                return true;
            }
        }
    }

    /** Returns the row group of the row, or null if the ended lookup has found none. */
    @Nullable
    RowGroup getGroup() {
        return group;
    }

    long getRowId() {
        return rowId;
    }

    int getRowIndex() {
        return rowIndex;
    }
}
