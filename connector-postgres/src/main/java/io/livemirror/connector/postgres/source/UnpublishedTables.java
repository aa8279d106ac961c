package io.livemirror.connector.postgres.source;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the tables of a database that are neither one of {@code published} nor its partition. Names are quoted and qualified. */
public final class UnpublishedTables {
    private static final String QUERY = """
            SELECT c.oid::int8, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND c.oid >= 16384""";

    private static final String QUERY_BY_NAME = QUERY
            + " AND relname = ANY (ARRAY(SELECT (parse_ident(name))[2]::name FROM unnest(?::text[]) name WHERE name <> ''))";

    private UnpublishedTables() {}

    public static Set<String> readAllNames(SourceConnection connection, List<PublishedTable> published)
            throws SQLException {
        return queryNames(connection, published, QUERY);
    }

    /** Returns the OIDs of the published tables too. */
    static Set<Integer> readDatabaseOids(SourceConnection connection) throws SQLException {
        return Set.copyOf(connection.queryRows(QUERY, row -> (int) row.getLong(1)));
    }

    /** Returns those among {@code names}. */
    public static Set<String> readNames(SourceConnection connection, List<PublishedTable> published, Set<String> names)
            throws SQLException {
        if (names.isEmpty()) {
            return Set.of();
        }
        // The server rejects a parameter with a character that its encoding lacks.
        Set<String> found = names.stream().allMatch(StandardCharsets.US_ASCII.newEncoder()::canEncode)
                ? queryNames(connection, published, QUERY_BY_NAME, (Object) names.toArray(String[]::new))
                : readAllNames(connection, published);
        found.retainAll(names);
        return found;
    }

    private static Set<String> queryNames(
            SourceConnection connection, List<PublishedTable> published, String query, Object... parameters)
            throws SQLException {
        Map<Long, String> namesByOid = new HashMap<>();
        connection
                .queryRows(
                        query,
                        row -> Map.entry(
                                row.getLong(1), BindingRegistry.formatName(row.getString(2), row.getString(3))),
                        parameters)
                .forEach(entry -> namesByOid.put(entry.getKey(), entry.getValue()));
        for (PublishedTable table : published) {
            namesByOid.remove(Integer.toUnsignedLong(table.oid()));
            if (table.isPartitioned()) {
                namesByOid.keySet().removeAll(table.hierarchy().members().keySet());
            }
        }
        return new HashSet<>(namesByOid.values());
    }
}
