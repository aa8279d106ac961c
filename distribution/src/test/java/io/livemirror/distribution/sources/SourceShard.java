package io.livemirror.distribution.sources;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A database that is mirrored as the source of the same name. */
interface SourceShard {
    String name();

    String formatUrl();

    String formatCreateSource();

    Connection connect() throws SQLException;

    /** Runs the scripts in one session. */
    default void execute(String... scripts) throws SQLException {
        try (Connection connection = connect()) {
            for (String script : scripts) {
                Sql.execute(connection, script);
            }
        }
    }

    default List<String> queryRows(String sql) throws SQLException {
        try (Connection connection = connect()) {
            return Sql.queryRows(connection, sql);
        }
    }
}
