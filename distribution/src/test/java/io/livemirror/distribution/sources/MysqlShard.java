package io.livemirror.distribution.sources;

import io.livemirror.distribution.fixture.TestMysql;
import java.sql.Connection;
import java.sql.SQLException;

/** A database of a MySQL server. */
record MysqlShard(TestMysql server, String name) implements SourceShard {
    static MysqlShard create(TestMysql server) throws SQLException {
        String name = SourceTestBase.createShardName();
        server.execute("CREATE DATABASE %1$s; GRANT SELECT ON %1$s.* TO mirror".formatted(name));
        return new MysqlShard(server, name);
    }

    @Override
    public String formatUrl() {
        return "mysql://mirror:p%%40ss%%20word@127.0.0.1:%d/%s".formatted(server.getPort(), name);
    }

    @Override
    public String formatCreateSource() {
        return "CREATE SOURCE %s FROM MYSQL '%s'".formatted(name, formatUrl());
    }

    String formatCreateSource(TestMysql replica) {
        return formatCreateSource().replace("@", "@127.0.0.1:" + replica.getPort() + ",");
    }

    @Override
    public Connection connect() throws SQLException {
        return server.connect(name);
    }
}
