package io.livemirror.workload.shards;

import io.livemirror.connector.postgres.ComparedPostgresTable;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.runtime.compare.TableComparer;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

final class PostgresLoad extends ShardLoad {
    private static final int WRITER_COUNT = 5;

    private final SourceServer server;
    private final Queue<SourceConnection> connections = new ConcurrentLinkedQueue<>();

    PostgresLoad(String sourceName, String url) throws SQLException, IOException {
        super(sourceName, NAME, WRITER_COUNT);
        server = new SourceServer(url);
        try (SourceConnection connection = connect()) {
            connection.execute(readScript("postgres.sql"));
        }
    }

    @Override
    Session openSession() throws SQLException {
        SourceConnection connection = connect();
        return new Session() {
            @Override
            public void execute(String sql) throws SQLException {
                connection.execute(sql);
            }

            @Override
            public long readClockMicros() throws SQLException {
                return HeartbeatEmitter.readClockMicros(connection);
            }

            @Override
            public long callWriter(String arguments) throws SQLException {
                // A few sessions that do not wait for their commits stand for an application's many that do.
                connection.execute("SET synchronous_commit = off; SET enable_seqscan = off");
                return Long.parseLong(connection.queryText("CALL write_changes(" + arguments + ", NULL)"));
            }
        };
    }

    @Override
    String formatOrigin(String urlLiteral) {
        return "POSTGRES %s PUBLICATION '%s'".formatted(urlLiteral, NAME);
    }

    @Override
    void preloadRows(int rowCount) throws SQLException {
        super.preloadRows(rowCount);
        connect().execute("VACUUM ANALYZE parcel, hub_load");
    }

    @Override
    List<String> listDifferentTables(Connection mirror) throws SQLException {
        SourceConnection connection = connect();
        TableComparer comparer = new TableComparer(mirror, sourceName);
        List<String> names = new ArrayList<>();
        for (PublishedTable table : Publication.read(connection, NAME).tables()) {
            TableComparer.Result result = comparer.compareTable(table, new ComparedPostgresTable(connection, table));
            if (result == null || result.differentBucketCount() > 0) {
                names.add(table.name());
            }
        }
        return names;
    }

    @Override
    public void close() throws SQLException {
        connections.forEach(SourceConnection::close);
        try (SourceConnection connection = connect()) {
            connection.execute("DROP PUBLICATION %1$s; DROP SCHEMA %1$s CASCADE".formatted(NAME));
        }
    }

    private SourceConnection connect() throws SQLException {
        SourceConnection connection = server.connect(SourceServer.Purpose.BULK);
        connections.add(connection);
        connection.execute("SET search_path = " + NAME);
        return connection;
    }
}
