package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.connector.postgres.source.StreamPacer;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The connector's connections, without a cluster: which server they reach, and how their locks end. */
class ServerConnectionTest {
    private static final String COUNT_ADVISORY_LOCKS = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";

    @Test
    void sessionKeepsItsServerAndANewOneChoosesTheHighestTimeline() throws Exception {
        try (TestPostgres former = new TestPostgres();
                TestPostgres promoted = former.createStandby()) {
            SourceServer server = new SourceServer("postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres"
                    .formatted(former.getPort(), promoted.getPort()));
            former.stop();
            promoted.promote();
            List<SQLException> mismatches = new ArrayList<>();
            SessionConnections session = new SessionConnections(server, mismatches::add);
            assertThat(queryPort(session)).isEqualTo(promoted.getPort());
            former.start();
            assertThat(queryPort(session)).isEqualTo(promoted.getPort());
            // A host that answers late on a busy machine is not considered.
            waitUntil(
                    () -> assertThat(queryPort(new SessionConnections(server))).isEqualTo(promoted.getPort()));

            promoted.stop();
            assertThatThrownBy(() -> queryPort(session)).isInstanceOf(SQLException.class);
            promoted.start();
            assertThatThrownBy(() -> queryPort(session))
                    .hasMessageContaining("has restarted or leads to several servers");
            assertThat(mismatches).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {TestPostgres.OLDEST_VERSION, TestPostgres.NEWEST_VERSION})
    void serverEndsTheLocksOfAStalledReader(int version) throws Exception {
        try (TestPostgres postgres = new TestPostgres(version);
                Connection application = postgres.connect()) {
            Sql.execute(
                    application,
                    "CREATE USER mirror; CREATE TABLE item AS SELECT generate_series(1, 1000) id; GRANT SELECT ON item TO mirror");
            SessionConnections session = new SessionConnections(
                    new SourceServer("postgresql://mirror@127.0.0.1:%d/postgres".formatted(postgres.getPort())));
            try (SourceConnection idle = session.connect(Purpose.BULK);
                    SourceConnection copying = session.connect(Purpose.BULK);
                    LockWatchdog watchdog = LockWatchdog.start(session, idle, 7)) {
                watchdog.guardConnection(copying);
                idle.execute("BEGIN; LOCK public.item IN ACCESS SHARE MODE");
                copying.startCopy("COPY (SELECT FROM public.item a, public.item b, public.item c) TO STDOUT");
                Sql.execute(application, "SET lock_timeout = '1min'; ALTER TABLE item ADD note text");
                waitUntil(() -> assertThat(Sql.queryRows(application, COUNT_ADVISORY_LOCKS))
                        .containsExactly("0"));
            }

            try (SourceConnection reader = session.connect(Purpose.BULK);
                    SourceConnection control = session.connect(Purpose.CONTROL);
                    LockWatchdog _ = LockWatchdog.start(session, reader, 7)) {
                LockWatchdog.terminateReaders(control, 8);
                session.closeLostConnections(control);
                assertThat(reader.queryText("SELECT 1")).isEqualTo("1");
                LockWatchdog.terminateReaders(control, 7);
                waitUntil(() -> assertThat(Sql.queryRows(application, COUNT_ADVISORY_LOCKS))
                        .containsExactly("0"));
            }
        }
    }

    @Test
    void streamTellsASavedPositionFromAnotherHistorys() throws Exception {
        try (TestPostgres postgres = new TestPostgres();
                Connection application = postgres.connect()) {
            Sql.execute(application, "CREATE PUBLICATION mirror");
            SourceServer server =
                    new SourceServer("postgresql://postgres@127.0.0.1:%d/postgres".formatted(postgres.getPort()));
            ReplicationSlot slot = new ReplicationSlot("0123456789abcdef", 1, 0);
            try (SourceConnection control = server.connect(Purpose.CONTROL)) {
                long startLsn = slot.createSlot(control);
                long savedLsn = ReplicationSlot.parseLsn(
                        control.queryText("SELECT pg_logical_emit_message(false, 'earlier', '1', true)"));
                control.execute("SELECT pg_logical_emit_message(false, 'earlier', '2', true)");
                for (long lsn : new long[] {savedLsn, savedLsn + 8}) {
                    slot.terminateSender(control);
                    try (SourceConnection replication = server.connect(Purpose.REPLICATION)) {
                        ReplicationStream stream = new ReplicationStream(
                                replication, slot, "mirror", startLsn, StreamPacer.measureLink(control, 10_000_000));
                        assertThat(stream.skipToRecord(lsn, Long.MAX_VALUE)).isEqualTo(lsn == savedLsn);
                    }
                }
            }
        }
    }

    @Test
    void onlyTheHeartbeatsConnectionTimesOutAndItClosesTheLostOnes() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            SessionConnections session = new SessionConnections(
                    new SourceServer("postgresql://postgres@127.0.0.1:%d/postgres".formatted(postgres.getPort())));
            try (SourceConnection monitor = session.connect(Purpose.HEARTBEAT);
                    SourceConnection replication = session.connect(Purpose.REPLICATION)) {
                // The server can decode for any time without output.
                assertThat(replication.getSocketTimeoutMillis()).isZero();
                assertThat(monitor.getSocketTimeoutMillis()).isPositive();
                session.closeLostConnections(monitor);
                monitor.execute("SELECT pg_terminate_backend(%s, 60000)"
                        .formatted(replication.queryText("SELECT pg_backend_pid()")));
                session.closeLostConnections(monitor);
                assertThat(replication.isClosed()).isTrue();
            }
        }
    }

    private static int queryPort(SessionConnections session) throws SQLException {
        try (SourceConnection connection = session.connect(Purpose.BULK)) {
            return Integer.parseInt(connection.queryText("SHOW port"));
        }
    }
}
