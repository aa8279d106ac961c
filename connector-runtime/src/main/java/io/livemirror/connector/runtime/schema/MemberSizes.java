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
 * @param streamedOids the new partitions and children that have no rows but those which the stream is about to insert
 */
public record MemberSizes(
        Set<Long> emptyOids,
        Set<Integer> outdatedNameOids,
        long lsn,
        long micros,
        Map<Integer, List<PublishedColumn>> renamedColumns,
        Set<String> keptEnumLabels,
        Set<Long> streamedOids) {
    public MemberSizes(
            Set<Long> emptyOids,
            Set<Integer> outdatedNameOids,
            long lsn,
            long micros,
            Map<Integer, List<PublishedColumn>> renamedColumns,
            Set<String> keptEnumLabels) {
        this(emptyOids, outdatedNameOids, lsn, micros, renamedColumns, keptEnumLabels, Set.of());
    }

    MemberSizes(
            Set<Long> emptyOids,
            Set<Integer> outdatedNameOids,
            long lsn,
            long micros,
            Map<Integer, List<PublishedColumn>> renamedColumns) {
        this(emptyOids, outdatedNameOids, lsn, micros, renamedColumns, Set.of());
    }

    public MemberSizes withStreamedOids(Set<Long> oids) {
        return new MemberSizes(emptyOids, outdatedNameOids, lsn, micros, renamedColumns, keptEnumLabels, oids);
    }
}
