package io.livemirror.catalog;

import java.util.HashSet;
import java.util.Set;

/**
 * A column that the sources {@code sourceIds} have replaced by another of the same name, and that others have not. If one of
 * those drops the column, any column that it adds can be the replacement under a later name.
 *
 * @param lastColumnId the highest id of the mirrored columns that existed at the first replacement
 */
public record ColumnReplacement(int lastColumnId, Set<Integer> sourceIds) {
    public ColumnReplacement {
        sourceIds = Set.copyOf(sourceIds);
    }

    public ColumnReplacement withSource(int sourceId) {
        Set<Integer> ids = new HashSet<>(sourceIds);
        ids.add(sourceId);
        return new ColumnReplacement(lastColumnId, ids);
    }
}
