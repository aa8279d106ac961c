package io.livemirror.execution.operator.window;

import io.livemirror.core.vector.Batch;

/** Whole, sorted partitions, stored in pages. Row indexes count across the pages. One thread uses it. */
interface WindowRows {
    /** Consecutive rows, which stay valid after other pages are read. */
    record Page(int index, int firstRow, Batch batch) {
        int getEndRow() {
            return firstRow + batch.rowCount();
        }
    }

    int getPageCount();

    Page getPage(int pageIndex);

    /** Returns the page that holds {@code row}. */
    Page findPage(int row);

    Runs getPartitions();

    Runs getPeerGroups();
}
