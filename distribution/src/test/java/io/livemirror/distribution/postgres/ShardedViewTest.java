package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view or a grant keeps its column while the shards give that column's name to another, one shard after the other. */
class ShardedViewTest extends TwoShardTestBase {
    @BeforeEach
    void createView() throws Exception {
        mirrorShards(
                "CREATE TABLE item (id int PRIMARY KEY, price int, cost int); INSERT INTO item VALUES (1, 100, 60)");
        cluster.execute("CREATE VIEW report AS TABLE item");
    }

    @Test
    void olderColumnDoesNotReplaceADroppedOne() throws Exception {
        cluster.execute("CREATE ROLE price_reader; GRANT SELECT (id, price) ON item TO price_reader");
        alterItem(shard, "DROP price", "RENAME cost TO price");
        assertColumnFails("price", "has been dropped");
        assertColumnFails("cost", "only some shards");
        alterItem(second, "DROP price", "RENAME cost TO price");

        assertColumnFails("price", "has been dropped");
        assertThat(queryShards("SELECT cost FROM report")).containsExactly("60", "60");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET ROLE price_reader");
            assertThat(Sql.queryRows(connection, "SELECT id FROM item")).hasSize(2);
            assertThatThrownBy(() -> Sql.queryRows(connection, "SELECT price FROM item"))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void newColumnDoesNotReplaceADroppedOne() throws Exception {
        for (Shard source : shards) {
            alterItem(source, "DROP price", "ADD price int");
            assertColumnFails("price", "has been dropped");
        }
        cluster.execute("CREATE OR REPLACE VIEW report AS SELECT id, price, cost FROM item");
        assertThat(queryShards("TABLE report")).containsExactly("1|null|60", "1|null|60");
    }

    @Test
    void renamedColumnIsFollowedAlthoughItsNameIsReused() throws Exception {
        alterItem(shard, "RENAME price TO old_price", "ADD price int");
        alterItem(second, "RENAME price TO old_price", "ADD price int");
        assertThat(queryShards("TABLE report")).containsExactly("1|100|60", "1|100|60");
    }

    @Test
    void exchangedColumnsAreRefusedUntilAllShardsHaveMigrated() throws Exception {
        String exchange =
                "RENAME price TO tmp; ALTER TABLE item RENAME cost TO price; ALTER TABLE item RENAME tmp TO cost";
        alterItem(shard, exchange);
        assertColumnFails("price", "only some shards");
        alterItem(second, exchange);
        assertThat(queryShards("TABLE report")).containsExactly("1|100|60", "1|100|60");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatedBackfillsAndLaterRenamesAreFollowed(int shardCount) throws Exception {
        if (shardCount == 1) {
            cluster.execute("DROP SOURCE " + second.name());
        }
        for (String column : new String[] {"price", "cost", "price"}) {
            for (Shard source : shards.subList(0, shardCount)) {
                alterItem(source, "ADD tmp int; UPDATE item SET tmp = 1 + " + column);
                if (column.equals("price")) {
                    alterItem(source, "DROP price", "RENAME tmp TO price");
                } else {
                    alterItem(source, "RENAME cost TO old_cost", "RENAME tmp TO cost", "DROP old_cost");
                }
            }
        }
        for (Shard source : shards.subList(0, shardCount)) {
            alterItem(source, "RENAME price TO amount");
        }
        assertThat(queryShards("TABLE report")).hasSize(shardCount).containsOnly("1|102|61");
    }

    /** The mirror reads the catalog after each action. */
    private void alterItem(Shard source, String... actions) throws Exception {
        for (String action : actions) {
            source.execute("ALTER TABLE item " + action);
            waitForLoads();
        }
    }

    private void assertColumnFails(String columnName, String expectedCause) {
        assertThatThrownBy(() -> queryShards("SELECT " + columnName + " FROM report"))
                .hasMessageContainingAll(columnName, expectedCause, "CREATE OR REPLACE VIEW");
    }
}
