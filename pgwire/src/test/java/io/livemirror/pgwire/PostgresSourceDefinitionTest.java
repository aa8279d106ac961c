package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** When DDL calls the connector, and what other roles can learn about a source. */
class PostgresSourceDefinitionTest extends ServerTestBase {
    private static final String CREATE_SOURCE =
            "CREATE SOURCE shard FROM POSTGRES 'postgresql://u:secret@db/orders' PUBLICATION 'mirror'";

    @Test
    void createsThePublishedTables() throws IOException {
        client.queryRows(CREATE_SOURCE);
        assertThat(client.queryRows("SELECT indexdef FROM pg_indexes"))
                .containsExactly("CREATE UNIQUE INDEX orders_pkey ON sales.orders USING btree (id)");
    }

    @Test
    void refusesAnExistingTableWithAnotherKey() throws IOException {
        client.queryRows("CREATE SCHEMA sales; CREATE TABLE sales.orders (id bigint, code text PRIMARY KEY)");
        assertThat(client.queryError(CREATE_SOURCE)).startsWith("42P16").contains("[code]", "[id]");
    }

    @Test
    void actsOnTheSourceOnlyAfterCommit() throws IOException {
        client.queryRows(CREATE_SOURCE);
        client.queryRows("BEGIN; ALTER SOURCE shard RELOAD TABLE sales.orders; DROP SOURCE shard; ROLLBACK");
        assertThat(server.getConnectorCalls()).containsExactly("check shard");
        client.queryRows("ALTER SOURCE shard RELOAD TABLE sales.orders");
        assertThat(server.getCatalogService()
                        .getCatalog()
                        .findSource("shard")
                        .postgres()
                        .reloadCounts()
                        .values())
                .containsExactly(1);
        client.queryRows("ALTER SOURCE shard CONNECTION 'postgresql://standby/orders'");
        client.queryRows("DROP SOURCE shard");
        assertThat(server.getConnectorCalls())
                .containsExactly("check shard", "change", "erase", "release postgresql://standby/orders", "erase");
    }

    @Test
    void hidesThePasswordAndTheRowValuesInErrors() throws IOException {
        client.queryRows("CREATE USER analyst; " + CREATE_SOURCE);
        try (WireClient administrator = server.connect();
                WireClient analyst = server.connect("analyst")) {
            assertThat(administrator.queryRows("SELECT * FROM pg_stat_activity; SELECT * FROM system.sources"))
                    .anyMatch(row -> row.contains("|CREATE SOURCE shard|"))
                    .anyMatch(row -> row.contains("invalid value 4711"))
                    .noneMatch(row -> row.contains("secret"));
            assertThat(analyst.queryRows("SELECT state, error, retained_wal_bytes FROM system.sources"))
                    .containsExactly("error|<insufficient privilege>|1024");
        }
    }
}
