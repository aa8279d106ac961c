package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;

/** A standby that keeps a copy of the mirror's slot, and that the mirror's stream never passes. */
final class Standby implements AutoCloseable {
    private final TestPostgres primaryServer;
    private final TestPostgres server;
    private final Shard primary;
    private final Shard standby;
    private boolean isPromoted;

    Standby(TestPostgres primaryServer, String databaseName) throws IOException, SQLException {
        this.primaryServer = primaryServer;
        primary = new Shard(primaryServer.getPort(), databaseName);
        primary.execute("SELECT pg_create_physical_replication_slot('standby')");
        server = primaryServer.createStandby();
        standby = new Shard(server.getPort(), databaseName);
        waitUntil(() -> setParameters(
                standby, "primary_slot_name = standby", "hot_standby_feedback = on", "sync_replication_slots = on"));
        setParameters(primary, "synchronized_standby_slots = standby");
    }

    /** Makes each commit wait 20 ms after it has reached the mirror's stream, or ends that. */
    void setSynchronous(boolean isSynchronous) throws SQLException {
        setParameters(standby, "recovery_min_apply_delay = " + (isSynchronous ? 20 : 0));
        setParameters(
                primary,
                "synchronous_commit = remote_apply",
                "synchronous_standby_names = '%s'".formatted(isSynchronous ? "walreceiver" : ""));
    }

    /** Waits until the standby has the slot and all commits so far, and then keeps later ones from it. */
    void disconnectWithSlot() throws SQLException {
        String lsn = primary.queryRows("SELECT pg_current_wal_flush_lsn()").getFirst();
        waitUntil(() -> {
            primary.execute("SELECT pg_log_standby_snapshot()");
            assertThat(standby.queryRows(
                            "SELECT 1 FROM pg_replication_slots WHERE NOT temporary AND pg_last_wal_replay_lsn() >= '%s'"
                                    .formatted(lsn)))
                    .hasSize(1);
        });
        setParameters(standby, "primary_conninfo = ''");
        waitUntil(() -> assertThat(standby.queryRows("SELECT 1 FROM pg_stat_wal_receiver"))
                .isEmpty());
    }

    /** Kills the primary, and returns the promoted server, which the caller closes. */
    TestPostgres promote() throws SQLException {
        primaryServer.kill();
        server.promote();
        standby.execute("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
        isPromoted = true;
        return server;
    }

    @Override
    public void close() {
        if (!isPromoted) {
            server.close();
        }
    }

    private static void setParameters(Shard target, String... assignments) throws SQLException {
        for (String assignment : assignments) {
            target.execute("ALTER SYSTEM SET " + assignment);
        }
        target.execute("SELECT pg_reload_conf()");
    }
}
