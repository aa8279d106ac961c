package io.livemirror.connector.runtime.schema;

import io.livemirror.definition.relation.StoredRows;

/**
 * The mirrored rows of partitions or children that were dropped, detached or emptied. The conditions are SQL over the key
 * columns, which {@link #formatColumnName} names.
 *
 * @param condition matches those rows
 * @param overlapCondition matches the rows that another partition can have received since
 * @param lsn a WAL position at which the rows no longer existed on the source
 */
public record Purge(String condition, String overlapCondition, long lsn) {
    public static String formatColumnName(int columnId) {
        return StoredRows.formatColumnName(columnId);
    }
}
