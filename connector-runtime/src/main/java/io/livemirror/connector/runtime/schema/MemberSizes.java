package io.livemirror.connector.runtime.schema;

import io.livemirror.connector.runtime.table.PublishedColumn;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the source's rows show after a reading of the catalog, and no later than {@code micros}.
 *
 * @param emptyOids the partitions and children with a new file that had no page at {@code lsn}
 * @param outdatedNameOids the tables whose values can name an object that was dropped or renamed
 * @param renamedColumns by table OID, the columns that were added and then renamed since the previous reading
 * @param keptEnumLabels {@code oid:label} for each remaining value of the enums that only the previous reading has
 */
public record MemberSizes(
        Set<Long> emptyOids,
        Set<Integer> outdatedNameOids,
        long lsn,
        long micros,
        Map<Integer, List<PublishedColumn>> renamedColumns,
        Set<String> keptEnumLabels) {
    MemberSizes(
            Set<Long> emptyOids,
            Set<Integer> outdatedNameOids,
            long lsn,
            long micros,
            Map<Integer, List<PublishedColumn>> renamedColumns) {
        this(emptyOids, outdatedNameOids, lsn, micros, renamedColumns, Set.of());
    }
}
