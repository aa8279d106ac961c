package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableMember;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The SQL that reads a published table. */
public final class TableQueries {
    private TableQueries() {}

    /** Returns the table for FROM or LOCK. */
    public static String formatRelation(PublishedTable table) {
        return (table.isParent() ? "" : "ONLY ") + table.formatName();
    }

    public static String formatQuery(PublishedTable table, SourceConnection connection) throws SQLException {
        return formatQuery(table, connection, table.columns());
    }

    /**
     * Returns a query of {@code selected} in the published rows, to which {@code AND condition} can be appended. It can
     * contain {@link ObjectNames#SET_SEARCH_PATH}.
     */
    public static String formatQuery(PublishedTable table, SourceConnection connection, List<PublishedColumn> selected)
            throws SQLException {
        String ownOid = Integer.toUnsignedString(table.oid());
        String filter = readFilter(connection, table.rowFilterOid());
        StringJoiner conditions = new StringJoiner(") AND (", "(", ")");
        conditions.add(table.hierarchy().streamsMembers() ? "tableoid <> " + ownOid + " OR " + filter : filter);
        for (TableMember member : table.hierarchy().members().values()) {
            if (member.rowFilterOid() != 0) {
                conditions.add("tableoid <> " + member.oid() + " OR " + readFilter(connection, member.rowFilterOid()));
            }
        }
        if (table.isParent()) {
            // A query includes the members that were attached after its snapshot.
            conditions.add(table.fileNodes().keySet().stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(",", "tableoid = ANY ('{", "}')")));
        }
        if (selected.stream().anyMatch(column -> NameVersions.hasNames(table, column.number()))) {
            conditions.add(ObjectNames.SET_SEARCH_PATH);
        }
        String memberKey = table.hierarchy().hasMemberKeys()
                ? "CASE tableoid WHEN " + ownOid + " THEN 0 ELSE tableoid::int8 END"
                : "0";
        String items = selected.stream()
                .map(column -> column.equals(PublishedColumn.TABLE_OID)
                        ? memberKey
                        : SourceConnection.quoteName(column.name()))
                .collect(Collectors.joining(", "));
        return "SELECT %s FROM %s WHERE %s".formatted(items, formatRelation(table), conditions);
    }

    private static String readFilter(SourceConnection connection, long filterOid) throws SQLException {
        return connection.queryText(
                "SELECT coalesce(max(pg_get_expr(prqual, prrelid)), 'true') FROM pg_publication_rel WHERE oid = ?::int8::oid",
                filterOid);
    }
}
