package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A right on a table, a view or a source.
 *
 * @param columnIds the columns that SELECT covers, or none for all
 * @param sourceId the source whose values a PENDING_SELECT on a column covers, the staged source that one on a relation does not cover, or null
 */
public record Grant(
        Privilege privilege,
        int objectId,
        List<Integer> columnIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sourceId) {
    public enum Privilege {
        SELECT,
        INGEST,
        /**
         * Allows reading the active sources if it covers each of them, and becomes SELECT once it covers all sources. Needs feature level 2
         * on a column, and 4 on a relation.
         */
        PENDING_SELECT,
        /** This and the following apply to writable tables. */
        INSERT,
        UPDATE,
        DELETE,
        TRUNCATE,
        MAINTAIN
    }

    public Grant {
        columnIds = List.copyOf(columnIds);
    }

    public Grant(Privilege privilege, int objectId, List<Integer> columnIds) {
        this(privilege, objectId, columnIds, null);
    }

    /** Returns whether this is a SELECT on a whole relation that ends when the staged source {@link #sourceId} is activated. */
    public boolean excludesStagedSource() {
        return privilege == Privilege.PENDING_SELECT && columnIds.isEmpty();
    }
}
