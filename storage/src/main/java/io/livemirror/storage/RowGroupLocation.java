package io.livemirror.storage;

import io.livemirror.storage.object.RangeObject;
import org.jspecify.annotations.Nullable;

/**
 * Where a row group's values are, for a reader on another node.
 *
 * @param groupId is unique in this process. The values at a row index of one row group never change.
 * @param object the uploaded file that has the rows at the same indexes, or null if there is none
 * @param isComplete whether no row can follow those of the view
 * @param rowBytes the average size of a row
 */
public record RowGroupLocation(
        long groupId,
        long firstRowId,
        long endRowId,
        @Nullable RangeObject object,
        int schemaVersion,
        boolean isComplete,
        long rowBytes) {}
