package io.livemirror.workload.shards;

import io.livemirror.connector.mysql.ComparedMysqlTable;
import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.client.MysqlServer;
import io.livemirror.connector.mysql.client.MysqlUrl;
import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.mysql.schema.SchemaReader;
import io.livemirror.connector.runtime.compare.TableComparer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

final class MysqlLoad extends ShardLoad {
    private static final int WRITER_COUNT = 10;

    private final MysqlServer server;
    private final Queue<MysqlConnection> connections = new ConcurrentLinkedQueue<>();

    MysqlLoad(String sourceName, String url) throws SQLException, IOException {
        super(sourceName, MysqlTable.MIRRORED_SCHEMA_NAME, WRITER_COUNT);
        server = MysqlServer.findPrimary(MysqlUrl.parse(url));
        if (!server.getDatabaseName().equals(NAME)) {
            throw new SQLException(
                    "a MySQL URL of --shards has database=%s; expected %s".formatted(server.getDatabaseName(), NAME));
        }
        try (MysqlConnection connection = server.connect()) {
            connection.execute("CREATE DATABASE " + NAME);
            connection.execute("USE " + NAME);
            for (String statement : readScript("mysql.sql").split("\n\n", -1)) {
                connection.execute(statement);
            }
        }
    }

    @Override
    Session openSession() throws SQLException {
        MysqlConnection connection = server.connect();
        connections.add(connection);
        connection.disableReadTimeout();
        connection.execute("USE " + NAME);
        return new Session() {
            @Override
            public void execute(String sql) throws SQLException {
                connection.execute(sql);
            }

            @Override
            public long readClockMicros() throws SQLException {
                return MysqlServer.readClockMicros(connection);
            }

            @Override
            public long callWriter(String arguments) throws SQLException {
                connection.execute("SET autocommit = 0, transaction_isolation = 'READ-COMMITTED'");
                connection.execute("CALL write_changes(" + arguments + ", @transaction_count)");
                return Long.parseLong(connection.queryText("SELECT @transaction_count"));
            }
        };
    }

    @Override
    String formatOrigin(String urlLiteral) {
        return "MYSQL " + urlLiteral;
    }

    @Override
    List<String> listDifferentTables(Connection mirror) throws SQLException {
        List<String> names = new ArrayList<>();
        TableComparer comparer = new TableComparer(mirror, sourceName);
        try (MysqlConnection connection = server.connect()) {
            for (MysqlTable table : DatabaseSchema.EMPTY
                    .adoptReading(SchemaReader.readTables(connection, NAME, null), _ -> true)
                    .tablesByName()
                    .values()) {
                TableComparer.Result result = comparer.compareTable(
                        table.toPublishedTable(), new ComparedMysqlTable(connection, NAME, table));
                if (result == null || result.differentBucketCount() > 0) {
                    names.add(table.name());
                }
            }
        }
        return names;
    }

    @Override
    public void close() throws SQLException {
        connections.forEach(MysqlConnection::close);
        try (MysqlConnection connection = server.connect()) {
            connection.execute("DROP DATABASE " + NAME);
        }
    }
}
