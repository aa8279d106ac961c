package io.livemirror.cluster.catalog;

import java.util.List;

/**
 * A right on a table, a view or a source.
 *
 * @param columnIds the columns that SELECT covers, or none for all
 */
public record Grant(Privilege privilege, int objectId, List<Integer> columnIds) {
    public enum Privilege {
        SELECT,
        INGEST
    }

    public Grant {
        columnIds = List.copyOf(columnIds);
    }
}
