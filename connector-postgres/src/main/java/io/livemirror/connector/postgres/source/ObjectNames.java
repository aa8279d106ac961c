package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The values of types such as regclass, whose text is the current name of an object, or its OID once it is dropped. */
public final class ObjectNames {
    /**
     * A condition that makes the rest of its transaction print names as PostgreSQL's default search path does. Its own
     * statement is resolved before that, so it uses no function or operator of the schema public.
     */
    public static final String SET_SEARCH_PATH = "(SELECT set_config('search_path', 'public', true)) IS NOT NULL";

    /** Must follow a statement with {@link #SET_SEARCH_PATH} if its transaction continues. */
    public static final String RESTORE_SEARCH_PATH = "SET LOCAL search_path = pg_catalog";

    private ObjectNames() {}

    /** Returns whether a current row can name one of {@code oids}. The stream waits for this scan, so a slow one counts as a match. */
    public static boolean mayNameObjects(SourceConnection connection, PublishedTable table, long[] oids)
            throws SQLException {
        StringJoiner conditions = new StringJoiner(" OR ").add("false");
        String array = Arrays.stream(oids).mapToObj(Long::toString).collect(Collectors.joining(",", "'{", "}'::oid[]"));
        for (PublishedColumn column : table.columns()) {
            String form = table.versions().get(NameVersions.COLUMN_PREFIX + column.number());
            if (form != null) {
                conditions.add(SourceConnection.quoteName(column.name())
                        + switch (form) {
                            case "scalar" -> "::oid = ANY (" + array + ")";
                            case "array" -> "::oid[] && " + array;
                            default -> "::text IS NOT NULL";
                        });
            }
        }
        connection.execute("BEGIN; SET LOCAL statement_timeout = '2s'; " + TableLocks.formatTimeout(100, true));
        try {
            return Boolean.parseBoolean(connection.queryText("SELECT EXISTS (SELECT FROM %s WHERE %s)::text"
                    .formatted(TableQueries.formatRelation(table), conditions)));
        } catch (SQLException _) {
            // A lost connection fails the next statement.
            return true;
        } finally {
            connection.execute("ROLLBACK");
        }
    }
}
