package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Keys that several sources have: a tenant that is being moved, and a table that every shard copies. */
class SharedKeysTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
        cluster.execute("""
                CREATE TABLE tenant (tenant_id int PRIMARY KEY, plan text, SHARD KEY (tenant_id));
                CREATE TABLE parcel (id int PRIMARY KEY, tenant_id int NOT NULL, depot_id int, SHARD KEY (tenant_id));
                CREATE TABLE depot (depot_id int PRIMARY KEY, name text);
                CREATE SOURCE east; CREATE SOURCE west; CREATE SOURCE next WITH (staged = true)""");
        for (String source : List.of("east", "west")) {
            cluster.ingest(
                            source,
                            formatTransaction(
                                    1,
                                    1_000_000,
                                    "{'op':'insert','table':'tenant','row':{'tenant_id':7,'plan':'%s'}}"
                                            .formatted(source),
                                    "{'op':'insert','table':'parcel','row':{'id':1,'tenant_id':7,'depot_id':3}}",
                                    "{'op':'insert','table':'depot','row':{'depot_id':3,'name':'%s'}}"
                                            .formatted(source)))
                    .requireSuccess();
        }
        waitUntil(() ->
                assertThat(cluster.queryRows("SELECT count(*) FROM parcel")).containsExactly("2"));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void shardKeyInTwoSourcesChangesNoAnswer() throws Exception {
        assertThat(cluster.queryRows("SELECT tenant_id, count(*) FROM parcel GROUP BY 1"))
                .containsExactly("7|2");
        assertThat(cluster.queryRows("SELECT count(DISTINCT tenant_id) FROM parcel"))
                .containsExactly("1");
        assertThat(cluster.queryRows("SELECT count(*) FROM parcel JOIN tenant USING (tenant_id)"))
                .containsExactly("4");
        assertThat(
                        cluster.queryRows(
                                "SELECT count(*) FROM parcel p WHERE NOT EXISTS (SELECT FROM tenant t WHERE t.tenant_id = p.tenant_id AND plan = 'east')"))
                .containsExactly("0");
        assertThat(cluster.queryRows("SELECT tenant_id, plan FROM tenant GROUP BY 1, 2 ORDER BY 2"))
                .containsExactly("7|east", "7|west");
        assertThat(cluster.queryRows("SELECT row_number() OVER (PARTITION BY tenant_id) FROM parcel ORDER BY 1"))
                .containsExactly("1", "2");
    }

    @Test
    void referenceTableIsReadFromOneSourceOrRefused() throws Exception {
        String join = "SELECT name FROM parcel JOIN depot USING (depot_id) ORDER BY 1";
        try (Connection connection = cluster.connect(2)) {
            assertThat(Sql.queryRows(connection, join)).hasSize(4);
            Sql.execute(connection, "ALTER TABLE depot SET REFERENCE SOURCE west; ALTER TABLE depot ADD city text");
            assertThat(Sql.queryRows(connection, join)).containsExactly("west", "west");
            assertThat(Sql.queryRows(connection, "SELECT depot_id FROM depot UNION ALL SELECT depot_id FROM parcel"))
                    .hasSize(3);
            assertThat(Sql.queryRows(connection, "TABLE system.reference_tables"))
                    .containsExactly("public|depot|west");
            assertThatThrownBy(() -> Sql.execute(connection, "DROP SOURCE west"))
                    .hasMessageContaining("reference source of table");
            assertThatThrownBy(() -> Sql.execute(connection, "ALTER TABLE depot SET REFERENCE SOURCE next"))
                    .hasMessageContaining("is staged");
            assertThatThrownBy(() -> Sql.execute(connection, "ALTER TABLE depot SET REFERENCE SOURCE north"))
                    .hasMessageContaining("does not exist");

            Sql.execute(connection, "SET excluded_sources = west");
            assertThatThrownBy(() -> Sql.queryRows(connection, join)).hasMessageContaining("reference source \"west\"");
            Sql.execute(connection, "SET reference_sources = off");
            assertThat(Sql.queryRows(connection, join)).containsExactly("east");
            Sql.execute(connection, "RESET ALL; ALTER TABLE depot DROP REFERENCE SOURCE");
            assertThat(Sql.queryRows(connection, join)).hasSize(4);
        }
    }
}
