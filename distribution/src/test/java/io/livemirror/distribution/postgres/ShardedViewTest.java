package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view or a grant keeps its column while the shards give that column's name to another, one shard after the other. */
class ShardedViewTest extends TwoShardTestBase {
    private static final String EXCHANGE_ACTION =
            "RENAME price TO tmp; ALTER TABLE item RENAME cost TO price; ALTER TABLE item RENAME tmp TO cost";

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
        alterItem(shard, EXCHANGE_ACTION);
        assertColumnFails("price", "only some shards");
        alterItem(second, EXCHANGE_ACTION);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantFollowsARenamedColumnWhoseNameIsReused(boolean isOneTransaction) throws Exception {
        String role = createPriceReader("granted");
        for (Shard source : shards) {
            if (isOneTransaction) {
                alterItem(source, "RENAME price TO old_price; ALTER TABLE item ADD price int");
            } else {
                alterItem(source, "RENAME price TO old_price", "ADD price int");
            }
            assertDenied(role, "price");
        }
        assertThat(queryAs(role, "old_price")).containsExactly("100", "100");
    }

    @Test
    void grantOnAnExchangedColumnIsPendingUntilAllShardsHaveMigrated() throws Exception {
        String role = createPriceReader("granted");
        String revokedRole = createPriceReader("revoked");
        String twoColumnRole = createPriceReader("two_columns");
        cluster.execute("GRANT SELECT (cost) ON item TO " + twoColumnRole);
        alterItem(shard, EXCHANGE_ACTION);
        assertDenied(role, "price", "cost");
        assertThat(queryAs(twoColumnRole, "price + cost")).containsExactly("160", "160");
        assertThat(cluster.queryRows(
                        "SELECT privilege, column_name FROM system.grants WHERE role_name = '" + role + "'"))
                .containsExactlyInAnyOrder("SELECT|id", "PENDING_SELECT|price", "PENDING_SELECT|cost");

        cluster.execute("REVOKE SELECT (price) ON item FROM " + revokedRole);
        alterItem(second, EXCHANGE_ACTION);
        assertThat(queryAs(role, "cost")).containsExactly("100", "100");
        assertDenied(role, "price");
        assertDenied(revokedRole, "price", "cost");
    }

    @Test
    void pendingGrantAppliesOnceTheUnmigratedShardIsDropped() throws Exception {
        String role = createPriceReader("granted");
        alterItem(shard, EXCHANGE_ACTION);
        cluster.execute("DROP SOURCE " + second.name());
        waitUntil(() -> assertThat(queryAs(role, "cost")).containsExactly("100"));
        assertDenied(role, "price");
    }

    /** The mirror reads the catalog at each comma of {@code actions}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP @; ALTER TABLE item RENAME new_@ TO @",
                "DROP @, RENAME new_@ TO @",
                "RENAME @ TO old_@, RENAME new_@ TO @, DROP old_@"
            })
    void viewThatIsCreatedDuringABackfillFollowsOnlyAnEqualColumn(String actions) throws Exception {
        executeOnShards("INSERT INTO item VALUES (2, NULL, 70)");
        for (Shard source : shards) {
            alterItem(source, "ADD new_price int, ADD new_cost int");
        }
        cluster.execute("CREATE OR REPLACE VIEW report AS SELECT id, price, cost FROM item");
        executeOnShards("UPDATE item SET new_price = price, new_cost = 60");
        waitForLoads();
        for (Shard source : shards) {
            alterItem(source, actions.replace("@", "price").split(", "));
            alterItem(source, actions.replace("@", "cost").split(", "));
        }
        executeOnShards("UPDATE item SET price = 5 WHERE id = 2");
        assertThat(queryShards("SELECT price FROM report")).containsExactlyInAnyOrder("100", "100", "5", "5");
        assertColumnFails("cost", "has been dropped");
    }

    @Test
    void equalColumnIsNotFollowedWithoutTheNameOrWithoutValues() throws Exception {
        for (Shard source : shards) {
            alterItem(source, "ADD list_price int, ADD fee int; UPDATE item SET list_price = price, cost = NULL");
        }
        cluster.execute("CREATE OR REPLACE VIEW report AS SELECT id, price, cost FROM item");
        for (Shard source : shards) {
            alterItem(source, "DROP price, DROP cost", "RENAME fee TO cost");
        }
        assertColumnFails("price", "has been dropped");
        assertColumnFails("cost", "has been dropped");
    }

    @Test
    void typeNameFollowsItsRenamedEnumUntilThatIsReplaced() throws Exception {
        executeOnShards("""
                CREATE TYPE plan AS ENUM ('free', 'pro'); CREATE TYPE tier AS ENUM ('gold');
                CREATE TABLE account (id int PRIMARY KEY, plan plan, tier tier); INSERT INTO account VALUES (1, 'pro', 'gold')""");
        assertAllEqualAfterLoad("TABLE account");
        cluster.execute(
                "CREATE VIEW labels AS SELECT DISTINCT enum_range(NULL::plan) AS plans, enum_range(NULL::tier) FROM account WHERE plan = 'pro'::plan");
        for (String migration : List.of(
                "ALTER TYPE plan RENAME TO tmp; ALTER TYPE tier RENAME TO plan; ALTER TYPE tmp RENAME TO tier",
                "ALTER TYPE plan RENAME TO grade; ALTER TYPE tier RENAME TO plan",
                "ALTER TYPE plan RENAME TO old_plan")) {
            for (Shard source : shards) {
                source.execute(migration);
                assertEqualAfterLoad(source, "TABLE account");
            }
            assertThat(queryShards("TABLE labels")).as(migration).containsExactly("{free,pro}|{gold}");
        }
        executeOnShards(
                "CREATE TYPE plan AS ENUM ('pro'); ALTER TABLE account ALTER plan TYPE plan USING plan::text::plan");
        assertAllEqualAfterLoad("TABLE account");
        executeOnShards("DROP TYPE old_plan");
        assertAllEqualAfterLoad("TABLE account");
        assertThat(queryShards("TABLE labels")).containsExactly("{pro}|{gold}");
    }

    @Test
    void typeNameReturnsToTheNewTypeOfTheViewsColumn() throws Exception {
        executeOnShards("""
                CREATE TYPE plan AS ENUM ('free', 'pro'); CREATE TABLE account (id int PRIMARY KEY, plan plan);
                CREATE TABLE archive (LIKE account INCLUDING ALL); INSERT INTO account VALUES (1, 'pro')""");
        assertAllEqualAfterLoad("TABLE account");
        cluster.execute(
                "CREATE VIEW copy AS TABLE account; CREATE VIEW paying AS SELECT id FROM copy WHERE plan = 'pro'::plan");
        for (String migration : List.of(
                "ALTER TYPE plan RENAME TO old_plan; CREATE TYPE plan AS ENUM ('pro')",
                "ALTER TABLE account ALTER plan TYPE plan USING plan::text::plan")) {
            executeOnShards(migration);
            assertAllEqualAfterLoad("TABLE account");
            assertThat(queryShards("TABLE paying")).as(migration).containsExactly("1", "1");
        }
    }

    @Test
    void enumConstantFollowsItsRenamedValue() throws Exception {
        executeOnShards("""
                CREATE TYPE plan AS ENUM ('free', 'pro'); CREATE TYPE tier AS ENUM ('pro');
                CREATE TABLE account (id int PRIMARY KEY, plan plan, tier tier DEFAULT 'pro');
                INSERT INTO account VALUES (1, 'free'), (2, 'pro')""");
        assertAllEqualAfterLoad("TABLE account");
        cluster.execute("""
                CREATE VIEW paying AS SELECT id FROM account WHERE plan = 'pro' AND tier = 'pro';
                CREATE VIEW listed AS SELECT id FROM account WHERE plan IN ('free', 'pro');
                CREATE VIEW nested AS SELECT id FROM paying UNION SELECT id FROM account WHERE plan = 'pro';
                CREATE VIEW in_array AS SELECT id FROM account WHERE plan = ANY ('{free,pro}')""");
        for (Shard source : shards) {
            source.execute(
                    "ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'",
                    "ALTER TYPE plan ADD VALUE 'pro'",
                    "INSERT INTO account VALUES (3, 'pro')");
            assertEqualAfterLoad(source, "TABLE account");
            if (source.equals(shard)) {
                assertThatThrownBy(() -> queryShards("TABLE paying")).hasMessageContaining("only some shards");
            }
        }
        assertThat(queryShards("TABLE paying")).containsExactly("2", "2");
        assertThat(queryShards("TABLE listed")).containsExactlyInAnyOrder("1", "1", "2", "2");
        assertThatThrownBy(() -> queryShards("TABLE in_array")).hasMessageContaining("CREATE OR REPLACE VIEW");

        cluster.execute("CREATE OR REPLACE VIEW paying AS SELECT id FROM account WHERE plan = 'pro'");
        executeOnShards("ALTER TYPE plan RENAME TO tariff; ALTER TYPE tariff RENAME VALUE 'pro' TO 'plus'");
        assertAllEqualAfterLoad("TABLE account");
        assertThat(queryShards("TABLE paying")).containsExactly("3", "3");
        assertThat(queryShards("TABLE nested")).containsExactlyInAnyOrder("2", "3");
    }

    @Test
    void copyThatWasNeverMirroredGetsTheGrantsOnceEachShardIsConfirmed() throws Exception {
        String role = createPriceReader("granted");
        executeOnShards("CREATE TABLE rebuilt AS TABLE item");
        waitForLoads();
        executeOnShards("DROP TABLE item; ALTER TABLE rebuilt RENAME TO item; ALTER TABLE item ADD PRIMARY KEY (id)");
        waitForLoads();
        for (Shard source : shards) {
            assertThatThrownBy(() -> queryAs(role, "price"))
                    .hasMessageContainingAll("permission denied", "CONFIRM TABLE item");
            assertThatThrownBy(() -> queryShards("TABLE report")).hasMessageContaining("CONFIRM TABLE item");
            cluster.execute("ALTER SOURCE %s CONFIRM TABLE item".formatted(source.name()));
        }
        assertThat(queryAs(role, "price")).containsExactly("100", "100");
    }

    @Test
    void backfillInOneTransactionIsFollowedButNoDropAndAddition() throws Exception {
        for (Shard source : shards) {
            alterItem(
                    source,
                    "ADD tmp int; UPDATE item SET tmp = price + 1; ALTER TABLE item DROP price; ALTER TABLE item RENAME tmp TO price",
                    "DROP cost; ALTER TABLE item ADD cost int DEFAULT 1; UPDATE item SET cost = 2");
        }
        assertThat(queryShards("SELECT price FROM report")).containsExactly("101", "101");
        assertColumnFails("cost", "has been dropped");
        for (Shard source : shards) {
            alterItem(source, "DROP price, ADD price int DEFAULT 1");
            assertColumnFails("price", "has been dropped");
        }
    }

    private String createPriceReader(String prefix) throws Exception {
        String role = prefix + "_" + second.name();
        cluster.execute("CREATE ROLE %1$s; GRANT SELECT (id, price) ON item TO %1$s".formatted(role));
        return role;
    }

    private List<String> queryAs(String role, String expression) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, shard.formatBarrier() + "; SET ROLE " + role);
            return Sql.queryRows(connection, "SELECT " + expression + " FROM item");
        }
    }

    private void assertDenied(String role, String... columnNames) {
        for (String columnName : columnNames) {
            assertThatThrownBy(() -> queryAs(role, columnName)).hasMessageContaining("permission denied");
        }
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
