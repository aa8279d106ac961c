package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.ColumnDefault;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks a new column's declared constant against the table's rows. A rewrite clears {@code attmissingval}, so the catalog does not tell
 * whether the column was added with that default, with another, or with none.
 */
public final class DefaultSampler {
    private static final int SAMPLE_ROW_COUNT = 1000;
    private static final int LOCK_TIMEOUT_MILLIS = 250;

    private DefaultSampler() {}

    /** Returns {@code publication} without the unconfirmed constants of the columns that {@code knownTablesByOid} lack. */
    public static Publication verifyDefaults(
            SourceConnection connection, Publication publication, Map<Integer, PublishedTable> knownTablesByOid)
            throws SQLException {
        Map<Integer, Map<Integer, ColumnDefault>> defaultsByOid = new HashMap<>(publication.defaultsByOid());
        for (PublishedTable table : publication.tables()) {
            PublishedTable known = knownTablesByOid.getOrDefault(table.oid(), table);
            for (PublishedColumn column : known.equals(table) ? List.<PublishedColumn>of() : table.columns()) {
                ColumnDefault declared = publication.findDefault(table, column);
                if (declared != null
                        && declared.constantText() != null
                        && column.missingValue() == null
                        && known.findColumn(column.number()) == null
                        && !hasOnlyValue(connection, table, column, declared.constantText())) {
                    Map<Integer, ColumnDefault> defaults =
                            new HashMap<>(defaultsByOid.getOrDefault(table.oid(), Map.of()));
                    defaults.put(column.number(), declared.withoutConstant());
                    defaultsByOid.put(table.oid(), defaults);
                }
            }
        }
        return new Publication(
                publication.tables(),
                publication.partitions(),
                defaultsByOid,
                publication.version(),
                publication.databaseOids());
    }

    /** Returns false too if the table has no row from before the column's last DDL, is locked, was altered again or cannot be read. */
    private static boolean hasOnlyValue(
            SourceConnection connection, PublishedTable table, PublishedColumn column, String valueText)
            throws SQLException {
        String typeName =
                connection.queryText("SELECT format_type(?::int4::oid, ?)", column.typeOid(), column.typeModifier());
        String query = """
                SELECT (bool_and(stored::text IS NOT DISTINCT FROM %s::%s::text) AND max(age(row_xid)) >= age(%s::xid)) IS TRUE
                FROM (SELECT %s, xmin FROM %s LIMIT %d) sample(stored, row_xid)""".formatted(
                        SourceConnection.quoteLiteral(valueText),
                        typeName,
                        SourceConnection.quoteLiteral(column.rowVersion()),
                        SourceConnection.quoteName(column.name()),
                        TableQueries.formatRelation(table),
                        SAMPLE_ROW_COUNT);
        try {
            connection.execute("BEGIN READ ONLY; SET LOCAL statement_timeout = '5s'; "
                    + TableLocks.formatTimeout(LOCK_TIMEOUT_MILLIS, true));
            return connection.queryScript(query).equals("t");
        } catch (SQLException _) {
            return false;
        } finally {
            // This fails if the connection was lost.
            connection.execute("ROLLBACK");
        }
    }
}
