package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.Waits;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a second shard, on the oldest supported version of PostgreSQL. */
abstract class TwoShardTestBase extends MirrorTestBase {
    private static TestPostgres oldestPostgres;
    private static int oldestShardCount;

    Shard second;
    List<Shard> shards;

    @BeforeAll
    static void startOldestServer() throws IOException {
        oldestPostgres = new TestPostgres(TestPostgres.OLDEST_VERSION);
    }

    @AfterAll
    static void stopOldestServer() {
        oldestPostgres.close();
    }

    @BeforeEach
    void createSecondShard() throws SQLException {
        second = Shard.create(oldestPostgres, "oldest_" + ++oldestShardCount);
        shards = List.of(shard, second);
    }

    void executeOnShards(String... scripts) throws SQLException {
        for (Shard source : shards) {
            source.execute(scripts);
        }
    }

    /** Runs {@code script} on both shards, and mirrors them. */
    void mirrorShards(String script) throws Exception {
        executeOnShards(script);
        for (Shard source : shards) {
            cluster.execute(source.formatCreateSource());
        }
        waitForLoads();
    }

    void waitForLoads() throws Exception {
        waitUntil(() -> queryShards("SELECT 1"));
        for (String name : cluster.queryRows(TABLE_NAMES_QUERY)) {
            waitUntil(() -> queryShards("SELECT count(*) FROM " + name));
        }
    }

    /** Reads all active sources at a snapshot that has everything committed so far. The servers share a clock. */
    List<String> queryShards(String sql) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, shard.formatBarrier() + "; SELECT snapshot_timestamp()");
            return Sql.queryRows(connection, sql);
        }
    }

    void assertAllEqualNow(String sql) throws Exception {
        for (Shard source : shards) {
            assertEqualNow(source, sql);
        }
    }

    void assertAllEqualAfterLoad(String sql) throws Exception {
        for (Shard source : shards) {
            assertEqualAfterLoad(source, sql);
        }
    }

    /** Runs {@code assertion} while an open transaction on each shard keeps any load from starting. */
    void runWithoutLoads(Waits.Assertion assertion) throws Exception {
        try (Connection first = shard.connect();
                Connection other = second.connect()) {
            Sql.execute(first, "BEGIN; SELECT pg_current_xact_id()");
            Sql.execute(other, "BEGIN; SELECT pg_current_xact_id()");
            assertion.check();
        }
    }
}
