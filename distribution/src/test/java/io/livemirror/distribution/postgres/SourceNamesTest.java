package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** Mirrored tables whose names or types are not those of a source. */
class SourceNamesTest extends MirrorTestBase {
    @Test
    void ddlBeforeTheFirstConnectionHoldsAndTheComparisonFollowsIt() throws Exception {
        shard.execute("""
                CREATE TABLE audit (id int PRIMARY KEY);
                CREATE TABLE bill (id int PRIMARY KEY, amount int, note text); INSERT INTO bill VALUES (1, 10, 'a')""");
        try (Connection writer = shard.connect()) {
            // The slot waits for this transaction.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            cluster.execute(shard.formatCreateSource());
            cluster.execute("DROP TABLE audit; ALTER TABLE bill RENAME TO invoice");
            cluster.execute("ALTER TABLE invoice RENAME COLUMN amount TO total; ALTER TABLE invoice DROP COLUMN note");
        }
        waitUntil(() -> assertThat(queryMirror(shard, "TABLE invoice")).containsExactly("1|10"));
        assertThat(cluster.queryRows(TABLE_NAMES_QUERY)).containsExactly("invoice");

        String port = Integer.toString(cluster.getNode(1).sqlPort());
        assertThat(Commands.runLivemirror(
                                "source",
                                "compare",
                                "--port",
                                port,
                                "--source",
                                shard.name(),
                                "--publication",
                                "mirror",
                                shard.formatUrl())
                        .requireSuccess())
                .contains("public.audit: not mirrored", "public.bill: equal; 1 rows", "lacks the columns [note]");
    }

    @Test
    void checkReportsTheNamesThatCreateSourceRefuses() throws Exception {
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, _source text); CREATE SCHEMA system; CREATE TABLE system.setting (id int PRIMARY KEY)");
        assertThat(Commands.runLivemirror("source", "check", shard.formatUrl()).requireFailure())
                .contains("\"item\" cannot be created", "\"setting\" cannot be created");
    }

    @Test
    void stagedSourceWithAnotherMeaningOfAColumnCannotBeActivated() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY, price money); INSERT INTO item VALUES (1, 12)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        Shard staged = createShard();
        staged.execute("CREATE TABLE item (id int PRIMARY KEY, price text)");
        cluster.execute(staged.formatCreateSource() + " WITH (staged = true)");
        waitUntil(() -> assertThat(queryStatus(staged, "error")).contains("column \"price\""));
        assertThatThrownBy(() -> cluster.execute("ALTER SOURCE %s ACTIVATE".formatted(staged.name())))
                .hasMessageContaining("price");
        assertEqualNow(shard, "SELECT price::numeric FROM item");
    }

    @Test
    void columnGetsItsTypeOnlyIfThePushedTextsSuitIt() throws Exception {
        cluster.execute("CREATE TABLE host (id int PRIMARY KEY, address text, gateway text); CREATE SOURCE pushed");
        cluster.ingest("pushed", """
                {"op":"begin","sequence":1,"commit_timestamp":1}
                {"op":"insert","table":"host","row":{"id":2,"address":"10.0.0.1/32","gateway":"10.0.0.9"}}
                {"op":"commit"}
                """).requireSuccess();
        cluster.execute("ALTER SOURCE pushed FINISH");
        shard.execute(
                "CREATE TABLE host (id int PRIMARY KEY, address inet, gateway inet); INSERT INTO host VALUES (1, '10.0.0.1', '10.0.0.9')");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE host");
        assertThat(cluster.queryRows("SELECT count(*) FROM host WHERE gateway = '10.0.0.9/32'"))
                .containsExactly("2");
        assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM host WHERE address = '10.0.0.1'"))
                .hasMessageContaining("another form");
    }
}
