package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class FreshnessTest {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final String QUERY =
            "SELECT count(*), (extract(epoch FROM snapshot_timestamp()) * 1000000)::bigint FROM item";

    @Test
    void silentSourceIsNamedOrExcluded() throws Exception {
        try (TestCluster cluster = new TestCluster();
                Connection connection = cluster.connect(3)) {
            cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY); CREATE SOURCE live; CREATE SOURCE silent");
            long now = Clock.SYSTEM.getWallMicros();
            long old = now - HOUR_MICROS;
            cluster.ingest("silent", formatTransaction(1, old, insert(1))).requireSuccess();
            cluster.ingest("live", formatTransaction(1, old, insert(1)) + formatTransaction(2, now, insert(2)))
                    .requireSuccess();
            assertThat(Sql.queryRows(connection, QUERY)).containsExactly("2|" + old);

            assertRefused(connection, "/*+ max_staleness(50ms) */ " + QUERY);
            Sql.execute(connection, "SET max_staleness = '30min'");
            assertRefused(connection, QUERY);

            Sql.execute(connection, "SET excluded_sources = 'silent'");
            assertThat(Sql.queryRows(connection, QUERY)).containsExactly("2|" + now);

            Sql.execute(connection, "RESET excluded_sources");
            cluster.ingest("silent", formatHeartbeat(now)).requireSuccess();
            waitUntil(() -> assertThat(Sql.queryRows(connection, QUERY)).containsExactly("3|" + now));
        }
    }

    private static void assertRefused(Connection connection, String query) {
        assertThatThrownBy(() -> Sql.queryRows(connection, query))
                .hasMessageContaining("silent")
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("72000"));
    }

    private static String insert(long id) {
        return "{'op':'insert','table':'item','row':{'id':%d}}".formatted(id);
    }
}
