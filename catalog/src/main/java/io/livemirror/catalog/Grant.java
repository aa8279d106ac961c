package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A right on a table, a view or a source.
 *
 * @param columnIds the columns that SELECT covers, or none for all
 * @param sourceId the source whose values a PENDING_SELECT covers, or null
 */
public record Grant(
        Privilege privilege,
        int objectId,
        List<Integer> columnIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sourceId) {
    public enum Privilege {
        SELECT,
        INGEST,
        /** Allows nothing, and becomes SELECT once the role has it for each source of the column. Needs feature level 2. */
        PENDING_SELECT,
        /** This and the following apply to writable tables, and need feature level 3. */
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
}
