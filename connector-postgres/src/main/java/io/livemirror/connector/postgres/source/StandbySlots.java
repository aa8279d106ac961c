package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The physical slots whose standbys must confirm WAL before the server decodes it for a failover slot. */
public final class StandbySlots {
    private static final String INACTIVE_QUERY = """
            SELECT coalesce(string_agg(name[1], ', '), '')
            FROM regexp_matches(lower(current_setting('synchronized_standby_slots', true)), '\\w+', 'g') name
            WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = name[1] AND active)""";

    private StandbySlots() {}

    /** Returns why the stream stands still and how to fix that, or null. */
    public static @Nullable String findProblem(SourceConnection connection) throws SQLException {
        // The heartbeats share this connection, so the usual case reads no catalog, which DDL can lock.
        boolean hasSlots = !connection
                .queryText("SELECT coalesce(current_setting('synchronized_standby_slots', true), '')")
                .isEmpty();
        String names = hasSlots ? connection.queryText(INACTIVE_QUERY) : "";
        return names.isEmpty()
                ? null
                : "the server withholds changes until the standbys of these slots reconnect: " + names
                        + "; start them, or remove them from synchronized_standby_slots";
    }
}
