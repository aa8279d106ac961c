package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.pgwire.ddl.PostgresSourceConnector;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** When DDL calls the connector, and what other roles can learn about a source. */
class PostgresSourceDefinitionTest extends ServerTestBase {
    private static final String CREATE_SOURCE =
            "CREATE SOURCE shard FROM POSTGRES 'postgresql://u:secret@db/orders' PUBLICATION 'mirror'";

    private final List<String> calls = new CopyOnWriteArrayList<>();

    @Override
    TestServer createServer() throws IOException {
        return new TestServer(directory, new RecordingConnector());
    }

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
        assertThat(calls).containsExactly("check shard");
        client.queryRows("ALTER SOURCE shard RELOAD TABLE sales.orders");
        client.queryRows("ALTER SOURCE shard CONNECTION 'postgresql://standby/orders'");
        client.queryRows("DROP SOURCE shard");
        assertThat(calls)
                .containsExactly("check shard", "reload orders", "change", "release postgresql://standby/orders");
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

    private final class RecordingConnector implements PostgresSourceConnector {
        @Override
        public List<ConnectorStatus> listLocalStatuses() {
            return server.getCatalogService().getCatalog().sources().keySet().stream()
                    .map(sourceId -> new ConnectorStatus(sourceId, null, 1024L, "invalid value 4711"))
                    .toList();
        }

        @Override
        public List<TableSchema> checkSource(String sourceName, String connectionUrl, String publicationName) {
            calls.add("check " + sourceName);
            return List.of(new TableSchema(
                    0,
                    1,
                    "sales",
                    "orders",
                    List.of(new ColumnSchema(9, "id", DataType.BIGINT, false, null)),
                    List.of(9)));
        }

        @Override
        public void checkConnectionChange(int sourceId, String connectionUrl) {
            calls.add("change");
        }

        @Override
        public void requestTableReload(int sourceId, TableSchema table) {
            calls.add("reload " + table.name());
        }

        @Override
        public void releaseSource(int sourceId, String sourceName, String connectionUrl) {
            calls.add("release " + connectionUrl);
        }
    }
}
