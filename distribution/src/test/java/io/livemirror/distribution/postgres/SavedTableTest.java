package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Writable tables and materialized views whose column types come from a source. */
class SavedTableTest extends TwoShardTestBase {
    private static final String RENAME_DONE = "ALTER TYPE status RENAME VALUE 'done' TO 'delivered'";
    private static final String ADD_DONE = "ALTER TYPE status ADD VALUE 'done'";
    private static final String SAVED_LABELS = "SELECT id, status::text FROM w.saved ORDER BY 1";
    private static final String CREATE_PARCELS = """
            CREATE TYPE status AS ENUM ('new', 'done'); CREATE TABLE parcel (id int PRIMARY KEY, status status, history status[]);
            INSERT INTO parcel VALUES (1, 'new', '{new}'), (2, 'done', '{new,NULL,done}')""";
    private static final String SAVE_PARCELS = """
            CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.saved AS SELECT DISTINCT * FROM parcel;
            ALTER TABLE w.saved ALTER status SET DEFAULT 'done'; CREATE VIEW w.finished AS SELECT id FROM w.saved WHERE status = 'done'""";
    private static final String JOIN =
            "SELECT DISTINCT id, status::text, s.history::text FROM w.saved s JOIN parcel USING (id, status) ORDER BY 1";

    @AfterEach
    void dropWorkspace() throws Exception {
        cluster.execute("DROP SCHEMA IF EXISTS w CASCADE");
    }

    @Test
    void refreshTakesTheWidenedType() throws Exception {
        mirrorShards("CREATE TABLE rate (id int PRIMARY KEY, value numeric(8,2)); INSERT INTO rate VALUES (1, 1.25)");
        cluster.execute("""
                CREATE SCHEMA w AUTHORIZATION livemirror; CREATE MATERIALIZED VIEW w.m AS SELECT DISTINCT value FROM rate;
                CREATE VIEW w.v AS TABLE w.m""");
        executeOnShards("ALTER TABLE rate ALTER value TYPE numeric(12,4)", "UPDATE rate SET value = 0.0049");
        assertAllEqualAfterLoad("TABLE rate");
        cluster.execute("REFRESH MATERIALIZED VIEW w.m");
        assertThat(cluster.queryRows("TABLE w.v")).containsExactly("0.0049");
    }

    @Test
    void savedTablesFollowAnAddedLabel() throws Exception {
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        migrateShards(
                "ALTER TYPE status ADD VALUE 'lost' BEFORE 'done'", "INSERT INTO parcel VALUES (3, 'lost', '{lost}')");
        cluster.execute("INSERT INTO w.saved SELECT DISTINCT * FROM parcel WHERE status = 'lost'");
        assertThat(cluster.queryRows("SELECT id FROM w.saved ORDER BY status")).containsExactly("1", "3", "2");
        assertThat(queryShards(JOIN)).hasSize(3);
        assertThat(cluster.queryRows("TABLE w.finished")).containsExactly("2");
    }

    @Test
    void savedTableFollowsRenames() throws Exception {
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "CREATE TEMP TABLE own AS TABLE w.saved");
            migrateShards("ALTER TYPE status RENAME VALUE 'done' TO 'all done'");
            assertThatThrownBy(() -> Sql.execute(connection, "INSERT INTO own TABLE parcel"))
                    .hasMessageContaining("invalid input value for enum");
        }
        migrateShards("ALTER TYPE status RENAME VALUE 'new' TO 'done'", "ALTER TYPE status RENAME TO state");
        List<String> expectedRows = List.of("1|done|{done}", "2|all done|{done,NULL,\"all done\"}");
        assertThat(queryShards(JOIN)).isEqualTo(expectedRows);
        cluster.execute("INSERT INTO w.saved (id) VALUES (4), (5); DELETE FROM w.saved WHERE id IN (1, 5)");
        assertThat(queryShards(JOIN)).isEqualTo(expectedRows.subList(1, 2));
        assertThat(cluster.queryRows("SELECT id FROM w.finished ORDER BY 1")).containsExactly("2", "4");
    }

    /** The first shard renames a value and reuses its label before the second shard starts. */
    @Test
    void reusedLabelDoesNotChangeSavedValues() throws Exception {
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "CREATE TEMP TABLE own AS TABLE w.saved");
            for (Shard source : shards) {
                for (String script : List.of(
                        "ALTER TYPE status RENAME VALUE 'done' TO 'delivered'",
                        "ALTER TYPE status ADD VALUE 'done'",
                        "INSERT INTO parcel VALUES (3, 'done', '{}')")) {
                    source.execute(script);
                    assertEqualAfterLoad(source, "SELECT id, status::text FROM parcel");
                }
            }
            assertThatThrownBy(() -> Sql.execute(connection, "SELECT FROM own s JOIN parcel p ON s.status = p.status"))
                    .hasMessageContaining("operator does not exist");
        }
        assertSavedValuesAreDelivered();
    }

    private void assertSavedValuesAreDelivered() throws Exception {
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|new", "2|delivered");
        assertThat(queryShards(
                        "SELECT DISTINCT s.id, p.id FROM w.saved s JOIN parcel p ON s.status = p.status ORDER BY 1"))
                .containsExactly("1|1", "2|2");
        assertThat(cluster.queryRows("TABLE w.finished")).containsExactly("2");
    }

    @Test
    void addedLabelDoesNotAdoptAnotherShardsRename() throws Exception {
        String addLost = "ALTER TYPE status ADD VALUE 'lost' BEFORE 'done'";
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        migrateShard(shards.getFirst(), addLost + ";" + RENAME_DONE, ADD_DONE);
        migrateShard(shards.getLast(), addLost, RENAME_DONE, ADD_DONE);
        assertSavedValuesAreDelivered();
    }

    @Test
    void shardCanCommitARenameTogetherWithAnAdditionThatTheTableHas() throws Exception {
        String addLost = "ALTER TYPE status ADD VALUE 'lost' BEFORE 'done'";
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        migrateShard(shards.getFirst(), addLost, RENAME_DONE);
        migrateShard(shards.getLast(), addLost + ";" + RENAME_DONE);
        assertSavedValuesAreDelivered();
    }

    @Test
    void renameOfTwoShardsIsAppliedOnce() throws Exception {
        String reuseDone = RENAME_DONE + ";" + ADD_DONE;
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        migrateShard(shards.getFirst(), reuseDone);
        cluster.execute("INSERT INTO w.saved (id, status) VALUES (3, 'done')");
        migrateShard(shards.getLast(), reuseDone + "; ALTER TYPE status ADD VALUE 'lost'");
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|new", "2|delivered", "3|done");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void labelWithTwoMeaningsIsNotStoredUntilTheLastShardHasRenamedIt(boolean isOneTransaction) throws Exception {
        mirrorShards(CREATE_PARCELS);
        cluster.execute(SAVE_PARCELS);
        migrateShard(
                shard,
                isOneTransaction ? new String[] {RENAME_DONE + ";" + ADD_DONE} : new String[] {RENAME_DONE, ADD_DONE});
        migrateShard(shard, "INSERT INTO parcel VALUES (9, 'done')");
        String insert = "INSERT INTO w.saved SELECT * FROM parcel WHERE id = 9";
        for (String sql : List.of(
                insert,
                "CREATE TABLE w.copy AS SELECT history FROM parcel",
                "UPDATE w.saved s SET status = p.status FROM parcel p WHERE p.id = 9",
                "MERGE INTO w.saved s USING parcel p ON s.id = p.id WHEN NOT MATCHED THEN INSERT VALUES (p.id, p.status)")) {
            assertThatThrownBy(() -> cluster.execute(sql))
                    .hasMessageContainingAll("\"done\"", "migrate the other sources");
        }
        cluster.execute("""
                CREATE TABLE w.labels AS SELECT status::text FROM parcel; CREATE MATERIALIZED VIEW w.result AS TABLE parcel;
                CREATE TEMP TABLE own AS TABLE parcel; INSERT INTO w.saved SELECT id + 1, 'new' FROM parcel WHERE id = 9;
                DELETE FROM w.saved s USING parcel p WHERE s.id = p.id + 1 AND p.id = 9 AND p.status = 'done'""");
        migrateShard(second, RENAME_DONE, ADD_DONE);
        cluster.execute(insert);
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|new", "2|delivered", "9|done");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableThatIsCreatedDuringARenameFollowsIt(boolean reusesLabelEarly) throws Exception {
        mirrorShards(CREATE_PARCELS);
        migrateShard(shard, RENAME_DONE);
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.saved AS TABLE parcel");
        migrateShard(reusesLabelEarly ? shard : second, reusesLabelEarly ? ADD_DONE : RENAME_DONE);
        migrateShard(reusesLabelEarly ? second : shard, reusesLabelEarly ? RENAME_DONE : ADD_DONE);
        migrateShard(second, ADD_DONE);
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|new", "1|new", "2|delivered", "2|delivered");
        assertThat(queryShards(JOIN)).containsExactly("1|new|{new}", "2|delivered|{new,NULL,delivered}");
    }

    @Test
    void copyKeepsAReusedLabelThatALaggingShardGainsLater() throws Exception {
        mirrorShards(CREATE_PARCELS);
        String[] laterRenames = {
            "ALTER TYPE status RENAME VALUE 'new' TO 'done'", "ALTER TYPE status RENAME VALUE 'delivered' TO 'closed'"
        };
        migrateShard(shard, RENAME_DONE);
        migrateShard(shard, laterRenames);
        migrateShard(second, RENAME_DONE);
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.saved AS TABLE parcel");
        migrateShard(second, laterRenames);
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|done", "1|done", "2|closed", "2|closed");
    }

    /** A table is created after each step. Those in which a label has two meanings, or the orders conflict, refuse it. */
    @Test
    void copyIsRefusedOrFollowsAnExchangeOfLabels() throws Exception {
        mirrorShards(CREATE_PARCELS);
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror");
        List<Integer> copiedSteps = new ArrayList<>();
        int step = 0;
        for (Shard source : shards) {
            for (String rename : List.of("'new' TO 'x'", "'done' TO 'new'", "'x' TO 'done'")) {
                migrateShard(source, "ALTER TYPE status RENAME VALUE " + rename);
                try {
                    cluster.execute("CREATE TABLE w.saved_%d AS TABLE parcel".formatted(++step));
                    copiedSteps.add(step);
                } catch (SQLException exception) {
                    assertThat(exception.getMessage()).contains("migrate the other sources");
                }
            }
        }
        assertThat(copiedSteps).containsExactly(1, 5, 6);
        cluster.execute("ALTER TABLE parcel SET SHARDED");
        for (int copiedStep : copiedSteps) {
            assertThat(cluster.queryRows(
                            "SELECT id, status, s.history FROM w.saved_%d s JOIN parcel USING (id, status) ORDER BY 1"
                                    .formatted(copiedStep)))
                    .hasSize(8)
                    .containsOnly("1|done|{done}", "2|new|{done,NULL,new}");
        }
    }

    @Test
    void copyFollowsARenameThatTheLastShardCommitsWithAReuse() throws Exception {
        mirrorShards(CREATE_PARCELS);
        migrateShard(shard, RENAME_DONE);
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.saved AS TABLE parcel");
        migrateShard(second, RENAME_DONE + ";" + ADD_DONE);
        migrateShard(shard, ADD_DONE);
        assertThat(cluster.queryRows(SAVED_LABELS)).containsExactly("1|new", "1|new", "2|delivered", "2|delivered");
    }

    @Test
    void copyKeepsTheLeadingDefinitionWhileALabelHasTwoMeanings() throws Exception {
        String lastRenames =
                "ALTER TYPE status RENAME VALUE 'delivered' TO 'closed'; ALTER TYPE status RENAME VALUE 'done' TO 'delivered'";
        mirrorShards(CREATE_PARCELS);
        migrateShard(shard, RENAME_DONE, ADD_DONE, lastRenames);
        cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror; CREATE TABLE w.saved AS TABLE parcel");
        migrateShard(second, RENAME_DONE, ADD_DONE, lastRenames);
        assertThat(queryShards(JOIN)).containsExactly("1|new|{new}", "2|closed|{new,NULL,closed}");
    }

    @Test
    void copyRefusesAValueOfAnOpaqueType() throws Exception {
        mirrorShards("CREATE TABLE device (id int PRIMARY KEY, address macaddr)");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "CREATE TEMP TABLE upload (LIKE device)");
            var copyApi = connection.unwrap(PGConnection.class).getCopyAPI();
            assertThat(copyApi.copyIn("COPY upload FROM STDIN csv", new StringReader("1,\n")))
                    .isEqualTo(1);
            assertThatThrownBy(() -> copyApi.copyIn("COPY upload FROM STDIN csv", new StringReader("2,n/a\n")))
                    .hasMessageContaining("not supported for type macaddr");
        }
    }

    /** The mirror reads each script on each shard separately. */
    private void migrateShards(String... scripts) throws Exception {
        for (String script : scripts) {
            for (Shard source : shards) {
                migrateShard(source, script);
            }
        }
    }

    private void migrateShard(Shard source, String... scripts) throws Exception {
        for (String script : scripts) {
            source.execute(script);
            assertEqualAfterLoad(source, "SELECT id, status::text FROM parcel");
        }
    }
}
