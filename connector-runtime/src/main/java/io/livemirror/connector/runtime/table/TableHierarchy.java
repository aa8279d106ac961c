package io.livemirror.connector.runtime.table;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The partitions or inheritance children whose rows a published table includes.
 *
 * @param members by OID
 * @param streamsMembers whether the stream sends their changes under their own names instead of the table's
 * @param hasMemberKeys whether keys are unique only within each member
 * @param shapes the distinct shapes of the members that the stream names
 * @param explainedFileOids those of them whose file cannot come from an unseen {@code SET LOGGED}
 * @param localColumnNames the inherited columns that a child also defines itself
 */
public record TableHierarchy(
        Map<Long, TableMember> members,
        boolean streamsMembers,
        boolean hasMemberKeys,
        List<RowShape> shapes,
        Set<Long> explainedFileOids,
        Set<String> localColumnNames) {
    public static final TableHierarchy NONE = new TableHierarchy(Map.of(), false, false, List.of(), Set.of(), Set.of());
}
