package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A migration locks a table before the connector has the generated values of its last changes. */
class LockedGeneratedTableTest extends MirrorTestBase {
    private static final String QUERY = "SELECT id, amount, total FROM item";

    @BeforeAll
    static void disableAutovacuum() throws Exception {
        postgres.disableAutovacuum();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "scale_amount(amount); true",
                "scale_amount(amount) + length(\"Body\"); true",
                "scale_amount(amount) - id; false",
                "abs(amount) - length(\"Body\"); false"
            })
    void tableStaysReadableDuringTheLock(String expression, boolean hasEarlierChange) throws Exception {
        mirrorTable("$1 * 2", expression);
        if (hasEarlierChange) {
            shard.execute("UPDATE item SET amount = 11");
            assertEqualNow(shard, QUERY);
        }
        try (Connection migration = shard.connect()) {
            lockAfterChange(migration, "UPDATE item SET amount = 12; INSERT INTO item VALUES (2, 20, 'y')");
            List<String> expectedRows = Sql.queryRows(migration, QUERY);
            assertThat(queryMirror(shard, QUERY)).containsExactlyInAnyOrderElementsOf(expectedRows);
            Sql.execute(migration, "COMMIT");
        }
        shard.execute("UPDATE item SET amount = amount + 1, note = 'z'");
        assertEqualNow(shard, "TABLE item");
    }

    @Test
    void valueThatDependsOnItsWriterIsNotEvaluated() throws Exception {
        mirrorTable("extract(year FROM to_timestamp($1))", "scale_amount(amount)");
        try (Connection migration = shard.connect()) {
            lockAfterChange(migration, "SET LOCAL TimeZone = 'America/Lima'; INSERT INTO item VALUES (2, 20, 'y')");
            assertTableFails(shard, "item", "lock timeout");
        }
        assertEqualAfterLoad(shard, QUERY);
    }

    /** The connector's evaluation gives false under each of its variants of the settings. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "CREATE EXTENSION citext | citext | PAID | RETURN $1 LIKE 'paid'",
                "CREATE TYPE status AS ENUM ('paid') | text | paid | RETURN $1::status IS NOT NULL; EXCEPTION WHEN others THEN RETURN false",
                "CREATE FUNCTION length(varchar) RETURNS int RETURN 0 | varchar | paid | RETURN length($1) = 0",
                "SELECT | timestamptz | 2020-01-01 06:00Z | RETURN extract(hour FROM $1) BETWEEN 9 AND 17"
            })
    void valueThatCanDependOnItsWriterIsNotEvaluated(String setup, String type, String input, String body)
            throws Exception {
        shard.execute(setup, """
            CREATE FUNCTION is_valid(%1$s) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN %2$s; END$$;
            CREATE TABLE item (id int PRIMARY KEY, input %1$s, output bool GENERATED ALWAYS AS (is_valid(input)) STORED)""".formatted(type, body));
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        try (Connection migration = shard.connect()) {
            lockAfterChange(
                    migration, "SET LOCAL TimeZone = 'Asia/Tokyo'; INSERT INTO item VALUES (1, '%s')".formatted(input));
            queryMirror(shard, "SELECT 1");
        }
        assertEqualAfterLoad(shard, "SELECT output FROM item");
    }

    private void mirrorTable(String functionBody, String expression) throws Exception {
        shard.execute("""
            CREATE FUNCTION scale_amount(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN %s; END';
            CREATE TABLE item (id int PRIMARY KEY, unused int, amount int, "Body" text, total int GENERATED ALWAYS AS (%s) STORED);
            ALTER TABLE item DROP unused, ALTER "Body" SET STORAGE EXTERNAL;
            INSERT INTO item VALUES (1, 10, repeat('x', 9000))""".formatted(functionBody, expression));
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, QUERY);
    }

    private void lockAfterChange(Connection migration, String change) throws Exception {
        try (Connection blocker = shard.connect()) {
            // The stream waits for the blocked reading of the catalog.
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_config");
            waitUntil(() -> assertThat(shard.queryRows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation'"))
                    .isNotEmpty());
            shard.execute(change);
            Sql.execute(migration, "BEGIN; ALTER TABLE item ADD note text");
            Sql.execute(blocker, "ROLLBACK");
        }
    }
}
