package io.livemirror.distribution.postgres;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A database with the publication {@code mirror} of all its tables, which is mirrored as the source of the same name. */
record Shard(int port, String name) {
    static Shard create(TestPostgres server, String name) throws SQLException {
        try (Connection connection = server.connect()) {
            Sql.execute(connection, "CREATE DATABASE " + name);
        }
        Shard shard = new Shard(server.getPort(), name);
        shard.execute("CREATE PUBLICATION mirror FOR ALL TABLES WITH (publish_via_partition_root)");
        return shard;
    }

    String formatUrl() {
        return "postgresql://postgres:secret@127.0.0.1:%d/%s".formatted(port, name);
    }

    String formatCreateSource() {
        return "CREATE SOURCE %s FROM POSTGRES '%s' PUBLICATION 'mirror'".formatted(name, formatUrl());
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/%s?user=postgres".formatted(port, name));
    }

    /** Runs each script as one transaction. */
    void execute(String... scripts) throws SQLException {
        try (Connection connection = connect()) {
            for (String script : scripts) {
                Sql.execute(connection, script);
            }
        }
    }

    List<String> queryRows(String sql) throws SQLException {
        try (Connection connection = connect()) {
            return Sql.queryRows(connection, sql);
        }
    }

    /** Returns a statement that makes later queries wait until the mirror has everything committed here so far. */
    String formatBarrier() throws SQLException {
        return "SET statement_timeout = '1min'; SET min_snapshot_timestamp = '%s'"
                .formatted(queryRows("SELECT clock_timestamp()").getFirst());
    }
}
