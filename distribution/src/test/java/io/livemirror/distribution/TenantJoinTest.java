package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.model.Timestamps;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks joins on {@code _source} whose indexed filter matches rows of no source, one source or several. */
class TenantJoinTest {
    private static final int SOURCE_COUNT = 6;
    private static final int ORDER_COUNT = 5_000;
    private static final int SHARED_TENANT_ID = 7;

    private static final String CONDITION = "o._source = p._source AND o.order_id = p.order_id";
    private static final List<String> QUERIES = List.of(
            "SELECT p._source, parcel_id FROM parcel p JOIN orders o ON %s WHERE %s",
            "SELECT o._source, parcel_id FROM orders o LEFT JOIN parcel p ON %s WHERE %s",
            "SELECT count(*), count(tenant_id) FROM parcel p LEFT JOIN orders o ON %s AND %s",
            "SELECT _source, parcel_id FROM parcel p WHERE EXISTS (SELECT FROM orders o WHERE %s AND %s)",
            "SELECT count(*) FROM parcel p WHERE NOT EXISTS (SELECT FROM orders o WHERE %s AND %s)");

    @Test
    void indexedFiltersGiveTheRowsOfUnindexedFilters() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g");
                IngestClient client = cluster.createIngestClient()) {
            cluster.execute("""
                    CREATE TABLE orders (order_id bigint PRIMARY KEY, tenant_id bigint); CREATE INDEX ON orders (tenant_id);
                    CREATE TABLE parcel (parcel_id bigint PRIMARY KEY, order_id bigint); CREATE INDEX ON parcel (order_id)""");
            long commitMicros = Timestamps.getCurrentMicros();
            for (int source = 0; source < SOURCE_COUNT; source++) {
                cluster.execute("CREATE SOURCE s" + source);
                loadSource(client, source, commitMicros);
            }
            try (Connection connection = cluster.connect(1)) {
                Sql.execute(
                        connection, "SET min_snapshot_timestamp = '%s'".formatted(Timestamps.toInstant(commitMicros)));
                for (String query : QUERIES) {
                    for (String tenantIds : List.of("-1", "1003", "51003", "1003, 31004", "" + SHARED_TENANT_ID)) {
                        String indexed = query.formatted(CONDITION, "tenant_id IN (%s)".formatted(tenantIds));
                        assertThat(Sql.queryRows(connection, indexed))
                                .as(indexed)
                                .containsExactlyInAnyOrderElementsOf(Sql.queryRows(
                                        connection, indexed.replace("tenant_id IN", "tenant_id % 1000000 IN")));
                    }
                }
                assertThat(Sql.queryRows(
                                connection, QUERIES.getFirst().formatted(CONDITION, "tenant_id = " + SHARED_TENANT_ID)))
                        .hasSize(3 * SOURCE_COUNT / 2);
            }
        }
    }

    /** Each order has three parcels. Order 0 of every second source belongs to {@link #SHARED_TENANT_ID}. */
    private static void loadSource(IngestClient client, int source, long commitMicros) throws Exception {
        TableSchema orders = client.getTable("orders");
        TableSchema parcel = client.getTable("parcel");
        try (SourceWriter writer = client.openSource("s" + source)) {
            writer.beginTransaction(1, commitMicros);
            for (int orderId = 0; orderId < ORDER_COUNT; orderId++) {
                boolean isShared = orderId == 0 && source % 2 == 1;
                writer.insert(createRow(
                        orders, orderId, isShared ? SHARED_TENANT_ID : 1000 + 10_000L * source + orderId / 2));
                for (int index = 0; index < 3; index++) {
                    writer.insert(createRow(parcel, 10L * (3 * orderId + index) + source, orderId));
                }
            }
            writer.commit();
            writer.heartbeat(commitMicros);
            assertThat(writer.awaitSaved(Duration.ofMinutes(1))).isTrue();
        }
    }

    private static ChangeRow createRow(TableSchema schema, long key, long value) {
        ChangeRow row = new ChangeRow(schema);
        row.setLong(0, key);
        row.setLong(1, value);
        return row;
    }
}
