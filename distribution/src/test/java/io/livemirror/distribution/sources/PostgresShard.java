package io.livemirror.distribution.sources;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** A database of a PostgreSQL server, with the publication {@code mirror} of all its tables. */
record PostgresShard(TestPostgres server, String name) implements SourceShard {
    static PostgresShard create(TestPostgres server) throws SQLException {
        PostgresShard shard = new PostgresShard(server, SourceTestBase.createShardName());
        try (Connection connection = server.connect()) {
            Sql.execute(connection, "CREATE DATABASE " + shard.name);
        }
        shard.execute("CREATE PUBLICATION mirror FOR ALL TABLES");
        return shard;
    }

    @Override
    public String formatUrl() {
        return "postgresql://postgres@127.0.0.1:%d/%s".formatted(server.getPort(), name);
    }

    @Override
    public String formatCreateSource() {
        return "CREATE SOURCE %s FROM POSTGRES '%s' PUBLICATION 'mirror'".formatted(name, formatUrl());
    }

    @Override
    public Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s?user=postgres".formatted(server.getPort(), name));
    }
}
