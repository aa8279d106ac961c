package io.livemirror.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an operator had set on a mirrored table when a source renamed it. The next table with the old name inherits that.
 *
 * @param isAliased whether the mirrored table has a name that the operator chose, which it kept
 * @param mayBeTemporary whether the table had got the old name in a rename too
 * @param viewIds the views that read the table
 */
public record ReleasedName(
        int tableId,
        boolean isAliased,
        boolean mayBeTemporary,
        Set<String> excludedColumnNames,
        @Nullable String referenceSourceName,
        Set<Integer> viewIds) {
    public ReleasedName {
        excludedColumnNames = Set.copyOf(excludedColumnNames);
        viewIds = Set.copyOf(viewIds);
    }
}
