package io.livemirror.catalog;

import java.util.Map;
import java.util.Set;

/**
 * The columns of a table that one source has dropped by DDL which its log has not saved. They stay hidden, so that FINISH FORCE can
 * restore them.
 *
 * @param untilOffset a position of the source's stream after that DDL
 * @param formerNames by id, the names of the visible columns before that DDL
 * @param formerBinding the source's binding before that DDL
 */
public record RetainedColumns(
        Set<Integer> columnIds, long untilOffset, Map<Integer, String> formerNames, TableBinding formerBinding) {
    public RetainedColumns {
        columnIds = Set.copyOf(columnIds);
        formerNames = Map.copyOf(formerNames);
    }
}
