package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** FINISH keeps every earlier commit, and leaves no table unreadable. */
class FinishTest extends MirrorTestBase {
    private String finishStatement;

    @BeforeEach
    void mirrorTable() throws Exception {
        finishStatement = "ALTER SOURCE %s FINISH".formatted(shard.name());
        shard.execute("CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (0, 0)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void finishMirrorsTheCommitsBeforeIt() throws Exception {
        shard.execute("INSERT INTO item SELECT id, id FROM generate_series(1, 200000) id");
        cluster.execute(finishStatement);
        assertThat(cluster.queryRows("SELECT count(*) FROM item")).containsExactly("200001");
    }

    @Test
    void finishIsRefusedDuringAReloadAlsoAtCommit() throws Exception {
        try (Connection operator = cluster.connect(1);
                Connection writer = createShard().connect()) {
            Sql.execute(operator, "BEGIN");
            Sql.execute(operator, finishStatement);
            // A load waits for this transaction.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            shard.execute("ALTER TABLE item ALTER amount TYPE bigint");
            assertThatThrownBy(() -> Sql.execute(operator, "COMMIT")).hasMessageContaining("it is loading");
            assertThatThrownBy(() -> cluster.execute(finishStatement + " FORCE"))
                    .hasMessageContaining("it is loading");
        }
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.execute(finishStatement);
        assertThat(cluster.queryRows("TABLE item")).containsExactly("0|0");
    }

    @Test
    void onlyForceFinishesASourceWhoseServerIsDown() throws Exception {
        postgres.stop();
        try {
            assertThatThrownBy(() -> cluster.execute(finishStatement)).hasMessageContaining("FINISH FORCE");
            cluster.execute(finishStatement + " FORCE");
            assertThat(cluster.queryRows("TABLE item")).containsExactly("0|0");
        } finally {
            postgres.start();
        }
    }

    @Test
    void pushedSourceCannotBeFinishedWhileATableIsMissingData() throws Exception {
        cluster.execute("CREATE SOURCE pushed");
        cluster.execute("CREATE TABLE part (id int PRIMARY KEY, amount int, note text)");
        cluster.ingest("pushed", """
                {"op":"begin","sequence":1,"commit_timestamp":1}
                {"op":"update","table":"part","row":{"id":1,"amount":1}}
                {"op":"commit"}
                """).requireSuccess();
        waitUntil(() -> assertThat(cluster.queryRows("SELECT state FROM system.sources WHERE name = 'pushed'"))
                .containsExactly("error"));
        assertThatThrownBy(() -> cluster.execute("ALTER SOURCE pushed FINISH")).hasMessageContaining("data is missing");
        cluster.execute("DROP TABLE part");
        cluster.execute("ALTER SOURCE pushed FINISH");
    }

    @Test
    void pushedSourceCannotBeFinishedDuringItsLoad() throws Exception {
        cluster.execute("CREATE SOURCE pushed");
        cluster.ingest("pushed", """
                {"op":"begin","sequence":1,"commit_timestamp":1}
                {"op":"load_begin","table":"item"}
                {"op":"commit"}
                """).requireSuccess();
        waitUntil(() -> assertThat(cluster.queryRows("SELECT state FROM system.sources WHERE name = 'pushed'"))
                .containsExactly("loading"));
        assertThatThrownBy(() -> cluster.execute("ALTER SOURCE pushed FINISH")).hasMessageContaining("it is loading");
    }
}
