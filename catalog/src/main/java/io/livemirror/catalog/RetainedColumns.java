package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The columns of a table that one source has dropped by DDL which its log has not saved. They stay hidden, so that FINISH FORCE can
 * restore them.
 *
 * @param columnIds the columns that agree with each change that the log can have saved
 * @param untilOffset a position of the source's stream after that DDL
 * @param formerNames by id, the names of the visible columns before that DDL
 * @param formerBinding the source's binding before that DDL
 * @param outdatedNames by id, the former names of the columns that can lack a saved change
 */
public record RetainedColumns(
        Set<Integer> columnIds,
        long untilOffset,
        Map<Integer, String> formerNames,
        TableBinding formerBinding,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, String> outdatedNames) {
    public RetainedColumns {
        columnIds = Set.copyOf(columnIds);
        formerNames = Map.copyOf(formerNames);
        outdatedNames = Map.copyOf(Objects.requireNonNullElse(outdatedNames, Map.of()));
    }

    public boolean hasColumn(int columnId) {
        return columnIds.contains(columnId) || outdatedNames.containsKey(columnId);
    }
}
