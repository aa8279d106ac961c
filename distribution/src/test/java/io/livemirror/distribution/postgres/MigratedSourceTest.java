package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database has run a migration before the mirror first reads it, so no rename is recorded. */
class MigratedSourceTest extends MirrorTestBase {
    private static final String CREATE_ITEM =
            "CREATE TABLE item (id int PRIMARY KEY, weight int, price int); INSERT INTO item VALUES (1, 3, 10)";
    private static final String RENAME_COLUMN = "ALTER TABLE item RENAME price TO cost";
    private static final String REUSE_NAME =
            RENAME_COLUMN + "; ALTER TABLE item ADD price int; UPDATE item SET price = 7";

    @ParameterizedTest
    @ValueSource(strings = {RENAME_COLUMN, REUSE_NAME})
    void renamedColumnFailsUntilTheOldShardMigrates(String migration) throws Exception {
        mirrorItem(shard);
        Shard added = mirrorItem(createShard(), migration);
        assertRefused("SELECT sum(price) FROM item", added);
        assertRefused("SELECT sum(cost) FROM item", added);
        waitForRows("SELECT sum(weight) FROM item", "6");

        shard.execute(migration);
        waitForRows("SELECT sum(cost) FROM item", "20");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unmigratedShardFailsAReusedName(boolean hasTwoOldShards) throws Exception {
        List<Shard> oldShards = hasTwoOldShards ? List.of(shard, createShard()) : List.of(shard);
        for (Shard old : oldShards) {
            mirrorItem(old);
        }
        for (Shard old : oldShards) {
            old.execute(REUSE_NAME);
        }
        waitForRows("SELECT DISTINCT cost, price FROM item", "10|7");
        Shard added = mirrorItem(createShard());
        assertRefused("SELECT price FROM item", added);
        assertThatThrownBy(() -> queryAllSources("SELECT cost FROM item")).hasMessageContaining("does not exist");

        added.execute(REUSE_NAME);
        waitForRows("SELECT DISTINCT cost, price FROM item", "10|7");
    }

    @Test
    void shardWithAnAddedColumnNeedsNoConfirmation() throws Exception {
        mirrorItem(shard);
        mirrorItem(createShard(), "ALTER TABLE item ADD note text");
        waitForRows("SELECT sum(price), count(note) FROM item", "20|0");
    }

    @Test
    void viewFailsUntilTheReplacingSourceIsConfirmed() throws Exception {
        mirrorItem(shard);
        cluster.execute("CREATE VIEW revenue AS SELECT sum(price) FROM item; DROP SOURCE " + shard.name());
        Shard next = mirrorItem(createShard(), REUSE_NAME);
        assertRefused("TABLE revenue", next);

        reloadTable(next, "item");
        waitForRows("TABLE revenue", "7");
    }

    @Test
    void replacingShardsDoNotConfirmEachOther() throws Exception {
        mirrorItem(shard);
        cluster.execute("DROP SOURCE " + shard.name());
        Shard first = mirrorItem(createShard(), REUSE_NAME);
        Shard second = mirrorItem(createShard(), REUSE_NAME);
        assertThat(queryStatus(second, "error")).contains("RELOAD TABLE");
        assertRefused("SELECT price FROM item", first);

        reloadTable(first, "item");
        waitForRows("SELECT sum(price) FROM item", "14");
    }

    @Test
    void reusedNameFailsAfterAChangeOfDatabase() throws Exception {
        mirrorItem(shard);
        changeDatabase(REUSE_NAME);
        assertRefused("SELECT price FROM item", shard);

        reloadTable(shard, "item");
        waitForRows("SELECT price FROM item", "7");
    }

    @Test
    void renamedColumnFailsAfterOneShardChangesItsDatabase() throws Exception {
        mirrorItem(shard);
        Shard other = mirrorItem(createShard());
        changeDatabase(RENAME_COLUMN);
        assertRefused("SELECT sum(cost) FROM item", shard);

        other.execute(RENAME_COLUMN);
        waitForRows("SELECT sum(cost) FROM item", "20");
    }

    @Test
    void renamedColumnStillFailsAfterTheOldShardIsDropped() throws Exception {
        mirrorItem(shard);
        Shard next = mirrorItem(createShard(), RENAME_COLUMN);
        cluster.execute("DROP SOURCE " + shard.name());
        waitForRows("SELECT cost FROM item", "10");
        assertRefused("SELECT price FROM item", next);

        cluster.execute("ALTER TABLE item DROP price");
        waitForRows("TABLE item", "1|3|10");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renamedTableFailsUnderBothNames(boolean isUnrelated) throws Exception {
        String migration = "ALTER TABLE item RENAME TO article";
        mirrorItem(shard);
        Shard added = mirrorItem(createShard(), migration);
        assertRefused("SELECT count(*) FROM item", added);
        assertRefused("SELECT count(*) FROM article", shard);

        if (isUnrelated) {
            reloadTable(added, "item");
            reloadTable(shard, "article");
            waitForRows("SELECT count(*) FROM item, article", "1");
        } else {
            shard.execute(migration);
            waitForRows("SELECT count(*) FROM article", "2");
        }
    }

    @Test
    void tableInAnotherSchemaFailsAndKeepsADroppedColumnOut() throws Exception {
        String migration = "CREATE SCHEMA shop; ALTER TABLE item SET SCHEMA shop";
        mirrorItem(shard);
        cluster.execute("ALTER TABLE item DROP price");
        Shard added = mirrorItem(createShard(), migration);
        assertRefused("SELECT count(*) FROM item", added);
        assertRefused("SELECT count(*) FROM shop.item", shard);

        shard.execute(migration);
        waitForRows("TABLE shop.item", "1|3", "1|3");
    }

    @Test
    void renamedTableThatIsPublishedLaterFails() throws Exception {
        String migration = "ALTER TABLE item RENAME TO article";
        mirrorItem(shard);
        Shard added = mirrorItem(
                createShard(),
                migration,
                "CREATE TABLE note (id int PRIMARY KEY); DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE note");
        added.execute("ALTER PUBLICATION mirror ADD TABLE article");
        assertRefused("SELECT count(*) FROM article", shard);
        assertRefused("SELECT count(*) FROM item", added);

        shard.execute(migration);
        waitForRows("SELECT count(*) FROM article", "2");
    }

    @Test
    void excludedTableIsNotTakenForARenamedOne() throws Exception {
        mirrorItem(shard);
        Shard added = createShard();
        added.execute(
                CREATE_ITEM,
                CREATE_ITEM.replace("item", "archive"),
                "DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE archive");
        cluster.execute(added.formatCreateSource() + " WITH (excluded_tables = 'item')");
        waitForRows("SELECT count(*) FROM item, archive", "1");
    }

    @Test
    void renamedColumnThatIsNotPublishedFails() throws Exception {
        mirrorItem(shard);
        Shard added = mirrorItem(
                createShard(),
                RENAME_COLUMN,
                "DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item (id, weight)");
        assertRefused("SELECT sum(price) FROM item", added);
        waitForRows("SELECT sum(weight) FROM item", "6");
    }

    @Test
    void renamedTableKeepsADroppedColumnOut() throws Exception {
        mirrorItem(shard);
        cluster.execute("ALTER TABLE item DROP price; DROP SOURCE " + shard.name());
        mirrorItem(createShard(), "ALTER TABLE item RENAME TO article");
        assertThat(queryAllSources("TABLE article")).containsExactly("1|3");
    }

    private static Shard mirrorItem(Shard source, String... migrations) throws Exception {
        source.execute(CREATE_ITEM);
        source.execute(migrations);
        cluster.execute(source.formatCreateSource());
        String tableName = source.queryRows("SELECT schemaname || '.' || tablename FROM pg_publication_tables")
                .getFirst();
        waitUntil(() -> queryMirror(source, "SELECT id FROM " + tableName));
        return source;
    }

    private void changeDatabase(String migration) throws Exception {
        Shard moved = createShard();
        moved.execute(CREATE_ITEM, migration);
        cluster.execute("ALTER SOURCE %s CONNECTION '%s' RELOAD".formatted(shard.name(), moved.formatUrl()));
    }

    private static void reloadTable(Shard source, String tableName) throws Exception {
        cluster.execute("ALTER SOURCE %s RELOAD TABLE %s".formatted(source.name(), tableName));
    }

    /** Other errors can precede the expected one, but no answer can. */
    private void assertRefused(String sql, Shard source) {
        List<List<String>> answers = new ArrayList<>();
        waitUntil(() -> {
            if (answers.isEmpty()) {
                assertThatThrownBy(() -> answers.add(queryAllSources(sql)))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getSQLState()).isEqualTo("55000"))
                        .hasMessageContainingAll("source \"" + source.name() + "\"", "RELOAD TABLE");
            }
        });
        assertThat(answers).as(sql).isEmpty();
    }

    private void waitForRows(String sql, String... expectedRows) {
        waitUntil(() -> assertThat(queryAllSources(sql)).containsExactly(expectedRows));
    }

    private List<String> queryAllSources(String sql) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, shard.formatBarrier() + "; SELECT snapshot_timestamp()");
            return Sql.queryRows(connection, sql);
        }
    }
}
