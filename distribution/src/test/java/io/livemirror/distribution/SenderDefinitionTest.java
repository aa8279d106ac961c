package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.IngestClient;
import io.livemirror.distribution.fixture.TestCluster;
import org.junit.jupiter.api.Test;

/** How senders interpret the definitions of tables. */
class SenderDefinitionTest {
    @Test
    void widenedColumnRoundsItsDeclaredDefaultAgain() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            cluster.execute("""
                    CREATE TABLE parcel (id int PRIMARY KEY, rate real DEFAULT 0.1, quoted_rate real DEFAULT '0.1',
                      fee numeric(8,2) DEFAULT 0.125, piece_count int DEFAULT 1.5);
                    CREATE TABLE owner (id bigint PRIMARY KEY, role_id bigint DEFAULT 12::oid);
                    CREATE SOURCE shard""");
            cluster.ingest("shard", formatInsert(1, "parcel")).requireSuccess();
            cluster.execute("ALTER TABLE parcel ADD due_time time(0) DEFAULT '10:00:00.625'");
            cluster.getProcesses().stop();
            cluster.startStoppedNodes();
            cluster.execute("""
                    ALTER TABLE parcel ALTER rate TYPE float8, ALTER quoted_rate TYPE float8, ALTER fee TYPE numeric(12,4),
                      ALTER piece_count TYPE numeric, ALTER due_time TYPE time(2)""");
            cluster.ingest("shard", formatInsert(2, "parcel")).requireSuccess();
            waitUntil(() -> assertThat(cluster.queryRows("SELECT * FROM parcel ORDER BY id"))
                    .containsExactly(
                            "1|0.10000000149011612|0.10000000149011612|0.1300|2|10:00:01",
                            "2|0.1|0.10000000149011612|0.1250|1.5|10:00:00.63"));
        }
    }

    @Test
    void twiceWidenedColumnKeepsTheScaleOfItsDeclaredDefault() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            cluster.execute("""
                    CREATE TABLE item (id int PRIMARY KEY, quantity int DEFAULT 1, price numeric(4,2) DEFAULT 99.99);
                    CREATE SOURCE shard""");
            cluster.ingest("shard", formatInsert(1, "item")).requireSuccess();
            cluster.execute("ALTER TABLE item ALTER quantity TYPE numeric(13,3), ALTER price TYPE numeric(13,3)");
            cluster.ingest("shard", formatInsert(2, "item")).requireSuccess();
            cluster.execute("ALTER TABLE item ALTER quantity TYPE numeric, ALTER price TYPE numeric");
            cluster.ingest("shard", formatInsert(3, "item")).requireSuccess();
            waitUntil(() -> assertThat(cluster.queryRows("SELECT * FROM item ORDER BY id"))
                    .containsExactly("1|1.000|99.990", "2|1.000|99.990", "3|1|99.99"));
        }
    }

    @Test
    void nameOfTwoTablesIsRefused() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g");
                IngestClient client = cluster.createIngestClient()) {
            cluster.execute("""
                    CREATE SCHEMA sales; CREATE TABLE sales.orders (id int PRIMARY KEY);
                    CREATE TABLE "sales.orders" (id int PRIMARY KEY); CREATE SOURCE shard""");
            assertThat(cluster.ingest("shard", formatInsert(1, "sales.orders")).requireFailure())
                    .contains("is ambiguous");
            assertThat(cluster.ingest("shard", formatInsert(1, "Sales.Orders")).requireFailure())
                    .contains("is ambiguous");
            assertThatThrownBy(() -> client.getTable("sales.orders")).hasMessageContaining("is ambiguous");
            cluster.ingest("shard", formatInsert(1, "public.sales.orders")).requireSuccess();
            cluster.execute("ALTER TABLE \"sales.orders\" RENAME TO sales_orders");
            cluster.ingest("shard", formatInsert(2, "sales.orders")).requireSuccess();
            waitUntil(() -> assertThat(cluster.queryRows("SELECT * FROM sales_orders, sales.orders"))
                    .containsExactly("1|2"));
        }
    }

    private static String formatInsert(int sequence, String tableName) {
        return formatTransaction(
                sequence,
                sequence * 1_000_000L,
                "{'op':'insert','table':'%s','row':{'id':%d}}".formatted(tableName, sequence));
    }
}
