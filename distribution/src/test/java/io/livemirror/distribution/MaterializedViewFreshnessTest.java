package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.workload.model.Timestamps;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaterializedViewFreshnessTest {
    @Test
    void materializedViewHasTheSnapshotOfItsLastRefresh() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g");
                Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "CREATE TABLE parcel (id int PRIMARY KEY); CREATE SOURCE shard");
            insertParcel(cluster, connection, 1, Instant.now().minus(Duration.ofHours(2)));
            Sql.execute(
                    connection,
                    "CREATE MATERIALIZED VIEW stored AS TABLE parcel; CREATE MATERIALIZED VIEW constant AS SELECT 1");
            insertParcel(cluster, connection, 2, Instant.now());
            Sql.execute(connection, "CREATE MATERIALIZED VIEW derived AS SELECT id FROM stored JOIN parcel USING (id)");
            Sql.execute(
                    connection,
                    "CREATE VIEW wrapper AS TABLE stored; SET max_staleness = '1h'; CREATE UNIQUE INDEX ON stored (id)");

            for (String statement : List.of(
                    "TABLE stored",
                    "TABLE wrapper",
                    "TABLE derived",
                    "SELECT * FROM parcel WHERE id IN (TABLE stored)",
                    "CREATE TABLE copied AS TABLE stored",
                    "REFRESH MATERIALIZED VIEW derived",
                    "/*+ max_staleness(90min) */ TABLE stored")) {
                assertStale(connection, statement);
            }
            assertThat(Sql.queryRows(connection, "/*+ max_staleness(3h) */ TABLE stored"))
                    .containsExactly("1");
            assertThat(Sql.queryRows(connection, "/*+ max_staleness(0) */ TABLE constant"))
                    .containsExactly("1");

            Sql.execute(connection, "BEGIN; REFRESH MATERIALIZED VIEW stored; TABLE stored; ROLLBACK");
            assertStale(connection, "TABLE stored");
            Sql.execute(
                    connection, "REFRESH MATERIALIZED VIEW stored; ALTER MATERIALIZED VIEW stored RENAME TO renamed");
            assertThat(Sql.queryRows(connection, "TABLE renamed ORDER BY id")).containsExactly("1", "2");
            assertStale(connection, "TABLE derived");
        }
    }

    private static void insertParcel(TestCluster cluster, Connection connection, int id, Instant time)
            throws Exception {
        Instant commitTime = time.truncatedTo(ChronoUnit.MICROS);
        cluster.ingest(
                "shard",
                formatTransaction(
                        id,
                        Timestamps.toMicros(commitTime),
                        "{'op':'insert','table':'parcel','row':{'id':%d}}".formatted(id)));
        Sql.execute(connection, "SET min_snapshot_timestamp = '" + commitTime + "'");
    }

    private static void assertStale(Connection connection, String statement) {
        assertThatThrownBy(() -> Sql.execute(connection, statement))
                .as(statement)
                .hasFieldOrPropertyWithValue("SQLState", "72000")
                .hasMessageContainingAll("materialized view", "lag=", "max_staleness=");
    }
}
