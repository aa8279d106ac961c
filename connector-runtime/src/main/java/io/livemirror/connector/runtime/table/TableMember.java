package io.livemirror.connector.runtime.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition or an inheritance child of a published table, at any depth.
 *
 * @param isStreamedSinceCreation whether it has always been a published member, so that it brought no rows
 * @param bound a partition's {@code FOR VALUES} clause, or null if the mirror could evaluate it differently
 * @param boundColumnNames its parent's partition key
 * @param rowFilterOid the {@code pg_publication_rel} row that has its own row filter, or 0
 */
public record TableMember(
        long oid,
        long parentOid,
        boolean isStreamedSinceCreation,
        @Nullable String bound,
        List<String> boundColumnNames,
        long rowFilterOid) {}
