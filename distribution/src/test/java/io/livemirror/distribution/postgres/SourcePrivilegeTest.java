package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role with restricted privileges is either mirrored, or refused by the check with a remedy. */
class SourcePrivilegeTest extends MirrorTestBase {
    private String createStatement;

    @BeforeEach
    void createRole() throws Exception {
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (0)",
                "CREATE ROLE %s LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_data".formatted(shard.name()));
        createStatement = replaceRole(shard.formatCreateSource());
    }

    @Test
    void loadWithoutPgSleepCompletesAndYieldsToDdl() throws Exception {
        shard.execute("REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC");
        cluster.execute(createStatement);
        assertEqualAfterLoad(shard, "TABLE item");

        // A load holds its lock only for a chunk, so this reader represents a slow one.
        SessionConnections connections = new SessionConnections(new SourceServer(replaceRole(shard.formatUrl())));
        try (SourceConnection reader = connections.connect(SourceServer.Purpose.BULK);
                LockWatchdog _ = LockWatchdog.start(connections, reader, 1)) {
            reader.execute("BEGIN; TABLE public.item");
            shard.execute("SET lock_timeout = '1min'; TRUNCATE item");
            assertThatThrownBy(() -> reader.execute("SELECT 1")).isInstanceOf(SQLException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pg_terminate_backend(integer,bigint)", "pg_blocking_pids(integer)"})
    void checkNamesARevokedFunction(String signature) throws Exception {
        shard.execute("REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC".formatted(signature));
        assertRemedyWorks("GRANT EXECUTE ON FUNCTION %s TO %s".formatted(signature, shard.name()));
    }

    @Test
    void checkRefusesADefaultRoleWithoutReplication() throws Exception {
        shard.execute("ALTER ROLE %s SET role = pg_read_all_data".formatted(shard.name()));
        assertRemedyWorks("ALTER ROLE %1$s IN DATABASE %1$s SET role = none".formatted(shard.name()));
    }

    private String replaceRole(String textWithUrl) {
        return textWithUrl.replace("//postgres:", "//" + shard.name() + ":");
    }

    private void assertRemedyWorks(String remedy) throws Exception {
        assertThatThrownBy(() -> cluster.execute(createStatement)).hasMessageContaining(remedy);
        shard.execute(remedy);
        cluster.execute(createStatement);
        assertEqualAfterLoad(shard, "TABLE item");
    }
}
